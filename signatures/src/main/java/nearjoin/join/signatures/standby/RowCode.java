package nearjoin.join.signatures.standby;

import java.util.Arrays;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;
import nearjoin.join.signatures.cell.storage.StoredRows;
import nearjoin.join.signatures.coding.BatchCode;
import nearjoin.join.signatures.plan.Plan;
import nearjoin.join.signatures.signature.SignatureList;

/**
 * Stored rows as a coded batch, which takes half their bytes. A batch decodes in an order of its
 * own, so each row's index follows it, in two bytes.
 */
final class RowCode {
  static final int MOST_ROWS = 1 << Character.SIZE;

  private RowCode() {}

  static byte[] encode(Plan plan, SignatureList rows) {
    BatchCode.Encoded batch = BatchCode.encode(plan, rows);
    ByteWriter out = new ByteWriter().bytes(batch.bytes());
    Arrays.stream(batch.order()).forEach(index -> out.fixed(index, Character.BYTES));
    return out.toBytes();
  }

  static byte[] decode(Plan plan, byte[] coded) {
    ByteReader in = new ByteReader(coded);
    SignatureList rows = BatchCode.decode(plan, in.bytes());
    int[] indexes = new int[rows.count()];
    for (int decoded = 0; decoded < indexes.length; decoded++) {
      int stored = (int) in.fixed(Character.BYTES);
      if (stored >= indexes.length) {
        throw ByteReader.malformed("row " + stored + " of " + indexes.length);
      }
      indexes[stored] = decoded;
    }
    return StoredRows.write(rows, indexes);
  }
}
