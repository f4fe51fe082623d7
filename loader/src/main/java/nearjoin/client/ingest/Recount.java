package nearjoin.client.ingest;

import com.carrotsearch.hppc.LongHashSet;
import com.dynatrace.hash4j.hashing.Hashing;
import java.io.IOException;
import nearjoin.client.OfficeClient;
import nearjoin.client.ingest.Uploader.Totals;
import nearjoin.common.error.NearjoinException;
import nearjoin.records.rows.ChangeSink;
import nearjoin.records.tokens.Fields;
import nearjoin.records.tokens.ValidRecord;

/**
 * Counts a file's changes from what its office has written since the load began. The office's
 * answers are too low once a batch was sent again, since that finds its own first try saved.
 */
final class Recount implements ChangeSink {
  /** A connection does not repeat a list that breaks off. */
  private static final int TRIES = 3;

  private final LongHashSet writes = new LongHashSet();
  private long written;
  private long deleted;

  private Recount() {}

  /** {@code start} is the office's sequence number before the first batch. */
  static Totals of(FileCheck.CheckedFile file, OfficeClient office, long start, Totals answered)
      throws IOException, InterruptedException {
    Recount count = new Recount();
    count.list(office, start, file.input().records() == null);
    file.read(count);
    // Others may since have replaced a record that the answers did count.
    return new Totals(
        answered.records(),
        Math.max(answered.written(), count.written),
        answered.deletions(),
        Math.max(answered.deleted(), count.deleted));
  }

  @Override
  public void put(ValidRecord record) {
    written += writes.remove(hashOf(record.id(), Fields.digest(record.fields()))) ? 1 : 0;
  }

  @Override
  public void delete(String id) {
    deleted += writes.remove(hashOf(id, 0)) ? 1 : 0;
  }

  private void list(OfficeClient office, long start, boolean deletions)
      throws IOException, InterruptedException {
    for (int tries = 1; ; tries++) {
      try {
        if (deletions) {
          var _ = office.listDeleted(start, id -> writes.add(hashOf(id, 0)));
        } else {
          office.list(start, record -> writes.add(hashOf(record.id(), record.digest())));
        }
        return;
      } catch (NearjoinException e) {
        if (tries == TRIES || !e.code().mayPass()) {
          throw e;
        }
      }
    }
  }

  private static long hashOf(String id, long digest) {
    return Hashing.komihash5_0().hashCharsToLong(id) + digest;
  }
}
