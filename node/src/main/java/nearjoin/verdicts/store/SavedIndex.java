package nearjoin.verdicts.store;

import java.lang.System.Logger.Level;
import java.nio.file.Path;
import java.util.List;
import java.util.OptionalLong;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;
import nearjoin.common.disk.Disk;
import nearjoin.common.disk.FileFormat;
import nearjoin.common.disk.SealedFile;
import nearjoin.common.error.NearjoinException;
import nearjoin.verdicts.model.VerdictView;

/**
 * A {@link RunVerdicts} on disk, from which a voter that starts goes on instead of reading every id
 * and verdict. It is only a short cut: one that is missing, damaged or of another history is not
 * used.
 *
 * <p>The file holds the serial number, a hash of that event, and then the state. A log that was
 * restored may reach the same number again, but not with the same event.
 */
final class SavedIndex {
  private static final System.Logger LOG = System.getLogger(SavedIndex.class.getName());
  private static final FileFormat FORMAT = new FileFormat("verdict index", 6);

  /** A start catches up on this many events, or ids, in a second or two. */
  private static final int EVENTS_WORTH_SAVING = 100_000;

  private static final int RECORDS_WORTH_SAVING = 4_000_000;

  private final SealedFile file;
  private volatile long savedSerial;
  private volatile List<List<String>> savedSegments = List.of();

  SavedIndex(Disk disk, Path path) {
    file = new SealedFile(disk, path, FORMAT);
  }

  RunVerdicts load(VerdictView view) {
    try {
      if (file.exists()) {
        ByteReader in = new ByteReader(file.read());
        long serial = in.number();
        if (view.hashOfEvent(serial).equals(OptionalLong.of(in.fixed(Long.BYTES)))) {
          RunVerdicts loaded = RunVerdicts.read(serial, in);
          remember(loaded);
          return loaded;
        }
      }
    } catch (NearjoinException e) {
      LOG.log(Level.WARNING, "{0} The verdicts are indexed anew.", e.getMessage());
    }
    return RunVerdicts.UNKNOWN;
  }

  /** Most nights write nothing, since the file is a few bits for each cluster of the result. */
  void saveIfDue(Indexed<RunVerdicts> now) {
    long unsavedRecords =
        now.reader().run().result().segments().all().stream()
            .filter(it -> !savedSegments.contains(it.identity()))
            .mapToLong(it -> it.records().size())
            .sum();
    if (now.index().serial() - savedSerial > EVENTS_WORTH_SAVING
        || unsavedRecords > RECORDS_WORTH_SAVING) {
      save(now);
    }
  }

  void save(Indexed<RunVerdicts> now) {
    RunVerdicts index = now.index();
    ByteWriter out = new ByteWriter().number(index.serial());
    index.write(
        out.fixed(now.reader().view().hashOfEvent(index.serial()).orElseThrow(), Long.BYTES));
    // After a failure too, or a full disk would be tried again at every verdict.
    remember(index);
    file.write(out.toBytes());
  }

  private void remember(RunVerdicts index) {
    savedSerial = index.serial();
    savedSegments = index.segments();
  }
}
