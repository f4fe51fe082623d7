package nearjoin.cluster.erasure;

import static nearjoin.cluster.log.Call.Nothing.NOTHING;

import java.util.Optional;
import nearjoin.cluster.erasure.ErasureCalls.Deletion;
import nearjoin.cluster.log.Call;
import nearjoin.cluster.log.ClientCall;
import nearjoin.cluster.log.Release;
import nearjoin.cluster.log.RunLog;
import nearjoin.cluster.resultstore.StoreContext;

/**
 * An erasure's first step, at the record's office. The log first ties the call's key to the
 * office's last write, so no attempt under that key, however late, deletes a newer record.
 */
record DeletionStep(StoreContext context, String office, String id) {
  Deletion run() throws InterruptedException {
    RunLog log = context.log();
    if (log.read(state -> state.roster().clusterVersion()) < Release.SECOND_VERSION) {
      ClientCall.requireCurrentWanted(log);
      ClientCall.current().ifPresent(ClientCall::finishWithoutClient);
      return ask(ErasureCalls.DELETE, id);
    }
    long upTo = ask(ErasureCalls.LAST_WRITE, NOTHING);
    Optional<ClientCall> call = ClientCall.current();
    if (call.isPresent()) {
      upTo = call.get().boundErasure(log, office, id, upTo).orElse(upTo);
      call.get().finishWithoutClient();
    }
    return ask(ErasureCalls.DELETE_UP_TO, new ErasureCalls.DeleteUpTo(id, upTo));
  }

  private <Q, A> A ask(Call<Q, A> call, Q question) throws InterruptedException {
    return call.ask(context.transport(), office, question, context.timing().patience());
  }
}
