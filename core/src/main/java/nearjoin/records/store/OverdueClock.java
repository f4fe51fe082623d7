package nearjoin.records.store;

import java.time.Duration;
import java.time.Instant;
import java.util.List;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;
import nearjoin.common.disk.FileFormat;
import nearjoin.common.disk.SealedFile;
import nearjoin.common.error.NearjoinException;

/**
 * Remembers since when a store has had versions that it could drop. The log's own age cannot tell:
 * an erasure or a repair makes a new file, and some file systems know only the last write.
 */
record OverdueClock(StoreFolders folders) {
  private static final FileFormat FORMAT = new FileFormat("droppable since", 1);

  /** A deleted record must not wait for ever in a quiet office. */
  private static final Duration LONGEST_WAIT = Duration.ofDays(30);

  /** Starts the clock unless it runs already, and says whether its time is up. */
  boolean isUpAt(Instant now) {
    SealedFile file = new SealedFile(folders.disk(), folders.overdueClock(), FORMAT);
    try {
      Instant since = Instant.ofEpochSecond(new ByteReader(file.read()).number());
      if (!since.isAfter(now)) {
        return since.plus(LONGEST_WAIT).isBefore(now);
      }
    } catch (NearjoinException _) {
      // Missing or damaged, so the wait begins now.
    }
    file.write(new ByteWriter().number(now.getEpochSecond()).toBytes());
    return false;
  }

  void stop() {
    folders.delete(List.of(folders.overdueClock()));
  }
}
