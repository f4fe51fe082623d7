package nearjoin.join.signatures.lookup;

import com.dynatrace.hash4j.hashing.Hashing;
import java.util.Set;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;
import nearjoin.join.signatures.lookup.index.Query;

/**
 * Asks a holder of a cell for the partners of one unsaved record.
 *
 * @param order the digest of the moved words under which the query was signed. Only the offices
 *     that have signed under them are searched
 * @param offices the {@link #digestOf} those that the asker expects the cell to have whole
 * @param ticket random. For it, the asker gives out the record's {@link Draft}
 * @param frontier the digest of the run's {@link Frontier}, which the asker gives out too. A holder
 *     of 0.6.0 does not read it, and so lacks the offices that are behind
 */
record Probe(
    CellName cell, long run, long order, long offices, long ticket, Query query, long frontier) {
  static long digestOf(Set<String> offices) {
    return offices.stream().mapToLong(Hashing.xxh3_64()::hashCharsToLong).sum();
  }

  byte[] encode() {
    ByteWriter out = cell.write(LookupRoutes.writer()).number(run).fixed(order, Long.BYTES);
    query.write(out.fixed(offices, Long.BYTES).fixed(ticket, Long.BYTES));
    return (frontier == 0 ? out : out.fixed(frontier, Long.BYTES)).toBytes();
  }

  static Probe read(ByteReader in) {
    return new Probe(
        CellName.read(in),
        in.number(),
        in.fixed(Long.BYTES),
        in.fixed(Long.BYTES),
        in.fixed(Long.BYTES),
        Query.read(in),
        in.remaining() == 0 ? 0 : in.fixed(Long.BYTES));
  }
}
