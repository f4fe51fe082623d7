package nearjoin.cluster.verdicts.findings;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import nearjoin.cluster.resultstore.StoreContext;
import nearjoin.cluster.resultstore.TokenHashes;
import nearjoin.cluster.verdicts.model.LapseFacts;
import nearjoin.cluster.verdicts.model.RunSubjects;
import nearjoin.cluster.verdicts.model.Subject;
import nearjoin.records.store.Position;
import nearjoin.records.tokens.MatchSettings;
import nearjoin.records.tokens.Threshold;

/**
 * Tells a correction from a stricter setting, a retirement or a loss that came in the same run, by
 * comparing the records of that run under earlier rules.
 */
public record Corrections(OfficeAnswers answers, Matches matches, RunSubjects run, Before before) {
  /**
   * The rules and cutoffs of the last result in which the records matched, and itself if it is
   * kept.
   */
  public record Before(
      List<MatchSettings> rules, Map<String, Position> cutoffs, Optional<RunSubjects> result) {}

  private record Hashed(MatchSettings rule, Position cutoff)
      implements OfficeAnswers.Question<long[]> {
    @Override
    public Map<String, long[]> ask(StoreContext context, String office, List<String> ids)
        throws InterruptedException {
      return new TokenHashes(rule, cutoff, ids).ask(context, office);
    }
  }

  /**
   * Those that the run has parted and that match none of their partners under the rules before, or
   * under the last that had the verdict. Empty until the offices have answered.
   */
  public Optional<BitSet> among(LapseFacts lapseFacts, List<MatchSettings> confirmedRules) {
    BitSet parted = (BitSet) lapseFacts.partedIn(run.number()).clone();
    parted.stream().filter(it -> !remains(it)).boxed().toList().forEach(parted::clear);
    Optional<BitSet> corrected = unmatched(parted, before.rules());
    if (matches.offices().anyMatch(this::hasJustGone)) {
      return combined(corrected, changedBesideTheGone(parted, lapseFacts), BitSet::and);
    }
    return confirmedRules.isEmpty()
        ? corrected
        : combined(corrected, unmatched(parted, confirmedRules), BitSet::or);
  }

  private Optional<BitSet> unmatched(BitSet places, List<MatchSettings> rules) {
    BitSet unmatched = (BitSet) places.clone();
    for (MatchSettings rule : rules) {
      Optional<List<long[]>> now = tokens(rule, run.report().cutoffs());
      if (now.isEmpty()) {
        return Optional.empty();
      } else if (now.get().isEmpty()) {
        return Optional.of(new BitSet());
      }
      clearMatching(unmatched, now.get(), rule);
    }
    return Optional.of(unmatched);
  }

  /**
   * Nobody can compare a record with one that has gone. So it counts only if it was deleted, or had
   * a partner among the rest, and was either edited or had no other.
   */
  private Optional<BitSet> changedBesideTheGone(BitSet places, LapseFacts lapseFacts) {
    BitSet changed = new BitSet();
    for (MatchSettings rule : before.rules()) {
      List<long[]> then = tokens(rule, before.cutoffs()).orElse(null);
      List<long[]> now = tokens(rule, run.report().cutoffs()).orElse(null);
      if (then == null || now == null) {
        return Optional.empty();
      } else if (then.isEmpty() || now.isEmpty()) {
        return Optional.of(new BitSet());
      }
      BitSet alone = (BitSet) places.clone();
      clearMatching(alone, then, rule);
      for (int at : places.stream().filter(it -> then.get(it).length > 0).toArray()) {
        boolean edited = !Arrays.equals(then.get(at), now.get(at));
        boolean allRemain =
            lapseFacts
                .partnersOf(at)
                .filter(it -> it.stream().allMatch(other -> remains(other) || hadParted(at, other)))
                .isPresent();
        if (now.get(at).length == 0 || (!alone.get(at) && (edited || allRemain))) {
          changed.set(at);
        }
      }
    }
    return Optional.of(changed);
  }

  /**
   * By place, with none for a record whose office has gone. The list is empty if an office cannot
   * tell, and absent until all have answered.
   */
  private Optional<List<long[]>> tokens(MatchSettings rule, Map<String, Position> cutoffs) {
    int[] asked = matches.all().stream().filter(this::remains).toArray();
    return answers
        .of(
            Arrays.stream(asked).mapToObj(matches.names()::get).toList(),
            office -> new Hashed(rule, Objects.requireNonNull(cutoffs.get(office))))
        .map(
            told -> {
              if (told.stream().anyMatch(Optional::isEmpty)) {
                return List.of();
              }
              List<long[]> all =
                  new ArrayList<>(Collections.nCopies(matches.names().size(), new long[0]));
              IntStream.range(0, asked.length)
                  .forEach(at -> all.set(asked[at], told.get(at).orElseThrow()));
              return all;
            });
  }

  private boolean hadParted(int place, int other) {
    return before.result().filter(it -> !matches.arePaired(place, other, it)).isPresent();
  }

  private boolean remains(int place) {
    String office = matches.names().get(place).office();
    return before.cutoffs().containsKey(office) && !hasJustGone(office);
  }

  private boolean hasJustGone(String office) {
    return run.hasLeftOrLost(office, before.cutoffs().get(office));
  }

  private static Optional<BitSet> combined(
      Optional<BitSet> one, Optional<BitSet> other, BiConsumer<BitSet, BitSet> how) {
    one.ifPresent(own -> other.ifPresent(it -> how.accept(own, it)));
    return other.flatMap(_ -> one);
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
