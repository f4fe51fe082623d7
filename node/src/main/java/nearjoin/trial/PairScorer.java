package nearjoin.trial;

import com.carrotsearch.hppc.LongHashSet;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import nearjoin.audit.DrawAnswer;
import nearjoin.audit.DrawRequest;
import nearjoin.audit.OfficeCalls;
import nearjoin.audit.TokenAllowance;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.join.signatures.plan.Plan;
import nearjoin.net.transport.Route;
import nearjoin.results.Score;

/** Scores named pairs under one rule, on the voter. */
record PairScorer(Plan plan, TrialSpec spec, Census census, OfficeCalls calls) {
  /** An audit's {@link DrawRequest} goes here, to be counted as a trial's. */
  static final Route DRAW = new Route(154, Trials.PHASE);

  /** Of the records that are asked for at once. */
  private static final long MOST_TOKENS = 4_000_000;

  /** Leaves out a pair if one of its records is not there. */
  Map<RecordPair, Score> score(List<RecordPair> pairs) throws InterruptedException {
    Map<RecordPair, Score> scores = new HashMap<>();
    Map<List<String>, long[]> tokens;
    try {
      tokens = tokensOf(pairs);
    } catch (NearjoinException e) {
      if (e.code() != ErrorCode.OVER_LIMIT || pairs.size() <= 1) {
        throw e;
      }
      scores.putAll(score(pairs.subList(0, pairs.size() / 2)));
      scores.putAll(score(pairs.subList(pairs.size() / 2, pairs.size())));
      return scores;
    }
    for (RecordPair pair : pairs) {
      long[] a = tokens.get(pair.first());
      long[] b = tokens.get(pair.second());
      if (a != null && b != null) {
        int overlap = (int) Arrays.stream(a).filter(LongHashSet.from(b)::contains).count();
        scores.put(pair, new Score(overlap, a.length + b.length - overlap));
      }
    }
    return scores;
  }

  /** By office and id. */
  private Map<List<String>, long[]> tokensOf(List<RecordPair> pairs) throws InterruptedException {
    Map<String, List<String>> ids = RecordPair.idsByOffice(pairs);
    ids.keySet().retainAll(census.offices().keySet());
    Map<List<String>, long[]> tokens = new HashMap<>();
    calls
        .askEach(
            ids.keySet(),
            DRAW,
            office -> {
              List<String> own = Objects.requireNonNull(ids.get(office));
              long share =
                  TokenAllowance.shareOf(MOST_TOKENS, own.size(), 2 * pairs.size(), ids.size());
              return new DrawRequest(
                      ProbeSet.scopeOf(office, plan, spec, census), new long[0], own, share)
                  .encode();
            })
        .forEach(
            (office, answer) ->
                DrawAnswer.decode(answer)
                    .byId()
                    .forEach(it -> tokens.put(List.of(office, it.id()), it.tokens())));
    return tokens;
  }
}
