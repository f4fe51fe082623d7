package nearjoin.server.node.office;

import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import nearjoin.common.error.NearjoinException;
import nearjoin.records.store.RecordStore;

/** Has both copies of the records read once a day, so that damage to one is mended in time. */
public final class Scrubber implements AutoCloseable {
  private static final System.Logger LOG = System.getLogger(Scrubber.class.getName());

  private final ScheduledExecutorService thread =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().daemon().name("scrub").factory());

  public Scrubber(RecordStore store) {
    var _ = thread.scheduleWithFixedDelay(() -> scrub(store), 1, 1, TimeUnit.DAYS);
  }

  private static void scrub(RecordStore store) {
    try {
      store.scrub();
    } catch (NearjoinException e) {
      LOG.log(System.Logger.Level.WARNING, e.getMessage());
    }
  }

  @Override
  public void close() {
    thread.shutdownNow();
  }
}
