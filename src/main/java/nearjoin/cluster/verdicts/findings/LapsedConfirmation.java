package nearjoin.cluster.verdicts.findings;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import nearjoin.cluster.verdicts.findings.FormerFinding.Outcome;
import nearjoin.cluster.verdicts.model.Dossier;
import nearjoin.cluster.verdicts.model.RunSubjects;
import nearjoin.cluster.verdicts.model.Subject;
import nearjoin.cluster.verdicts.model.Word;
import org.jspecify.annotations.Nullable;

/** Finds what has become of one lapsed confirmation's records in one run. For one thread. */
public final class LapsedConfirmation {
  private final Dossier dossier;
  private final Word word;
  private final RunSubjects run;
  private final DistinctClusters distinct;
  private final Matches matches;
  private final IntToLongFunction partedSince;
  private final String rule;
  private final Map<Long, List<Overruling>> overrulings = new HashMap<>();
  private final Map<String, Map<Integer, Matches.Match>> notOverruled = new HashMap<>();

  /** A later cluster that was marked distinct, and the confirmed records that it left out. */
  private record Overruling(Set<Subject.Name> members, List<Subject.Name> others) {}

  private LapsedConfirmation(
      Dossier dossier, Word word, RunSubjects run, DistinctClusters distinct) {
    this.dossier = dossier;
    this.word = word;
    this.run = run;
    this.distinct = distinct;
    matches = new Matches(dossier, word);
    partedSince = matches.partedSince(run);
    List<String> heirs = dossier.heirs(word, run);
    rule = heirs.size() == 1 ? heirs.getFirst() : word.event().rule();
  }

  public static List<FormerFinding> allIn(
      Dossier dossier, RunSubjects run, DistinctClusters distinct) {
    return wordsOf(dossier, run)
        .filter(
            word ->
                dossier.sightings(word, run).stream()
                    .allMatch(it -> word.fit(it) == Word.Fit.DIFFERS))
        .map(word -> new LapsedConfirmation(dossier, word, run, distinct))
        .flatMap(it -> it.findings(it.matchesByRule()))
        .toList();
  }

  /** The same, if it is known that none still matches. It looks no record up. */
  public static List<FormerFinding> allUnmatchedIn(
      Dossier dossier, RunSubjects run, DistinctClusters distinct) {
    return wordsOf(dossier, run)
        .flatMap(word -> new LapsedConfirmation(dossier, word, run, distinct).findings(List.of()))
        .toList();
  }

  private static Stream<Word> wordsOf(Dossier dossier, RunSubjects run) {
    return dossier.lastFindings(run.number()).stream()
        .filter(it -> it.confirms() && it.hasLapsedBy(run.number()));
  }

  /** Under each rule for which the word counts, and no other has come since. */
  private List<Map<Integer, Matches.Match>> matchesByRule() {
    return dossier.heirs(word, run).stream()
        .filter(
            it ->
                dossier
                    .under(it, run.number())
                    .lastFinding(run.number())
                    .filter(last -> last.serial() == word.serial())
                    .isPresent())
        .map(it -> matches.in(run, it))
        .toList();
  }

  private Stream<FormerFinding> findings(List<Map<Integer, Matches.Match>> now) {
    return IntStream.range(0, matches.names().size())
        .boxed()
        .flatMap(
            at ->
                now.stream().noneMatch(it -> it.containsKey(at))
                    ? Stream.of(unmatched(at))
                    : now.stream()
                        .flatMap(it -> Stream.ofNullable(it.get(at)))
                        .map(it -> matched(at, it)));
  }

  private FormerFinding matched(int place, Matches.Match match) {
    Subject.Name own = matches.names().get(place);
    Optional<Matches.Match> open = Optional.of(match);
    if (matches.exception(own, match.other(), match.rule(), run.number()).isPresent()) {
      open =
          Optional.ofNullable(
              notOverruled
                  .computeIfAbsent(match.rule(), it -> matches.notOverruledIn(run, it))
                  .get(place));
    }
    return open.filter(
            it -> overrulingsOf(own).stream().noneMatch(one -> one.members().contains(it.other())))
        .map(it -> finding(own, it.other(), it.rule(), Outcome.REOPENED, 0))
        .orElseGet(() -> finding(own, null, rule, Outcome.OVERRULED, 0));
  }

  private FormerFinding unmatched(int place) {
    Subject.Name own = matches.names().get(place);
    Optional<Subject.Name> other =
        word.lapseFacts().isExcused(place) ? Optional.empty() : confirmedWith(place);
    long parted = partedSince.applyAsLong(place);
    if (other.isEmpty()) {
      return finding(own, null, rule, Outcome.VOID, 0);
    } else if (parted > 0) {
      return finding(own, null, rule, Outcome.PARTED, parted);
    }
    long since =
        Math.max(word.heldBefore(), word.lapseFacts().lastMatched(place, run.number()) + 1);
    String under =
        word.lapseFacts().heldUnder().stream()
            .filter(run.result().rules()::contains)
            .filter(it -> matches.exception(own, other.get(), it, run.number()).isEmpty())
            .findFirst()
            .orElse(rule);
    Subject.Name partner = other.filter(it -> matches.isKnownPartner(place, it)).orElse(null);
    return finding(own, partner, under, Outcome.FIXED, since);
  }

  /** A possible partner on which no auditor has said otherwise, before the lapse or since. */
  private Optional<Subject.Name> confirmedWith(int place) {
    Subject.Name own = matches.names().get(place);
    List<Overruling> later = overrulingsOf(own);
    List<Subject.Name> among =
        later.stream()
            .map(Overruling::others)
            .min(Comparator.comparingInt(List::size))
            .orElse(matches.names());
    Optional<Subject.Name> found =
        matches
            .formerPartners(place, among)
            .filter(other -> later.stream().noneMatch(it -> it.members().contains(other)))
            .filter(other -> !matches.isExcepted(own, other))
            .findFirst();
    // The members that 0.4.0 named may all be of one office.
    return found.or(
        () -> Optional.of(own).filter(_ -> later.isEmpty() && matches.offices().count() == 1));
  }

  private List<Overruling> overrulingsOf(Subject.Name own) {
    return distinct
        .anchorsOf(own)
        .boxed()
        .flatMap(anchor -> overrulings.computeIfAbsent(anchor, this::overrulingsAt).stream())
        .filter(it -> it.members().contains(own))
        .toList();
  }

  private List<Overruling> overrulingsAt(long anchor) {
    return DistinctClusters.overruling(word, anchor, dossier.view(), run).stream()
        .map(
            members ->
                new Overruling(
                    members, matches.names().stream().filter(it -> !members.contains(it)).toList()))
        .toList();
  }

  private FormerFinding finding(
      Subject.Name own, Subject.@Nullable Name other, String under, Outcome outcome, long since) {
    return new FormerFinding(
        own, other, dossier.size(), Objects.requireNonNull(word.verdict()), under, outcome, since);
  }
}
