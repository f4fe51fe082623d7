package nearjoin.records.store;

import static java.lang.System.Logger.Level.WARNING;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;

/**
 * Makes every folder hold the same, synced log. {@link #survey} reads the copies, {@link
 * #requireAcknowledged} judges them, and only {@link #repair} writes. So a store that cannot be
 * trusted is left exactly as it was found.
 */
final class Recovery {
  private static final System.Logger LOGGER = System.getLogger(Recovery.class.getName());

  private final StoreFolders folders;
  private final Log log;
  private final List<Path> sources;
  private final List<HighWaterMark> marks;
  private final List<HighWaterMark> unreached;
  private final Set<Path> incomplete = new HashSet<>();

  /** The logs of other generations that may hold writes which this one has never taken. */
  private final List<Path> unproven = new ArrayList<>();

  /** A copy of a log, outside the folders, that may fill their gaps. It is only read. */
  record Spare(long generation, Path file, HighWaterMark mark) {}

  /**
   * Picks the generation that reads furthest. A crash in mid-swap leaves two, and the newer may be
   * on one disk only, and damaged. On a tie the newer wins, which may lack erased text, but only at
   * the very same position: it may have been cut before its horizon block. Throws if another
   * generation is seen to belong to another history.
   */
  static Recovery survey(StoreFolders folders, List<Spare> spares) {
    List<Recovery> generations =
        Stream.concat(folders.generations().stream(), spares.stream().map(Spare::generation))
            .distinct()
            .sorted()
            .map(generation -> new Recovery(folders, generation, spares))
            .toList();
    Recovery best =
        generations.stream()
            .reduce((older, newer) -> newer.reaches(older) ? newer : older)
            .orElseGet(() -> new Recovery(folders, 0, spares));
    generations.stream()
        .filter(other -> other.log.generation() != best.log.generation())
        .forEach(other -> best.compareWith(other.log));
    return best;
  }

  private Recovery(StoreFolders folders, long generation, List<Spare> spares) {
    this.folders = folders;
    log = new Log(folders, generation, new LogIndex());
    sources = new ArrayList<>(log.files());
    marks = HighWaterMark.readAll(folders);
    unreached = new ArrayList<>(marks);
    for (Spare spare : spares) {
      unreached.add(spare.mark());
      if (spare.generation() == generation) {
        sources.add(spare.file());
      }
    }
    readCopies();
  }

  /** Throws unless the log holds everything that any mark says was acknowledged. */
  Recovery requireAcknowledged() {
    for (HighWaterMark mark : unreached) {
      long sequence = mark.position().sequence();
      if (sequence > end().sequence()) {
        throw lost(mark.file() + " shows that write " + sequence + " was acknowledged");
      }
      if (!Positions.precedes(mark.position(), log.index().horizon())) {
        throw MirrorScan.diverged(mark.file() + " belongs to another history than " + sources);
      }
    }
    long length = log.index().lengthBytes();
    if (marks.isEmpty() && log.files().stream().anyMatch(file -> file.toFile().length() > length)) {
      throw lost("no mark is left to show that what follows was never acknowledged");
    }
    return this;
  }

  /** Throws if a repair would set a log aside whose acknowledged writes may be in no other. */
  Recovery requireNothingGivenUp() {
    List<Path> doubtful = unproven.stream().filter(file -> !hasReachedMarkBeside(file)).toList();
    if (!doubtful.isEmpty()) {
      throw new NearjoinException(
          ErrorCode.DAMAGED,
          ("%s may hold acknowledged writes that would be lost: the newer log has been compacted,"
                  + " and no longer shows whether it took them. Nothing was changed. Use --salvage,"
                  + " which sets the old files aside.")
              .formatted(doubtful));
    }
    return this;
  }

  /** Says that the caller has kept a copy of every log. */
  void noteAllSetAside() {
    unproven.clear();
  }

  /** The logs that lack something which another copy has. */
  Set<Path> incomplete() {
    return incomplete;
  }

  Log repair() {
    setUnprovenAside();
    // A killed process may have left frames unsynced, and a mark must never lead. Marks go before
    // the copying, so that a half-filled copy cannot pass for a whole one.
    folders.edit(log.files().stream().filter(Files::exists).toList(), file -> file.force(false));
    HighWaterMark.noteDurably(folders, end());
    if (!incomplete.isEmpty()) {
      MirrorScan.walk(folders, sources, this::fillGaps);
    }
    folders.edit(log.files(), file -> file.truncate(log.index().lengthBytes()).force(false));
    folders.syncFolders();
    folders.delete(folders.pendingLogs());
    folders.delete(List.of(folders.unpackedBackup()));
    new SetAsideFolders(folders).deleteUnfinished();
    for (long generation : folders.generations()) {
      if (generation != log.generation()) {
        folders.delete(folders.logs(generation));
      }
    }
    // A power cut must not bring back text that an erasure will report as gone.
    folders.syncFolders();
    return log;
  }

  /** Bytes that cannot be read are judged by the mark beside them. */
  private void compareWith(Log other) {
    List<Path> files = other.files().stream().filter(Files::exists).toList();
    boolean proven = Ancestry.isProven(log, sources, other);
    for (Path file : files) {
      boolean readToItsEnd = file.toFile().length() <= other.index().lengthBytes();
      if (!proven || !(readToItsEnd || hasReachedMarkBeside(file))) {
        unproven.add(file);
      }
    }
  }

  private boolean hasReachedMarkBeside(Path file) {
    return marks.stream()
        .anyMatch(it -> it.file().equals(StoreFolders.markBeside(file)) && !unreached.contains(it));
  }

  private void setUnprovenAside() {
    List<Path> files =
        Stream.concat(unproven.stream(), unproven.stream().map(StoreFolders::markBeside))
            .distinct()
            .toList();
    for (Path folder : new SetAsideFolders(folders).copy(files)) {
      LOGGER.log(
          WARNING,
          "Nothing shows that the records hold every write of an older log. It is kept in "
              + folder);
    }
  }

  private void readCopies() {
    tickOffMarks();
    MirrorScan.walk(
        folders,
        sources,
        finding -> {
          log.index().add(finding.frame());
          incomplete.addAll(finding.lacking());
          tickOffMarks();
        });
    incomplete.retainAll(log.files());
  }

  private void tickOffMarks() {
    Position reached = end();
    unreached.removeIf(mark -> mark.position().equals(reached));
  }

  private void fillGaps(MirrorScan.Finding finding) {
    List<Path> targets = finding.lacking().stream().filter(incomplete::contains).toList();
    folders.edit(targets, file -> finding.frame().write(file, finding.offset()));
  }

  private boolean reaches(Recovery older) {
    return Positions.precedes(older.end(), end()) || older.end().equals(end());
  }

  private Position end() {
    return log.index().position();
  }

  private NearjoinException lost(String evidence) {
    return new NearjoinException(
        ErrorCode.DAMAGED,
        ("No copy of the records of %s can be read past write %d (byte %d of %s), but %s. Nothing"
                + " was changed. Use 'nearjoin restore' with a backup, or with --salvage.")
            .formatted(
                folders.office(),
                end().sequence(),
                log.index().lengthBytes(),
                log.files(),
                evidence));
  }
}
