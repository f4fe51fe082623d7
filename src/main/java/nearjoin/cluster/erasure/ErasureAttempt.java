package nearjoin.cluster.erasure;

import java.time.InstantSource;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ThreadLocalRandom;
import nearjoin.cluster.coordinator.Owners;
import nearjoin.cluster.erasure.ErasureCalls.Deletion;
import nearjoin.cluster.erasure.ErasureCalls.SetAside;
import nearjoin.cluster.log.AcceptedLoss;
import nearjoin.cluster.log.Call;
import nearjoin.cluster.log.Entry;
import nearjoin.cluster.log.LogState;
import nearjoin.cluster.log.Release;
import nearjoin.cluster.log.ResultReplacement;
import nearjoin.cluster.log.RunReport;
import nearjoin.cluster.resultstore.ResultEraser;
import nearjoin.cluster.resultstore.ResultStore;
import nearjoin.cluster.resultstore.StoreContext;
import nearjoin.cluster.verdicts.NoteEraser;
import nearjoin.cluster.verdicts.model.RunSubjects;
import nearjoin.cluster.verdicts.model.Subject;
import nearjoin.common.concurrent.Parallel;
import nearjoin.common.concurrent.Replies;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.records.store.Position;
import nearjoin.results.query.Result;
import nearjoin.results.update.RecordRemoval;
import org.jspecify.annotations.Nullable;

/**
 * One try at an erasure. The order of its steps keeps runs exact wherever it breaks off:
 *
 * <ol>
 *   <li>The office deletes the record, so no later cutoff has it.
 *   <li>The run log fails the runs that may have an earlier cutoff.
 *   <li>The office erases the versions and its working files, so the next run takes none of its
 *       records from the base result.
 *   <li>Only then do the kept results lose the record.
 * </ol>
 */
final class ErasureAttempt {
  private final StoreContext context;
  private final ResultStore results;
  private final NoteEraser notes;
  private final InstantSource clock;
  private final Subject.Name name;
  private final SortedSet<Long> rewrittenRuns = new TreeSet<>();
  private final SortedSet<Long> failedRuns = new TreeSet<>();
  private final SortedMap<String, String> notReached = new TreeMap<>();
  private final long claimant = ThreadLocalRandom.current().nextLong();
  private List<Long> coveredTries = List.of();
  private boolean retired;
  private @Nullable Deletion deletion;
  private final boolean withUnlistedNotes;
  private int unlistedErased;
  private long latestBefore;
  private long newestAtDeletion = Long.MAX_VALUE;
  private int incarnation;
  private long versions;
  private final Set<Subject.Key> notesErased = new HashSet<>();

  ErasureAttempt(
      StoreContext context,
      ResultStore results,
      NoteEraser notes,
      InstantSource clock,
      Subject.Name name,
      boolean withUnlistedNotes) {
    this.withUnlistedNotes = withUnlistedNotes;
    this.context = context;
    this.results = results;
    this.notes =
        new NoteEraser(notes.store(), this::isNewerRun, this::isNewerCutoff, this::isNewerWrite);
    this.clock = clock;
    this.name = name;
  }

  /** The step that needs the client, since only it can take a record that is still wanted. */
  void delete() throws InterruptedException {
    retired = context.log().readConfirmed(this::isRetired);
    latestBefore = latestRun();
    coveredTries = openTries();
    DeletionStep step = DeletionStep.claim(context, name.office(), name.id());
    try {
      deletion = retired ? null : step.run();
      incarnation = incarnationNow();
      newestAtDeletion = context.log().readConfirmed(ErasureAttempt::newestRun);
    } catch (NearjoinException e) {
      note(name.office(), String.valueOf(e.getMessage()));
    }
  }

  /**
   * A history is blanked whole. So the notes that are there go at once, before an auditor can add
   * one on a newer record under the id.
   */
  void erasePresentNotes(String by) throws InterruptedException {
    try {
      if (deletion != null && deletion.versions() > 0) {
        notesErased.addAll(notes.eraseAfter(0, name, heldRuns(), by));
      }
    } catch (NearjoinException _) {
      // The later pass erases them, or puts its failure in the receipt.
    }
  }

  ErasureReceipt finish(String by) throws InterruptedException {
    try {
      if (retired) {
        eraseOfRetired(by);
      } else if (deletion != null) {
        eraseOfMember(deletion, by);
      }
      notes.warningOfUnlisted(name.office()).ifPresent(it -> note(context.self(), it));
    } catch (NearjoinException e) {
      note(context.self(), "The erasure broke off here. " + e.getMessage());
    }
    return new ErasureReceipt(
        name.office(),
        name.id(),
        notReached.isEmpty(),
        versions,
        List.copyOf(rewrittenRuns),
        List.copyOf(failedRuns),
        notesErased.size() + unlistedErased,
        notReached);
  }

  /** Throws for an office that the cluster has never had. */
  private boolean isRetired(LogState state) {
    if (state.position(name.office()).isEmpty()) {
      var _ = state.roster().member(name.office());
    }
    return !state.roster().hasMember(name.office());
  }

  private void eraseOfMember(Deletion deletion, String by) throws InterruptedException {
    if (deletion.versions() == 0 && !mayBeKnown(Set.of(name.office()))) {
      return;
    }
    long lastRun = begin();
    Optional<SetAside> erased = askOffice(ErasureCalls.ERASE, deletion);
    if (erased.isPresent()) {
      versions = deletion.versions();
      note(name.office(), erased.get());
      eraseElsewhere(lastRun, by);
    }
  }

  private void eraseOfRetired(String by) throws InterruptedException {
    if (mayBeKnown(Set.of())) {
      requireLeftOutOfLatestRun();
      long lastRun = begin();
      requireLeftOutOfLatestRun();
      eraseElsewhere(lastRun, by);
    }
    note(name.office(), "It is retired, so only you can delete its store, mirror and work folder.");
  }

  /**
   * A retired office keeps its working files. If it came back, the next run would take its records
   * from the latest result, and miss the pairs that were erased there.
   */
  private void requireLeftOutOfLatestRun() {
    if (context.log().read(this::latestCutoff).isPresent()) {
      throw new NearjoinException(
          ErrorCode.NOT_READY,
          "The latest run still covers the retired office. Complete another with 'nearjoin run'.");
    }
  }

  private Optional<Position> latestCutoff(LogState state) {
    return state.runs().latestComplete().map(run -> run.cutoffs().get(name.office()));
  }

  /**
   * An id that nobody knows, such as a mistyped one, costs no run and no bytes. But a record that
   * an office has lost or set aside may have reached the owners, and a node of release 0.4.0 names
   * its old files only in a whole erasure.
   */
  private boolean mayBeKnown(Set<String> office) throws InterruptedException {
    if (isKnownToVoters()
        || context.log().read(this::hasLostRecordsSinceLastRun)
        || context.log().read(state -> state.roster().clusterVersion()) < Release.SECOND_VERSION) {
      return true;
    }
    if (notes.wasJudged(name, List.of())) {
      // Release 0.4.0 may have erased it, and left its notes in the run log.
      var _ = ask(context.voters(), ErasureCalls.DROP_ENTRIES, context.log().applied());
    }
    Set<String> nodes = new TreeSet<>(context.voters());
    nodes.addAll(office);
    Map<String, SetAside> old = ask(nodes, ErasureCalls.OLD_FILES, Call.Nothing.NOTHING);
    old.forEach(this::note);
    noteFormerVoters(context.voters());
    return old.containsKey(name.office()) && !old.get(name.office()).folders().isEmpty();
  }

  private boolean hasLostRecordsSinceLastRun(LogState state) {
    int read = latestCutoff(state).map(Position::incarnation).orElse(0);
    return state.position(name.office()).filter(now -> now.incarnation() > read).isPresent();
  }

  private boolean isKnownToVoters() throws InterruptedException {
    List<RunSubjects> kept = heldRuns();
    return openErasure().isPresent()
        || kept.stream()
            .anyMatch(
                run ->
                    run.result()
                        .records()
                        .versionsOf(name.office(), name.id())
                        .findAny()
                        .isPresent())
        || kept.stream()
            .anyMatch(
                run -> RecordRemoval.hasDigestOfDeadVersion(run.result(), name.office(), name.id()))
        || notes.knows(name, kept)
        || (withUnlistedNotes && notes.hasUnlisted(name.office()));
  }

  /** Returns the last run that may have the record. */
  private long begin() throws InterruptedException {
    submitFailingRuns(
        new Entry.BeginErasure(name.office(), name.id(), clock.millis(), claimant, coveredTries));
    return latestRun();
  }

  private void eraseElsewhere(long lastRun, String by) throws InterruptedException {
    var _ = ask(context.log().read(ErasureAttempt::joinNodes), ErasureCalls.FORGET, name.office());
    List<RunSubjects> withTheRecord = heldRuns();
    noteUnreadable(withTheRecord, lastRun);
    long newestVerdict = notes.serial();
    notesErased.addAll(notes.erase(name, withTheRecord, by));
    unlistedErased = withUnlistedNotes ? notes.eraseUnlisted(name.office(), by) : 0;
    replaceResults(lastRun);
    // Auditors could judge the record until now.
    notesErased.addAll(notes.eraseAfter(newestVerdict, name, withTheRecord, by));
    List<String> voters = context.voters();
    // Before the sweep, since an upgrade after it drops no entries.
    List<String> behind = context.log().read(ErasureAttempt::votersNotUpgraded);
    ask(voters, ErasureCalls.SWEEP, context.log().applied()).forEach(this::note);
    noteFormerVoters(voters);
    if (!behind.isEmpty() && (withUnlistedNotes || notes.wasJudged(name, withTheRecord))) {
      behind.forEach(
          it -> note(it, "Release 0.4.0 keeps erased notes in its run log. Upgrade it."));
    }
    // Until the log tells tries apart, only a later run shows that one may be of a newer record.
    if (notReached.isEmpty() && (!openTries().isEmpty() || openErasure().orElse(0L) <= lastRun)) {
      context.log().submit(new Entry.EndErasure(name.office(), name.id(), claimant));
    }
  }

  /**
   * Every member is asked, since the log knows of no voter that left under release 0.4.0. Only one
   * that is away, and not known to have had a role or to have just got one, is passed over.
   * Otherwise a large cluster would never be complete.
   */
  private void noteFormerVoters(List<String> voters) throws InterruptedException {
    Set<String> others = new TreeSet<>(context.log().read(LogState::roster).members().keySet());
    voters.forEach(others::remove);
    Replies<SetAside> replies =
        Parallel.askEach(
            others,
            node ->
                ErasureCalls.FORMER_FILES.ask(
                    context.transport(),
                    node,
                    Call.Nothing.NOTHING,
                    context.timing().briefPatience()));
    replies.answers().forEach(this::note);
    Set<String> known = new TreeSet<>(context.voters());
    known.addAll(context.log().read(LogState::possibleFormerRoles));
    replies
        .failures()
        .forEach(
            (node, e) -> {
              boolean away = e.code() == ErrorCode.UNREACHABLE;
              if (!away && !context.log().read(state -> ErasureCalls.isUpgraded(node, state))) {
                note(
                    node,
                    "Release 0.4.0 cannot say whether it has a former voter's files. Upgrade it.");
              } else if (!away || known.contains(node)) {
                note(node, String.valueOf(e.getMessage()));
              }
            });
  }

  /**
   * Counts again if the results have changed meanwhile. A new run was counted against one that had
   * the record, and another erasure may have replaced one that this has counted against.
   */
  private void replaceResults(long lastRun) throws InterruptedException {
    Set<Map.Entry<Long, String>> counted = new HashSet<>();
    do {
      counted.addAll(heldDigests());
      List<ResultReplacement> replacements =
          new ResultEraser(results)
              .prepare(name.office(), name.id(), lastRunBeforeDeletion(lastRun));
      publish(replacements);
      replacements.forEach(it -> counted.add(Map.entry(it.run(), it.facts().digest())));
    } while (!counted.containsAll(heldDigests()));
  }

  private List<Map.Entry<Long, String>> heldDigests() {
    return context.log().read(state -> state.runs().held()).stream()
        .map(run -> Map.entry(run.run(), run.facts().digest()))
        .toList();
  }

  private void publish(List<ResultReplacement> replacements) throws InterruptedException {
    for (List<ResultReplacement> part : ResultReplacement.inParts(replacements)) {
      submitFailingRuns(new Entry.ReplaceResults(part, clock.millis()));
    }
    List<Long> kept =
        context.log().read(state -> state.runs().kept()).stream().map(RunReport::run).toList();
    replacements.stream()
        .filter(it -> kept.contains(it.run()))
        .filter(it -> !it.from().equals(it.facts().digest()))
        .forEach(it -> rewrittenRuns.add(it.run()));
  }

  /** Runs may have completed while this waited for its turn, with a new record under the id. */
  private long lastRunBeforeDeletion(long lastRun) throws InterruptedException {
    for (RunReport run : context.log().read(state -> state.runs().held()).reversed()) {
      if (run.run() <= lastRun && !followsDeletion(run) && !hasANewerRecord(run)) {
        return run.run();
      }
    }
    return 0;
  }

  /** For a run that may have waited for its cutoff until after the deletion, and has lost that. */
  private boolean hasANewerRecord(RunReport run) throws InterruptedException {
    int itsIncarnation =
        run.facts().losses().stream()
            .filter(loss -> loss.office().equals(name.office()))
            .mapToInt(AcceptedLoss::incarnation)
            .max()
            .orElse(0);
    return run.run() > latestBefore
        && run.cutoffs().isEmpty()
        && results.result(run.facts().digest()).map(Result::records).stream()
            .flatMapToLong(all -> all.versionsOf(name.office(), name.id()).mapToLong(all::sequence))
            .min()
            .stream()
            .anyMatch(oldest -> isNewerWrite(itsIncarnation, oldest));
  }

  private boolean isNewerRun(long number) {
    return context
        .log()
        .read(state -> state.runs().find(number))
        .filter(run -> run.published() != null && followsDeletion(run))
        .isPresent();
  }

  /** Without versions there was no deletion now, and so no place in the office's writes. */
  private boolean isNewerWrite(int itsIncarnation, long sequence) {
    return deletion != null
        && deletion.versions() > 0
        && itsIncarnation == incarnation
        && sequence > deletion.sequence();
  }

  private boolean followsDeletion(RunReport run) {
    if (deletion == null || run.run() <= latestBefore) {
      return false;
    }
    Position cutoff = run.cutoffs().get(name.office());
    // A run that is no longer kept has lost its cutoffs, but one asked for later was cut later.
    return cutoff == null
        ? run.run() > newestAtDeletion && incarnationNow() == incarnation
        : isNewerCutoff(cutoff);
  }

  private boolean isNewerCutoff(Position cutoff) {
    return deletion != null
        && cutoff.incarnation() == incarnation
        && cutoff.sequence() >= deletion.sequence();
  }

  private int incarnationNow() {
    return context
        .log()
        .read(it -> it.position(name.office()))
        .map(Position::incarnation)
        .orElse(0);
  }

  private static long newestRun(LogState state) {
    return state.runs().newest(1).stream().mapToLong(RunReport::run).max().orElse(0);
  }

  private long latestRun() {
    return context
        .log()
        .read(state -> state.runs().latestComplete().map(RunReport::run).orElse(0L));
  }

  /** What is left of a damaged result cannot be rewritten, nor shown to lack the record. */
  private void noteUnreadable(List<RunSubjects> readable, long lastRun) {
    for (RunReport run : context.log().read(state -> state.runs().held())) {
      if (run.run() <= lastRun
          && readable.stream().noneMatch(it -> it.report().run() == run.run())) {
        note(
            context.self(),
            "No voter has run %d intact, and its other files may hold it until it is no longer kept."
                .formatted(run.run()));
      }
    }
  }

  private Optional<Long> openErasure() {
    return context.log().read(state -> state.openErasure(name.office(), name.id()));
  }

  private List<Long> openTries() {
    return context.log().read(state -> state.openTries(name.office(), name.id()));
  }

  private static List<String> votersNotUpgraded(LogState state) {
    return state.roster().voters().stream()
        .filter(it -> !ErasureCalls.isUpgraded(it, state))
        .toList();
  }

  /** Those that may own a cell or lead a run, or once could. */
  private static Set<String> joinNodes(LogState state) {
    Set<String> members = state.roster().members().keySet();
    Set<String> nodes = new TreeSet<>(Owners.among(members, state.roster()));
    nodes.addAll(state.runs().joinState().owners());
    nodes.addAll(state.roster().voters());
    nodes.addAll(state.possibleFormerRoles());
    nodes.retainAll(members);
    return nodes;
  }

  private void submitFailingRuns(Entry entry) throws InterruptedException {
    List<RunReport> open = context.log().read(state -> state.runs().unfinished());
    context.log().submit(entry);
    for (RunReport run : open) {
      if (context.log().read(state -> state.runs().report(run.run())).failure() != null) {
        failedRuns.add(run.run());
      }
    }
  }

  private List<RunSubjects> heldRuns() throws InterruptedException {
    return RunSubjects.of(context.log().read(state -> state.runs().held()), results);
  }

  private <Q, A> Optional<A> askOffice(Call<Q, A> call, Q question) throws InterruptedException {
    return Optional.ofNullable(ask(List.of(name.office()), call, question).get(name.office()));
  }

  private <Q, A> Map<String, A> ask(Collection<String> nodes, Call<Q, A> call, Q question)
      throws InterruptedException {
    Replies<A> replies =
        Parallel.askEach(
            nodes,
            node -> call.ask(context.transport(), node, question, context.timing().patience()));
    replies.failures().forEach((node, e) -> note(node, String.valueOf(e.getMessage())));
    return replies.answers();
  }

  private void note(String node, SetAside old) {
    if (!old.folders().isEmpty()) {
      note(node, "Old files may hold it. Delete " + String.join(" and ", old.folders()) + ".");
    }
  }

  private void note(String node, String why) {
    notReached.putIfAbsent(node, why);
  }
}
