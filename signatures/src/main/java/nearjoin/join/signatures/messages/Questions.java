package nearjoin.join.signatures.messages;

import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;

/**
 * All that an owner asks one office in one round. Places ascend within each kind.
 *
 * @param head a hash of the chain, since a place in another chain is another record
 * @param refine for each step after the first, the places whose signatures of that step are wanted
 * @param name places whose versions' names are wanted
 * @param tokens places whose whole token sets are wanted, with their names
 */
public record Questions(
    int cell, long head, List<long[]> refine, long[] name, List<Check> checks, long[] tokens) {

  /** Every place that is asked about, once and ascending. */
  public long[] places() {
    long[] checked = checks.stream().mapToLong(Check::place).toArray();
    return Stream.concat(refine.stream(), Stream.of(name, checked, tokens))
        .flatMapToLong(Arrays::stream)
        .sorted()
        .distinct()
        .toArray();
  }

  /** The same without those of which only the whole token set is wanted. */
  public long[] placesButForTokens() {
    return new Questions(cell, head, refine, name, checks, new long[0]).places();
  }

  /** The places for {@link Answers#names}: those asked for alone, and then those of checks. */
  public long[] namedPlaces() {
    LongStream checked = checks.stream().filter(Check::wantsName).mapToLong(Check::place);
    return LongStream.concat(Arrays.stream(name), checked).toArray();
  }

  public byte[] encode() {
    ByteWriter out = Versioned.writer(1).number(cell).fixed(head, Long.BYTES);
    out.list(refine, places -> Gaps.write(out, places));
    Stream.of(name, tokens).forEach(places -> Gaps.write(out, places));
    CheckCode.writeAll(checks, out);
    return out.toBytes();
  }

  public static Questions decode(byte[] message) {
    ByteReader in = Versioned.reader(message, 1, Questions.class);
    int cell = in.below(Long.SIZE);
    long head = in.fixed(Long.BYTES);
    List<long[]> refine = in.list(() -> Gaps.read(in));
    long[] name = Gaps.read(in);
    long[] tokens = Gaps.read(in);
    return new Questions(cell, head, refine, name, CheckCode.readAll(in), tokens);
  }
}
