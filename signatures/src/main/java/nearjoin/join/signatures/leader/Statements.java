package nearjoin.join.signatures.leader;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.join.OpenRuns;
import nearjoin.join.signatures.messages.AmendedRequest;
import nearjoin.join.signatures.messages.CutStatement;
import nearjoin.join.signatures.messages.OfficeStatement;
import nearjoin.join.signatures.messages.PrepareRequest;
import nearjoin.join.signatures.messages.SignatureRoutes;
import nearjoin.join.signatures.plan.MovedWords;
import nearjoin.join.signatures.runtime.Mailbox;
import nearjoin.join.signatures.runtime.PeerCalls;
import nearjoin.join.signatures.runtime.SignatureContext;

/** Has each office prepare for the cuts that it has logged. */
final class Statements implements AutoCloseable {
  private final SignatureContext node;
  private final Accounts accounts;
  private final Baseline base;
  private final Amendments amendments;
  private final long liveSlots;
  private final PeerCalls calls;
  private final Runnable onChange;
  private final Map<String, Duration> times = new HashMap<>();

  Statements(
      SignatureContext node,
      Mailbox mailbox,
      Accounts accounts,
      Baseline base,
      Amendments amendments,
      long liveSlots,
      Runnable onChange) {
    this.liveSlots = liveSlots;
    this.node = node;
    this.accounts = accounts;
    this.base = base;
    this.amendments = amendments;
    this.onChange = onChange;
    calls = new PeerCalls(node, mailbox);
  }

  void ask(Layout layout, OpenRuns.Window window, CoveredCuts covered) {
    // Owners wait for an office that is still signing, since each further join reads all again.
    calls.probeSlowPeers();
    for (int office = 0; office < accounts.offices.size(); office++) {
      OfficeAccount account = accounts.offices.get(office);
      if (covered.lacksStatement(office) && calls.isFree(account.office)) {
        ask(account, layout, window);
      }
    }
  }

  boolean isQuiet() {
    return calls.isQuiet();
  }

  /** An office that takes long is at work, or else its call would have failed. */
  Map<String, String> awaited() {
    return calls.awaited(calls::isAway);
  }

  boolean isWorking() {
    return calls.isAnyPresentPeerBusy();
  }

  /** How long each office took. */
  Map<String, Duration> times() {
    return times;
  }

  @Override
  public void close() {
    calls.close();
  }

  private void ask(OfficeAccount account, Layout layout, OpenRuns.Window window) {
    String office = account.office;
    PrepareRequest request =
        new PrepareRequest(
            window.newestBegun(),
            layout.plan().digest(),
            layout.planSource(),
            layout.cellsOf(office),
            base.run(),
            base.cutOf(office),
            account.last().map(CutStatement::mark).orElse(0L),
            account.cutsIn(window),
            liveSlots,
            window.settings().mapOf(office),
            base.run() == 0 && window.atFourthVersion()
                ? window.latestPublished()
                : window.newestBegun());
    List<CutStatement> known = account.cuts();
    Map<Long, MovedWords> orders = new TreeMap<>();
    request.cuts().forEach(cut -> orders.put(cut.run(), amendments.orderAt(cut.run())));
    AmendedRequest brief = amendments.since(base.run(), request);
    AmendedRequest whole = amendments.since(0, request);
    long start = System.nanoTime();
    calls.start(
        office,
        () -> requireOrders(orders, known, call(office, brief, whole)),
        statement -> {
          if (account.accept(request.cuts(), statement)) {
            accounts.cells.forEach(CellAccount::forgetFindings);
          }
          times.merge(office, Duration.ofNanos(System.nanoTime() - start), Duration::plus);
          onChange.run();
        });
  }

  private OfficeStatement call(String office, AmendedRequest brief, AmendedRequest whole)
      throws InterruptedException {
    byte[] answer = node.call(office, SignatureRoutes.PREPARE, brief.encode());
    return OfficeStatement.decode(
        answer.length > 0 ? answer : node.call(office, SignatureRoutes.PREPARE, whole.encode()));
  }

  /** A statement under another order covers no run. As a failure, it also gives status a reason. */
  private static OfficeStatement requireOrders(
      Map<Long, MovedWords> orders, List<CutStatement> known, OfficeStatement statement) {
    List<CutStatement> all = new ArrayList<>(statement.appends() ? known : List.of());
    all.addAll(statement.cuts());
    orders.forEach(
        (run, order) -> {
          if (!OfficeAccount.isUnder(all, run, order)) {
            throw new NearjoinException(
                ErrorCode.ORDER_MISMATCH,
                "It has signed run %d under another order of tokens than the run's."
                    .formatted(run));
          }
        });
    return statement;
  }
}
