package nearjoin.server.node.office;

import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import nearjoin.cluster.erasure.ErasureCalls;
import nearjoin.cluster.erasure.ErasureCalls.Deletion;
import nearjoin.cluster.erasure.ErasureCalls.SetAside;
import nearjoin.common.concurrent.Parallel;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.net.transport.Transport;
import nearjoin.records.store.Change;
import nearjoin.records.store.Position;
import nearjoin.records.store.Receipt;
import nearjoin.records.store.RecordStore;
import nearjoin.records.store.WriteGuard;
import nearjoin.server.node.context.NodeContext;
import nearjoin.server.node.membership.MemberErasure;

/** What a node does for an erasure as the record's office. */
public record ErasureRpcHandlers(
    NodeContext context,
    RecordStore store,
    WriteGate gate,
    Acknowledgements acknowledgements,
    MemberErasure member) {
  public void serve(Transport voters) {
    ErasureCalls.LAST_WRITE.serve(voters, (_, _) -> lastWrite());
    ErasureCalls.DELETE_UP_TO.serve(voters, (_, asked) -> deleteUpTo(asked));
    ErasureCalls.ERASE.serve(voters, (_, deletion) -> erase(deletion));
  }

  private Position lastWrite() throws InterruptedException {
    gate.requireOpen();
    return store.position();
  }

  private Deletion deleteUpTo(ErasureCalls.DeleteUpTo asked) throws InterruptedException {
    gate.requireOpen();
    if (!store.mayHold(asked.upTo())) {
      // Newer records may have the numbers of the lost ones.
      throw new NearjoinException(
          ErrorCode.SUPERSEDED,
          "The office has lost records since this erasure was first asked for."
              + " Begin a new erasure, under a new key.");
    }
    return delete(asked.id(), asked.upTo().sequence());
  }

  private Deletion delete(String id, long upTo) throws InterruptedException {
    gate.requireOpen();
    Optional<NearjoinException> refusal = acknowledgements.obstacle();
    if (refusal.isPresent()) {
      throw refusal.get();
    }
    WriteGuard guard =
        new WriteGuard(OptionalLong.empty(), () -> false, upTo, WriteGuard.NO_SOURCE, Set.of());
    Receipt receipt = store.write(List.of(Change.deleteOnce(id)), guard).getFirst();
    long versions = store.deadVersionsOf(id, upTo);
    if (receipt.left() || store.deadVersionsOf(id) > versions) {
      throw new NearjoinException(
          ErrorCode.SUPERSEDED,
          "The id was written after this erasure was first asked for, and that record is kept."
              + " A new erasure, under a new key, erases it too.");
    }
    acknowledgements.awaitWitnessed();
    return new Deletion(id, receipt.sequence(), versions, store.horizon());
  }

  private SetAside erase(Deletion deletion) throws InterruptedException {
    gate.requireOpen();
    // A platform thread, since rewriting the log computes for long.
    var _ = Parallel.onPlatformThread(() -> store.erase(deletion.id(), deletion.sequence()));
    var _ = member.forget(context.office());
    return SetAside.in(context.foldersWithOldFiles());
  }
}
