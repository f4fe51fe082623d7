package nearjoin.join.signatures.runtime;

import java.util.Optional;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Predicate;
import nearjoin.common.disk.FileFormat;
import nearjoin.common.disk.SealedFile;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.join.signatures.messages.PlanRequest;
import nearjoin.join.signatures.messages.SignatureRoutes;
import nearjoin.join.signatures.plan.Plan;
import org.jspecify.annotations.Nullable;

/** A node's copy of the plan in use: in memory, on disk, or fetched by its digest. */
public final class PlanCache {
  private final SignatureContext node;
  private final SealedFile file;
  private final ReentrantLock fetching = new ReentrantLock();
  private volatile @Nullable Plan plan;

  /** Not on disk until this node works with it. */
  private volatile @Nullable Plan offered;

  public PlanCache(SignatureContext node) {
    this.node = node;
    file = new SealedFile(node.disk(), node.folder().resolve("plan"), new FileFormat("plan", 1));
    node.transport()
        .serve(
            SignatureRoutes.PLAN,
            (_, message) -> {
              PlanRequest request = PlanRequest.decode(message);
              // A leader whose disk is full can still hand the plan out.
              Plan known = offered;
              return known != null && known.digest() == request.digest()
                  ? known.encode()
                  : get(request.digest(), request.leader(), request.leader()).encode();
            });
  }

  /** The leader has its plan from the run log. */
  public void offer(Plan logged) {
    offered = logged;
  }

  /** Asks the source if this node lacks the plan, and the leader if the source is away. */
  public Plan get(long digest, String source, String leader) throws InterruptedException {
    Plan known = plan;
    if (known != null && known.digest() == digest) {
      return known;
    }
    fetching.lockInterruptibly();
    try {
      known = held(digest).orElse(null);
      if (known == null) {
        known = fetch(new PlanRequest(digest, leader), source);
      }
      if (stored().filter(it -> it.digest() == digest).isEmpty()) {
        file.write(known.encode());
      }
      plan = known;
      return known;
    } finally {
      fetching.unlock();
    }
  }

  /** The plan with this digest, if this node has it. */
  public Optional<Plan> held(long digest) {
    Predicate<Plan> wanted = it -> it.digest() == digest;
    return Optional.ofNullable(plan)
        .filter(wanted)
        .or(() -> Optional.ofNullable(offered).filter(wanted))
        .or(() -> stored().filter(wanted));
  }

  private Optional<Plan> stored() {
    try {
      return Optional.of(Plan.decode(file.read()));
    } catch (NearjoinException missingOrDamaged) {
      return Optional.empty();
    }
  }

  private Plan fetch(PlanRequest request, String source) throws InterruptedException {
    String self = node.transport().self();
    if (request.leader().equals(self)) {
      throw new NearjoinException(ErrorCode.NOT_READY, "The leader has gone on to another plan.");
    } else if (!source.equals(self) && !source.equals(request.leader())) {
      try {
        return fetchFrom(source, request);
      } catch (NearjoinException away) {
        // The leader has it too.
      }
    }
    return fetchFrom(request.leader(), request);
  }

  private Plan fetchFrom(String peer, PlanRequest request) throws InterruptedException {
    Plan fetched = Plan.decode(node.call(peer, SignatureRoutes.PLAN, request.encode()));
    if (fetched.digest() != request.digest()) {
      throw new NearjoinException(
          ErrorCode.ORDER_MISMATCH,
          "This node orders tokens by other rules than the leader. Run one release on every node.");
    }
    return fetched;
  }
}
