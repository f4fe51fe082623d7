package nearjoin.join.signatures.cell.storage;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.List;
import nearjoin.common.codec.ByteWriter;
import nearjoin.common.disk.DiskErrors;
import nearjoin.join.signatures.signature.SignatureList;
import org.jspecify.annotations.Nullable;

/**
 * Reads chunks from data files, and checks each one every time. For one thread.
 *
 * <p>A row is its size, its length and the gaps between its ranks, all as LEB128 numbers. Size 9
 * with the ranks 3, 3 and 200 is {@code 09 03 03 00 c5 01}.
 */
public final class ChunkReader {
  private static final int READ_AHEAD_BYTES = 1 << 16;
  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private @Nullable AppendFile file;
  private byte[] buffer = {};
  private long bufferStart;
  private long bufferEnd;
  private int at;
  private int size;
  private int length;

  public static void encode(SignatureList signatures, int index, ByteWriter out) {
    out.number(signatures.size(index)).number(signatures.length(index));
    char[] ranks = signatures.ranks();
    int previous = 0;
    for (int i = signatures.start(index); i < signatures.start(index + 1); i++) {
      if (ranks[i] < previous) {
        throw new IllegalArgumentException("A signature's ranks must not fall.");
      }
      out.number(ranks[i] - previous);
      previous = ranks[i];
    }
  }

  /** Moves to the start of a chunk. Those after it in the list may be read along with it. */
  public void seek(List<Chunk> chunks, int index) {
    Chunk chunk = chunks.get(index);
    if (!chunk.file().equals(file)
        || chunk.position() < bufferStart
        || chunk.endPosition() > bufferEnd) {
      long end = chunk.endPosition();
      for (int i = index + 1; i < chunks.size() && chunks.get(i).position() == end; i++) {
        if (end - chunk.position() > READ_AHEAD_BYTES
            || !chunks.get(i).file().equals(chunk.file())) {
          break;
        }
        end = chunks.get(i).endPosition();
      }
      fill(chunk.file(), chunk.position(), end);
    }
    at = (int) (chunk.position() - bufferStart);
    if (AppendFile.checksum(buffer, at, chunk.bytes()) != chunk.checksum()) {
      throw DiskErrors.damaged(
          chunk.file().path(), "the chunk at byte " + chunk.position() + " changed");
    }
  }

  /** Reads the next row's size and length. {@link #readRanks} or {@link #skipRanks} must follow. */
  public void nextRow() {
    size = number();
    length = number();
  }

  public int size() {
    return size;
  }

  public int length() {
    return length;
  }

  public void readRanks(char[] into, int from) {
    byte[] bytes = buffer;
    int position = at;
    int rank = 0;
    // A byte at a time and in arithmetic, since no branch on a gap's length could be predicted.
    for (int i = from, end = from + length, shift = 0; i < end; ) {
      int next = bytes[position++];
      int goesOn = next >> 7;
      rank += (next & 0x7f) << shift;
      into[i] = (char) rank;
      i += 1 + goesOn;
      shift = (shift + 7) & goesOn;
    }
    at = position;
  }

  public void skipRanks() {
    int position = at;
    // Each gap ends in the only one of its bytes that has no high bit.
    for (int left = length; ; position += Long.BYTES) {
      long ends = ~(long) LONGS.get(buffer, position) & 0x8080808080808080L;
      if (Long.bitCount(ends) >= left) {
        at = position + Long.numberOfTrailingZeros(Long.expand(1L << (left - 1), ends)) / 8 + 1;
        return;
      }
      left -= Long.bitCount(ends);
    }
  }

  /** All rows of one chunk. */
  SignatureList read(Chunk chunk) {
    seek(List.of(chunk), 0);
    SignatureList rows = new SignatureList();
    char[] ranks = new char[chunk.ranks()];
    for (int i = 0; i < chunk.rows(); i++) {
      nextRow();
      readRanks(ranks, 0);
      rows.add(size, ranks, 0, length);
    }
    return rows;
  }

  private void fill(AppendFile source, long start, long end) {
    int bytes = (int) (end - start);
    if (buffer.length < bytes + Long.BYTES) {
      buffer = new byte[bytes + bytes / 4 + Long.BYTES];
    }
    bufferEnd = bufferStart;
    source.read(start, buffer, bytes);
    file = source;
    bufferStart = start;
    bufferEnd = end;
  }

  private int number() {
    int value = 0;
    for (int shift = 0; ; shift += 7) {
      int next = buffer[at++];
      value |= (next & 0x7f) << shift;
      if (next >= 0) {
        return value;
      }
    }
  }
}
