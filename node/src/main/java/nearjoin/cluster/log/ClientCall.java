package nearjoin.cluster.log;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import nearjoin.common.codec.Hashes;
import org.jspecify.annotations.Nullable;

/**
 * One attempt of a client's call that changes the cluster. A paused or cut-off voter may come to an
 * attempt long after its client went on, so {@link RunLog#submit} checks every entry of the thread
 * that serves it:
 *
 * <ul>
 *   <li>No later attempt under the same key has reached any voter.
 *   <li>The client's credential is not revoked.
 *   <li>The client is still connected. The log takes the entry only if nothing else has changed its
 *       subject since before that look, so it cannot undo what the client did after leaving.
 * </ul>
 *
 * <p>{@link ForwardedCalls} carries these checks to another node.
 */
public final class ClientCall {
  public static final ScopedValue<ClientCall> CURRENT = ScopedValue.newInstance();

  private final BooleanSupplier clientHasLeft;
  private volatile Origin origin;

  /**
   * What the log checks of a call.
   *
   * @param key the same in each attempt, or null if the client gave the call none
   * @param credential the hash of its secret, or null if it is from a node's own file
   */
  public record Origin(
      @JsonProperty("key") @Nullable Long key,
      @JsonProperty("attempt") long attempt,
      @JsonProperty("credential") @Nullable String credential) {}

  /** Nobody waits for this attempt. It has a type of its own, so that no retry loop repeats it. */
  public static final class GivenUp extends RuntimeException {
    private static final long serialVersionUID = 1;

    private GivenUp(String message) {
      super(message);
    }
  }

  /** The parts are those of an {@link Origin}, with the key as text. */
  public ClientCall(
      @Nullable String name,
      long attempt,
      @Nullable String credential,
      BooleanSupplier clientHasLeft) {
    this(
        new Origin(name == null ? null : Hashes.digest(name.getBytes(UTF_8)), attempt, credential),
        clientHasLeft);
  }

  ClientCall(Origin origin, BooleanSupplier clientHasLeft) {
    this.origin = origin;
    this.clientHasLeft = clientHasLeft;
  }

  /** The call that this thread serves. */
  public static Optional<ClientCall> current() {
    return CURRENT.isBound() ? Optional.of(CURRENT.get()) : Optional.empty();
  }

  /** For a change that begins outside the log. Call it after a confirmed read. */
  public static void requireCurrentWanted(RunLog log) {
    current().ifPresent(call -> call.requireWanted(log));
  }

  public Origin origin() {
    return origin;
  }

  /** Ends the earlier attempts. This one may find nothing to log, and still be acknowledged. */
  public void replaceEarlierAttempts(RunLog log) throws InterruptedException {
    Long key = origin.key();
    if (key != null && origin.attempt() > 1 && log.readConfirmed(ClientCall::keepsCalls)) {
      log.submit(new Entry.NoteRetry(key, origin.attempt()));
    }
  }

  /** The entry as it is to be sent now. Throws {@link GivenUp}. */
  public Entry guard(Entry entry, RunLog log) {
    if (entry instanceof Entry.Barrier
        || entry instanceof Entry.NoteRetry
        || entry instanceof Entry.NoteRestarts
        || entry instanceof Entry.NoteLostEntries
        || entry instanceof Entry.RosterDelivered) {
      return entry;
    }
    long changesSeen = log.read(state -> state.calls().changesLike(entry));
    requireWanted(log);
    Origin checked = origin;
    if (entry instanceof Entry.Restore) {
      // The backup's credentials take the place of the caller's before the restore has ended.
      origin = new Origin(checked.key(), checked.attempt(), null);
    }
    return log.read(ClientCall::keepsCalls)
        ? new Entry.ForClient(checked, changesSeen, entry)
        : entry;
  }

  public void requireClient() {
    if (hasLeft()) {
      throw new GivenUp("The client closed its connection before the change was made.");
    }
  }

  synchronized boolean hasLeft() {
    return clientHasLeft.getAsBoolean();
  }

  private void requireWanted(RunLog log) {
    if (log.read(state -> state.calls().isReplaced(origin.key(), origin.attempt()))) {
      throw new GivenUp("A later attempt under this Idempotency-Key has replaced this one.");
    }
    var _ = log.read(state -> state.credentials().requireHolder(origin));
    requireClient();
  }

  private static boolean keepsCalls(LogState state) {
    return state.roster().clusterVersion() >= Release.SECOND_VERSION;
  }
}
