package nearjoin.cluster.verdicts;

import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.UnaryOperator;
import nearjoin.cluster.log.RunReport;
import nearjoin.records.tokens.Rule;
import org.jspecify.annotations.Nullable;

/** A subject's events, and what they add up to. */
public final class VerdictHistory {
  private final Subject.Key key;
  private final List<Numbered> events;
  private final List<Standing> standing = new ArrayList<>();
  private final Set<Long> touchedVersions = new HashSet<>();
  private long revision;

  /** An event, and its serial number among all. */
  public record Numbered(long serial, VerdictEvent event) {}

  /**
   * A verdict that nobody has replaced or withdrawn. A subject has one for each state of its tokens
   * that was judged.
   *
   * @param versions all those of the subject that are known to have these tokens
   * @param lapse the event by which it lapsed, unless it was carried on since
   */
  record Standing(Verdict verdict, Set<Long> versions, @Nullable VerdictEvent lapse) {}

  /** Takes the events oldest first. */
  VerdictHistory(Subject.Key key, List<Numbered> events) {
    this.key = key;
    this.events = new ArrayList<>(events);
    boolean erased = false;
    for (int at = events.size() - 1; at >= 0; at--) {
      Numbered one = events.get(at);
      erased |= one.event().kind() == VerdictEvent.Kind.NOTES_ERASED;
      this.events.set(at, erased ? new Numbered(one.serial(), one.event().withoutNote()) : one);
    }
    this.events.forEach(this::apply);
  }

  /** Oldest first. */
  public List<Numbered> events() {
    return Collections.unmodifiableList(events);
  }

  /** The serial number of the last verdict or withdrawal, or 0. */
  public long revision() {
    return revision;
  }

  public @Nullable Verdict on(Subject subject) {
    return standingOn(subject.versions()).map(Standing::verdict).orElse(null);
  }

  /** The last verdict that stands, if it had lapsed by this run. */
  public Optional<Verdict> lapsedBy(long run) {
    return standing.stream()
        .reduce((_, later) -> later)
        .filter(it -> it.lapse() != null && it.lapse().run() <= run)
        .map(Standing::verdict);
  }

  /** Like {@link #size}, for a history that has events. */
  public List<Subject.Name> names() {
    return events.getFirst().event().names();
  }

  /** Like {@link #size}, for a history that has events. */
  public String rule() {
    return events.getFirst().event().rule();
  }

  /** A lapse changes nothing in any run: it only notes that the versions have gone. */
  boolean mayHoldOtherwiseAfter(long serial) {
    return events.stream()
        .anyMatch(it -> it.serial() > serial && it.event().kind() != VerdictEvent.Kind.LAPSED);
  }

  boolean hasEverLapsed() {
    return events.stream().anyMatch(it -> it.event().kind() == VerdictEvent.Kind.LAPSED);
  }

  boolean hasNotes() {
    return events.stream()
        .map(it -> it.event().verdict())
        .anyMatch(it -> it != null && !it.note().isEmpty());
  }

  public int size() {
    return events.getFirst().event().size();
  }

  Subject.Key key() {
    return key;
  }

  /** Whether a key, which was made under some rule, is of this history's offices and ids. */
  boolean isOfTheRecordsOf(Subject.Key other, String itsRule) {
    return key.isOfSameRecords(rule(), other, itsRule);
  }

  List<Standing> standing() {
    return standing;
  }

  /** The verdicts that may have to be carried or lapse, given the subject as a run has it. */
  List<Standing> uncarried(Optional<Subject> found) {
    boolean unjudged = found.filter(it -> on(it) == null).isPresent();
    return standing.stream()
        .filter(it -> found.isEmpty() || !it.versions().contains(found.get().versions()))
        .filter(it -> it.lapse() == null || unjudged)
        .toList();
  }

  /** An event of the voters' own. */
  VerdictEvent next(VerdictEvent.Kind kind, long versions, long detail, RunReport run) {
    Instant at = Instant.ofEpochMilli(run.finishedAtMillis());
    return new VerdictEvent(
        key, kind, versions, detail, size(), List.of(), run.run(), "", at, null, Rule.NONE);
  }

  private void apply(Numbered numbered) {
    VerdictEvent event = numbered.event();
    switch (event.kind()) {
      case GIVEN, WITHDRAWN -> replace(numbered);
      case IMPORTED -> {
        if (!touchedVersions.contains(event.versions())) {
          replace(numbered);
        }
      }
      case CARRIED ->
          change(
              event.detail(),
              old -> {
                old.versions().add(event.versions());
                return new Standing(old.verdict(), old.versions(), null);
              });
      case LAPSED ->
          change(event.versions(), old -> new Standing(old.verdict(), old.versions(), event));
      case NOTES_ERASED -> {}
    }
  }

  private void replace(Numbered numbered) {
    VerdictEvent event = numbered.event();
    Set<Long> versions = new HashSet<>(Set.of(event.versions()));
    standingOn(event.versions()).ifPresent(old -> versions.addAll(old.versions()));
    standing.removeIf(old -> old.versions().contains(event.versions()));
    if (event.verdict() != null) {
      standing.add(new Standing(event.verdict(), versions, null));
    }
    touchedVersions.addAll(versions);
    revision = numbered.serial();
  }

  private void change(long versions, UnaryOperator<Standing> change) {
    standing.replaceAll(old -> old.versions().contains(versions) ? change.apply(old) : old);
  }

  private Optional<Standing> standingOn(long versions) {
    return standing.reversed().stream().filter(it -> it.versions().contains(versions)).findFirst();
  }
}
