package nearjoin.records.store;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/**
 * Compares the generation of a log that is kept with one that it would replace.
 *
 * <p>Only a running hash proves that the other is an earlier state of the same history, and a
 * compacted log no longer holds its early ones. An equal lineage proves less: it is a random number
 * that a store logs with its first write, so every snapshot and backup of that store has it too,
 * whatever was written on top of them.
 */
final class Ancestry {
  private final Log kept;
  private final Log other;
  private final Position end;
  private boolean passesThroughEnd;
  private boolean contradicts;

  private Ancestry(Log kept, Log other) {
    this.kept = kept;
    this.other = other;
    end = other.index().position();
    passesThroughEnd = end.sequence() == 0;
  }

  /**
   * Whether the kept log is proven to have taken every write that can be read in the other. Throws
   * if it is proven not to have, or if nothing ties the two to one store.
   *
   * @param sources the files that the kept generation is read from
   */
  static boolean isProven(Log kept, List<Path> sources, Log other) {
    Ancestry ancestry = new Ancestry(kept, other);
    MirrorScan.walk(kept.folders(), sources, finding -> ancestry.compare(finding.frame()));
    if (!ancestry.isSameStore()) {
      throw ancestry.diverged("nothing shows that %s come from the same store");
    }
    if (!ancestry.passesThroughEnd && ancestry.isForked()) {
      throw ancestry.diverged("%s hold different writes");
    }
    return ancestry.passesThroughEnd;
  }

  private void compare(Frame frame) {
    if (frame.kind() == Frame.BLOCK) {
      Block block = Block.decode(frame);
      passesThroughEnd |= block.end().equals(end);
      contradicts |= block.entries().stream().anyMatch(this::isMissingFromOther);
    }
  }

  private boolean isMissingFromOther(Block.Entry entry) {
    return entry.makesVersion()
        && entry.sequence() <= end.sequence()
        && !kept.index().hasDied(entry.sequence(), end.sequence())
        && !other.index().isLive(entry);
  }

  /** A log of release 0.3.0 or earlier has no lineage. */
  private boolean isSameStore() {
    long lineage = other.index().lineage();
    if (lineage == LogIndex.NO_LINEAGE || kept.index().lineage() == LogIndex.NO_LINEAGE) {
      return passesThroughEnd || isOnlyABackup() || mayEndBeforeItsHorizon();
    }
    return lineage == kept.index().lineage();
  }

  private boolean isOnlyABackup() {
    return other.files().stream().noneMatch(Files::exists);
  }

  private boolean isForked() {
    return !mayEndBeforeItsHorizon()
        && (contradicts || !Positions.precedes(end, kept.index().horizon()));
  }

  /** Then its last position is made up, and it lacks versions that were live there. */
  private boolean mayEndBeforeItsHorizon() {
    return other.generation() > 0 && other.index().horizon().equals(Positions.START);
  }

  private RuntimeException diverged(String finding) {
    String logs =
        "generations %d and %d of the log in %s"
            .formatted(other.generation(), kept.generation(), kept.folders().paths());
    return MirrorScan.diverged(finding.replace("%s", logs));
  }
}
