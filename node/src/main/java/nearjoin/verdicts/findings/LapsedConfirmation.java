package nearjoin.verdicts.findings;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import nearjoin.results.RecordTable;
import nearjoin.results.query.Result;
import nearjoin.verdicts.model.Judgement;
import nearjoin.verdicts.model.Occurrence;
import nearjoin.verdicts.model.Partners;
import nearjoin.verdicts.model.Presence;
import nearjoin.verdicts.model.RunSubjects;
import nearjoin.verdicts.model.Subject;
import nearjoin.verdicts.model.SubjectHistory;
import nearjoin.verdicts.model.VerdictEvent;
import org.jspecify.annotations.Nullable;

/** Finds what has become of one lapsed confirmation's records in one run. For one thread. */
public final class LapsedConfirmation {
  private final SubjectHistory subject;
  private final Judgement confirmation;
  private final RunSubjects run;
  private final List<Subject.Name> names;
  private final Map<Subject.Name, Presence> presences = new HashMap<>();

  /** The members by presence and office. The outcome of a pair depends on nothing more. */
  private final Map<Presence, Map<String, List<Subject.Name>>> alike =
      new EnumMap<>(Presence.class);

  private final OtherVerdicts others;
  private final ConfirmedRules rules;
  private final Map<String, Partners> partnersByRule = new HashMap<>();

  private LapsedConfirmation(SubjectHistory subject, Judgement confirmation, RunSubjects run) {
    this.subject = subject;
    this.confirmation = confirmation;
    this.run = run;
    names = subject.names();
    others = new OtherVerdicts(subject, confirmation, run, names);
    rules = new ConfirmedRules(subject, confirmation, run);
    List<Presence> logged =
        confirmation.presencesIn(run.number()).filter(it -> it.size() == names.size()).orElse(null);
    for (int at = 0; at < names.size(); at++) {
      Subject.Name name = names.get(at);
      Presence presence = logged == null ? Presence.UNKNOWN : logged.get(at);
      presences.put(name, presence);
      alike
          .computeIfAbsent(presence, _ -> new LinkedHashMap<>())
          .computeIfAbsent(name.office(), _ -> new ArrayList<>())
          .add(name);
    }
  }

  /**
   * The last word on a subject as of a run, if that is a confirmation which does not hold there.
   */
  public static Optional<Judgement> of(SubjectHistory subject, RunSubjects run) {
    List<Judgement> last =
        subject.judgements().lastFindings(run.number(), it -> !subject.isVoidAndSucceeded(it, run));
    if (last.isEmpty() || !last.stream().allMatch(Judgement::confirms)) {
      return Optional.empty();
    }
    Optional<Occurrence> now = run.find(subject);
    return Optional.of(last.getFirst())
        .filter(it -> now.stream().allMatch(found -> it.fit(found) == Judgement.Fit.DIFFERS));
  }

  public static List<FormerFinding> allIn(SubjectHistory subject, RunSubjects run) {
    return of(subject, run)
        .map(it -> new LapsedConfirmation(subject, it, run).findings())
        .orElse(List.of());
  }

  private List<FormerFinding> findings() {
    return IntStream.range(0, names.size())
        .boxed()
        .flatMap(place -> reopened(names.get(place)).or(() -> gone(place)).stream())
        .toList();
  }

  private Optional<FormerFinding> reopened(Subject.Name own) {
    return run.result().rules().stream()
        .flatMap(
            rule ->
                Arrays.stream(run.numbersOf(List.of(own), rule))
                    .map(record -> partnerOf(record, rule))
                    .filter(it -> it != RecordTable.ABSENT)
                    .mapToObj(it -> finding(own, run.name(it), List.of(rule), Outcome.REOPENED)))
        .findFirst();
  }

  /** A member that a rule pairs with it, and on which no auditor has said otherwise. */
  private int partnerOf(int record, String rule) {
    Result result = run.result();
    Partners.PairTest isOpen = (a, b) -> !others.except(run.name(a), run.name(b));
    // A few records may now be in a large cluster, whose pairs are not worth going through.
    Optional<List<Subject.Name>> few =
        others
            .membersLeftTo(run.name(record))
            .or(() -> Optional.of(names).filter(it -> it.size() <= VerdictEvent.NAMED_RECORDS));
    if (names.size() < subject.size()) {
      // Any partner may be one of the members that are not known.
      return firstOf(
          result.partners(record).stream().mapToInt(Result.Partner::record), record, isOpen);
    } else if (few.isPresent()) {
      return firstOf(Arrays.stream(run.numbersOf(few.get(), rule)), record, isOpen);
    }
    return partnersByRule
        .computeIfAbsent(rule, _ -> new Partners(result, run.numbersOf(names, rule), isOpen))
        .of(record);
  }

  private int firstOf(IntStream candidates, int record, Partners.PairTest wanted) {
    return candidates
        .filter(it -> it != record && run.result().score(record, it).isPresent())
        .filter(it -> wanted.counts(record, it))
        .findFirst()
        .orElse(RecordTable.ABSENT);
  }

  /** Empty if each of the record's pairs has had another verdict. */
  private Optional<FormerFinding> gone(int place) {
    Subject.Name own = names.get(place);
    List<Subject.Name> known =
        subject.size() == 2
            ? List.of(names.get(1 - place))
            : confirmation
                .partnersOf(place)
                .or(() -> confirmation.onePartnerOf(place).map(List::of))
                .orElse(List.of())
                .stream()
                .map(names::get)
                .toList();
    boolean knowsAll = subject.size() == 2 || confirmation.partnersOf(place).isPresent();
    return Stream.concat(
            known.stream().filter(it -> !others.except(own, it)),
            knowsAll ? Stream.empty() : possiblePartners(own))
        .min(Comparator.comparing(it -> outcome(own, it)))
        .map(
            it ->
                finding(
                    own, known.contains(it) ? it : null, confirmation.rules(), outcome(own, it)));
  }

  /** One for each outcome that any may give. */
  private Stream<Subject.Name> possiblePartners(Subject.Name own) {
    Predicate<Subject.Name> counts =
        it -> !it.office().equals(own.office()) && !others.except(own, it);
    Optional<List<Subject.Name>> left = others.membersLeftTo(own);
    if (left.isPresent()) {
      return left.get().stream().filter(counts);
    }
    Stream<Subject.Name> members =
        alike.values().stream()
            .flatMap(
                byOffice ->
                    byOffice.values().stream()
                        .filter(it -> !it.getFirst().office().equals(own.office()))
                        .flatMap(List::stream)
                        .filter(counts)
                        .findFirst()
                        .stream());
    // The members that 0.4.0 named may all be of one office.
    return names.size() < subject.size() ? Stream.concat(members, Stream.of(own)) : members;
  }

  private Outcome outcome(Subject.Name one, Subject.Name other) {
    return Outcome.of(
        Objects.requireNonNull(presences.get(one)),
        Objects.requireNonNull(presences.get(other)),
        rules);
  }

  private FormerFinding finding(
      Subject.Name own, Subject.@Nullable Name other, List<String> under, Outcome outcome) {
    return new FormerFinding(
        own, other, subject.size(), Objects.requireNonNull(confirmation.verdict()), under, outcome);
  }
}
