package nearjoin.results.format;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.zip.CRC32C;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.Hashes;
import nearjoin.common.disk.FileFormat;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;

/**
 * An immutable file that is read in place, and named by its SHA-256. Each page is checked when it
 * is first read, and again after {@link #forgetChecks}. A mapped page that the disk cannot read
 * counts as damaged. Compiled code may throw the {@link InternalError} for it a little later, past
 * the handlers here, and then the page's next check finds the damage.
 *
 * <pre>
 * header      see {@link FileFormat}
 * sections    see {@link PagedWriter}
 * directory   where each section lies, among the file's small facts
 * end         the directory's offset (4) and length (4), and 8 zero bytes
 * checksums   for each 4 KiB of all that, its CRC-32C with the 8 bytes that follow it (4)
 * length      of all before the checksums (4)
 * </pre>
 *
 * Numbers are little-endian.
 */
public final class PagedFile {
  static final int PAGE_BITS = 12;
  static final int END_BYTES = 16;

  private final String digest;
  private final ByteBuffer bytes;
  private final int length;
  private final boolean[] checked;
  private final Memo memo = new Memo();
  private volatile boolean damaged;

  /** The caller has checked that the bytes have this digest. */
  public PagedFile(String digest, ByteBuffer bytes) {
    this.digest = digest;
    this.bytes = bytes.order(ByteOrder.LITTLE_ENDIAN);
    length = bytes.getInt(bytes.limit() - Integer.BYTES);
    checked = new boolean[pages(length)];
  }

  /** Keeps a new file on the heap. */
  public static PagedFile inMemory(byte[] content) {
    return new PagedFile(Hashes.sha256Hex(content), ByteBuffer.wrap(content));
  }

  public String digest() {
    return digest;
  }

  /** The whole file, unchecked. */
  public ByteBuffer content() {
    return bytes.asReadOnlyBuffer();
  }

  /** For a reader that checks the digest of the whole. */
  public byte[] uncheckedPart(int offset, int count) {
    byte[] copy = new byte[count];
    try {
      bytes.get(offset, copy);
    } catch (InternalError _) {
      throw damage();
    }
    return copy;
  }

  /** For what is derived from this file alone, and so holds in every result that has it. */
  public Memo memo() {
    return memo;
  }

  /** Whether a page has failed its check. */
  public boolean isDamaged() {
    return damaged;
  }

  /** The system may have dropped pages since, and read them from the disk again. */
  public void forgetChecks() {
    Arrays.fill(checked, false);
  }

  public PagedReader open(FileFormat format) {
    format.check(read(0, FileFormat.HEADER_BYTES), Path.of(digest));
    long end = longAt(length - END_BYTES);
    return new PagedReader(this, new ByteReader(read((int) end, (int) (end >>> Integer.SIZE))));
  }

  long longAt(int offset) {
    check(offset >>> PAGE_BITS);
    try {
      return bytes.getLong(offset);
    } catch (InternalError _) {
      throw damage();
    }
  }

  byte[] read(int offset, int count) {
    for (int page = offset >>> PAGE_BITS; page <= (offset + count) >>> PAGE_BITS; page++) {
      check(page);
    }
    return uncheckedPart(offset, count);
  }

  static int pages(int length) {
    return Math.ceilDiv(length, 1 << PAGE_BITS);
  }

  /** With the next 8 bytes, so that a number that starts in the page needs no second check. */
  static int checksum(ByteBuffer bytes, int length, int page) {
    int from = page << PAGE_BITS;
    // On a mapped page that cannot be read, the JDK's CRC routine would end the process.
    byte[] copy = new byte[Math.min((1 << PAGE_BITS) + Long.BYTES, length - from)];
    bytes.get(from, copy);
    CRC32C checksum = new CRC32C();
    checksum.update(copy);
    return (int) checksum.getValue();
  }

  private void check(int page) {
    if (!checked[page]) {
      verify(page);
    }
  }

  private void verify(int page) {
    try {
      if (checksum(bytes, length, page) != bytes.getInt(length + page * Integer.BYTES)) {
        throw damage();
      }
    } catch (InternalError _) {
      throw damage();
    }
    checked[page] = true;
  }

  private NearjoinException damage() {
    damaged = true;
    return new NearjoinException(
        ErrorCode.NOT_READY,
        "The file %s is damaged here, and will be copied from another voter. Ask again."
            .formatted(digest));
  }
}
