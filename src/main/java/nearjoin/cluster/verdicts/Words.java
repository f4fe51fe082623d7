package nearjoin.cluster.verdicts;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;

/**
 * What has been said of some records, as far as it counts under one rule. A subject shows the
 * newest word that is about its tokens.
 */
public final class Words {
  private final List<VerdictHistory.Numbered> events = new ArrayList<>();

  /** Oldest first, less those that a later one on the same tokens has replaced. */
  private final List<Word> standing = new ArrayList<>();

  private final Map<Subject.Key, String> rules = new HashMap<>();
  private final boolean whole;
  private long revision;

  Words(List<VerdictHistory> histories, RuleSuccession.Scope scope) {
    for (VerdictHistory history : histories) {
      rules.put(history.key(), history.rule());
      boolean begun = false;
      for (VerdictHistory.Numbered one : history.events()) {
        VerdictEvent event = one.event();
        if (event.isAWord() ? scope.includes(event) : begun) {
          begun = true;
          events.add(one);
        }
      }
    }
    whole = events.size() == histories.stream().mapToInt(it -> it.events().size()).sum();
    events.sort(Comparator.comparingLong(VerdictHistory.Numbered::serial));
    events.forEach(this::apply);
    // A withdrawal matters only for as long as it may hide something.
    while (!standing.isEmpty() && standing.getFirst().verdict() == null) {
      standing.removeFirst();
    }
  }

  /** Oldest first: those that an auditor may want to see. */
  public List<VerdictHistory.Numbered> events() {
    return events.stream().filter(it -> !it.event().isHidden()).toList();
  }

  /** That under which one of the {@link #events} was logged. */
  public String ruleOf(VerdictEvent event) {
    return Objects.requireNonNull(rules.get(event.key()));
  }

  /** The serial number of the last verdict or withdrawal, or 0. */
  public long revision() {
    return revision;
  }

  Standing on(Sighting sighting) {
    return newestThatMayHold(sighting)
        .map(
            it ->
                it.fit(sighting) == Word.Fit.HOLDS
                    ? new Standing(it.verdict(), false)
                    : Standing.PENDING)
        .orElse(Standing.NONE);
  }

  Optional<Word> newestThatMayHold(Sighting sighting) {
    return standing.reversed().stream()
        .filter(it -> it.fit(sighting) != Word.Fit.DIFFERS)
        .findFirst();
  }

  boolean areAllOfTheirDossier() {
    return whole;
  }

  List<Word> standing() {
    return standing;
  }

  /** Of the words with a finding, the one that held last as of a run, or else the newest. */
  Optional<Word> lastFinding(long run) {
    return standing.reversed().stream()
        .filter(it -> new Standing(it.verdict(), false).finding() != null)
        .max(
            Comparator.comparingLong(
                it ->
                    it.hasLapsedBy(run) ? it.lapse().orElseThrow().event().run() : Long.MAX_VALUE));
  }

  boolean mayHoldOtherwiseAfter(long serial) {
    return events.stream().anyMatch(it -> it.serial() > serial && it.event().bearsOnWhatHolds());
  }

  private void apply(VerdictHistory.Numbered numbered) {
    VerdictEvent event = numbered.event();
    if (!event.isAWord()) {
      standing.stream()
          .filter(it -> it.event().key().equals(event.key()))
          .forEach(it -> it.apply(numbered));
      return;
    }
    Word word = new Word(numbered);
    List<Word> replaced = standing.stream().filter(it -> it.isReplacedBy(word)).toList();
    if (event.kind() != VerdictEvent.Kind.IMPORTED) {
      replaced.forEach(word::takeOverFrom);
      standing.removeAll(replaced);
      standing.add(word);
    } else if (replaced.isEmpty()) {
      // It was given before all the others, however late it was imported.
      standing.addFirst(word);
    } else {
      return;
    }
    revision = event.fact(Fact.Assigned.class).isPresent() ? revision : numbered.serial();
  }
}
