package nearjoin.verdicts.carrying;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import nearjoin.cluster.resultstore.Legibilities;
import nearjoin.cluster.resultstore.Legibility;
import nearjoin.cluster.resultstore.StoreContext;
import nearjoin.records.store.Position;
import nearjoin.records.tokens.MatchSettings;
import nearjoin.verdicts.findings.ConfirmedRules;
import nearjoin.verdicts.findings.LapsedConfirmation;
import nearjoin.verdicts.model.Fact;
import nearjoin.verdicts.model.Judgement;
import nearjoin.verdicts.model.Presence;
import nearjoin.verdicts.model.RunSubjects;
import nearjoin.verdicts.model.Subject;
import nearjoin.verdicts.model.SubjectHistory;
import nearjoin.verdicts.model.VerdictEvent;
import org.jspecify.annotations.Nullable;

/**
 * Asks the offices how they have a lapsed confirmation's records at a run's cutoff, and tells what
 * is to be logged. An answer stands for later runs too, until one differs.
 */
final class PresenceCheck {
  private final SubjectHistory subject;
  private final JudgedTokens tokens;
  private final OfficeAnswers answers;
  private final List<Subject.Name> names;

  private record Question(MatchSettings settings, Position cutoff)
      implements OfficeAnswers.Question<Legibility> {
    @Override
    public Map<String, Legibility> ask(StoreContext context, String office, List<String> ids)
        throws InterruptedException {
      return new Legibilities(settings, cutoff, ids).ask(context, office);
    }

    /** The settings have every office's map, and all runs at one cutoff mostly share them. */
    @Override
    public int hashCode() {
      return cutoff.hashCode();
    }

    @Override
    public boolean equals(Object other) {
      return other instanceof Question it
          && cutoff.equals(it.cutoff)
          && settings.equals(it.settings);
    }
  }

  PresenceCheck(SubjectHistory subject, JudgedTokens tokens, OfficeAnswers answers) {
    this.subject = subject;
    this.tokens = tokens;
    this.answers = answers;
    names = subject.names();
  }

  /**
   * Takes the kept runs, oldest first. A record whose office does not answer is logged as unknown,
   * so that no older answer passes for this run's.
   */
  List<VerdictEvent> events(List<RunSubjects> kept) {
    List<VerdictEvent> events = new ArrayList<>();
    Map<Long, List<Presence>> corrected = new HashMap<>();
    List<Judgement> confirmations =
        subject.standing().stream().filter(Judgement::confirms).toList();
    for (RunSubjects run : kept) {
      boolean tried = run.number() <= subject.view().head().triedRun();
      boolean past = tried && !run.equals(kept.getLast());
      // Nearly all runs are such, and this spares looking the records up in each.
      if (past && events.isEmpty() && confirmations.stream().allMatch(it -> isKnownIn(run, it))) {
        continue;
      }
      Judgement lapsed = LapsedConfirmation.of(subject, run).orElse(null);
      if (lapsed == null) {
        continue;
      }
      List<Presence> logged =
          lapsed
              .presencesIn(run.number())
              .filter(it -> it.size() == names.size())
              .orElse(Collections.nCopies(names.size(), Presence.UNKNOWN));
      List<Presence> before = corrected.getOrDefault(lapsed.serial(), logged);
      List<Presence> now =
          past && !logged.contains(Presence.UNKNOWN) ? logged : ask(lapsed, run, logged, tried);
      if (!now.equals(logged) || !now.equals(before)) {
        events.add(lapsed.noting(run.number(), new Fact.Presences(now)));
        corrected.put(lapsed.serial(), now);
      }
    }
    return events;
  }

  private static boolean isKnownIn(RunSubjects run, Judgement confirmation) {
    return confirmation.endAsOf(run.number()).isEmpty()
        || confirmation
            .presencesIn(run.number())
            .filter(it -> !it.contains(Presence.UNKNOWN))
            .isPresent();
  }

  /**
   * If the run has been tried, what is logged is about it, and stands while an office is silent.
   */
  private List<Presence> ask(
      Judgement lapsed, RunSubjects run, List<Presence> logged, boolean tried) {
    ConfirmedRules rules = new ConfirmedRules(subject, lapsed, run);
    Map<String, Fact.Share> judged =
        lapsed.basis().stream()
            .flatMap(it -> it.shares().stream())
            .collect(Collectors.toMap(Fact.Share::office, it -> it));
    List<Presence> all = new ArrayList<>();
    for (Subject.Name name : names) {
      Presence before = logged.get(all.size());
      Position cutoff = run.report().cutoffs().get(name.office());
      if (cutoff == null) {
        all.add(before == Presence.DELETED ? before : Presence.RETIRED);
        continue;
      }
      Optional<List<Optional<Legibility>>> told =
          answers.of(List.of(name), _ -> new Question(run.report().settings(), cutoff));
      tokens.waitIf(told.isEmpty());
      all.add(
          told.flatMap(List::getFirst)
              .map(
                  it ->
                      presenceOf(
                          it, name.office(), judged.get(name.office()), cutoff, lapsed, rules))
              .orElse(tried ? before : Presence.UNKNOWN));
    }
    if (rules.areRevised() && !logged.contains(Presence.EDITED) && all.contains(Presence.EDITED)) {
      // The new reading may have parted them, and the write have been to a field that is not read.
      Presence written =
          tokens
              .hasTheJudgedTexts(lapsed, run, rules.kept())
              .map(same -> same ? Presence.UNEDITED : Presence.EDITED)
              .orElse(Presence.UNKNOWN);
      all.replaceAll(it -> it == Presence.EDITED ? written : it);
    }
    return all;
  }

  private Presence presenceOf(
      Legibility now,
      String office,
      Fact.@Nullable Share judged,
      Position cutoff,
      Judgement lapsed,
      ConfirmedRules rules) {
    // Release 0.4.0 did not note the judged cutoff, so any write and any loss may be later.
    int incarnation = judged == null ? 0 : judged.cutoff().incarnation();
    long judgedUpTo = judged == null ? 0 : judged.cutoff().sequence();
    long shared = subject.view().timeline().lastShared(office, incarnation, cutoff.incarnation());
    if ((judged == null ? Long.MAX_VALUE : judged.newest()) > shared && now.sequence() <= shared) {
      return Presence.LOST;
    } else if (!now.exists()) {
      return Presence.DELETED;
    } else if (rules.areKept() && !isStillRead(now, lapsed, rules)) {
      return Presence.UNREAD;
    }
    return now.sequence() > Math.min(judgedUpTo, shared) ? Presence.EDITED : Presence.UNEDITED;
  }

  private static boolean isStillRead(Legibility now, Judgement lapsed, ConfirmedRules rules) {
    Set<String> judged =
        lapsed.byField().stream()
            .flatMap(it -> it.values().keySet().stream())
            .map(Legibility::nameOf)
            .collect(Collectors.toSet());
    // Without digests, nothing tells which columns the judged text had.
    Set<String> read = judged.isEmpty() ? now.columns().broken() : judged;
    return rules.areKeptAmong(now.columns().comparedUnder())
        && now.columnsLostSince(read, judged)
            .noneMatch(column -> rules.kept().anyMatch(it -> it.readsField(column)));
  }
}
