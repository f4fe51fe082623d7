package nearjoin.audit;

import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;

/**
 * The records that a {@link DrawRequest} asked for.
 *
 * @param byId without those that the office did not hold
 */
public record DrawAnswer(List<HashedRecord> byPlace, List<HashedRecord> byId) {
  public record HashedRecord(String id, long[] tokens) {}

  public byte[] encode() {
    var out = new ByteWriter();
    for (List<HashedRecord> records : List.of(byPlace, byId)) {
      out.list(records, record -> write(record, out));
    }
    return out.toBytes();
  }

  public static DrawAnswer decode(byte[] bytes) {
    var in = new ByteReader(bytes);
    return new DrawAnswer(in.list(() -> read(in)), in.list(() -> read(in)));
  }

  private static void write(HashedRecord record, ByteWriter out) {
    out.text(record.id()).number(record.tokens().length);
    Arrays.stream(record.tokens()).forEach(hash -> out.fixed(hash, Scope.HASH_BYTES));
  }

  private static HashedRecord read(ByteReader in) {
    return new HashedRecord(
        in.text(), LongStream.range(0, in.count()).map(_ -> in.fixed(Scope.HASH_BYTES)).toArray());
  }
}
