package nearjoin.cluster.verdicts;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import nearjoin.cluster.resultstore.StoreContext;
import nearjoin.cluster.resultstore.TokenHashes;
import nearjoin.records.store.Position;
import nearjoin.records.tokens.MatchSettings;
import nearjoin.records.tokens.Threshold;

/**
 * Tells a correction from a stricter setting that came in the same run, by comparing the records of
 * that run under the rules of the run before.
 */
record Corrections(OfficeAnswers answers, Matches matches, Map<String, Position> cutoffs) {
  private record Hashed(MatchSettings rule, Position cutoff)
      implements OfficeAnswers.Question<long[]> {
    @Override
    public Map<String, long[]> ask(StoreContext context, String office, List<String> ids)
        throws InterruptedException {
      return new TokenHashes(rule, cutoff, ids).ask(context, office);
    }
  }

  /** The places that match none of their partners under any rule. Empty until offices answer. */
  Optional<BitSet> among(BitSet parted, List<MatchSettings> rules) {
    BitSet corrected = (BitSet) parted.clone();
    for (MatchSettings rule : rules) {
      Optional<List<Optional<long[]>>> told =
          answers.of(
              matches.names(),
              office -> new Hashed(rule, Objects.requireNonNull(cutoffs.get(office))));
      if (told.isEmpty()) {
        return Optional.empty();
      } else if (told.get().stream().anyMatch(Optional::isEmpty)) {
        return Optional.of(new BitSet());
      }
      clearMatching(corrected, told.get().stream().map(Optional::orElseThrow).toList(), rule);
    }
    return Optional.of(corrected);
  }

  private void clearMatching(BitSet places, List<long[]> tokens, MatchSettings rule) {
    // Near-copies mostly share their partners, so the search goes on from the last one.
    int other = 0;
    for (int own : places.stream().filter(it -> tokens.get(it).length > 0).toArray()) {
      for (int tried = 0; tried < tokens.size(); tried++, other = (other + 1) % tokens.size()) {
        if (match(own, other, tokens, rule.threshold())) {
          places.clear(own);
          break;
        }
      }
    }
  }

  private boolean match(int a, int b, List<long[]> tokens, Threshold threshold) {
    Subject.Name one = matches.names().get(a);
    Subject.Name other = matches.names().get(b);
    if (one.office().equals(other.office())) {
      return false;
    }
    long[] own = tokens.get(a);
    long[] others = tokens.get(b);
    int overlap =
        (int) Arrays.stream(own).filter(it -> Arrays.binarySearch(others, it) >= 0).count();
    return threshold.isMetBy(overlap, own.length + others.length - overlap)
        && !matches.wasExcepted(one, other);
  }
}
