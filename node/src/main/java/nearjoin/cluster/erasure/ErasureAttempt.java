package nearjoin.cluster.erasure;

import java.time.InstantSource;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ThreadLocalRandom;
import nearjoin.cluster.entities.EntityEraser;
import nearjoin.cluster.erasure.ErasureCalls.Deletion;
import nearjoin.cluster.erasure.ErasureCalls.SetAside;
import nearjoin.cluster.log.Call;
import nearjoin.cluster.log.Entry;
import nearjoin.cluster.log.LogState;
import nearjoin.cluster.log.RunReport;
import nearjoin.cluster.resultstore.ResultStore;
import nearjoin.cluster.resultstore.StoreContext;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.entities.RecordName;
import nearjoin.entities.WritePlace;
import nearjoin.records.store.Position;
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
 *   <li>Only then do the entities and the kept results lose the record.
 * </ol>
 */
final class ErasureAttempt {
  private final StoreContext context;
  private final ResultStore results;
  private final EntityEraser entities;
  private final InstantSource clock;
  private final RecordName name;
  private final boolean withUnlistedNotes;
  private final long claimant = ThreadLocalRandom.current().nextLong();
  private final AffectedRuns runs;
  private final Set<Object> notesErased = new HashSet<>();

  /** What only a repeat of the whole erasure can close. */
  private final NotReached gaps;

  /** What the members can settle one by one. */
  private final NotReached debts;

  private Notes notes;
  private List<Long> coveredTries = List.of();
  private boolean retired;

  /** Null unless the record is deleted. */
  private @Nullable DeletionPoint point;

  /** Null for a retired office, which has no later writes. */
  private @Nullable WritePlace upTo;

  private int unlistedErased;
  private long versions;

  ErasureAttempt(
      StoreContext context,
      ResultStore results,
      Notes notes,
      EntityEraser entities,
      InstantSource clock,
      RecordName name,
      boolean withUnlistedNotes) {
    this.withUnlistedNotes = withUnlistedNotes;
    this.context = context;
    this.results = results;
    this.notes = notes;
    this.entities = entities;
    this.clock = clock;
    this.name = name;
    runs = new AffectedRuns(context, results, clock);
    gaps = new NotReached(context);
    debts = new NotReached(context);
  }

  /** The step that needs the client, since only it can take a record that is still wanted. */
  void delete() throws InterruptedException {
    retired = context.log().readConfirmed(state -> isRetired(state.requireRestored()));
    long latestBefore = latestRun();
    coveredTries = openTries();
    DeletionStep step = DeletionStep.claim(context, name.office(), name.id());
    try {
      Deletion deletion = null;
      if (!retired) {
        Position bound = step.bound();
        upTo = new WritePlace(bound.incarnation(), bound.sequence());
        deletion = step.run(bound);
      }
      DeletionPoint at = DeletionPoint.after(context, results, name, deletion, latestBefore);
      notes = notes.sparing(at::isNewerRun, at::isNewerCutoff, at::isNewerWrite);
      point = at;
    } catch (NearjoinException e) {
      gaps.note(name.office(), String.valueOf(e.getMessage()));
    }
  }

  /**
   * A history is blanked whole. So the notes that are there go at once, before an auditor can add
   * one on a newer record under the id.
   */
  void erasePresentNotes(String by) throws InterruptedException {
    try {
      if (deletion().filter(it -> it.versions() > 0).isPresent()) {
        notesErased.addAll(notes.eraseAfter(0, name, heldRuns(), by));
      }
    } catch (NearjoinException _) {
      // The later pass erases them, or puts its failure in the receipt.
    }
  }

  ErasureReceipt finish(String by) throws InterruptedException {
    try {
      if (deletion().isPresent()) {
        eraseOfMember(deletion().get(), by);
      } else if (retired && point != null) {
        eraseOfRetired(by);
      } else {
        new MemberRound(context, debts, name).nameOtherObstacles();
      }
      notes.warningOfUnlisted(name.office()).ifPresent(it -> gaps.note(context.self(), it));
    } catch (NearjoinException e) {
      gaps.note(context.self(), "The erasure broke off here. " + e.getMessage());
    }
    SortedMap<String, String> notReached = new TreeMap<>(debts.byNode());
    notReached.putAll(gaps.byNode());
    return new ErasureReceipt(
        name.office(),
        name.id(),
        notReached.isEmpty(),
        versions,
        runs.rewritten(),
        runs.failed(),
        notesErased.size() + unlistedErased,
        notReached);
  }

  private Optional<Deletion> deletion() {
    return Optional.ofNullable(point).map(DeletionPoint::deletion);
  }

  /** Throws for an office that the cluster has never had. */
  private boolean isRetired(LogState state) {
    if (state.position(name.office()).isEmpty()) {
      state.roster().requireOffice(name.office());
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
      gaps.note(name.office(), erased.get());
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
    gaps.note(
        name.office(), "It is retired, so only you can delete its store, mirror and work folder.");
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
   * An id that is proven unknown, or erased already, costs no run and no resend. But a record that
   * an office has compacted away, lost or set aside may have reached the owners.
   */
  private boolean mayBeKnown(Set<String> office) throws InterruptedException {
    MemberRound members = new MemberRound(context, debts, name);
    if (isKnownToVoters()
        || context.log().read(this::hasLostRecordsSinceLastRun)
        || unsearchedUpTo().filter(it -> !members.hasCovered(it)).isPresent()) {
      return true;
    }
    List<String> voters = context.voters();
    // Old entries may have the note of a withdrawn link, or notes that an earlier release erased.
    var _ = gaps.ask(voters, ErasureCalls.DROP_ENTRIES, context.log().applied());
    Set<String> nodes = new TreeSet<>(voters);
    nodes.addAll(office);
    Map<String, SetAside> old = gaps.ask(nodes, ErasureCalls.OLD_FILES, Call.Nothing.NOTHING);
    old.forEach(gaps::note);
    members.resume(voters);
    return old.containsKey(name.office()) && !old.get(name.office()).folders().isEmpty();
  }

  /** The write up to which the office can no longer tell what versions the id has had. */
  private Optional<WritePlace> unsearchedUpTo() {
    if (retired) {
      return context
          .log()
          .read(state -> state.position(name.office()))
          .map(it -> new WritePlace(it.incarnation(), it.sequence()));
    }
    int incarnation = Objects.requireNonNull(upTo).incarnation();
    return deletion()
        .map(it -> Objects.requireNonNullElse(it.horizon(), it.sequence()))
        .filter(horizon -> horizon > 0)
        .map(horizon -> new WritePlace(incarnation, horizon));
  }

  private boolean hasLostRecordsSinceLastRun(LogState state) {
    int read = latestCutoff(state).map(Position::incarnation).orElse(0);
    return state.position(name.office()).filter(now -> now.incarnation() > read).isPresent();
  }

  private boolean isKnownToVoters() throws InterruptedException {
    List<HeldRun> kept = heldRuns();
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
        || entities.knows(name)
        || (withUnlistedNotes && notes.hasUnlisted(name.office()));
  }

  /** Returns the last run that may have the record. */
  private long begin() throws InterruptedException {
    runs.submitFailingRuns(
        new Entry.BeginErasure(name.office(), name.id(), clock.millis(), claimant, coveredTries));
    return latestRun();
  }

  private void eraseElsewhere(long lastRun, String by) throws InterruptedException {
    MemberRound members = new MemberRound(context, debts, name);
    members.dropSignatures();
    List<HeldRun> withTheRecord = heldRuns();
    noteUnreadable(withTheRecord, lastRun);
    long newestVerdict = notes.serial();
    notesErased.addAll(notes.erase(name, withTheRecord, by));
    unlistedErased = withUnlistedNotes ? notes.eraseUnlisted(name.office(), by) : 0;
    eraseFromEntities(lastRun);
    runs.replaceResults(name, Objects.requireNonNull(point).lastRunBefore(lastRun));
    // Auditors could judge the record until now.
    notesErased.addAll(notes.eraseAfter(newestVerdict, name, withTheRecord, by));
    List<String> voters = context.voters();
    gaps.ask(voters, ErasureCalls.SWEEP, context.log().applied()).forEach(gaps::note);
    members.finish(voters);
    Optional<WritePlace> unsearched = unsearchedUpTo();
    if (unsearched.isPresent()) {
      members.noteCovered(unsearched.get());
    }
    boolean debtsAreLogged = debts.byNode().isEmpty() || members.logsDebts();
    // Until the log tells tries apart, only a later run shows that one may be of a newer record.
    if (gaps.byNode().isEmpty()
        && debtsAreLogged
        && (!openTries().isEmpty() || openErasure().orElse(0L) <= lastRun)) {
      context.log().submit(new Entry.EndErasure(name.office(), name.id(), claimant));
    }
  }

  private void eraseFromEntities(long lastRun) throws InterruptedException {
    entities
        .erase(
            name,
            Objects.requireNonNull(point).lastRunBefore(lastRun),
            upTo,
            clock.millis(),
            runs::submitFailingRuns)
        .ifPresent(why -> gaps.note(context.self(), why));
  }

  private long latestRun() {
    return context.log().read(state -> state.runs().latestCompleteNumber());
  }

  /** What is left of a damaged result cannot be rewritten, nor shown to lack the record. */
  private void noteUnreadable(List<HeldRun> readable, long lastRun) {
    for (RunReport run : context.log().read(state -> state.runs().held())) {
      if (run.run() <= lastRun
          && readable.stream().noneMatch(it -> it.report().run() == run.run())) {
        gaps.note(
            context.self(),
            "No voter has run %d intact, and its other files may hold it until it is no longer kept."
                .formatted(run.run()));
      }
    }
  }

  private Optional<Long> openErasure() {
    return context.log().read(state -> state.openErasures().of(name.office(), name.id()));
  }

  private List<Long> openTries() {
    return context.log().read(state -> state.openErasures().tries(name.office(), name.id()));
  }

  private List<HeldRun> heldRuns() throws InterruptedException {
    List<HeldRun> held = new ArrayList<>();
    for (RunReport run : context.log().read(state -> state.runs().held())) {
      results.result(run.facts().digest()).ifPresent(it -> held.add(new HeldRun(run, it)));
    }
    return held;
  }

  private <Q, A> Optional<A> askOffice(Call<Q, A> call, Q question) throws InterruptedException {
    return Optional.ofNullable(gaps.ask(List.of(name.office()), call, question).get(name.office()));
  }
}
