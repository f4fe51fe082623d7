package nearjoin.cluster.log.ratis;

import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.Optional;
import nearjoin.cluster.log.ControlCodec;
import nearjoin.cluster.log.LogState;
import nearjoin.common.disk.Disk;
import nearjoin.common.disk.FileFormat;
import nearjoin.common.disk.SealedFile;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.thirdparty.com.google.protobuf.InvalidProtocolBufferException;

/** A {@link LogState} on disk. */
record SnapshotFile(Disk disk, Path path) {
  private static final FileFormat FORMAT = new FileFormat("run-log-snapshot", 2, 1);

  /** Ratis's entry that last named the voters. Version 2 added it. */
  static Optional<LogEntryProto> votersEntry(LogState state) {
    return state.votersEntry().map(SnapshotFile::parse);
  }

  LogState read() {
    return ControlCodec.decodeSnapshot(new SealedFile(disk, path, FORMAT).read());
  }

  void write(byte[] encodedState) {
    new SealedFile(disk, path, FORMAT).write(encodedState);
  }

  private static LogEntryProto parse(byte[] entry) {
    try {
      return LogEntryProto.parseFrom(entry);
    } catch (InvalidProtocolBufferException e) {
      throw new UncheckedIOException(e);
    }
  }
}
