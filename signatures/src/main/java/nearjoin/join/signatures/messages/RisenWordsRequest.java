package nearjoin.join.signatures.messages;

import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;
import nearjoin.records.roles.ColumnMap;
import nearjoin.records.store.Position;
import org.jspecify.annotations.Nullable;

/**
 * Asks an office for the {@link RisenWord}s of its latest writes.
 *
 * @param since the sequence number after which they begin
 * @param map the office's, under a rule by roles
 */
public record RisenWordsRequest(
    long planDigest, long since, Position cutoff, @Nullable ColumnMap map) {
  public byte[] encode() {
    ByteWriter out = Versioned.writer(1).fixed(planDigest, Long.BYTES).number(since);
    cutoff.write(out).flag(map != null);
    return (map == null ? out : map.write(out)).toBytes();
  }

  public static RisenWordsRequest decode(byte[] message) {
    ByteReader in = Versioned.reader(message, 1, RisenWordsRequest.class);
    return new RisenWordsRequest(
        in.fixed(Long.BYTES),
        in.number(),
        Position.read(in),
        in.flag() ? ColumnMap.read(in) : null);
  }
}
