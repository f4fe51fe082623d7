package nearjoin.join.signatures.messages;

import com.carrotsearch.hppc.IntArrayList;
import java.util.ArrayList;
import java.util.List;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;
import nearjoin.common.codec.NumberModel;
import nearjoin.common.codec.RangeDecoder;
import nearjoin.common.codec.RangeEncoder;
import nearjoin.join.shared.PowerSums;

/**
 * A question about one end of a candidate pair. The office first drops the tokens that the
 * signatures show the other end to lack. Of the rest, it gives power sums or a digest.
 *
 * @param step the step of the signature that {@code dropped} refers to
 * @param dropped ascending positions in that signature. Every token of their ranks is dropped
 * @param wantsName whether the answer also names the record's version
 */
@SuppressWarnings("ArrayRecordComponent")
public record Check(long place, int step, int[] dropped, Wanted wanted, boolean wantsName) {
  /** In one message. A record has fewer tokens, and so has a round. */
  private static final int MOST_DROPPED = 1 << 22;

  private static final int MOST_STEPS = 8;

  /** What is wanted of the tokens that are not dropped. */
  public sealed interface Wanted {}

  /** Their power sums, leaving out those that the owner has. */
  public record Sums(int from, int to) implements Wanted {}

  /** A digest of those that are not roots of a locator, which may be empty. */
  public record Digest(char[] locator) implements Wanted {}

  /** The contexts of the code. */
  private enum Field {
    STEP,
    DROPPED,
    GAP,
    KIND,
    FIRST_SUM,
    SUMS,
    LOCATOR
  }

  /** Places ascend, and come first as {@link Gaps}. The rest is one range code. */
  static void writeAll(List<Check> checks, ByteWriter out) {
    Gaps.write(out, checks.stream().mapToLong(Check::place).toArray());
    RangeEncoder coded = new RangeEncoder();
    NumberModel model = new NumberModel(Field.values().length * MOST_STEPS, 2);
    checks.forEach(check -> check.write(coded, model));
    out.raw(coded.finish());
  }

  static List<Check> readAll(ByteReader in) {
    long[] places = Gaps.read(in);
    RangeDecoder coded = new RangeDecoder(in.raw(in.remaining()));
    NumberModel model = new NumberModel(Field.values().length * MOST_STEPS, 2);
    List<Check> checks = new ArrayList<>();
    int mostDropped = MOST_DROPPED;
    for (long place : places) {
      checks.add(read(place, coded, model, mostDropped));
      mostDropped -= checks.getLast().dropped().length;
    }
    return checks;
  }

  private void write(RangeEncoder out, NumberModel model) {
    model.write(out, context(Field.STEP, 0), step);
    model.write(out, context(Field.DROPPED, step), dropped.length);
    for (int i = 0; i < dropped.length; i++) {
      model.write(out, context(Field.GAP, step), dropped[i] - (i == 0 ? 0 : dropped[i - 1] + 1));
    }
    model.write(
        out, context(Field.KIND, step), (wanted instanceof Sums ? 2 : 0) + (wantsName ? 1 : 0));
    switch (wanted) {
      case Sums(int from, int to) -> {
        model.write(out, context(Field.FIRST_SUM, 0), from);
        model.write(out, context(Field.SUMS, step), to - from);
      }
      case Digest(char[] locator) -> {
        model.write(out, context(Field.LOCATOR, step), locator.length);
        for (char coefficient : locator) {
          out.raw(coefficient, Character.SIZE);
        }
      }
    }
  }

  private static Check read(long place, RangeDecoder in, NumberModel model, int mostDropped) {
    int step = atMost(MOST_STEPS - 1, model.read(in, context(Field.STEP, 0)));
    IntArrayList dropped = new IntArrayList();
    int count = atMost(mostDropped, model.read(in, context(Field.DROPPED, step)));
    for (int next = 0; dropped.size() < count; next++) {
      next += atMost(MOST_DROPPED - next, model.read(in, context(Field.GAP, step)));
      dropped.add(next);
    }
    int kind = atMost(3, model.read(in, context(Field.KIND, step)));
    Wanted wanted = kind >= 2 ? readSums(in, model, step) : readDigest(in, model, step);
    return new Check(place, step, dropped.toArray(), wanted, kind % 2 == 1);
  }

  private static Sums readSums(RangeDecoder in, NumberModel model, int step) {
    int from = atMost(PowerSums.MOST, model.read(in, context(Field.FIRST_SUM, 0)));
    return new Sums(
        from, from + atMost(PowerSums.MOST - from, model.read(in, context(Field.SUMS, step))));
  }

  private static Digest readDigest(RangeDecoder in, NumberModel model, int step) {
    char[] locator = new char[atMost(PowerSums.MOST, model.read(in, context(Field.LOCATOR, step)))];
    for (int i = 0; i < locator.length; i++) {
      locator[i] = (char) in.raw(Character.SIZE);
    }
    return new Digest(locator);
  }

  @SuppressWarnings("EnumOrdinal")
  private static int context(Field field, int step) {
    return field.ordinal() * MOST_STEPS + step;
  }

  private static int atMost(int most, int number) {
    if (number > most) {
      throw ByteReader.malformed("the number " + number + " in a question about a pair");
    }
    return number;
  }
}
