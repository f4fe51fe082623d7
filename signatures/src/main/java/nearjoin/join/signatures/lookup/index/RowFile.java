package nearjoin.join.signatures.lookup.index;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import nearjoin.common.codec.ByteWriter;
import nearjoin.join.signatures.cell.storage.ChunkReader;
import nearjoin.join.signatures.signature.SignatureId;
import nearjoin.join.signatures.signature.SignatureList;

/**
 * Signatures that can be read one at a time. Each is as {@link ChunkReader} has it, and then its
 * number here, and its id's office and place.
 */
public final class RowFile {
  private static final int WRITE_BYTES = 1 << 16;
  private static final int USUAL_ROW_BYTES = 32;

  private final ByteBuffer bytes;
  private final int count;

  /** Gives its rows once, in their order. */
  public interface Rows {
    void forEach(Sink sink) throws IOException;
  }

  /** Takes one signature of a list. */
  public interface Sink {
    void add(long id, SignatureList signatures, int index) throws IOException;
  }

  /** One row at a time, for one thread. */
  final class Cursor {
    int size;
    int length;
    char[] ranks = new char[64];
    int number;
    long id;
    private int at;

    /** Returns the offset of the next. The first is at 0. */
    int read(int offset) {
      at = offset;
      size = (int) next();
      length = (int) next();
      ranks = ranks.length < length ? new char[2 * length] : ranks;
      for (int i = 0, rank = 0; i < length; i++) {
        rank += (int) next();
        ranks[i] = (char) rank;
      }
      number = (int) next();
      id = SignatureId.of((int) next(), next());
      return at;
    }

    /** Java has no instruction for it. The sum is stored, so that the compiler keeps the loads. */
    void prefetch(int[] offsets, int count) {
      int sum = 0;
      int last = bytes.limit() - 1;
      for (int i = 0; i < count; i++) {
        sum += bytes.get(offsets[i]) + bytes.get(Math.min(last, offsets[i] + USUAL_ROW_BYTES));
      }
      at = sum;
    }

    private long next() {
      long value = 0;
      for (int shift = 0; ; shift += 7) {
        byte next = bytes.get(at++);
        value |= (next & 0x7fL) << shift;
        if (next >= 0) {
          return value;
        }
      }
    }
  }

  /** The rows must take less than 2 GB. */
  public RowFile(Path folder, Arena arena, Rows rows) {
    int[] written = {0};
    ByteWriter pending = new ByteWriter();
    UnnamedFile.Content content =
        out -> {
          rows.forEach(
              (id, signatures, index) -> {
                ChunkReader.encode(signatures, index, pending);
                pending.number(written[0]++);
                pending.number(SignatureId.office(id)).number(SignatureId.place(id));
                if (pending.size() >= WRITE_BYTES) {
                  out.write(pending.toBytes());
                  pending.clear();
                }
              });
          out.write(pending.toBytes());
        };
    bytes = UnnamedFile.of(folder, arena, content).asByteBuffer();
    count = written[0];
  }

  int count() {
    return count;
  }

  Cursor cursor() {
    return new Cursor();
  }
}
