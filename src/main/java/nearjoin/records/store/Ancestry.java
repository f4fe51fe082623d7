package nearjoin.records.store;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Decides whether one generation of a log may take another's place. A compacted log no longer holds
 * its early positions, so their hashes cannot show where it came from. Its lineage does: a random
 * number that a store logs with its first write, and that every compaction carries over.
 *
 * @param sources the files that the kept generation is read from
 */
record Ancestry(Log kept, List<Path> sources) {
  /** Throws unless the other generation is an earlier state of the kept one's history. */
  void requireSupersedes(Log other) {
    long lineage = other.index().lineage();
    boolean bothKnown =
        lineage != LogIndex.NO_LINEAGE && kept.index().lineage() != LogIndex.NO_LINEAGE;
    boolean related =
        bothKnown
            ? lineage == kept.index().lineage()
            : holdsNothingToLose(other) || leadsHere(other);
    if (!related) {
      throw MirrorScan.diverged(
          "nothing shows that generations %d and %d of the log in %s come from the same store"
              .formatted(other.generation(), kept.generation(), kept.folders().paths()));
    }
  }

  /** A backup is only read, and a compaction without its horizon was never put in use. */
  private static boolean holdsNothingToLose(Log log) {
    return log.index().position().sequence() == 0
        || log.files().stream().noneMatch(Files::exists)
        || (log.generation() > 0 && log.index().horizon().equals(Positions.START));
  }

  /** For a log of release 0.3.0 or earlier, which has no lineage. */
  private boolean leadsHere(Log other) {
    Position end = other.index().position();
    AtomicBoolean found = new AtomicBoolean();
    MirrorScan.walk(
        kept.folders(),
        sources,
        finding -> {
          Frame frame = finding.frame();
          if (frame.kind() == Frame.BLOCK && Block.decode(frame).end().equals(end)) {
            found.set(true);
          }
        });
    return found.get();
  }
}
