package nearjoin.join.signatures.messages;

import java.util.List;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;
import nearjoin.join.shared.Packing;
import nearjoin.records.store.Position;
import org.jspecify.annotations.Nullable;

/**
 * Asks an office that has begun a new lineage for the names that some records have in it. The
 * answer has one number for each id: its name, or 0 if it has none or has changed.
 *
 * @param cutHash the {@link CutStatement#hash} of the lineage's first cut
 * @param since the cutoff to compare with, or null if the office has lost writes from before it
 */
public record SuccessorRequest(long cutHash, @Nullable Position since, List<String> ids) {
  public byte[] encode() {
    ByteWriter out = new ByteWriter().fixed(cutHash, Long.BYTES).flag(since != null);
    (since == null ? out : since.write(out)).list(ids, out::text);
    return Versioned.writer(1).raw(Packing.pack(true, out)).toBytes();
  }

  public static SuccessorRequest decode(byte[] message) {
    ByteReader packed = Versioned.reader(message, 1, SuccessorRequest.class);
    ByteReader in = Packing.unpack(true, packed.raw(packed.remaining()));
    return new SuccessorRequest(
        in.fixed(Long.BYTES), in.flag() ? Position.read(in) : null, in.list(in::text));
  }

  public static byte[] encodeAnswer(List<Long> names) {
    ByteWriter out = Versioned.writer(1);
    names.forEach(out::number);
    return out.toBytes();
  }

  public List<Long> decodeAnswer(byte[] message) {
    ByteReader in = Versioned.reader(message, 1, SuccessorRequest.class);
    return ids.stream().map(_ -> in.number()).toList();
  }
}
