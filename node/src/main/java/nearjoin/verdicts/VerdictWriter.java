package nearjoin.verdicts;

import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import nearjoin.cluster.log.Release;
import nearjoin.common.concurrent.Parallel;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.verdicts.findings.ConfirmedRules;
import nearjoin.verdicts.model.Fact;
import nearjoin.verdicts.model.Judgement;
import nearjoin.verdicts.model.Judgements;
import nearjoin.verdicts.model.MemberList;
import nearjoin.verdicts.model.Occurrence;
import nearjoin.verdicts.model.PairGraphParts;
import nearjoin.verdicts.model.PartnerLists;
import nearjoin.verdicts.model.Ruling;
import nearjoin.verdicts.model.RunSubjects;
import nearjoin.verdicts.model.Standing;
import nearjoin.verdicts.model.Subject;
import nearjoin.verdicts.model.SubjectHistory;
import nearjoin.verdicts.model.Verdict;
import nearjoin.verdicts.model.VerdictEvent;
import nearjoin.verdicts.model.VerdictHistory;
import nearjoin.verdicts.model.VerdictView;
import nearjoin.verdicts.store.VerdictStore;
import org.jspecify.annotations.Nullable;

/** Auditors' writes about one run. Each returns once a majority of the voters has it on disk. */
public record VerdictWriter(VerdictStore store, RunSubjects run) {
  /** In place of a revision, for a write that replaces whatever it finds. */
  public static final long ANY = -1;

  private static final int SUBJECTS_IN_A_BATCH = 3000;

  /**
   * Gives a verdict, or withdraws it if null. The assignee stays, unless the verdict has its own.
   * Repeating a write succeeds, and is logged only if that makes a difference.
   *
   * @param seen the subject's revision as the auditor saw it, or {@link #ANY}
   * @return the revision now
   * @throws NearjoinException {@code SUPERSEDED} if there has been another verdict or withdrawal
   *     since
   */
  public long put(int[] records, @Nullable Verdict verdict, long seen, String by)
      throws InterruptedException {
    Occurrence occurrence = filed(records);
    Verdict given = verdict == null ? withoutFinding(by) : verdict;
    return write(
        occurrence,
        view -> {
          Judgements judgements = view.on(occurrence);
          Standing standing = view.standingOn(occurrence);
          Verdict saved = given.keepingAssigneeOf(standing.verdict());
          boolean stale = seen != ANY && seen != judgements.revision();
          // An overruled confirmation can be withdrawn too, or it might return.
          if (verdict == null
              ? judgements.on(occurrence).ruling() == Ruling.NONE
              : saved.saysTheSameAs(standing.verdict())
                  && (stale || !isWorthRepeating(saved, occurrence, view))) {
            return List.of();
          } else if (stale) {
            throw new NearjoinException(
                ErrorCode.SUPERSEDED,
                "Someone else has changed this verdict since you read it. Nothing was saved.");
          } else if (isOpposed(saved, occurrence, view)) {
            throw new NearjoinException(
                ErrorCode.SUPERSEDED,
                "Under another rule, some of these pairs are in a cluster that was judged distinct. Nothing was saved. Withdraw that verdict, or confirm the pairs one by one.");
          }
          return finding(occurrence, saved, view);
        });
  }

  /** Changes only the assignee. The verdict keeps its author, and the subject its revision. */
  public void assign(int[] records, @Nullable String assignee, String by)
      throws InterruptedException {
    Occurrence occurrence = filed(records);
    var _ =
        write(
            occurrence,
            view -> {
              Standing standing = view.standingOn(occurrence);
              if (standing.pending()) {
                throw new NearjoinException(
                    ErrorCode.SUPERSEDED,
                    "It is not known yet whether an earlier verdict holds here, so it cannot be assigned. Nothing was saved.");
              }
              Verdict old = Objects.requireNonNullElse(standing.verdict(), withoutFinding(by));
              Verdict saved =
                  (old.finding() == null ? withoutFinding(by) : old).assignedTo(assignee);
              return Objects.equals(old.assignee(), saved.assignee())
                  ? List.of()
                  : List.of(judgement(occurrence, saved, new Fact.Assigned(by, Instant.now())));
            });
  }

  /**
   * Gives one finding or assignee to each subject that is known to have no finding. If it breaks
   * off, some have it, and the same call does the rest.
   *
   * @param seen the {@link VerdictView#serial} at which the auditor saw the subjects, or {@link
   *     #ANY}
   * @return how many got it
   * @throws NearjoinException {@code SUPERSEDED} on reaching one that would get it but has changed
   *     since, for the auditor may not have seen it, or not without a verdict
   */
  public long putAll(Stream<int[]> subjects, Verdict verdict, long seen)
      throws InterruptedException {
    var _ = store.viewFor(run.number());
    long given = 0;
    for (Iterator<int[]> all = subjects.iterator(); all.hasNext(); ) {
      Map<Subject.Key, Occurrence> batch = new LinkedHashMap<>();
      while (all.hasNext() && batch.size() < SUBJECTS_IN_A_BATCH) {
        Occurrence occurrence = filed(all.next());
        batch.put(occurrence.subject().key(), occurrence);
      }
      given += putBatch(batch.values(), verdict, seen);
    }
    return given;
  }

  /**
   * Blanks every note that some records have had so far, under any rule. Who found what, and when,
   * stays.
   *
   * @param key theirs under this rule, which need not be one that they were judged under
   * @return whether they ever had a verdict
   */
  public boolean eraseNotes(Subject.Key key, String rule, String by) throws InterruptedException {
    List<VerdictHistory> histories = store.view().subjectHistory(key, rule).histories();
    new NoteEraser(store).blank(histories.stream().map(VerdictHistory::key).toList(), by, false);
    return !histories.isEmpty();
  }

  /**
   * The same for every cluster up to this run that had a pair of these records. Such a note still
   * shows on their findings, though the cluster has grown, shrunk or gone. It reads every verdict.
   *
   * @return whether there is any
   */
  public boolean eraseNotesOfFormerClusters(
      List<Subject.Name> names, Predicate<SubjectHistory> spared, String by)
      throws InterruptedException {
    Set<Subject.Name> members = Set.copyOf(names);
    VerdictView view = store.view();
    List<Subject.Key> keys =
        Parallel.onPlatformThread(
            () ->
                view.changedAfter(0)
                    .filter(it -> !spared.test(it) && it.mayShareAPairWith(members))
                    .flatMap(it -> it.histories().stream())
                    .filter(
                        it ->
                            it.judgements()
                                .anyMatch(
                                    given ->
                                        given.isKnownToBeOnACluster()
                                            && given.runOnShow() <= run.number()))
                    .map(VerdictHistory::key)
                    .toList());
    new NoteEraser(store).blank(keys, by, false);
    return !keys.isEmpty();
  }

  /** Under the first rule that has them, so that it makes no difference which one is named. */
  private Occurrence filed(int[] records) {
    return run.occurrence(records).underAllRules().getFirst();
  }

  private static boolean isOpposed(Verdict verdict, Occurrence occurrence, VerdictView view) {
    return verdict.finding() == Verdict.Finding.DUPLICATE
        && view.subjectHistory(occurrence).opposing(occurrence, _ -> false).stream()
            .anyMatch(it -> !it.pending());
  }

  /**
   * Logs the events that the subject's judgements call for, if any, and returns the revision then.
   */
  private long write(Occurrence occurrence, Function<VerdictView, List<VerdictEvent>> decision)
      throws InterruptedException {
    for (VerdictView view = store.viewFor(run.number()); ; view = store.view()) {
      List<VerdictEvent> judgement = decision.apply(view);
      if (judgement.isEmpty()) {
        return view.on(occurrence).revision();
      }
      List<VerdictEvent> events = new ArrayList<>(MemberList.lacking(view, occurrence));
      events.addAll(judgement);
      if (store.appendJudging(view, run, events) == events.size()) {
        long readAt = view.serial();
        return store.view().history(judgement.getLast().key()).events().stream()
            .mapToLong(VerdictHistory.Numbered::serial)
            .filter(serial -> serial > readAt)
            .findFirst()
            .orElseThrow();
      }
    }
  }

  private long putBatch(Collection<Occurrence> subjects, Verdict verdict, long seen)
      throws InterruptedException {
    long given = 0;
    while (true) {
      VerdictView view = store.view();
      List<VerdictEvent> events = new ArrayList<>();
      for (Occurrence occurrence : subjects) {
        Standing standing = view.standingOn(occurrence);
        if (isOpen(standing, verdict) && !isOpposed(verdict, occurrence, view)) {
          if (seen != ANY && view.hasChangedWithin(occurrence, seen)) {
            throw new NearjoinException(
                ErrorCode.SUPERSEDED,
                "The list has changed since you read it: a cluster in it was assigned, or a verdict in it has changed. Read it again.");
          }
          events.addAll(MemberList.lacking(view, occurrence));
          events.addAll(
              verdict.finding() == null
                  ? List.of(
                      judgement(occurrence, verdict, new Fact.Assigned(verdict.by(), verdict.at())))
                  : finding(occurrence, verdict.keepingAssigneeOf(standing.verdict()), view));
        }
      }
      int saved = store.appendJudging(view, run, events);
      given += events.stream().limit(saved).filter(VerdictEvent::isAJudgement).count();
      if (saved == events.size()) {
        return given;
      }
    }
  }

  private static boolean isOpen(Standing standing, Verdict verdict) {
    Verdict old = standing.verdict();
    return !standing.pending()
        && standing.finding() == null
        && (old == null
            || verdict.finding() != null
            || !Objects.equals(old.assignee(), verdict.assignee())
            || !(verdict.note().isEmpty() || verdict.note().equals(old.note())));
  }

  private Verdict withoutFinding(String by) {
    return new Verdict(null, "", by, Instant.now(), run.number(), null);
  }

  /**
   * On a whole cluster of two, a verdict does not mean what it does on a pair within a larger. And
   * an edit fixes a finding only under the settings of its confirmation.
   */
  private boolean isWorthRepeating(Verdict verdict, Occurrence occurrence, VerdictView view) {
    Verdict.Finding finding = verdict.finding();
    if (finding == null) {
      return false;
    }
    SubjectHistory history = view.subjectHistory(occurrence);
    Judgement last = history.judgements().giving(finding, occurrence);
    return last.event().fact(Fact.OnAClusterOfTwo.class).isPresent() != isAClusterOfTwo(occurrence)
        || (last.confirms()
            && last.run() < run.number()
            && !new ConfirmedRules(history, last, run).areKept())
        || history.isWorthRepeating(finding, occurrence);
  }

  private boolean isAClusterOfTwo(Occurrence occurrence) {
    return occurrence.subject().records().length == 2
        && occurrence.underAllRules().stream().allMatch(Occurrence::isAWholeCluster)
        && hasVersion(Release.FOURTH_VERSION);
  }

  private boolean hasVersion(int version) {
    return store.context().log().read(it -> it.roster().clusterVersion() >= version);
  }

  /** A verdict or withdrawal, with what later runs need to know of the cluster. */
  private List<VerdictEvent> finding(Occurrence occurrence, Verdict verdict, VerdictView view) {
    if (isAClusterOfTwo(occurrence)) {
      return List.of(judgement(occurrence, verdict, new Fact.OnAClusterOfTwo()));
    }
    int size = occurrence.subject().judged().length;
    boolean decides = verdict.finding() != null && verdict.finding() != Verdict.Finding.UNSURE;
    if (!decides || size <= 2 || !hasVersion(Release.FOURTH_VERSION)) {
      return List.of(judgement(occurrence, verdict));
    }
    Occurrence whole =
        occurrence.underAllRules().stream()
            .filter(Occurrence::isAWholeCluster)
            .findFirst()
            .orElse(occurrence);
    List<Fact> facts = new ArrayList<>(PartnerLists.of(whole, view));
    List<VerdictEvent> events = new ArrayList<>();
    if (verdict.finding() == Verdict.Finding.DISTINCT
        && facts.stream()
            .noneMatch(it -> it instanceof Fact.FewPartners few && few.byPlace().size() == size)) {
      PairGraphParts pairs = PairGraphParts.of(whole, view);
      facts.add(pairs.fact());
      events.addAll(pairs.lacking());
    }
    events.add(judgement(occurrence, verdict, facts.toArray(Fact[]::new)));
    return events;
  }

  /** With neither a finding nor an assignee, nothing is left to stand. */
  private VerdictEvent judgement(Occurrence occurrence, Verdict verdict, Fact... more) {
    if (!verdict.fitsEarlierReleases() && !hasVersion(Release.FOURTH_VERSION)) {
      throw new NearjoinException(
          ErrorCode.OVER_LIMIT,
          "The note is too long. Until every node is upgraded, a character such as an emoji counts twice.");
    }
    List<Occurrence> all = occurrence.underAllRules();
    List<Fact> facts = new ArrayList<>(List.of(more));
    facts.add(new Fact.Rules(all.stream().map(Occurrence::rule).toList()));
    for (Occurrence other : all.subList(1, all.size())) {
      facts.add(new Fact.Compared(other.reading(), other.subject().versions(), true));
    }
    boolean withdraws = verdict.finding() == null && verdict.assignee() == null;
    VerdictEvent event =
        VerdictEvent.on(
            occurrence,
            withdraws ? VerdictEvent.Kind.WITHDRAWN : VerdictEvent.Kind.GIVEN,
            verdict.by(),
            verdict.at(),
            withdraws ? null : verdict,
            facts.toArray(Fact[]::new));
    return hasVersion(Release.FIFTH_VERSION) ? event.underNoRule() : event;
  }
}
