package nearjoin.join.signatures.owner;

import com.carrotsearch.hppc.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.DoubleConsumer;
import java.util.function.IntPredicate;
import java.util.function.LongPredicate;
import java.util.stream.Stream;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;
import nearjoin.join.signatures.cell.JoinOutput;
import nearjoin.join.signatures.cell.SignatureTable;
import nearjoin.join.signatures.messages.Assignment;
import nearjoin.join.signatures.messages.CellProgress;
import nearjoin.join.signatures.plan.Plan;
import nearjoin.join.signatures.runtime.ManifestFolder;
import nearjoin.join.signatures.signature.SignatureList;
import nearjoin.join.signatures.verify.PairVerifier;

/**
 * All that an owner knows of its cell. One manifest covers it, so signatures can never outlive the
 * candidates that they gave. For one thread.
 */
final class CellState implements AutoCloseable {
  final Sources sources = new Sources();
  final List<Step> steps = new ArrayList<>();
  final CrowdGroups clusters = new CrowdGroups();
  final FindingsLog findings;
  final PairVerifier verifier;

  private final Plan plan;
  private final ManifestFolder files;
  private final Backlog backlog;
  private final DeferredPairs deferred;
  private long baseRun;
  private long firstOpenRun;
  private long candidates;
  private long crowded;

  /** Goes on from the manifest, unless that is of a later base than the leader's. */
  CellState(Plan plan, ManifestFolder files, long leadersBaseRun) {
    this.plan = plan;
    this.files = files;
    backlog = new Backlog(files);
    deferred = new DeferredPairs(files, plan.settings().threshold());
    findings = new FindingsLog(files);
    verifier = new PairVerifier(plan.settings().threshold(), findings::add);
    ByteReader saved = files.read().orElse(null);
    baseRun = saved == null ? 0 : saved.number();
    if (saved == null || baseRun > leadersBaseRun) {
      files.clear();
      saved = null;
      baseRun = 0;
    }
    try {
      for (int step = 0; step < plan.steps(); step++) {
        steps.add(new Step(files.path().resolve("step-" + step), plan, step, saved));
      }
      if (saved != null) {
        read(saved);
      }
    } catch (RuntimeException e) {
      close();
      throw e;
    }
  }

  long baseRun() {
    return baseRun;
  }

  /** Takes note of a newly published run, and of offices that have retired or begun again. */
  void follow(Assignment assignment) {
    firstOpenRun = assignment.firstOpenRun();
    boolean rebases = assignment.baseRun() > baseRun;
    if (rebases) {
      baseRun = assignment.baseRun();
      findings
          .groupsUpTo(assignment.publishedFindings())
          .ifPresentOrElse(
              groups -> clusters.publish(groups, id -> sources.bornIn(id) <= baseRun),
              clusters::forgetPublished);
      candidates = 0;
      crowded = 0;
    }
    List<Source> outdated =
        sources.all().stream().filter(it -> isOutdated(it, assignment)).toList();
    outdated.forEach(sources::remove);
    if (rebases || !outdated.isEmpty()) {
      purge(outdated);
    }
  }

  /** Drops all that rests on sources that were removed, or on signatures dead by the base run. */
  void purge(List<Source> removed) {
    long[] dead = sources.takeDeadBy(baseRun);
    LongPredicate gone = id -> sources.isOfRemovedSource(id) || Arrays.binarySearch(dead, id) >= 0;
    for (Step step : steps) {
      removed.forEach(source -> step.table.removeOffice(source.number));
      step.table.remove(dead);
      step.crowded.remove(gone);
    }
    verifier.drop(gone, baseRun);
    deferred.drop(gone, baseRun);
    clusters.restart(gone);
    findings.restart(it -> it.run() > baseRun && !gone.test(it.idA()) && !gone.test(it.idB()));
  }

  /** Drops all that an office has sent, and leaves none of it in the files. */
  void erase(String office) {
    List<Source> removed = sources.of(office).stream().toList();
    removed.forEach(sources::remove);
    purge(removed);
    steps.forEach(step -> step.table.compact());
    commit();
  }

  boolean hasNew() {
    return steps.stream().anyMatch(Step::hasNew);
  }

  void join(DoubleConsumer progress) throws InterruptedException {
    for (int number = 0; number < steps.size(); number++) {
      Step step = steps.get(number);
      if (step.hasNew()) {
        JoinOutput output = step.join(plan.crowdLimit(number, step.table.newCount()), progress);
        candidates += backlog.add(output.pairs(), this::firstRunOf);
        crowded += number == 0 ? output.newlyCrowded().length : 0;
        if (number == steps.size() - 1 && output.newlyCrowded().length > 0) {
          clusters.connect(step.table, output.newlyCrowded());
        }
      }
    }
  }

  /**
   * Moves candidates into verification while it has room, and makes room by deferring those that
   * wait for offices that are away. Returns whether any have moved.
   */
  boolean admitCandidates(IntPredicate isAway) {
    boolean any = verifier.isFullOfTokens() && verifier.setAside(isAway, deferred::add);
    for (; waitingForRoom(isAway) > 0 && makeRoom(isAway); any = true) {
      deferred.take(isAway).ifPresentOrElse(verifier::read, this::admitFromBacklog);
    }
    return any;
  }

  private long waitingForRoom(IntPredicate isAway) {
    return backlog.size() + deferred.size(isAway.negate());
  }

  private boolean makeRoom(IntPredicate isAway) {
    return verifier.hasRoom()
        || (!verifier.canMove(isAway) && verifier.setAside(isAway, deferred::add));
  }

  private void admitFromBacklog() {
    long[] pairs = backlog.take();
    for (int step = steps.size() - 1; step >= 0; step--) {
      pairs = admit(pairs, step);
    }
  }

  /** Admits the pairs whose ends both have a signature of this step, and returns the others. */
  private long[] admit(long[] pairs, int step) {
    SignatureTable table = steps.get(step).table;
    LongArrayList ids = new LongArrayList();
    LongArrayList others = new LongArrayList();
    for (int i = 0; i < pairs.length; i += 2) {
      if (!table.contains(pairs[i]) || !table.contains(pairs[i + 1])) {
        others.add(pairs[i], pairs[i + 1]);
      } else if (firstRunOf(pairs[i], pairs[i + 1]) != 0) {
        ids.add(pairs[i], pairs[i + 1]);
      }
    }
    SignatureList signatures = table.get(ids.toArray());
    SignatureList two = new SignatureList();
    for (int i = 0; i < ids.size(); i += 2) {
      two.clear();
      two.add(signatures, i);
      two.add(signatures, i + 1);
      verifier.add(ids.get(i), ids.get(i + 1), two, step, firstRunOf(ids.get(i), ids.get(i + 1)));
    }
    return others.toArray();
  }

  boolean hasQuestionsFor(Source source) {
    return steps.stream().anyMatch(step -> step.crowded.awaits(source.number))
        || verifier.awaits(source.number)
        || hasDeferredFor(source);
  }

  boolean hasDeferredFor(Source source) {
    return deferred.size(office -> office == source.number) > 0;
  }

  /**
   * The first run in which a pair of the batches received so far may be alive and not yet found.
   */
  long firstUndecidedRun() {
    long first =
        Math.min(Math.min(backlog.firstRun(), deferred.firstRun()), verifier.firstUndecidedRun());
    return steps.stream().mapToLong(Step::firstUndecidedRun).reduce(first, Math::min);
  }

  long undecided() {
    return verifier.undecided() + backlog.size() + deferred.size(_ -> true);
  }

  CellProgress.Counts counts(IntPredicate isAway) {
    long unasked = verifier.isFullOfTokens() ? verifier.undecided() : 0;
    return new CellProgress.Counts(
        steps.getFirst().table.count(), candidates, crowded, waitingForRoom(isAway) + unasked);
  }

  void commit() {
    files.commit(
        this::write,
        Stream.of(backlog.blobs(), deferred.blobs(), findings.blobs()).flatMap(blobs -> blobs));
    steps.forEach(step -> step.table.prune());
  }

  @Override
  public void close() {
    steps.forEach(Step::close);
  }

  /**
   * The first run in which both are alive, or 0 if that is no open run. Two that were born by the
   * base run and are still alive were alive in it, so its result has their pair.
   */
  private long firstRunOf(long a, long b) {
    long born = Math.max(sources.bornIn(a), sources.bornIn(b));
    long died = Math.min(sources.diedIn(a), sources.diedIn(b));
    return born > baseRun && died > Math.max(born, firstOpenRun) ? born : 0;
  }

  private static boolean isOutdated(Source source, Assignment assignment) {
    Assignment.Owed owed = assignment.offices().get(source.office);
    return owed == null || (owed.lineage() != 0 && owed.lineage() != source.lineage);
  }

  private void write(ByteWriter out) {
    out.number(baseRun);
    steps.forEach(step -> step.write(out));
    out.number(candidates).number(crowded);
    sources.write(out);
    backlog.write(out);
    verifier.write(out);
    clusters.write(out);
    findings.write(out);
    deferred.write(out);
  }

  private void read(ByteReader in) {
    candidates = in.number();
    crowded = in.number();
    sources.read(in);
    backlog.read(in);
    verifier.read(in);
    clusters.read(in);
    findings.read(in);
    // A manifest of release 0.4.0 ends here.
    if (in.remaining() > 0) {
      deferred.read(in);
    }
  }
}
