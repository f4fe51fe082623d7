package nearjoin.join.signatures.lookup;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.stream.Stream;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;
import nearjoin.common.concurrent.ComputePool;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.join.CheckResult;
import nearjoin.join.signatures.leader.LoggedRule;
import nearjoin.join.signatures.lookup.index.IndexRoom;
import nearjoin.join.signatures.lookup.index.Query;
import nearjoin.join.signatures.runtime.SignatureContext;
import nearjoin.records.store.Position;
import nearjoin.records.store.Snapshot;
import nearjoin.records.store.Snapshots;
import nearjoin.records.store.Version;
import nearjoin.records.tokens.Rule;

/**
 * An office's search of its own records, which stands in for a cell whose head is lost. A standby's
 * copy may be unfinished for some runs, since it must not take a run past a tenth of the data. This
 * moves no signature: the office signs its records again, at the first such check after each run.
 * Safe for many threads.
 */
final class HomeSearch {
  private final Snapshots store;
  private final BriefCalls calls;
  private final ComputePool cores;
  private final KnownBasis bases;
  private final List<RecentRecords> bySlot;
  private final AtomicInteger searching = new AtomicInteger();

  HomeSearch(
      SignatureContext node,
      Snapshots store,
      IndexRoom room,
      BriefCalls calls,
      ComputePool cores,
      KnownBasis bases) {
    this.store = store;
    this.calls = calls;
    this.cores = cores;
    this.bases = bases;
    bySlot = Stream.generate(() -> new RecentRecords(node, store, room)).limit(Rule.MOST).toList();
  }

  /** The asker's side. */
  void ask(String office, Probe probe, RuleAnswer answer) throws InterruptedException {
    try {
      ByteReader in = new ByteReader(calls.call(office, LookupRoutes.HOME, probe.encode()));
      answer.add(office, in.list(() -> Scored.read(in)));
      answer.cutIf(in.flag());
    } catch (NearjoinException e) {
      answer.missOffice(office, String.valueOf(e.getMessage()));
    }
  }

  /** It fetches the draft's hashes only if it has a candidate. */
  byte[] answer(String asker, Probe probe) throws InterruptedException {
    KnownBasis.Known known = bases.newestRun() == probe.run() ? bases.get() : bases.refresh();
    LoggedRule rule = ruleOf(probe, known.basis());
    long[] versions = cores.compute(() -> candidates(known, rule, probe.query()));
    List<Scored> partners = List.of();
    if (versions.length > 0) {
      Draft draft = OpenDrafts.fetch(calls, asker, probe.ticket(), false).draft();
      Position cutoff = known.basis().cutoff().orElseThrow();
      partners = cores.compute(() -> score(store.at(cutoff), versions, draft, rule));
    }
    ByteWriter out = new ByteWriter();
    return out.list(partners, it -> it.write(out)).flag(isCut(versions)).toBytes();
  }

  /** The versions in doubt that were live at the office's cutoff, ascending. */
  long[] candidates(KnownBasis.Known known, LoggedRule rule, Query query)
      throws InterruptedException {
    Position cutoff = known.basis().cutoff().orElseThrow();
    RecentRecords all = bySlot.get(rule.slot());
    searching.incrementAndGet();
    try {
      long[] versions =
          all.candidates(known.digest(), rule, Optional.empty(), cutoff, query).versions();
      return Arrays.stream(versions).limit(Verification.MOST_SCORED + 1).sorted().toArray();
    } finally {
      searching.decrementAndGet();
    }
  }

  static boolean isCut(long[] candidates) {
    return candidates.length > Verification.MOST_SCORED;
  }

  /** It stops once there are more partners than an answer shows. */
  static List<Scored> score(Snapshot records, long[] versions, Draft draft, LoggedRule rule) {
    Function<Version, Optional<Scored>> scorer = draft.scorer(rule.plan().settings());
    List<Scored> partners = new ArrayList<>();
    for (int from = 0;
        from < versions.length && partners.size() <= CheckResult.MOST_PARTNERS;
        from += Verification.PER_ROUND) {
      int to = Math.min(versions.length, from + Verification.PER_ROUND);
      records.read(
          Arrays.copyOfRange(versions, from, to), it -> scorer.apply(it).ifPresent(partners::add));
    }
    return partners;
  }

  /** A run must not wait for the signing. */
  void clearIfIdle() {
    if (searching.get() == 0) {
      clear();
    }
  }

  void clear() {
    bySlot.forEach(RecentRecords::clear);
  }

  private static LoggedRule ruleOf(Probe probe, Basis basis) {
    return basis.rules().stream()
        .filter(_ -> basis.run() == probe.run() && basis.cutoff().isPresent())
        .flatMap(rule -> rule.logged().stream())
        .filter(rule -> rule.slot() == probe.cell().slot())
        .filter(rule -> rule.plan().digest() == probe.cell().planDigest())
        .filter(rule -> rule.order().digest() == probe.order())
        .findAny()
        .orElseThrow(
            () ->
                new NearjoinException(
                    ErrorCode.NOT_READY,
                    "It was absent from run %d, or has heard of another.".formatted(probe.run())));
  }
}
