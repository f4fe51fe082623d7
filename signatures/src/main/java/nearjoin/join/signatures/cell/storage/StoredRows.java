package nearjoin.join.signatures.cell.storage;

import java.util.Arrays;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;
import nearjoin.join.signatures.signature.SignatureList;

/**
 * Consecutive rows of a data file, in the layout of {@link ChunkReader}, without their chunks.
 *
 * @param bytes how many they take there
 */
public record StoredRows(SignatureList rows, int bytes) {
  /** The whole rows with which these bytes begin. */
  public static StoredRows parse(byte[] stored) {
    SignatureList rows = new SignatureList();
    int end = stored.length;
    while (end > 0 && stored[end - 1] < 0) {
      end--;
    }
    ByteReader in = new ByteReader(Arrays.copyOf(stored, end));
    char[] ranks = new char[end];
    int whole = 0;
    while (in.remaining() > 0) {
      int size = in.smallNumber();
      int length = in.remaining() > 0 ? in.smallNumber() : 1;
      int read = 0;
      for (int rank = 0; read < length && in.remaining() > 0; read++) {
        rank += in.smallNumber();
        ranks[read] = (char) rank;
      }
      if (read == length) {
        rows.add(size, ranks, 0, length);
        whole = end - in.remaining();
      }
    }
    return new StoredRows(rows, whole);
  }

  /** The rows at these indexes, as a data file has them. */
  public static byte[] write(SignatureList rows, int[] indexes) {
    ByteWriter out = new ByteWriter();
    for (int index : indexes) {
      ChunkReader.encode(rows, index, out);
    }
    return out.toBytes();
  }
}
