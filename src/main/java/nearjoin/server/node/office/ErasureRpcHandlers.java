package nearjoin.server.node.office;

import static nearjoin.cluster.log.Call.Nothing.NOTHING;

import java.io.IOException;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import nearjoin.cluster.coordinator.Joins;
import nearjoin.cluster.erasure.ErasureCalls;
import nearjoin.cluster.erasure.ErasureCalls.Deletion;
import nearjoin.cluster.erasure.ErasureCalls.SetAside;
import nearjoin.cluster.log.Call.Nothing;
import nearjoin.common.concurrent.Parallel;
import nearjoin.common.disk.DiskErrors;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.net.transport.Transport;
import nearjoin.records.store.Change;
import nearjoin.records.store.Position;
import nearjoin.records.store.Receipt;
import nearjoin.records.store.RecordStore;
import nearjoin.records.store.WriteGuard;
import nearjoin.server.node.context.NodeContext;
import nearjoin.server.node.membership.KnownRoster;

/** What a node does for an erasure as the record's office, and as an owner. */
public record ErasureRpcHandlers(
    NodeContext context,
    KnownRoster roster,
    RecordStore store,
    WriteGate gate,
    Acknowledgements acknowledgements,
    Joins joins) {
  public void serve(Transport voters) {
    ErasureCalls.LAST_WRITE.serve(voters, (_, _) -> lastWrite());
    ErasureCalls.DELETE_UP_TO.serve(voters, (_, asked) -> deleteUpTo(asked));
    ErasureCalls.ERASE.serve(voters, (_, deletion) -> erase(deletion));
    ErasureCalls.FORGET.serve(voters, (_, office) -> forget(office));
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
    WriteGuard guard =
        new WriteGuard(OptionalLong.empty(), () -> false, upTo, WriteGuard.NO_SOURCE, Set.of());
    Receipt receipt = store.write(List.of(Change.delete(id)), guard).getFirst();
    long versions = store.deadVersionsOf(id, upTo);
    if (receipt.left() || store.deadVersionsOf(id) > versions) {
      throw new NearjoinException(
          ErrorCode.SUPERSEDED,
          "The id was written after this erasure was first asked for, and that record is kept."
              + " A new erasure, under a new key, erases it too.");
    }
    acknowledgements.awaitWitnessed();
    return new Deletion(id, receipt.sequence(), versions);
  }

  private SetAside erase(Deletion deletion) throws InterruptedException {
    gate.requireOpen();
    // A platform thread, since rewriting the log computes for long.
    var _ = Parallel.onPlatformThread(() -> store.erase(deletion.id(), deletion.sequence()));
    var _ = forget(context.office());
    return SetAside.in(context.foldersWithOldFiles());
  }

  private Nothing forget(String office) throws InterruptedException {
    return Parallel.onPlatformThread(
        () -> {
          try {
            joins.signatures().forget(office);
            if (office.equals(context.office())) {
              joins.postings().forgetOwnRecords();
            }
          } catch (IOException e) {
            throw DiskErrors.cannotWrite(context.workFolder(), e);
          }
          return NOTHING;
        });
  }
}
