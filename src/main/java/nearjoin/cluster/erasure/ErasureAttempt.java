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
import nearjoin.cluster.coordinator.Owners;
import nearjoin.cluster.erasure.ErasureCalls.Deletion;
import nearjoin.cluster.erasure.ErasureCalls.SetAside;
import nearjoin.cluster.log.Call;
import nearjoin.cluster.log.Entry;
import nearjoin.cluster.log.LogState;
import nearjoin.cluster.log.ResultReplacement;
import nearjoin.cluster.log.RunReport;
import nearjoin.cluster.resultstore.ResultEraser;
import nearjoin.cluster.resultstore.ResultStore;
import nearjoin.cluster.resultstore.StoreContext;
import nearjoin.cluster.verdicts.NoteEraser;
import nearjoin.cluster.verdicts.RunSubjects;
import nearjoin.cluster.verdicts.Subject;
import nearjoin.common.concurrent.Parallel;
import nearjoin.common.concurrent.Replies;
import nearjoin.common.error.NearjoinException;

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
  private long versions;
  private final Set<Subject.Key> notesErased = new HashSet<>();

  ErasureAttempt(
      StoreContext context,
      ResultStore results,
      NoteEraser notes,
      InstantSource clock,
      Subject.Name name) {
    this.context = context;
    this.results = results;
    this.notes = notes;
    this.clock = clock;
    this.name = name;
  }

  ErasureReceipt run(String by) throws InterruptedException {
    var _ = context.log().readConfirmed(state -> state.roster().member(name.office()));
    try {
      Optional<Deletion> deletion = askOffice(ErasureCalls.DELETE, name.id());
      if (deletion.isPresent() && (deletion.get().versions() > 0 || isKnownToVoters())) {
        erase(deletion.get(), by);
      }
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
        notesErased.size(),
        notReached);
  }

  /** An id that nobody knows, such as a mistyped one, costs no run and no bytes. */
  private boolean isKnownToVoters() throws InterruptedException {
    List<RunSubjects> kept = keptRuns();
    return openErasure().isPresent()
        || kept.stream()
            .anyMatch(
                run ->
                    run.result()
                        .records()
                        .versionsOf(name.office(), name.id())
                        .findAny()
                        .isPresent())
        || notes.knows(name, kept);
  }

  private void erase(Deletion deletion, String by) throws InterruptedException {
    submitFailingRuns(new Entry.BeginErasure(name.office(), name.id(), clock.millis()));
    long lastRun = openErasure().orElse(0L);
    Optional<SetAside> erased = askOffice(ErasureCalls.ERASE, deletion);
    if (erased.isEmpty()) {
      return;
    }
    versions = deletion.versions();
    note(name.office(), erased.get());
    var _ = ask(context.log().read(ErasureAttempt::joinNodes), ErasureCalls.FORGET, name.office());
    List<RunSubjects> withTheRecord = keptRuns();
    noteUnreadable(withTheRecord, lastRun);
    long newestVerdict = notes.serial();
    notesErased.addAll(notes.erase(name, withTheRecord, by));
    List<ResultReplacement> replacements =
        new ResultEraser(results).prepare(name.office(), name.id(), lastRun);
    submitFailingRuns(new Entry.ReplaceResults(replacements, clock.millis()));
    // Auditors could judge the record until now.
    notesErased.addAll(notes.eraseAfter(newestVerdict, name, withTheRecord, by));
    replacements.stream()
        .filter(it -> !it.from().equals(it.facts().digest()))
        .forEach(it -> rewrittenRuns.add(it.run()));
    ask(context.voters(), ErasureCalls.SWEEP, context.log().applied()).forEach(this::note);
    if (notReached.isEmpty()) {
      context.log().submit(new Entry.EndErasure(name.office(), name.id()));
    }
  }

  /** What is left of a damaged result cannot be rewritten, nor shown to lack the record. */
  private void noteUnreadable(List<RunSubjects> readable, long lastRun) {
    for (RunReport run : context.log().read(state -> state.runs().kept())) {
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

  /** Those that may own a cell or lead a run. */
  private static Set<String> joinNodes(LogState state) {
    Set<String> members = state.roster().members().keySet();
    Set<String> nodes = new TreeSet<>(Owners.among(members, state.roster()));
    nodes.addAll(state.runs().joinState().owners());
    nodes.addAll(state.roster().voters());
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

  private List<RunSubjects> keptRuns() throws InterruptedException {
    return RunSubjects.ofKept(context.log(), results);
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
