package nearjoin.join.scratch;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.zip.CRC32C;

/**
 * What an {@link ArrayWriter} wrote, mapped. A mapping shows whatever the file holds at the moment,
 * so a result may rest on it only if {@link #requireIntact} still passes after the last read.
 */
public record MappedArray(Path file, MemorySegment content, int checksum) {
  private static final long STEP_BYTES = 1 << 30;

  /** Checks every byte. */
  public static MappedArray open(Path file, MappedFiles owner) throws IOException {
    MemorySegment whole = owner.map(file);
    long length = whole.byteSize() - Integer.BYTES;
    if (length < 0) {
      throw new LostFile(file, "is cut short", null);
    }
    MappedArray array =
        new MappedArray(
            file, whole.asSlice(0, length), whole.get(ValueLayout.JAVA_INT_UNALIGNED, length));
    array.requireIntact();
    return array;
  }

  public void requireIntact() throws LostFile {
    // Reading past the end of a file that has shrunk would be a signal.
    if (!hasItsLength()) {
      throw new LostFile(file, "is cut short or gone", null);
    }
    CRC32C crc = new CRC32C();
    for (long at = 0; at < content.byteSize(); at += STEP_BYTES) {
      crc.update(content.asSlice(at, Math.min(STEP_BYTES, content.byteSize() - at)).asByteBuffer());
    }
    if ((int) crc.getValue() != checksum) {
      throw new LostFile(file, "is damaged", null);
    }
  }

  private boolean hasItsLength() {
    try {
      return Files.size(file) == content.byteSize() + Integer.BYTES;
    } catch (IOException _) {
      return false;
    }
  }
}
