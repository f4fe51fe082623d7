package nearjoin.server.api.http;

import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;

/**
 * The heap that long pages take together. A page is built whole and held until its client has read
 * it, so counting requests does not bound that.
 */
public final class PageMemory {
  /** A row with the longest id, as objects and twice as JSON. */
  private static final int KILOBYTES_FOR_A_ROW = 1;

  /** The review page asks for no more, and must not wait for a script. */
  private static final int FEW_ROWS = 1000;

  private static final int LONGEST_WAIT_SECONDS = 5;

  private final int allKilobytes;
  private final Semaphore kilobytes;

  /** One page's part. For one thread. */
  public final class Share implements AutoCloseable {
    private int held;

    /** Once the page is built, only its bytes are left. */
    public void keepOnly(long bytes) {
      int kept = (int) Math.min(held, bytes >> 10);
      kilobytes.release(held - kept);
      held = kept;
    }

    @Override
    public void close() {
      keepOnly(0);
    }
  }

  public PageMemory(long bytes) {
    allKilobytes = (int) Math.min(Integer.MAX_VALUE, bytes >> 10);
    kilobytes = new Semaphore(allKilobytes, true);
  }

  /**
   * Throws {@code NOT_READY} while others hold too much. The longest pages are built one at a time.
   */
  public Share take(long rows) throws InterruptedException {
    Share share = new Share();
    if (rows > FEW_ROWS) {
      int wanted = (int) Math.min(allKilobytes / 2 + 1, rows * KILOBYTES_FOR_A_ROW);
      if (!kilobytes.tryAcquire(wanted, LONGEST_WAIT_SECONDS, TimeUnit.SECONDS)) {
        throw RequestSlots.busy("long pages");
      }
      share.held = wanted;
    }
    return share;
  }
}
