package nearjoin.verdicts.model;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** The events that were logged under one key, less what has been erased. */
public final class VerdictHistory {
  private final Subject.Key key;
  private final List<Numbered> events;

  /** An event, and its serial number among all. */
  public record Numbered(long serial, VerdictEvent event) {}

  /** Takes the events oldest first. */
  VerdictHistory(Subject.Key key, List<Numbered> events) {
    this.key = key;
    this.events = new ArrayList<>(events);
    boolean notesErased = false;
    boolean recordErased = false;
    for (int at = events.size() - 1; at >= 0; at--) {
      VerdictEvent event = events.get(at).event();
      notesErased |= event.kind() == VerdictEvent.Kind.NOTES_ERASED;
      recordErased |= event.erasesARecord();
      if (notesErased) {
        this.events.set(
            at,
            new Numbered(
                events.get(at).serial(),
                (recordErased ? event.withoutDigest() : event).withoutNote()));
      }
    }
  }

  /** Oldest first. */
  public List<Numbered> events() {
    return Collections.unmodifiableList(events);
  }

  public Subject.Key key() {
    return key;
  }

  /** All that tell of the subject need one. A {@link MemberList} has none. */
  boolean hasAJudgement() {
    return judgements().findAny().isPresent();
  }

  public List<Subject.Name> names() {
    return firstJudgement().names();
  }

  String rule() {
    return firstJudgement().rule();
  }

  public int size() {
    return firstJudgement().size();
  }

  /** See {@link Subject.Key#records}. */
  long records() {
    return key.records(rule());
  }

  public boolean hasNotes() {
    return judgements()
        .map(VerdictEvent::verdict)
        .anyMatch(it -> it != null && !it.note().isEmpty());
  }

  /** Whether a judgement has come since the last erasure of one of its records. */
  public boolean hasAJudgementToErase() {
    return hasAJudgementToErase(_ -> false);
  }

  /** The same, but for some judgements. */
  public boolean hasAJudgementToErase(Predicate<VerdictEvent> spared) {
    return events.reversed().stream()
        .map(Numbered::event)
        .takeWhile(it -> !it.erasesARecord())
        .anyMatch(it -> it.isAJudgement() && !spared.test(it));
  }

  private VerdictEvent firstJudgement() {
    return judgements().findFirst().orElseThrow();
  }

  public Stream<VerdictEvent> judgements() {
    return events.stream().map(Numbered::event).filter(VerdictEvent::isAJudgement);
  }
}
