package nearjoin.client.ingest;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import nearjoin.client.OfficeClient;
import nearjoin.records.tokens.ValidRecord;

/**
 * Holds back the records of a file that the office has deleted since the file was first sent. The
 * office's own guard sees only versions, and a deleted record has none.
 */
final class LaterDeletions {
  private final OfficeClient office;
  private final Set<String> deleted = new HashSet<>();
  private final List<String> heldBack = new ArrayList<>();
  private boolean complete;

  LaterDeletions(OfficeClient office) {
    this.office = office;
  }

  void since(long sequence) throws IOException, InterruptedException {
    complete = office.listDeleted(sequence, deleted::add);
    // Those that were written again have a version, and so are the guard's.
    if (!deleted.isEmpty()) {
      office.list(sequence, live -> deleted.remove(live.id()));
    }
  }

  /** Whether the office has named them all. */
  boolean areKnown() {
    return complete;
  }

  /** For an id that has no record. */
  boolean mayInclude(String id) {
    return !complete || deleted.contains(id);
  }

  List<String> heldBack() {
    return heldBack;
  }

  ChangeSink before(ChangeSink sink) {
    return new ChangeSink() {
      @Override
      public void put(ValidRecord record) throws InterruptedException {
        if (deleted.contains(record.id())) {
          heldBack.add(record.id());
        } else {
          sink.put(record);
        }
      }

      @Override
      public void delete(String id) throws InterruptedException {
        sink.delete(id);
      }
    };
  }
}
