package nearjoin.client.ingest.guards;

import java.io.IOException;
import java.util.HashSet;
import java.util.Set;
import nearjoin.client.OfficeClient;

/**
 * The ids that an office has deleted since some write.
 *
 * @param complete whether the office has named them all
 */
public record LaterDeletions(Set<String> ids, boolean complete) {

  public static LaterDeletions since(long sequence, OfficeClient office)
      throws IOException, InterruptedException {
    Set<String> ids = new HashSet<>();
    return new LaterDeletions(ids, office.listDeleted(sequence, ids::add));
  }

  public boolean mayInclude(String id) {
    return !complete || ids.contains(id);
  }
}
