package nearjoin.cluster.backup;

import java.nio.file.Path;
import nearjoin.cluster.log.ControlCodec;
import nearjoin.cluster.log.LogState;
import nearjoin.cluster.log.Roster;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;
import nearjoin.common.codec.Hashes;
import nearjoin.common.disk.FileFormat;
import nearjoin.common.identity.ClusterId;

/**
 * The run log's state in a backup: a {@link FileFormat} header, the cluster's id (8), and the state
 * as a snapshot holds it.
 */
public record SavedState(ClusterId cluster, byte[] snapshot) {
  private static final FileFormat FORMAT = new FileFormat("voters backup", 1);

  public static SavedState decode(byte[] bytes) {
    ByteReader in = new ByteReader(bytes);
    FORMAT.check(in.raw(FileFormat.HEADER_BYTES), Path.of(BackupEntry.STATE.name()));
    return new SavedState(new ClusterId(in.fixed(Long.BYTES)), in.raw(in.remaining()));
  }

  public LogState state() {
    return ControlCodec.decodeSnapshot(snapshot);
  }

  /**
   * What is restored into another cluster. A new authority counts generations from 0 again, so the
   * old one's would revoke its certificates, and the old cluster's addresses may no longer hold.
   *
   * @param now the target's roster
   */
  byte[] movedInto(Roster now) {
    LogState state = state();
    state.moveInto(now);
    return ControlCodec.encode(state);
  }

  /** Names the backup in the run log. */
  public String digest() {
    return Hashes.sha256Hex(snapshot);
  }

  public byte[] encode() {
    return new ByteWriter()
        .raw(FORMAT.header())
        .fixed(cluster.value(), Long.BYTES)
        .raw(snapshot)
        .toBytes();
  }
}
