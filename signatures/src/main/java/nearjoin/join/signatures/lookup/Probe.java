package nearjoin.join.signatures.lookup;

import com.dynatrace.hash4j.hashing.Hashing;
import java.util.Set;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;
import nearjoin.join.signatures.lookup.index.Query;

/**
 * Asks a holder of a cell for the partners of one unsaved record.
 *
 * @param order the digest of the run's moved words, under which the query was signed
 * @param offices the {@link #digestOf} those that the asker expects the cell to have whole
 * @param ticket random. For it, the asker gives out the record's {@link Draft}
 */
record Probe(CellName cell, long run, long order, long offices, long ticket, Query query) {
  static long digestOf(Set<String> offices) {
    return offices.stream().mapToLong(Hashing.xxh3_64()::hashCharsToLong).sum();
  }

  byte[] encode() {
    ByteWriter out = cell.write(LookupRoutes.writer()).number(run).fixed(order, Long.BYTES);
    return query.write(out.fixed(offices, Long.BYTES).fixed(ticket, Long.BYTES)).toBytes();
  }

  static Probe read(ByteReader in) {
    return new Probe(
        CellName.read(in),
        in.number(),
        in.fixed(Long.BYTES),
        in.fixed(Long.BYTES),
        in.fixed(Long.BYTES),
        Query.read(in));
  }
}
