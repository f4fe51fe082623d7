package nearjoin.join.signatures;

import java.io.IOException;
import java.util.function.Consumer;
import nearjoin.common.concurrent.ComputePool;
import nearjoin.join.OpenRuns;
import nearjoin.join.OverlappingJoin;
import nearjoin.join.signatures.leader.Leader;
import nearjoin.join.signatures.messages.PrepareRequest;
import nearjoin.join.signatures.office.OfficeService;
import nearjoin.join.signatures.owner.OwnerService;
import nearjoin.join.signatures.runtime.PlanCache;
import nearjoin.join.signatures.runtime.SignatureContext;

/** A node's whole part in the protocol: always as an office, and on request as owner or leader. */
public final class SignatureJoin implements OverlappingJoin, AutoCloseable {
  private final ComputePool cores = new ComputePool();
  private final String self;
  private final OfficeService office;
  private final OwnerService owner;
  private final Leader leader;

  /**
   * Registers the node's routes.
   *
   * @param onPrepare runs whenever a leader has this office prepare for a run
   */
  public SignatureJoin(SignatureContext node, Runnable onPrepare) {
    PlanCache plans = new PlanCache(node);
    owner = new OwnerService(node, plans, cores);
    leader = new Leader(node, plans, cores);
    Consumer<PrepareRequest> follow =
        request -> {
          owner.follow(request);
          onPrepare.run();
        };
    self = node.transport().self();
    office = new OfficeService(node, plans, cores, follow);
    office.serve();
  }

  @Override
  public Completed run(OpenRuns runs) throws InterruptedException {
    return leader.run(runs);
  }

  @Override
  public void forget(String erasedAt) throws IOException, InterruptedException {
    if (erasedAt.equals(self)) {
      office.forget();
    }
    owner.forget(erasedAt);
    leader.forgetAccounts();
  }

  @Override
  public void close() {
    owner.close();
    cores.close();
  }
}
