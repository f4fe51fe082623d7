package nearjoin.records.store;

import java.util.ArrayList;
import java.util.List;
import nearjoin.records.tokens.Fields;

/**
 * An erased version is dead only by the deletion that follows it. Where a salvage has cut that off,
 * the version would count as a record that no run can read and no id can name.
 */
final class ErasedVersions {
  private final Log log;
  private final List<Block.Entry> live = new ArrayList<>();

  /** An erased version no longer shows its size, so that of the others is summed anew. */
  private long otherDataBytes;

  private ErasedVersions(Log log) {
    this.log = log;
  }

  /** Appends the missing deletions to a log that nobody else has open. */
  static void deleteLiveOnes(Log log) {
    ErasedVersions erased = new ErasedVersions(log);
    try (LogReader reader = new LogReader(log)) {
      reader.scan(0, log.index().position().sequence(), _ -> true, erased::note);
    }
    if (!erased.live.isEmpty()) {
      erased.append(erased.deletions());
    }
  }

  private void note(Block.Entry entry, Version version) {
    if (Erasure.isErased(version)) {
      live.add(entry);
    } else {
      otherDataBytes += Fields.valueBytes(version.fields());
    }
  }

  private List<Frame> deletions() {
    Position at = log.index().position();
    at =
        new Position(
            at.incarnation(), at.sequence(), at.runningHash(), at.records(), otherDataBytes);
    try (LogEncoder encoder = new LogEncoder(log.folders().office(), log.index(), log.index())) {
      new OwnBranch(WitnessedMark.lastWitnessed(log))
          .unlogged(log.index())
          .ifPresent(encoder::prepare);
      for (Block.Entry put : live) {
        Version deletion = new Version(at.sequence() + 1, "", new byte[0]);
        at = Positions.after(at, deletion, -1, 0);
        encoder.add(
            new Block.Entry(
                at.sequence(),
                put.sequence(),
                Block.Kind.DELETION,
                put.idHash(),
                WriteGuard.NO_SOURCE),
            deletion);
        encoder.endBlock(at);
      }
      return encoder.takeFrames();
    }
  }

  private void append(List<Frame> frames) {
    log.folders()
        .edit(
            log.files(),
            file -> {
              Frame.writeAll(frames, file, log.index().lengthBytes());
              file.force(false);
            });
    frames.forEach(log.index()::add);
    HighWaterMark.noteDurably(log.folders(), log.index().position());
  }
}
