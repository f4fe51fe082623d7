package nearjoin.client.ingest;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import nearjoin.client.Guard;
import nearjoin.client.OfficeClient;
import nearjoin.client.OfficeClient.Size;
import nearjoin.client.ingest.Uploader.Totals;
import nearjoin.client.ingest.guards.LaterDeletions;
import nearjoin.client.ingest.guards.ReplacementCheck;
import nearjoin.client.ingest.guards.ReplacementCheck.Change;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.records.sources.LoadedFiles;

/**
 * Takes one checked file to its office. Unless it is forced, it neither undoes changes that are
 * later than the file, nor overwrites another table.
 */
final class FileLoad {
  /** A forced load overwrites any version, but its guard still notices an office that goes back. */
  private static final long BEYOND_ANY_SEQUENCE = 1L << 48;

  private static final Map<String, Long> NO_VERSIONS = Map.of("after", BEYOND_ANY_SEQUENCE);

  private static final String LOADED_BEFORE =
      "%s was loaded before, and would undo later changes to %d of its records, such as '%s'. If that is meant, add --force.";

  private static final String SENT_BEFORE =
      """
      %s was sent before, and the office cannot tell whether %d of its records, such as '%s', were \
      deleted or erased since. To write them anyway, add --force.""";

  private static final String MAY_BE_OLD =
      """
      If an older release loaded %s, in any form, it may undo later changes to %d of its \
      records, such as '%s'. If it is a new file, add --new-files.""";

  /**
   * How sending ended.
   *
   * @param left how many changes were left out for the sake of newer ones
   * @param leftIds the first few of them
   * @param mark the office's position after the last write
   */
  record Sent(long left, List<String> leftIds, String mark) {}

  private final OfficeClient office;
  private final FileCheck.CheckedFile file;
  private final Loader.Mode mode;
  private final LoadHistory history;
  private final List<String> notes = new ArrayList<>();
  private Totals acknowledged = Totals.NOTHING;

  /** The writes that the file may overwrite, once it has begun. */
  private Size after = new Size(0, 0, "", null);

  /** If so, this is no retry, and the office must log the deletions again to stop late writes. */
  private boolean repeatsDeletions;

  FileLoad(OfficeClient office, FileCheck.CheckedFile file, Loader.Mode mode) throws IOException {
    this.office = office;
    this.file = file;
    this.mode = mode;
    history = new LoadHistory(office, file);
  }

  /** Sends nothing, and throws {@code OVER_LIMIT} if it sees that the load would do harm. */
  void check(boolean knownAsLoaded) throws IOException, InterruptedException {
    boolean loadedBefore = knownAsLoaded || history.contentWasLoaded();
    Size now = office.size();
    if (!loadedBefore) {
      refuseWhatMayUndo(now);
    }
    if (!loadedBefore && now.records() == 0) {
      return;
    }
    // If only this file has been written since it was sent, it replaces only its own versions. But
    // a file of deletions beside it may have withdrawn some of its records, with no write.
    boolean onlyItself =
        loadedBefore
            && history.asOf().filter(sent -> sent.sequence() == now.sequence()).isPresent();
    ReplacementCheck check =
        onlyItself
            ? new ReplacementCheck(office, NO_VERSIONS, _ -> true)
            : new ReplacementCheck(office, loadedBefore);
    file.read(check);
    check.finish();
    if (loadedBefore) {
      requireNoChange(check, LOADED_BEFORE);
    }
    repeatsDeletions = loadedBefore && file.input().records() == null;
    check.tables().requireSameTable(now.records());
    check.tables().note().ifPresent(notes::add);
  }

  /** For the changes that the office's guard cannot judge, for lack of a history. */
  private void refuseWhatMayUndo(Size now) throws IOException, InterruptedException {
    Optional<LoadedFiles> sent = history.asOf();
    if (sent.isPresent()) {
      refuseToRevive(sent.get().sequence());
    } else if (mode != Loader.Mode.NEW_FILES) {
      refuseIfPossiblyOld(now);
    }
  }

  private void refuseToRevive(long sent) throws IOException, InterruptedException {
    LaterDeletions later = LaterDeletions.since(sent, office);
    if (office.hasErasedSince(sent) || !later.complete()) {
      requireNoChange(compare(NO_VERSIONS, _ -> true), SENT_BEFORE);
    } else if (history.rowsWereLoaded()) {
      // A load that leaves out a withdrawn record moves the file's note past that deletion.
      requireNoChange(
          compare(NO_VERSIONS, change -> !later.mayInclude(change.id())), LOADED_BEFORE);
    }
  }

  /** Release 0.4.0 noted too little of its loads to tell any file from one of theirs. */
  private void refuseIfPossiblyOld(Size now) throws IOException, InterruptedException {
    // It did not log the deletion of an absent id, so any record may be newer than an old deletion.
    boolean nothingToUndo = file.input().deletions() == null && now.sequence() == now.records();
    if (nothingToUndo || !office.hasLoadsOfOlderRelease()) {
      return;
    }
    LaterDeletions deleted = LaterDeletions.since(0, office);
    Predicate<Change> mayUndo = change -> !change.adds() || deleted.mayInclude(change.id());
    requireNoChange(compare(Map.of(), mayUndo), MAY_BE_OLD);
  }

  private ReplacementCheck compare(Map<String, Long> scope, Predicate<Change> filter)
      throws IOException, InterruptedException {
    ReplacementCheck check = new ReplacementCheck(office, scope, filter);
    file.read(check);
    check.finish();
    return check;
  }

  private void requireNoChange(ReplacementCheck check, String otherwise) {
    if (check.changed() > 0) {
      throw refusal(
          otherwise.formatted(file.pinned().path(), check.changed(), check.firstChanged()));
    }
  }

  /**
   * Has the office note from when on its versions are newer than the file, unless it knows that.
   *
   * @param seen the office as the load began
   */
  void begin(Size seen) throws InterruptedException {
    boolean forced = mode == Loader.Mode.FORCED;
    LoadedFiles sent = forced ? null : history.asOf().orElse(null);
    history.noteBegun(sent == null ? seen : new Size(sent.sequence(), 0, "", sent.touch()));
    Size unforced =
        sent == null || repeatsDeletions ? seen : seen.noLaterThan(sent.sequence(), sent.touch());
    after = forced ? new Size(BEYOND_ANY_SEQUENCE, 0, "", null) : unforced;
  }

  /**
   * Saves the file's changes, but for those to records that are newer than it.
   *
   * @param mark that of the office as the load began, or of its last write since
   */
  Sent send(String mark, LongConsumer onAcknowledged) throws IOException, InterruptedException {
    long start = office.size().sequence();
    Guard guard = Guard.after(new Size(after.sequence(), after.records(), mark, after.touch()));
    Uploader uploader = new Uploader(office.under(guard), onAcknowledged);
    try (uploader) {
      try {
        file.sendTo(uploader);
        uploader.finish();
      } finally {
        acknowledged = uploader.acknowledged();
      }
    }
    Sent sent = new Sent(guard.left(), guard.leftIds(), guard.mark());
    remember(start, sent);
    if (uploader.mayUndercount()) {
      recount(start);
    }
    return sent;
  }

  Totals acknowledged() {
    return acknowledged;
  }

  List<String> notes() {
    return notes;
  }

  private void remember(long start, Sent sent) throws InterruptedException {
    try {
      Size end = office.size();
      history.noteContentLoaded(end.sequence());
      // Otherwise a correction may lie among the load's own writes, and must stay newer than it.
      if (sent.left == 0
          && end.sequence() - start == acknowledged.written() + acknowledged.deleted()) {
        history.noteOwnWrites(start, end);
      }
    } catch (NearjoinException e) {
      notes.add("The office could not note that the file is loaded. " + e.getMessage());
    }
  }

  private void recount(long start) throws InterruptedException {
    try {
      acknowledged = Recount.of(file, office, start, acknowledged);
      // Deletions stay listed, whoever writes afterwards.
      if (file.input().records() != null
          && office.size().sequence() - start > acknowledged.written()) {
        notes.add(
            "The file is saved. An answer was lost while others wrote too, so it may have changed more records than are counted.");
      }
    } catch (IOException | NearjoinException e) {
      notes.add(
          "The file is saved, but may have changed more records than are counted. "
              + e.getMessage());
    }
  }

  private static NearjoinException refusal(String message) {
    return new NearjoinException(ErrorCode.OVER_LIMIT, message);
  }
}
