package nearjoin.records.store;

import java.io.DataInputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.util.function.Consumer;
import nearjoin.common.disk.Containment;
import nearjoin.common.disk.Disk;
import nearjoin.common.disk.SealedInput;

/** What a backup's file shows of where its records came from; see {@link Ancestry}. */
public record BackupHistory(Backup backup, long lineage, long horizon, BranchList branches) {
  /** Throws {@code DAMAGED} if either file is no whole backup. */
  public static Containment compare(Path earlierFile, Path laterFile) throws IOException {
    BackupHistory earlier = read(earlierFile, _ -> {});
    Position end = earlier.backup.position();
    boolean[] passesEnd = {false};
    BackupHistory later =
        read(
            laterFile,
            passed ->
                passesEnd[0] |= Positions.inIncarnation(passed, end.incarnation()).equals(end));
    if (end.sequence() == 0) {
      return Containment.PROVEN;
    } else if (!later.backup.office().equals(earlier.backup.office())) {
      return Containment.DISPROVEN;
    }
    return passesEnd[0] ? Containment.PROVEN : later.compareUnseenEnd(earlier);
  }

  private Containment compareUnseenEnd(BackupHistory earlier) {
    Position end = earlier.backup.position();
    if (backup.position().incarnation() > end.incarnation()) {
      // An operator has accepted a loss, so the office is right to go on.
      return Containment.UNKNOWN;
    } else if (backup.position().incarnation() < end.incarnation() || horizon <= end.sequence()) {
      return Containment.DISPROVEN;
    } else if (earlier.branches.of(end.sequence()) != branches.of(end.sequence())) {
      return Containment.DISPROVEN;
    } else if (earlier.lineage == LogIndex.NO_LINEAGE) {
      return Containment.UNKNOWN;
    }
    return lineage == earlier.lineage ? Containment.PROVEN : Containment.DISPROVEN;
  }

  private static BackupHistory read(Path file, Consumer<Position> blockEnds) throws IOException {
    try (SealedInput sealed = Backup.sealed(Disk.REAL, file).open()) {
      Backup backup = Backup.read(sealed);
      DataInputStream in = new DataInputStream(sealed);
      long lineage = LogIndex.NO_LINEAGE;
      long horizon = 0;
      BranchList branches = new BranchList();
      for (long offset = 0; offset < backup.logBytes(); ) {
        Frame frame = Frame.read(in);
        offset += frame.length();
        if (frame.kind() == Frame.LINEAGE) {
          lineage = frame.reader().fixed(Long.BYTES);
        } else if (frame.kind() == Frame.BRANCH) {
          branches.add(Branch.decode(frame));
        } else if (frame.kind() == Frame.BLOCK) {
          Block block = Block.decode(frame);
          horizon = block.horizon() ? block.end().sequence() : horizon;
          blockEnds.accept(block.end());
        }
      }
      return new BackupHistory(backup, lineage, horizon, branches);
    }
  }
}
