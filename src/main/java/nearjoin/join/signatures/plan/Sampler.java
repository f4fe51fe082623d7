package nearjoin.join.signatures.plan;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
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

  private Sampler() {}

  public static byte[] answer(
      Snapshot records, Position at, MatchSettings settings, byte[] question) {
    Question asked = Question.decode(question);
    List<TokenSet> sample = sample(records, at, new Tokeniser(settings), asked.records());
    return switch (asked) {
      case Question.Counts counts -> TokenCounts.of(sample, counts).encode();
      case Question.Records(int _, ListedTokens listed) -> SampledRecord.encode(sample, listed);
    };
  }

  private static List<TokenSet> sample(
      Snapshot records, Position at, Tokeniser tokeniser, int wanted) {
    List<TokenSet> sample = new ArrayList<>();
    AtomicInteger tokensLeft = new AtomicInteger(MOST_TOKENS);
    records.read(
        draw(at, wanted),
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

  /** One write from each of equal stretches of the history, and more for those that have died. */
  private static long[] draw(Position at, int wanted) {
    double live = Math.max(1, at.records());
    double fit =
        1 + live * MOST_TOKENS * USUAL_BYTES_PER_TOKEN / (double) Math.max(1, at.dataBytes());
    double draws = Math.ceil(Math.min(wanted, fit) * (double) at.sequence() / live);
    long[] sequences = new long[(int) Math.min((long) draws, Math.min(MOST_DRAWS, at.sequence()))];
    for (int i = 0; i < sequences.length; i++) {
      long from = at.sequence() * i / sequences.length;
      long to = at.sequence() * (i + 1) / sequences.length;
      sequences[i] = 1 + from + Math.floorMod(Hashes.mix(from + 1), to - from);
    }
    return sequences;
  }
}
