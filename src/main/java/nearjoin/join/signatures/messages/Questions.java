package nearjoin.join.signatures.messages;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;
import nearjoin.common.codec.NumberModel;
import nearjoin.common.codec.RangeDecoder;
import nearjoin.common.codec.RangeEncoder;
import nearjoin.join.shared.PowerSums;

/**
 * All that an owner asks one office in one round. Places ascend within each kind.
 *
 * @param head a hash of the chain, since a place in another chain is another record
 * @param refine for each step after the first, the places whose signatures of that step are wanted
 * @param name places whose versions' names are wanted
 * @param tokens places whose whole token sets are wanted, with their names
 */
public record Questions(
    int cell,
    long head,
    List<long[]> refine,
    long[] name,
    List<Sums> sums,
    List<Remainder> remainders,
    long[] tokens) {

  /** Asks for a record's power sums, leaving out those that the owner has. */
  public record Sums(long place, int from, int to) {}

  /** Asks for a record's name, and what is left of it without the roots of a locator. */
  public record Remainder(long place, char[] locator) {}

  /** Every place that is asked about, once and ascending. */
  public long[] places() {
    return Stream.concat(refine.stream(), Stream.of(name, sumPlaces(), remainderPlaces(), tokens))
        .flatMapToLong(Arrays::stream)
        .sorted()
        .distinct()
        .toArray();
  }

  public byte[] encode() {
    ByteWriter out = Versioned.writer(1).number(cell).fixed(head, Long.BYTES);
    out.list(refine, places -> Gaps.write(out, places));
    Stream.of(name, tokens, sumPlaces(), remainderPlaces()).forEach(it -> Gaps.write(out, it));
    RangeEncoder coded = new RangeEncoder();
    NumberModel counts = new NumberModel(3, 2);
    for (Sums asked : sums) {
      counts.write(coded, 0, asked.from());
      counts.write(coded, 1, asked.to() - asked.from());
    }
    for (Remainder asked : remainders) {
      counts.write(coded, 2, asked.locator().length);
      for (char coefficient : asked.locator()) {
        coded.raw(coefficient, Character.SIZE);
      }
    }
    return out.raw(coded.finish()).toBytes();
  }

  public static Questions decode(byte[] message) {
    ByteReader in = Versioned.reader(message, 1, Questions.class);
    int cell = in.below(Long.SIZE);
    long head = in.fixed(Long.BYTES);
    List<long[]> refine = in.list(() -> Gaps.read(in));
    long[] name = Gaps.read(in);
    long[] tokens = Gaps.read(in);
    long[] sumPlaces = Gaps.read(in);
    long[] remainderPlaces = Gaps.read(in);
    RangeDecoder coded = new RangeDecoder(in.raw(in.remaining()));
    NumberModel counts = new NumberModel(3, 2);
    List<Sums> sums = new ArrayList<>();
    for (long place : sumPlaces) {
      int from = atMost(counts.read(coded, 0), PowerSums.MOST);
      sums.add(new Sums(place, from, from + atMost(counts.read(coded, 1), PowerSums.MOST - from)));
    }
    List<Remainder> remainders = new ArrayList<>();
    for (long place : remainderPlaces) {
      char[] locator = new char[atMost(counts.read(coded, 2), PowerSums.MOST)];
      for (int i = 0; i < locator.length; i++) {
        locator[i] = (char) coded.raw(Character.SIZE);
      }
      remainders.add(new Remainder(place, locator));
    }
    return new Questions(cell, head, refine, name, sums, remainders, tokens);
  }

  private long[] sumPlaces() {
    return sums.stream().mapToLong(Sums::place).toArray();
  }

  private long[] remainderPlaces() {
    return remainders.stream().mapToLong(Remainder::place).toArray();
  }

  private static int atMost(int count, int most) {
    if (count > most) {
      throw ByteReader.malformed("a question about " + count + " power sums");
    }
    return count;
  }
}
