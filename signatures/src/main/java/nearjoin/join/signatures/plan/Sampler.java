package nearjoin.join.signatures.plan;

import java.util.ArrayList;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import nearjoin.common.codec.ByteWriter;
import nearjoin.common.codec.Hashes;
import nearjoin.records.store.Position;
import nearjoin.records.store.Snapshot;
import nearjoin.records.tokens.MatchSettings;
import nearjoin.records.tokens.TokenSet;
import nearjoin.records.tokens.Tokeniser;

/** Answers the learner's questions at an office. It keeps nothing between them. */
public final class Sampler {
  /** A sample is held in memory, at about 25 bytes a token. */
  private static final int MOST_TOKENS = 150_000;

  private static final int USUAL_BYTES_PER_TOKEN = 8;
  private static final int MOST_DRAWS = 1 << 17;
  private static final int FIRST_DRAWS = 256;
  private static final int ENOUGH_COVERED = 16;

  private Sampler() {}

  public static byte[] answer(
      Snapshot records, Position at, MatchSettings settings, byte[] question) {
    Question asked = Question.decode(question);
    Tokeniser tokeniser = new Tokeniser(settings);
    double share = settings.coverage() == null ? 1 : coveredShare(records, at, tokeniser);
    Supplier<List<TokenSet>> sample = () -> sample(records, at, tokeniser, asked.records(), share);
    return switch (asked) {
      case Question.Covered _ ->
          new ByteWriter().number((long) Math.ceil(share * Question.Covered.OF)).toBytes();
      case Question.Counts counts -> TokenCounts.of(sample.get(), counts).encode();
      case Question.Records(int _, ListedTokens listed) ->
          SampledRecord.encode(sample.get(), listed);
    };
  }

  /** It looks further if few are covered, since a rule may be for a small class of records. */
  private static double coveredShare(Snapshot records, Position at, Tokeniser tokeniser) {
    IntSummaryStatistics covered = new IntSummaryStatistics();
    for (int draws = FIRST_DRAWS;
        covered.getSum() < ENOUGH_COVERED
            && draws <= MOST_DRAWS
            && covered.getCount() < at.records();
        draws *= 8) {
      IntSummaryStatistics round = new IntSummaryStatistics();
      records.read(
          draw(at, draws), version -> round.accept(tokeniser.hasTokens(version.fields()) ? 1 : 0));
      covered = round;
    }
    return covered.getAverage();
  }

  private static List<TokenSet> sample(
      Snapshot records, Position at, Tokeniser tokeniser, int wanted, double share) {
    return read(records, draw(at, share == 0 ? 0 : fitting(wanted, at) / share), tokeniser);
  }

  /**
   * How many of the wanted records a sample has room for, if they are of the office's usual size.
   */
  public static int fitting(int wanted, Position at) {
    double recordBytes = (double) Math.max(1, at.dataBytes()) / (double) Math.max(1, at.records());
    return (int) Math.min(wanted, 1 + MOST_TOKENS * USUAL_BYTES_PER_TOKEN / recordBytes);
  }

  /** Those of the versions that are alive and have tokens, or as many as a small heap holds. */
  public static List<TokenSet> read(Snapshot records, long[] sequences, Tokeniser tokeniser) {
    List<TokenSet> sample = new ArrayList<>();
    AtomicInteger tokensLeft = new AtomicInteger(MOST_TOKENS);
    records.read(
        sequences,
        version -> {
          if (tokensLeft.get() > 0) {
            TokenSet tokens = tokeniser.tokenise(version.fields());
            if (tokens.size() > 0) {
              tokensLeft.addAndGet(-tokens.size());
              sample.add(tokens);
            }
          }
        });
    return sample;
  }

  /** Writes from all of the history, and more for those that have died. */
  private static long[] draw(Position at, double wanted) {
    double live = Math.max(1, at.records());

    double draws = Math.ceil(wanted * (double) at.sequence() / live);
    return spread(0, at.sequence(), (int) Math.min(draws, MOST_DRAWS));
  }

  /** At most so many sequence numbers, one from each of equal stretches of a range. */
  public static long[] spread(long after, long last, int most) {
    long length = last - after;
    long[] sequences = new long[(int) Math.min(most, length)];
    for (int i = 0; i < sequences.length; i++) {
      long from = after + length * i / sequences.length;
      long to = after + length * (i + 1) / sequences.length;
      sequences[i] = 1 + from + Math.floorMod(Hashes.mix(from + 1), to - from);
    }
    return sequences;
  }
}
