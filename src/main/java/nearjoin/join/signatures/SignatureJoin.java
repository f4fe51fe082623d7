package nearjoin.join.signatures;

import nearjoin.common.concurrent.ComputePool;
import nearjoin.join.OpenRuns;
import nearjoin.join.OverlappingJoin;
import nearjoin.join.signatures.leader.Leader;
import nearjoin.join.signatures.office.OfficeService;
import nearjoin.join.signatures.owner.OwnerService;
import nearjoin.join.signatures.runtime.PlanCache;
import nearjoin.join.signatures.runtime.SignatureContext;

/** A node's whole part in the protocol: always as an office, and on request as owner or leader. */
public final class SignatureJoin implements OverlappingJoin, AutoCloseable {
  private final ComputePool cores = new ComputePool();
  private final OwnerService owner;
  private final Leader leader;

  /** Registers the node's routes. */
  public SignatureJoin(SignatureContext node) {
    PlanCache plans = new PlanCache(node);
    owner = new OwnerService(node, plans, cores);
    leader = new Leader(node, plans, cores);
    new OfficeService(node, plans, cores, owner::follow).serve();
  }

  @Override
  public Completed run(OpenRuns runs) throws InterruptedException {
    return leader.run(runs);
  }

  @Override
  public void close() {
    owner.close();
    cores.close();
  }
}
