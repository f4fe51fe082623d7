package nearjoin.records.store;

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
  private final StoreFolders folders;
  private final Log log;
  private final List<Path> sources;
  private final List<HighWaterMark> marks;
  private final List<HighWaterMark> unreached;
  private final Set<Path> incomplete = new HashSet<>();

  /** A copy of a log, outside the folders, that may fill their gaps. It is only read. */
  record Spare(long generation, Path file, HighWaterMark mark) {}

  /**
   * Picks the generation that reads furthest. A crash in mid-swap leaves two, and the newer may be
   * on one disk only, and damaged. On a tie the newer wins, which may lack erased text, but only at
   * the very same position: it may have been cut before its horizon block. Throws unless the winner
   * may take the place of the others.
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
    Ancestry ancestry = new Ancestry(best.log, best.sources);
    generations.stream()
        .filter(other -> other.log.generation() != best.log.generation())
        .forEach(other -> ancestry.requireSupersedes(other.log));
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

  /** The logs that lack something which another copy has. */
  Set<Path> incomplete() {
    return incomplete;
  }

  Log repair() {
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
    for (long generation : folders.generations()) {
      if (generation != log.generation()) {
        folders.delete(folders.logs(generation));
      }
    }
    return log;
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
