package nearjoin.join.signatures.messages;

import static nearjoin.common.codec.MixingCoder.magnitude;

import com.carrotsearch.hppc.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;
import nearjoin.common.codec.MixingCoder;
import nearjoin.common.codec.MixingCoder.Field;
import nearjoin.join.shared.PowerSums;
import nearjoin.join.shared.VersionId;

/**
 * The code of a message's {@link Check}s. Each is predicted from the one before, which is often
 * about the same record, or about a look-alike at the next place.
 */
final class CheckCode {
  private static final Field COUNT = new Field(0);
  private static final Field PLACE = new Field(1);
  private static final Field STEP = new Field(2);
  private static final Field KIND = new Field(3);
  private static final Field DROPPED_AGAIN = new Field(4);
  private static final Field DROPPED = new Field(5);
  private static final Field GAP = new Field(6);
  private static final Field SUMS = new Field(7);
  private static final Field LOCATOR = new Field(8);
  private static final Field TAG_BITS = new Field(9);

  private static final int MOST_STEPS = 8;
  private static final int MOST_POSITION = 1 << 22;
  private static final int ASKS_SUMS = 0;
  private static final int ASKS_DIGEST = 1;
  private static final int ASKS_CONFIRM = 2;

  /** What a reader gives in place of the true check. */
  private static final Check ANY = new Check(0, 0, new int[0], new Check.Sums(0, 0), false);

  private final MixingCoder coder;
  private Check last = ANY;
  private int lastKind;
  private int repeats;

  private CheckCode(MixingCoder coder) {
    this.coder = coder;
  }

  /** Places ascend. */
  static void writeAll(List<Check> checks, ByteWriter out) {
    if (!checks.isEmpty()) {
      MixingCoder coder = MixingCoder.writer(checks.size() / 32);
      coder.field(COUNT).number(checks.size());
      checks.forEach(new CheckCode(coder)::code);
      out.raw(coder.finish());
    }
  }

  static List<Check> readAll(ByteReader in) {
    List<Check> checks = new ArrayList<>();
    if (in.remaining() > 0) {
      CheckCode code = new CheckCode(MixingCoder.reader(in.raw(in.remaining())));
      for (long left = code.coder.field(COUNT).number(0); left > 0; left--) {
        checks.add(code.code(ANY));
      }
    }
    return checks;
  }

  private Check code(Check given) {
    coder.field(PLACE).given(last.step(), Math.min(repeats, 4)).given(lastKind);
    long gap = coder.number(given.place() - last.place());
    long place = last.place() + gap;
    if (place >>> VersionId.SEQUENCE_BITS != 0) {
      throw ByteReader.malformed("the place " + place);
    }
    repeats = gap == 0 ? repeats + 1 : 0;
    int nearness = (int) Math.min(gap, 3);
    int step = coder.field(STEP).given(nearness, last.step()).below(MOST_STEPS, given.step());
    int kind =
        switch (given.wanted()) {
          case Check.Sums _ -> ASKS_SUMS;
          case Check.Digest _ -> ASKS_DIGEST;
          case Check.Confirm _ -> ASKS_CONFIRM;
        };
    coder.field(KIND).given(step, gap == 0 ? 1 : 0).given(step, nearness, lastKind);
    lastKind = coder.below(6, 2 * kind + (given.wantsName() ? 1 : 0));
    int[] dropped = codeDropped(given.dropped(), step, step == last.step() ? nearness : 3);
    Check.Wanted wanted = codeWanted(given.wanted(), lastKind / 2, step, dropped.length);
    last = new Check(place, step, dropped, wanted, lastKind % 2 == 1);
    return last;
  }

  /** For the same record as before: a bit for each position dropped then, and then the others. */
  private int[] codeDropped(int[] given, int step, int nearness) {
    int[] before = nearness == 0 ? last.dropped() : new int[0];
    IntArrayList all = new IntArrayList();
    for (int i = 0; i < before.length; i++) {
      coder.field(DROPPED_AGAIN).given(before.length, i, all.size()).given(step, before[i] / 4);
      if (coder.bit(Arrays.binarySearch(given, before[i]) >= 0)) {
        all.add(before[i]);
      }
    }
    int[] others = Arrays.stream(given).filter(it -> Arrays.binarySearch(before, it) < 0).toArray();
    coder.field(DROPPED).given(step, nearness, last.dropped().length).given(step, lastKind / 2);
    int count = coder.given(before.length, all.size(), nearness).count(others.length);
    for (int i = 0, next = 0; i < count; i++, next++) {
      coder.field(GAP).given(step, count - i, next).given(nearness, nextDropped(next));
      coder.given(step, magnitude(count - i), next / 4);
      next += coder.below(MOST_POSITION - next, i < others.length ? others[i] - next : 0);
      all.add(next);
    }
    int[] dropped = all.toArray();
    Arrays.sort(dropped);
    return dropped;
  }

  /** How far on from a position the check before dropped one, or -1. */
  private int nextDropped(int from) {
    int found = Arrays.binarySearch(last.dropped(), from);
    return found >= 0 ? 0 : ~found < last.dropped().length ? last.dropped()[~found] - from : -1;
  }

  private Check.Wanted codeWanted(Check.Wanted given, int kind, int step, int dropped) {
    if (kind == ASKS_SUMS) {
      Check.Sums sums = (Check.Sums) given;
      int from = coder.field(SUMS).given(-1).below(PowerSums.MOST + 1, sums.from());
      coder.field(SUMS).given(from, step).given(from, step, dropped);
      return new Check.Sums(
          from, from + coder.below(PowerSums.MOST + 1 - from, sums.to() - sums.from()));
    }
    Check.Confirm confirm =
        switch (given) {
          case Check.Confirm it -> it;
          case Check.Digest(char[] locator) -> new Check.Confirm(locator, 0, 0);
          case Check.Sums _ -> new Check.Confirm(new char[0], 0, 0);
        };
    coder.field(LOCATOR).given(step).given(step, dropped, lastKind);
    int length = coder.below(PowerSums.MOST + 1, confirm.locator().length);
    char[] locator = Arrays.copyOf(confirm.locator(), length);
    for (int i = 0; i < length; i++) {
      locator[i] = (char) coder.raw(locator[i], Character.SIZE);
    }
    if (kind == ASKS_DIGEST) {
      return new Check.Digest(locator);
    }
    coder.field(TAG_BITS).given(step, length == 0 ? 0 : 1);
    int tagBits = coder.below(Long.SIZE, confirm.tagBits());
    return new Check.Confirm(locator, coder.raw(confirm.digest(), tagBits), tagBits);
  }
}
