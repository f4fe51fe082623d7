package nearjoin.net.transport;

import java.time.Duration;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;

/** Room for large incoming messages. A sender waits for its grant until there is some. */
final class MemoryBudget {
  /** Handlers that hold room while they call each other could otherwise wait for ever. */
  private static final Duration LONGEST_WAIT = Duration.ofMinutes(10);

  private final int bytes;
  private final Semaphore room;

  /** Room that is taken. */
  interface Lease extends AutoCloseable {
    @Override
    void close();
  }

  MemoryBudget(int bytes) {
    this.bytes = bytes;
    this.room = new Semaphore(bytes, true);
  }

  /** No message counts for more than half the budget, so any is admitted, and none blocks all. */
  Lease take(int messageBytes) throws InterruptedException {
    if (messageBytes <= Frame.CHUNK_BYTES) {
      return () -> {};
    }
    int share = Math.min(messageBytes, bytes / 2);
    if (!room.tryAcquire(share, LONGEST_WAIT.toSeconds(), TimeUnit.SECONDS)) {
      throw new NearjoinException(
          ErrorCode.OVER_LIMIT,
          "For %d minutes there was no memory for a message of %d bytes."
              .formatted(LONGEST_WAIT.toMinutes(), messageBytes));
    }
    return () -> room.release(share);
  }
}
