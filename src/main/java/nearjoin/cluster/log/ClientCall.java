package nearjoin.cluster.log;

import static java.nio.charset.StandardCharsets.UTF_8;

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
 *   <li>The client is still connected. The log takes the entry only if nothing else has changed its
 *       subject since before that look, so it cannot undo what the client did after leaving.
 * </ul>
 */
public final class ClientCall {
  public static final ScopedValue<ClientCall> CURRENT = ScopedValue.newInstance();

  private final @Nullable Long key;
  private final long attempt;
  private BooleanSupplier clientHasLeft;
  private volatile boolean finishing;

  /** Nobody waits for this attempt. It has a type of its own, so that no retry loop repeats it. */
  public static final class GivenUp extends RuntimeException {
    private static final long serialVersionUID = 1;

    private GivenUp(String message) {
      super(message);
    }
  }

  /**
   * @param name the same in each attempt of the call, or null if the client gave it no key
   */
  public ClientCall(@Nullable String name, long attempt, BooleanSupplier clientHasLeft) {
    this.key = name == null ? null : Hashes.digest(name.getBytes(UTF_8));
    this.attempt = attempt;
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

  /** Ends the earlier attempts. This one may find nothing to log, and still be acknowledged. */
  public void replaceEarlierAttempts(RunLog log) throws InterruptedException {
    if (key != null && attempt > 1 && log.readConfirmed(ClientCall::keepsCalls)) {
      log.submit(new Entry.NoteRetry(key, attempt));
    }
  }

  /**
   * Logs how far the office had written when the erasure under this call's key was first taken up.
   * Returns that number, or nothing if the log cannot keep it.
   */
  public Optional<Long> boundErasure(RunLog log, String office, String id, long sequence)
      throws InterruptedException {
    if (key == null) {
      return Optional.empty();
    }
    long named = Hashes.digest((key + "/" + office + "/" + id).getBytes(UTF_8));
    log.submit(new Entry.BoundErasure(named, sequence));
    return log.read(state -> state.calls().boundOfErasure(named));
  }

  /** The entry as it is to be sent now. Throws {@link GivenUp}. */
  public Entry guard(Entry entry, RunLog log) {
    if (entry instanceof Entry.Barrier || entry instanceof Entry.NoteRetry || finishing) {
      return entry;
    }
    long changesSeen = log.read(state -> state.calls().changesLike(entry));
    requireWanted(log);
    return log.read(ClientCall::keepsCalls)
        ? new Entry.ForClient(key, attempt, changesSeen, entry)
        : entry;
  }

  public synchronized void requireClient() {
    if (clientHasLeft.getAsBoolean()) {
      throw new GivenUp("The client closed its connection before the change was made.");
    }
  }

  /** For work that goes on by itself. The connection is never looked at again. */
  public synchronized void detach() {
    boolean left = clientHasLeft.getAsBoolean();
    clientHasLeft = () -> left;
  }

  /** For work that has begun, and is better finished even if its client leaves or asks again. */
  public synchronized void finishWithoutClient() {
    clientHasLeft = () -> false;
    finishing = true;
  }

  private void requireWanted(RunLog log) {
    if (log.read(state -> state.calls().isReplaced(key, attempt))) {
      throw new GivenUp("A later attempt under this Idempotency-Key has replaced this one.");
    }
    requireClient();
  }

  private static boolean keepsCalls(LogState state) {
    return state.roster().clusterVersion() >= Release.SECOND_VERSION;
  }
}
