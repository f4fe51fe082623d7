package nearjoin.join.signatures.leader;

import java.util.HashMap;
import java.util.Map;
import nearjoin.join.OpenRuns;
import nearjoin.join.signatures.messages.Holdings;
import nearjoin.join.signatures.messages.SignatureRoutes;
import nearjoin.join.signatures.runtime.Mailbox;
import nearjoin.join.signatures.runtime.PeerCalls;
import nearjoin.join.signatures.runtime.SignatureContext;

/**
 * Tells each hub what it is to keep, as an office is told when it prepares. Nothing waits for it.
 */
final class HubNotices implements AutoCloseable {
  private final SignatureContext node;
  private final long liveSlots;
  private final PeerCalls calls;
  private final Map<String, Holdings> told = new HashMap<>();

  HubNotices(SignatureContext node, Mailbox mailbox, long liveSlots) {
    this.node = node;
    this.liveSlots = liveSlots;
    calls = new PeerCalls(node, mailbox);
  }

  void tell(Layout layout, Holders holders, OpenRuns.Window window, long baseRun) {
    for (String hub : window.pool().hubs()) {
      Holdings due =
          new Holdings(
              window.newestBegun(),
              baseRun,
              layout.plan().digest(),
              holders.cellsOf(hub, layout),
              new SliceChoice(window).cellsBeside(hub, layout),
              liveSlots);
      if (!due.equals(told.get(hub)) && calls.isFree(hub)) {
        calls.start(
            hub,
            () -> node.call(hub, SignatureRoutes.HOLDINGS, due.encode()),
            _ -> told.put(hub, due));
      }
    }
  }

  @Override
  public void close() {
    calls.close();
  }
}
