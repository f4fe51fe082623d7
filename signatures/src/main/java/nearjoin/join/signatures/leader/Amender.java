package nearjoin.join.signatures.leader;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import nearjoin.join.OpenRuns;
import nearjoin.join.signatures.messages.Amendment;
import nearjoin.join.signatures.messages.HoldersRequest;
import nearjoin.join.signatures.messages.RisenWord;
import nearjoin.join.signatures.messages.RisenWordsRequest;
import nearjoin.join.signatures.messages.SignatureRoutes;
import nearjoin.join.signatures.runtime.Mailbox;
import nearjoin.join.signatures.runtime.PeerCalls;
import nearjoin.join.signatures.runtime.SignatureContext;
import nearjoin.net.transport.Route;
import nearjoin.records.store.Position;

/**
 * Amends the plan for the newest run, before its records are signed. It asks the busiest offices
 * which words have become common, and the largest what moving those would cost. No pair rests on
 * the answers, so an office that is slow to give one is passed over.
 */
final class Amender implements AutoCloseable {
  /** Fewer writes are left to add up over several runs: so many an office, */
  private static final int LEAST_WRITES = 16;

  /** and one for so many records. */
  private static final int RECORDS_PER_WRITE = 2000;

  /** A report costs about 1% of the signatures of so many writes. */
  private static final int WRITES_PER_REPORT = 2000;

  private static final int LEAST_REPORTS = 3;
  private static final int MOST_REPORTS = 32;
  private static final int MOST_COUNTING_OFFICES = 64;

  /** Each leads to the next, and the last to the first. */
  private enum State {
    IDLE,
    AWAITING_CUTOFFS,
    AWAITING_REPORTS,
    AWAITING_HOLDERS
  }

  /** The writes of one office that no report has covered. */
  private record Writes(String office, long since, Position cutoff) {
    long count() {
      return Math.clamp(cutoff.sequence() - since, 0, cutoff.records());
    }

    long records() {
      return cutoff.records();
    }
  }

  private final SignatureContext node;
  private final Accounts accounts;
  private final Baseline base;
  private final Amendments amendments;
  private final long planDigest;
  private final PeerCalls calls;
  private final List<String> asked = new ArrayList<>();
  private State state = State.IDLE;
  private long run;
  private List<Writes> writes = List.of();
  private AmendmentDraft draft = new AmendmentDraft(0, 0);
  private long askedNanos;

  Amender(
      SignatureContext node,
      Mailbox mailbox,
      Accounts accounts,
      Baseline base,
      Amendments amendments,
      long planDigest) {
    this.node = node;
    this.accounts = accounts;
    this.base = base;
    this.amendments = amendments;
    this.planDigest = planDigest;
    calls = new PeerCalls(node, mailbox);
  }

  /** Returns whether it is still at work. */
  boolean step(OpenRuns.Window window, boolean cutoffsAreComing) throws InterruptedException {
    if (calls.isAnyPresentPeerBusy()
        && System.nanoTime() - askedNanos < node.timing().briefPatience().toNanos()) {
      return true;
    }
    asked.forEach(calls::forget);
    asked.clear();
    state =
        switch (state) {
          case IDLE, AWAITING_CUTOFFS ->
              !isDue(window)
                  ? State.IDLE
                  : cutoffsAreComing ? State.AWAITING_CUTOFFS : askForReports(window);
          case AWAITING_REPORTS -> askForHolders();
          case AWAITING_HOLDERS -> amend();
        };
    return state != State.IDLE;
  }

  @Override
  public void close() {
    calls.close();
  }

  /** Never for a run before the newest, whose batches some offices may have made already. */
  private boolean isDue(OpenRuns.Window window) {
    if (!window.atThirdVersion()
        || window.runs().getLast().number() != window.newestBegun()
        || accounts.surveyedRun == window.newestBegun()) {
      return false;
    }
    List<Writes> all = writesIn(window);
    return sum(all, Writes::count)
        >= Math.max(
            (long) LEAST_WRITES * window.offices().size(),
            sum(all, Writes::records) / RECORDS_PER_WRITE);
  }

  private List<Writes> writesIn(OpenRuns.Window window) {
    return window.runs().getLast().cutoffs().entrySet().stream()
        .map(it -> new Writes(it.getKey(), weighedUpTo(it.getKey(), window), it.getValue()))
        .toList();
  }

  /** A first run may wait for an office for many nights, and those are amended too. */
  private long weighedUpTo(String office, OpenRuns.Window window) {
    OpenRuns.BaseCutoff published = base.cutoffs().get(office);
    Position first =
        published != null
            ? published.position()
            : Objects.requireNonNull(window.runs().getFirst().cutoffs().get(office));
    return accounts.surveyedCutoffs.computeIfAbsent(office, _ -> first).sequence();
  }

  private State askForReports(OpenRuns.Window window) {
    run = window.newestBegun();
    writes = writesIn(window);
    accounts.surveyedRun = run;
    accounts.surveyedCutoffs.putAll(window.runs().getLast().cutoffs());
    long count = sum(writes, Writes::count);
    draft = new AmendmentDraft(count, sum(writes, Writes::records));
    int reports = Math.clamp(count / WRITES_PER_REPORT, LEAST_REPORTS, MOST_REPORTS);
    for (Writes some : most(Writes::count, reports)) {
      ask(
          some.office(),
          SignatureRoutes.RISEN_WORDS,
          new RisenWordsRequest(
                  planDigest, some.since(), some.cutoff(), window.settings().mapOf(some.office()))
              .encode(),
          RisenWord::decode,
          words -> draft.addReport(some.count(), words));
    }
    return State.AWAITING_REPORTS;
  }

  /** A word that is new to one office may be on every record of another. */
  private State askForHolders() {
    int[] words = draft.shortlist(amendments.orderAt(run));
    if (words.length == 0) {
      return State.IDLE;
    }
    for (Writes some : most(Writes::records, MOST_COUNTING_OFFICES)) {
      ask(
          some.office(),
          SignatureRoutes.HOLDERS,
          new HoldersRequest(planDigest, words).encode(),
          HoldersRequest::decodeAnswer,
          holders -> draft.addHolders(some.records(), holders));
    }
    return State.AWAITING_HOLDERS;
  }

  private State amend() throws InterruptedException {
    int[] words = draft.worthMoving();
    if (words.length > 0) {
      amendments.log(new Amendment(run, words));
    }
    return State.IDLE;
  }

  private <T> void ask(
      String office, Route route, byte[] request, Function<byte[], T> decode, Consumer<T> take) {
    asked.add(office);
    askedNanos = System.nanoTime();
    calls.start(office, () -> decode.apply(node.call(office, route, request)), take);
  }

  private List<Writes> most(ToLongFunction<Writes> size, int offices) {
    return writes.stream()
        .filter(it -> size.applyAsLong(it) > 0)
        .sorted(Comparator.comparingLong(size).reversed())
        .limit(offices)
        .toList();
  }

  private static long sum(List<Writes> all, ToLongFunction<Writes> size) {
    return all.stream().mapToLong(size).sum();
  }
}
