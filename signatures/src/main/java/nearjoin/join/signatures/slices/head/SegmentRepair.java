package nearjoin.join.signatures.slices.head;

import java.util.ArrayList;
import java.util.List;
import nearjoin.common.concurrent.Parallel;
import nearjoin.join.signatures.messages.Slicing;
import nearjoin.join.signatures.runtime.SignatureContext;
import nearjoin.join.signatures.slices.Greeting;

/** Gives each segment of a cell its second copy again. */
public final class SegmentRepair {
  private SegmentRepair() {}

  /**
   * For a head that has no worker. It deletes nothing, so an outdated catalog does no harm.
   *
   * @param mayCopy is asked after the last greeting. An erasure that begins later voids the hubs'
   *     tickets, and so ends the copying
   */
  public static void run(
      SignatureContext node,
      Greeting greeting,
      Slicing slicing,
      Catalog catalog,
      Parallel.Single<Boolean> mayCopy)
      throws InterruptedException {
    try (HubPool pool = new HubPool(node, greeting)) {
      pool.follow(greeting, slicing);
      pool.greet();
      while (!pool.awaitedWithin(node.ticks(Upkeep.RESTART_TICKS)).isEmpty()) {
        Thread.sleep(node.ticks(1));
        pool.greet();
      }
      List<HubPool.Transfer> due = nextStep(catalog, pool);
      while (!due.isEmpty() && mayCopy.run() && pool.copy(due)) {
        due = nextStep(catalog, pool);
      }
    }
  }

  static List<HubPool.Transfer> nextStep(Catalog catalog, HubPool pool) {
    Copies copies = pool.copiesOf(catalog.segments());
    List<HubPool.Transfer> transfers = new ArrayList<>();
    long rows = 0;
    for (Listing segment : catalog.largestFirst()) {
      while (rows < Upkeep.ROWS_PER_STEP
          && !copies.of(segment).isEmpty()
          && copies.onTakers(segment).size() < copies.wanted()) {
        String to =
            copies.takers().stream()
                .filter(it -> copies.hasRoom(it, segment.rows(), 1))
                .filter(it -> !copies.of(segment).contains(it))
                .min(copies.emptiestFirst())
                .orElse(null);
        if (to == null) {
          break;
        }
        copies.add(segment, to);
        transfers.add(new HubPool.Transfer(segment, to));
        rows += segment.rows();
      }
    }
    return transfers;
  }
}
