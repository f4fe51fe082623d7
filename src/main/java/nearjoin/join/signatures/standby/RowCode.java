package nearjoin.join.signatures.standby;

import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;
import nearjoin.join.shared.Packing;
import nearjoin.join.signatures.cell.storage.StoredRows;
import nearjoin.join.signatures.coding.BatchCode;
import nearjoin.join.signatures.plan.Plan;
import nearjoin.join.signatures.signature.SignatureList;

/**
 * Stored rows as a coded batch, which takes half their bytes. A batch decodes in an order of its
 * own, so each row's place in that follows it. Rows are stored as their batches decoded, so a place
 * is given as the step from the one before, which is mostly small.
 */
final class RowCode {
  static final int MOST_ROWS = 1 << Character.SIZE;

  private RowCode() {}

  static byte[] encode(Plan plan, SignatureList rows) {
    BatchCode.Encoded batch = BatchCode.encode(plan, rows);
    int[] places = new int[rows.count()];
    for (int place = 0; place < places.length; place++) {
      places[batch.order()[place]] = place;
    }
    // The low bytes, and then the high ones, which compress better apart.
    byte[] steps = new byte[2 * places.length];
    for (int row = 0; row < places.length; row++) {
      int step = places[row] - (row == 0 ? 0 : places[row - 1]);
      steps[row] = (byte) step;
      steps[places.length + row] = (byte) (step >> Byte.SIZE);
    }
    return new ByteWriter()
        .bytes(batch.bytes())
        .raw(Packing.pack(true, new ByteWriter().raw(steps)))
        .toBytes();
  }

  static byte[] decode(Plan plan, byte[] coded) {
    ByteReader in = new ByteReader(coded);
    SignatureList rows = BatchCode.decode(plan, in.bytes());
    int[] indexes = new int[rows.count()];
    byte[] steps = Packing.unpack(true, in.raw(in.remaining())).raw(2 * indexes.length);
    for (int row = 0, place = 0; row < indexes.length; row++) {
      place =
          (place + Byte.toUnsignedInt(steps[row]) + (steps[indexes.length + row] << Byte.SIZE))
              & (MOST_ROWS - 1);
      if (place >= indexes.length) {
        throw ByteReader.malformed("row " + place + " of " + indexes.length);
      }
      indexes[row] = place;
    }
    return StoredRows.write(rows, indexes);
  }
}
