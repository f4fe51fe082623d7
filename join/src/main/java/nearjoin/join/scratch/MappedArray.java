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
  private static final int STEP_BYTES = 1 << 16;

  /** Checks every byte. */
  public static MappedArray open(Path file, MappedFiles owner) throws IOException {
    MemorySegment whole = owner.map(file);
    long length = whole.byteSize() - Integer.BYTES;
    if (length < 0) {
      throw new LostFile(file, "is cut short", null);
    }
    try {
      MappedArray array =
          new MappedArray(
              file, whole.asSlice(0, length), whole.get(ValueLayout.JAVA_INT_UNALIGNED, length));
      array.requireIntact();
      return array;
    } catch (InternalError e) {
      throw new LostFile(file, "cannot be read", e);
    }
  }

  public void requireIntact() throws LostFile {
    if (!hasItsLength()) {
      throw new LostFile(file, "is cut short or gone", null);
    }
    try {
      if (presentChecksum() != checksum) {
        throw new LostFile(file, "is damaged", null);
      }
    } catch (InternalError e) {
      throw new LostFile(file, "cannot be read", e);
    }
  }

  /** Of copies: on a page that cannot be read, the JDK's CRC routine would end the process. */
  private int presentChecksum() {
    CRC32C crc = new CRC32C();
    byte[] copy = new byte[(int) Math.min(STEP_BYTES, content.byteSize())];
    for (long at = 0; at < content.byteSize(); at += copy.length) {
      int count = (int) Math.min(copy.length, content.byteSize() - at);
      MemorySegment.copy(content, ValueLayout.JAVA_BYTE, at, copy, 0, count);
      crc.update(copy, 0, count);
    }
    return (int) crc.getValue();
  }

  private boolean hasItsLength() {
    try {
      return Files.size(file) == content.byteSize() + Integer.BYTES;
    } catch (IOException _) {
      return false;
    }
  }
}
