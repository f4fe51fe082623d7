package nearjoin.common.disk;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * A file that is replaced whole or not at all, and whose reader never sees an unchecked byte.
 *
 * <pre>
 * header   see {@link FileFormat}
 * chunk*   length (4, from 1 to 65,536)   content   CRC-32C of all content so far (4)
 * end      0 (4)                                    the same for the whole content (4)
 * </pre>
 *
 * Failures are {@link nearjoin.common.error.NearjoinException}s: {@code NOT_FOUND}, {@code
 * DAMAGED}, {@code UNSUPPORTED_VERSION} or {@code DISK_FAILED}.
 *
 * @param secret whether only the file's owner may read it
 */
public record SealedFile(Disk disk, Path path, FileFormat format, boolean secret) {
  /** Ends the name of a file that is not yet committed. After a crash such a file is litter. */
  public static final String PENDING_SUFFIX = ".pending";

  static final int CHUNK_BYTES = 1 << 16;

  public SealedFile(Disk disk, Path path, FileFormat format) {
    this(disk, path, format, false);
  }

  public SealedFile ownerOnly() {
    return new SealedFile(disk, path, format, true);
  }

  public boolean exists() {
    return Files.exists(path);
  }

  /** Returns once the content is durable. */
  public void write(byte[] content) {
    try (SealedOutput output = create()) {
      output.write(content, 0, content.length);
      output.commit();
    }
  }

  public byte[] read() {
    try (SealedInput input = open()) {
      return input.readAllBytes();
    } catch (IOException e) {
      throw DiskErrors.cannotRead(path, e);
    }
  }

  /** Starts a replacement, creating the folder if needed. One writer at a time for each path. */
  public SealedOutput create() {
    return new SealedOutput(this);
  }

  public SealedInput open() {
    return new SealedInput(this);
  }

  /** Reads the file through, in bounded memory, and throws if it is not intact. */
  public void verify() {
    try (SealedInput input = open()) {
      input.transferTo(OutputStream.nullOutputStream());
    } catch (IOException e) {
      throw DiskErrors.cannotRead(path, e);
    }
  }
}
