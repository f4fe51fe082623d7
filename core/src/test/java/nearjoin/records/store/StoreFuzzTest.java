package nearjoin.records.store;

import static nearjoin.records.store.StoreFixture.puts;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import nearjoin.common.codec.ByteWriter;
import nearjoin.common.codec.Fuzz;
import nearjoin.common.disk.Disk;
import nearjoin.common.identity.Stamps;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Bodies are mangled under a valid checksum, which would otherwise shield their decoders. */
class StoreFuzzTest {
  @TempDir Path root;
  private StoreFolders folders;
  private Position end;

  @BeforeEach
  void writeAndReplace() {
    folders = new StoreFolders(Disk.REAL, Stamps.of("north"), List.of(root));
    try (RecordStore store = RecordStore.open(Disk.REAL, Stamps.of("north"), folders.paths())) {
      store.write(puts(0, 4, "first"));
      store.write(puts(2, 6, "second"));
      end = store.position();
    }
  }

  @Test
  void aBlockIsIndexedAndUnpackedOrRefused() throws IOException {
    Path file = folders.logs(0).getFirst();
    List<Frame> earlier = framesOf(file);
    Frame last = earlier.removeLast();
    Fuzz.ON_DISK.check(
        last.body(),
        body -> {
          List<Frame> frames = new ArrayList<>(earlier);
          frames.add(Frame.of(last.link(), Frame.BLOCK, body));
          folders.edit(List.of(file), channel -> Frame.writeAll(frames, channel, 0));
          LogIndex index = new LogIndex();
          frames.forEach(index::add);
          try (LogReader reader = new LogReader(new Log(folders, 0, index))) {
            int number = index.blockCount() - 1;
            assertThat(reader.versions(number)).hasSameSizeAs(reader.block(number).entries());
          }
        });
  }

  @Test
  void aBlocksTextIsReadOrRefused() throws IOException {
    Block block = Block.decode(framesOf(folders.logs(0).getFirst()).getLast());
    ByteWriter text = new ByteWriter();
    block
        .entries()
        .forEach(entry -> Block.appendText(text, new Version(entry.sequence(), "id", new byte[9])));
    Fuzz.DEFAULT.check(text.toBytes(), block::versions);
  }

  @Test
  void aMarksBodyIsReadOrRefused() throws IOException {
    Path file = folders.marks().getFirst();
    Fuzz.ON_DISK.check(
        framesOf(file).getFirst().body(),
        body -> {
          Files.write(file, Frame.of(0, Frame.MARK, body).bytes());
          assertThat(HighWaterMark.readAll(folders)).hasSize(1);
        });
  }

  @Test
  void aMangledMarkFileNeverNamesAnotherPosition() throws IOException {
    Path file = folders.marks().getFirst();
    Fuzz.ON_DISK.check(
        Files.readAllBytes(file),
        bytes -> {
          Files.write(file, bytes);
          HighWaterMark mark =
              HighWaterMark.readAll(folders).stream()
                  .findAny()
                  .orElseThrow(() -> new IOException("ignored"));
          assertThat(mark.position()).isEqualTo(end);
        });
  }

  private static List<Frame> framesOf(Path path) throws IOException {
    List<Frame> frames = new ArrayList<>();
    long size = Files.size(path);
    try (FrameFile file = new FrameFile(Disk.REAL, path, 0)) {
      for (long offset = 0; offset < size; offset += frames.getLast().length()) {
        frames.add(file.frameAt(offset, size));
      }
    }
    return frames;
  }
}
