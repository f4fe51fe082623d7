package nearjoin.join.signatures.lookup;

import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;
import nearjoin.join.signatures.office.SignedRecords;

/**
 * Asks an office which of its candidates match. It answers with a list of {@link Scored}.
 *
 * @param chain the hash of the office's chain in the run
 * @param places ascending
 */
record ScoreRequest(CellName cell, long run, long chain, long[] places, Draft draft) {
  SignedRecords.Wanted wanted() {
    return new SignedRecords.Wanted(cell.planDigest(), cell.cell(), run, chain, places);
  }

  byte[] encode() {
    ByteWriter out = cell.write(LookupRoutes.writer().flag(true)).number(run);
    return draft.write(out.fixed(chain, Long.BYTES).ascending(places)).toBytes();
  }

  static ScoreRequest read(ByteReader in) {
    return new ScoreRequest(
        CellName.read(in), in.number(), in.fixed(Long.BYTES), in.ascending(), Draft.read(in));
  }
}
