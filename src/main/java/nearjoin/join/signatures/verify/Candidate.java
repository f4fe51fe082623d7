package nearjoin.join.signatures.verify;

import java.util.Objects;
import java.util.function.LongFunction;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;
import nearjoin.join.shared.PowerSums;
import nearjoin.join.signatures.messages.Answers;
import nearjoin.join.signatures.signature.PairFilter;
import org.jspecify.annotations.Nullable;

/**
 * One pair on its way through the stages: power sums, remainders, and if those fail, tokens.
 *
 * <p>The sums give a locator, whose length d is a lower bound on the distance. Equal digests of the
 * remainders mean that the records agree in all but the removed tokens, so the number of those is
 * an upper bound. If d tokens were removed, the distance is therefore d.
 */
final class Candidate {
  /** Sums beyond the differences that the signatures show. A further round costs more than one. */
  private static final int SPARE_SUMS = 3;

  private static final int UNDECIDED = -1;

  enum Stage {
    SUMS,
    REMAINDERS,
    TOKENS,
    DECIDED
  }

  final Subject[] ends;

  /** The first run in which both ends are alive. */
  final long run;

  private final int greatestDistance;
  private final Answers.@Nullable Remainder[] remainders = new Answers.Remainder[2];
  private Stage stage = Stage.SUMS;
  private int wantedSums;
  private char[] locator = {};
  private int overlap = UNDECIDED;

  Candidate(Subject a, Subject b, long run, PairFilter filter, int leastDistance) {
    ends = new Subject[] {a, b};
    this.run = run;
    greatestDistance = (int) filter.greatestDistance(a.size, b.size);
    want(leastDistance + SPARE_SUMS);
  }

  Stage stage() {
    return stage;
  }

  int wantedSums() {
    return wantedSums;
  }

  char[] locator() {
    return locator;
  }

  /** Exact for a decided pair, unless a bound has refuted it: then 0. */
  int overlap() {
    return overlap;
  }

  Subject other(Subject end) {
    return ends[1 - side(end)];
  }

  /** Whether the pair waits for an answer from this end's home. */
  boolean awaits(Subject end) {
    return end.tokens == null
        && switch (stage) {
          case SUMS -> end.sums.length < wantedSums;
          case REMAINDERS -> remainders[side(end)] == null;
          case TOKENS -> true;
          case DECIDED -> false;
        };
  }

  void answer(Subject end, Answers.Remainder remainder) {
    remainders[side(end)] = remainder;
  }

  /** Goes as far as the answers so far allow. An end whose tokens are here needs no asking. */
  void advance() {
    while (stage != Stage.DECIDED && !awaits(ends[0]) && !awaits(ends[1])) {
      if (ends[0].tokens != null && ends[1].tokens != null) {
        decide(ends[0].tokens.overlap(ends[1].tokens));
      } else if (stage == Stage.SUMS) {
        locate();
      } else {
        compareRemainders();
      }
    }
  }

  void write(ByteWriter out) {
    out.number(ends[0].id).number(ends[1].id).number(run).text(stage.name());
    PowerSums.write(locator, out.number(wantedSums));
    for (Answers.Remainder remainder : remainders) {
      out.flag(remainder != null);
      if (remainder != null) {
        out.number(remainder.name()).number(remainder.removed());
        out.fixed(remainder.digest(), Long.BYTES);
      }
    }
  }

  static Candidate read(ByteReader in, LongFunction<Subject> subjects, PairFilter filter) {
    Candidate pair =
        new Candidate(
            subjects.apply(in.number()), subjects.apply(in.number()), in.number(), filter, 0);
    pair.stage = Stage.valueOf(in.text());
    pair.wantedSums = in.smallNumber();
    pair.locator = PowerSums.read(in);
    for (int side = 0; side < 2; side++) {
      if (in.flag()) {
        pair.remainders[side] =
            new Answers.Remainder(in.number(), in.smallNumber(), in.fixed(Long.BYTES));
      }
    }
    return pair;
  }

  /** One sum more than the greatest distance refutes a pair, so no more are ever asked for. */
  private void want(int sums) {
    wantedSums = Math.min(sums, greatestDistance + 1);
    if (wantedSums > PowerSums.MOST) {
      stage = Stage.TOKENS;
    }
  }

  private void locate() {
    char[] one = sumsOf(ends[0]);
    char[] other = sumsOf(ends[1]);
    int known = Math.min(one.length, other.length);
    char[] found = PowerSums.locator(one, other);
    if (found.length > greatestDistance) {
      decide(0);
    } else if (found.length < known) {
      locator = found;
      stage = Stage.REMAINDERS;
    } else {
      want(known + Math.max(SPARE_SUMS + 1, known / 2));
    }
  }

  private char[] sumsOf(Subject end) {
    return end.tokens == null ? end.sums : end.tokens.sums(0, wantedSums);
  }

  private void compareRemainders() {
    Answers.Remainder one = remainderOf(ends[0]);
    Answers.Remainder other = remainderOf(ends[1]);
    if (one.digest() == other.digest() && one.removed() + other.removed() == locator.length) {
      decide(ends[0].size - one.removed());
    } else {
      stage = Stage.TOKENS;
    }
  }

  private Answers.Remainder remainderOf(Subject end) {
    return end.tokens == null
        ? Objects.requireNonNull(remainders[side(end)])
        : end.tokens.remainder(end.name, locator);
  }

  private void decide(int common) {
    overlap = common;
    stage = Stage.DECIDED;
  }

  private int side(Subject end) {
    return end.id == ends[0].id ? 0 : 1;
  }
}
