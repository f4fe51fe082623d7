package nearjoin.join.signatures.lookup.index;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.UUID;
import nearjoin.common.disk.DiskErrors;

/** Bytes that are written once and then mapped, and that last as long as an arena. */
final class UnnamedFile {
  private static final int BUFFER_BYTES = 1 << 16;

  interface Content {
    void writeTo(OutputStream out) throws IOException;
  }

  private UnnamedFile() {}

  static MemorySegment of(Path folder, Arena arena, Content content) {
    Path file = folder.resolve("lookup-" + UUID.randomUUID());
    try {
      Files.createDirectories(folder);
      try (FileChannel channel = FileChannel.open(file, CREATE_NEW, READ, WRITE, DELETE_ON_CLOSE)) {
        OutputStream out =
            new BufferedOutputStream(Channels.newOutputStream(channel), BUFFER_BYTES);
        content.writeTo(out);
        out.flush();
        return channel.map(FileChannel.MapMode.READ_ONLY, 0, channel.size(), arena);
      }
    } catch (IOException e) {
      throw DiskErrors.cannotWrite(folder, e);
    }
  }
}
