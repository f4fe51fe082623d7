package nearjoin.client.ingest;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.LongConsumer;
import nearjoin.client.Guard;
import nearjoin.client.OfficeClient;
import nearjoin.client.OfficeClient.Size;
import nearjoin.client.ingest.Uploader.Totals;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;

/**
 * Takes one checked file to its office. Unless it is forced, it neither undoes changes that are
 * later than the file, nor overwrites another table.
 */
final class FileLoad {
  /** A forced load overwrites any version, but its guard still notices an office that goes back. */
  private static final long BEYOND_ANY_SEQUENCE = 1L << 48;

  private final OfficeClient office;
  private final FileCheck.CheckedFile file;
  private final boolean forced;
  private final LoadHistory history;
  private final List<String> notes = new ArrayList<>();
  private Totals acknowledged = Totals.NOTHING;

  FileLoad(OfficeClient office, FileCheck.CheckedFile file, boolean forced) {
    this.office = office;
    this.file = file;
    this.forced = forced;
    history = new LoadHistory(office, file.pinned(), file.contentDigest());
  }

  /** Sends nothing, and throws {@code OVER_LIMIT} if it sees that the load would do harm. */
  void check(boolean knownAsLoaded) throws IOException, InterruptedException {
    boolean loadedBefore = knownAsLoaded || history.contentWasLoaded();
    long held = office.size().records();
    if (!loadedBefore && held == 0) {
      return;
    }
    ReplacementCheck check = new ReplacementCheck(office, loadedBefore);
    file.read(check);
    check.finish();
    if (loadedBefore && check.changed() > 0) {
      throw refusal(
          "%s was loaded before, and would undo later changes to %d of its records, such as '%s'. If that is meant, add --force."
              .formatted(file.pinned().path(), check.changed(), check.firstChanged()));
    }
    check.tables().requireSameTable(held);
    check.tables().note().ifPresent(notes::add);
  }

  /**
   * Saves the file's changes, and returns the guard, which tells what the office left out.
   *
   * @param seen the office before the check, with the mark of the last write since
   */
  Guard send(Size seen, LongConsumer onAcknowledged) throws IOException, InterruptedException {
    OptionalLong earlier = forced ? OptionalLong.empty() : history.asOf();
    long start = office.size().sequence();
    if (earlier.isEmpty()) {
      history.noteAsOf(seen.sequence());
    }
    long after =
        forced
            ? BEYOND_ANY_SEQUENCE
            : Math.min(seen.sequence(), earlier.orElse(BEYOND_ANY_SEQUENCE));
    Guard guard = Guard.after(new Size(after, seen.records(), seen.mark()));
    try (Uploader uploader = new Uploader(office.under(guard), onAcknowledged)) {
      try {
        file.read(uploader);
        uploader.finish();
      } finally {
        acknowledged = uploader.acknowledged();
      }
    }
    remember(start, guard);
    return guard;
  }

  Totals acknowledged() {
    return acknowledged;
  }

  List<String> notes() {
    return notes;
  }

  private void remember(long start, Guard guard) throws InterruptedException {
    try {
      long end = office.size().sequence();
      history.noteContentLoaded(end);
      // Otherwise a correction may lie among the load's own writes, and must stay newer than it.
      if (guard.left() == 0 && end - start == acknowledged.written() + acknowledged.deleted()) {
        history.noteAsOf(end);
      }
    } catch (NearjoinException e) {
      notes.add("The office could not note that the file is loaded. " + e.getMessage());
    }
  }

  private static NearjoinException refusal(String message) {
    return new NearjoinException(ErrorCode.OVER_LIMIT, message);
  }
}
