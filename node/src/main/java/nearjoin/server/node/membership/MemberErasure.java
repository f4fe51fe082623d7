package nearjoin.server.node.membership;

import static nearjoin.cluster.log.Call.Nothing.NOTHING;

import java.io.IOException;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicReference;
import nearjoin.cluster.coordinator.Joins;
import nearjoin.cluster.erasure.ErasureCalls;
import nearjoin.cluster.erasure.ErasureCalls.SetAside;
import nearjoin.cluster.log.Call.Nothing;
import nearjoin.common.concurrent.Parallel;
import nearjoin.common.disk.DiskErrors;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.net.transport.Transport;
import nearjoin.server.node.context.NodeContext;

/** What every member does for an erasure, as an owner or a former voter. */
public record MemberErasure(
    NodeContext context, KnownRoster roster, Joins joins, AtomicReference<UUID> mark) {

  public void serve(Transport voters) {
    ErasureCalls.FORGET.serve(voters, (_, office) -> forget(office));
    ErasureCalls.PROMOTION_MARK.serve(voters, (_, _) -> joins.signatures().promotionMark());
    ErasureCalls.OLD_FILES.serve(voters, (_, _) -> SetAside.in(context.foldersWithOldFiles()));
    ErasureCalls.FORMER_FILES.serve(voters, (_, _) -> formerFiles());
  }

  private SetAside formerFiles() throws InterruptedException {
    if (roster.get().hasVoter(context.office())) {
      roster.refresh();
    }
    if (roster.get().hasVoter(context.office())) {
      throw new NearjoinException(
          ErrorCode.NOT_READY, context.office() + " has just begun or ceased to be a voter.");
    }
    return SetAside.ofFormerVoter(context.data());
  }

  public Nothing forget(String office) throws InterruptedException {
    return Parallel.onPlatformThread(
        () -> {
          try {
            joins.forget(office);
          } catch (IOException e) {
            throw DiskErrors.cannotWrite(context.workFolder(), e);
          }
          mark.set(UUID.randomUUID());
          return NOTHING;
        });
  }
}
