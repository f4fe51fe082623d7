package nearjoin.cluster.resultstore;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import nearjoin.cluster.log.AcceptedLoss;
import nearjoin.cluster.log.LogState;
import nearjoin.cluster.log.RunReport;
import nearjoin.common.concurrent.Parallel;
import nearjoin.records.store.Position;
import nearjoin.records.tokens.MatchSettings;
import nearjoin.results.update.Renaming;

/**
 * Asks offices whether records have the tokens that they had in an earlier run. If one does not
 * answer, its records count as changed, which only marks their clusters new.
 */
record RenamingJudge(
    StoreContext context,
    RunReport before,
    RunReport now,
    MatchSettings rule,
    Predicate<String> worthAsking)
    implements Renaming.Judge {
  @Override
  public Set<Renaming> unchanged(Set<Renaming> renamed) {
    Map<String, List<String>> ids =
        renamed.stream()
            .filter(it -> worthAsking.test(it.office()))
            .filter(
                it ->
                    before.cutoffs().containsKey(it.office())
                        && now.cutoffs().containsKey(it.office()))
            .collect(
                Collectors.groupingBy(
                    Renaming::office, Collectors.mapping(Renaming::id, Collectors.toList())));
    try {
      return Parallel.askEach(
              ids.keySet(), office -> unchangedAt(office, Objects.requireNonNull(ids.get(office))))
          .answers()
          .values()
          .stream()
          .flatMap(List::stream)
          .collect(Collectors.toSet());
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      return Set.of();
    }
  }

  @Override
  public long lastSurviving(String office) {
    return context.log().read(LogState::losses).stream()
        .filter(loss -> loss.office().equals(office) && !before.facts().losses().contains(loss))
        .mapToLong(AcceptedLoss::survivingSequence)
        .min()
        .orElse(Long.MAX_VALUE);
  }

  private List<Renaming> unchangedAt(String office, List<String> ids) throws InterruptedException {
    List<Position> cutoffs =
        Stream.of(before, now)
            .map(run -> Objects.requireNonNull(run.cutoffs().get(office)))
            .toList();
    return new TokenDigests(rule, cutoffs, ids)
        .ask(context, office).entrySet().stream()
            .filter(
                it ->
                    it.getValue()[0] != TokenDigests.UNKNOWN
                        && it.getValue()[0] == it.getValue()[1])
            .map(it -> new Renaming(office, it.getKey()))
            .toList();
  }
}
