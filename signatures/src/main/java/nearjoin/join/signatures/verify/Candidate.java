package nearjoin.join.signatures.verify;

import java.util.Arrays;
import java.util.Objects;
import java.util.function.IntPredicate;
import java.util.function.LongFunction;
import java.util.stream.Stream;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;
import nearjoin.join.shared.PowerSums;
import nearjoin.join.signatures.messages.Check;
import nearjoin.join.signatures.messages.CheckAnswer;
import nearjoin.join.signatures.plan.LengthRule;
import nearjoin.join.signatures.signature.PairFilter;
import nearjoin.join.signatures.signature.SignatureId;
import nearjoin.join.signatures.signature.SignatureList;

/**
 * One pair on its way through the stages: power sums, remainders, and if those fail, tokens. Each
 * end first drops the tokens that the signatures show the other to lack. If that may be all that
 * they differ in, the pair starts at the remainders, with an empty locator.
 *
 * <p>The sums give a locator, whose length d is a lower bound on the distance of what the ends
 * keep. Equal digests of the remainders mean that they agree in all but the removed tokens, so the
 * number of those is an upper bound. If d tokens were removed, that distance is therefore d.
 */
final class Candidate {
  /** Sums beyond the differences that the signatures show: one proves that there are no more. */
  private static final int SPARE_SUMS = 1;

  /** When the sums were too few. An even number, as the sizes tell whether the distance is odd. */
  private static final int MORE_SUMS = 4;

  enum Stage {
    SUMS,
    REMAINDERS,
    TOKENS,
    DECIDED
  }

  /** The first run in which both ends are alive. */
  final long run;

  private final Side[] sides;
  private final int step;
  private final int greatestDistance;
  private Stage stage = Stage.REMAINDERS;
  private int wantedSums;
  private char[] locator = {};
  private int overlap;

  private Candidate(Side a, Side b, int step, long run, PairFilter filter) {
    sides = new Side[] {a, b};
    this.step = step;
    this.run = run;
    greatestDistance = (int) filter.greatestDistance(a.subject.size, b.subject.size);
  }

  /** The two signatures are of the same step. */
  static Candidate of(
      Subject a, Subject b, SignatureList two, int step, long run, PairFilter filter) {
    Candidate pair =
        new Candidate(
            new Side(a, Drops.of(two, 0, 1)), new Side(b, Drops.of(two, 1, 0)), step, run, filter);
    int leastLeft = PairFilter.leastDistance(two, 0, two, 1) - pair.dropped();
    if (leastLeft > 0 || pair.dropped() > pair.greatestDistance) {
      pair.want(leastLeft, SPARE_SUMS);
    }
    return pair;
  }

  static Candidate withoutDrops(Subject a, Subject b, long run, PairFilter filter) {
    Candidate pair =
        new Candidate(new Side(a, Drops.NONE), new Side(b, Drops.NONE), 0, run, filter);
    pair.want(Math.abs(a.size - b.size), MORE_SUMS + SPARE_SUMS);
    return pair;
  }

  Stage stage() {
    return stage;
  }

  Subject end(int side) {
    return sides[side].subject;
  }

  Subject other(Subject end) {
    return sides[0].subject.id == end.id ? end(1) : end(0);
  }

  /** Exact for a decided pair, unless a bound has refuted it: then 0. */
  int overlap() {
    return overlap;
  }

  /** Whether the pair waits for an answer from this end's home. */
  boolean awaits(Subject end) {
    return end.tokens == null
        && switch (stage) {
          case SUMS -> sideOf(end).sums.length < wantedSums;
          case REMAINDERS -> sideOf(end).remainder == null;
          case TOKENS -> true;
          case DECIDED -> false;
        };
  }

  /**
   * Whether this end's whole token set is wanted. It is if the other end's home is away: the pair
   * can then be decided whenever that home is back, whoever else is up.
   */
  boolean wantsTokensOf(Subject end, IntPredicate isAway) {
    Subject other = other(end);
    return end.tokens == null
        && (stage == Stage.TOKENS
            || (awaits(other) && !isLastQuestion() && isAway.test(SignatureId.office(other.id))));
  }

  /** Whether a home that is not away has anything to add. */
  boolean canMove(IntPredicate isAway) {
    return Stream.of(end(0), end(1))
        .anyMatch(
            end ->
                !isAway.test(SignatureId.office(end.id))
                    && (awaits(end) || wantsTokensOf(end, isAway)));
  }

  /** One of the offices that it waits for. */
  int awaitedOffice() {
    return SignatureId.office(end(awaits(end(0)) ? 0 : 1).id);
  }

  /** Whether the answers now awaited nearly always decide the pair. */
  private boolean isLastQuestion() {
    return stage == Stage.REMAINDERS && wantedSums > 0;
  }

  /** Whether the digests now awaited nearly always agree. */
  boolean expectsEqualDigests() {
    return wantedSums > 0 || step == LengthRule.STEPS - 1;
  }

  /** An answer goes to the side that asked, so it is lost if the pair has begun again since. */
  Side sideOf(Subject end) {
    return sides[sides[0].subject.id == end.id ? 0 : 1];
  }

  /** What it waits for from an end, in the stage of sums or of remainders. */
  Check question(Subject end) {
    Side side = sideOf(end);
    long place = SignatureId.place(end.id);
    return new Check(place, step, side.drops.positions(), wanted(side), false);
  }

  /** Goes as far as the answers so far allow. An end whose tokens are here needs no asking. */
  void advance() {
    if (stage != Stage.DECIDED
        && dropped() > 0
        && (end(0).tokens != null || end(1).tokens != null)) {
      beginAgainWithoutDrops();
    }
    while (stage != Stage.DECIDED && !awaits(end(0)) && !awaits(end(1))) {
      SortedTokens one = end(0).tokens;
      SortedTokens other = end(1).tokens;
      if (one != null && other != null) {
        decide(one.overlap(other));
      } else if (stage == Stage.SUMS) {
        locate(answer(sides[0]).sums(), answer(sides[1]).sums());
      } else {
        compareRemainders(answer(sides[0]), answer(sides[1]));
      }
    }
  }

  void write(ByteWriter out) {
    Arrays.stream(sides).forEach(side -> side.write(out));
    PowerSums.write(locator, out.number(step).number(run).text(stage.name()).number(wantedSums));
  }

  static Candidate read(ByteReader in, LongFunction<Subject> subjects, PairFilter filter) {
    Candidate pair =
        new Candidate(
            Side.read(in, subjects),
            Side.read(in, subjects),
            in.smallNumber(),
            in.number(),
            filter);
    pair.stage = Stage.valueOf(in.text());
    pair.wantedSums = in.smallNumber();
    pair.locator = PowerSums.read(in);
    return pair;
  }

  /** The owner can answer for an end whose tokens it has, but it cannot rank them. */
  private void beginAgainWithoutDrops() {
    int leastDistance = dropped();
    Arrays.setAll(sides, side -> new Side(end(side), Drops.NONE));
    if (stage != Stage.TOKENS) {
      want(leastDistance, MORE_SUMS);
    }
  }

  private int dropped() {
    return sides[0].drops.tokens() + sides[1].drops.tokens();
  }

  /** One sum more than the distance that is left refutes a pair, so no more are ever asked for. */
  private void want(int leastLeft, int spare) {
    int allowed = greatestDistance - dropped();
    wantedSums = Math.min(leastLeft + spare, allowed + 1);
    if (leastLeft > allowed) {
      decide(0);
    } else {
      stage = wantedSums > PowerSums.MOST ? Stage.TOKENS : Stage.SUMS;
    }
  }

  private void locate(char[] one, char[] other) {
    char[] found = PowerSums.locator(one, other);
    if (found.length < wantedSums) {
      locator = found;
      stage = Stage.REMAINDERS;
      Arrays.stream(sides).forEach(side -> side.remainder = null);
    } else {
      want(found.length, Math.max(MORE_SUMS, found.length / 2));
    }
  }

  private void compareRemainders(CheckAnswer one, CheckAnswer other) {
    if (one.digest() == other.digest() && one.removed() + other.removed() == locator.length) {
      decide(sides[0].kept() - one.removed());
    } else if (wantedSums == 0) {
      // The two sets are of one size, and not equal.
      want(2, SPARE_SUMS);
    } else {
      stage = Stage.TOKENS;
    }
  }

  private Check.Wanted wanted(Side side) {
    return stage == Stage.SUMS
        ? new Check.Sums(side.sums.length, wantedSums)
        : new Check.Digest(locator);
  }

  private CheckAnswer answer(Side side) {
    if (side.subject.tokens != null) {
      return side.subject.tokens.answer(
          stage == Stage.SUMS ? new Check.Sums(0, wantedSums) : new Check.Digest(locator));
    }
    return stage == Stage.SUMS
        ? new CheckAnswer(side.sums, 0, 0)
        : Objects.requireNonNull(side.remainder);
  }

  private void decide(int common) {
    overlap = common;
    stage = Stage.DECIDED;
  }
}
