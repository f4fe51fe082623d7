package nearjoin.cluster.log.ratis;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.Optional;
import java.util.stream.Stream;
import nearjoin.cluster.log.ControlCodec;
import nearjoin.cluster.log.LogState;
import nearjoin.common.disk.Disk;
import nearjoin.common.disk.FileFormat;
import nearjoin.common.disk.SealedFile;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.statemachine.impl.SimpleStateMachineStorage;
import org.apache.ratis.thirdparty.com.google.protobuf.InvalidProtocolBufferException;

/** A {@link LogState} on disk. */
record SnapshotFile(Disk disk, Path path) {
  private static final FileFormat FORMAT = new FileFormat("run-log-snapshot", 3, 1);

  /** Ratis's entry that last named the voters. Version 2 added it. */
  static Optional<LogEntryProto> votersEntry(LogState state) {
    return state.votersEntry().map(SnapshotFile::parse);
  }

  /** Ratis's own search takes a folder that it cannot list for an empty one. */
  static Optional<Path> newestIn(Path folder) throws IOException {
    try (Stream<Path> files = Files.list(folder)) {
      return files
          .filter(SnapshotFile::isSnapshot)
          .max(Comparator.comparingLong(file -> lastEntryOf(file).getIndex()));
    }
  }

  static boolean isSnapshot(Path file) {
    return SimpleStateMachineStorage.SNAPSHOT_REGEX
        .matcher(file.getFileName().toString())
        .matches();
  }

  static TermIndex lastEntryOf(Path file) {
    return SimpleStateMachineStorage.getTermIndexFromSnapshotFile(file.toFile());
  }

  /** Throws {@code DAMAGED} only if a checksum fails. */
  LogState read() {
    byte[] intact = new SealedFile(disk, path, FORMAT).read();
    try {
      return ControlCodec.decodeSnapshot(intact);
    } catch (NearjoinException e) {
      throw new NearjoinException(
          ErrorCode.UNSUPPORTED_VERSION,
          "%s is intact, but this release cannot read it: %s".formatted(path, e.getMessage()),
          e);
    }
  }

  /** Whether the file is gone or fails a checksum. Any other failure is thrown. */
  boolean isLost() {
    try {
      new SealedFile(disk, path, FORMAT).verify();
      return false;
    } catch (NearjoinException e) {
      if (e.code() == ErrorCode.DAMAGED || e.code() == ErrorCode.NOT_FOUND) {
        return true;
      }
      throw e;
    }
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
