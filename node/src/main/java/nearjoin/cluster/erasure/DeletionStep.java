package nearjoin.cluster.erasure;

import static java.nio.charset.StandardCharsets.UTF_8;
import static nearjoin.cluster.log.Call.Nothing.NOTHING;

import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import nearjoin.cluster.erasure.ErasureCalls.Deletion;
import nearjoin.cluster.log.ClientCall;
import nearjoin.cluster.log.Entry;
import nearjoin.cluster.log.LogState;
import nearjoin.cluster.log.Release;
import nearjoin.cluster.log.RunLog;
import nearjoin.cluster.resultstore.StoreContext;
import nearjoin.common.codec.Hashes;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.records.store.Position;
import org.jspecify.annotations.Nullable;

/**
 * An erasure's first step, at the record's office. It deletes only what the office had written
 * while the first request under the key still waited for its answer. So no repeat, and no message
 * that was held up, deletes a newer record.
 *
 * @param key null if the log keeps none for this call
 */
record DeletionStep(StoreContext context, String office, String id, @Nullable Long key) {

  /** Logs the call's key before the office is asked, so that a try that fails is known too. */
  static DeletionStep claim(StoreContext context, String office, String id)
      throws InterruptedException {
    RunLog log = context.log();
    ClientCall.requireCurrentWanted(log);
    Optional<Long> key =
        ClientCall.current()
            .map(call -> call.origin().key())
            .filter(_ -> log.read(DeletionStep::allAreUpgraded))
            .map(chosen -> Hashes.digest((chosen + "/" + office + "/" + id).getBytes(UTF_8)));
    if (key.isPresent()) {
      log.submit(new Entry.ClaimErasure(key.get(), ThreadLocalRandom.current().nextLong()));
    }
    return new DeletionStep(context, office, id, key.orElse(null));
  }

  /** The office's last write that the erasure covers. */
  Position bound() throws InterruptedException {
    return key == null ? unloggedBound() : loggedBound(key);
  }

  Deletion run(Position upTo) throws InterruptedException {
    return ErasureCalls.DELETE_UP_TO.ask(
        context.transport(),
        office,
        new ErasureCalls.DeleteUpTo(id, upTo),
        context.timing().patience());
  }

  private Position loggedBound(long claimed) throws InterruptedException {
    RunLog log = context.log();
    if (log.read(state -> state.erasureKeys().isOpen(claimed))) {
      log.submit(new Entry.BoundErasure(claimed, lastWrite()));
    }
    return log.read(state -> state.erasureKeys().boundOf(claimed))
        .orElseThrow(
            () ->
                new NearjoinException(
                    ErrorCode.SUPERSEDED,
                    "The first try under this key did not reach the office, so nothing was erased."
                        + " Begin a new erasure, under a new key."));
  }

  private Position unloggedBound() throws InterruptedException {
    Position bound = lastWrite();
    ClientCall.requireCurrentWanted(context.log());
    return bound;
  }

  private Position lastWrite() throws InterruptedException {
    return ErasureCalls.LAST_WRITE.ask(
        context.transport(), office, NOTHING, context.timing().briefPatience());
  }

  private static boolean allAreUpgraded(LogState state) {
    return state.roster().clusterVersion() >= Release.SECOND_VERSION;
  }
}
