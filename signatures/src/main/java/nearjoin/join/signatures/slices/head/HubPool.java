package nearjoin.join.signatures.slices.head;

import java.time.Duration;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiPredicate;
import java.util.stream.Collectors;
import nearjoin.common.concurrent.Parallel;
import nearjoin.join.signatures.messages.SliceReport;
import nearjoin.join.signatures.messages.Slicing;
import nearjoin.join.signatures.runtime.Nonce;
import nearjoin.join.signatures.runtime.SignatureContext;
import nearjoin.join.signatures.slices.Greeting;
import nearjoin.join.signatures.slices.SegmentName;
import nearjoin.join.signatures.slices.SegmentOrder;
import nearjoin.join.signatures.slices.SliceRoutes;

/**
 * The hubs of a cell's site, and what each holds, by its own word. The cell's thread uses it, and
 * other threads only while that one waits for them.
 */
final class HubPool implements AutoCloseable {
  /** Each has a page or a merge's rows on a hub's heap. */
  private static final int REQUESTS_AT_ONCE = 8;

  /** A segment's number has at most 18 digits. */
  private static final int SPARE_NUMBER_BITS = 5;

  /** A segment that a hub is to copy from another. */
  record Transfer(Listing segment, String to) {}

  private final SignatureContext node;
  private final SortedMap<String, HubLink> links = new TreeMap<>();
  private final AtomicLong sentRows = new AtomicLong();
  private Greeting greeting;
  private List<String> takers = List.of();

  HubPool(SignatureContext node, Greeting greeting) {
    this.node = node;
    this.greeting = greeting;
  }

  void follow(Greeting next, Slicing slicing) {
    greeting = next;
    sentRows.set(0);
    takers = slicing.hubs();
    Set<String> all = new HashSet<>(takers);
    all.addAll(slicing.leaving());
    links.values().stream().filter(it -> !all.contains(it.hub)).forEach(HubLink::close);
    links.keySet().retainAll(all);
    all.forEach(hub -> links.computeIfAbsent(hub, _ -> new HubLink(node, hub)).beginRun());
  }

  /** The copies of rows that have gone from one hub to another since {@link #follow}. */
  long sentRows() {
    return sentRows.get();
  }

  /** The next {@link #greet} asks every hub again. */
  void doubt() {
    links.values().forEach(HubLink::doubt);
  }

  HubLink link(String hub) {
    return Objects.requireNonNull(links.get(hub));
  }

  /** Afterwards each hub is present or absent. */
  void greet() throws InterruptedException {
    links.values().forEach(it -> it.greet(greeting));
    for (HubLink link : links.values()) {
      link.awaitGreeting();
    }
  }

  /** The hubs that are not present, and have been absent for less than this, with the reasons. */
  Map<String, String> awaitedWithin(Duration grace) {
    return links.values().stream()
        .filter(it -> it.mayReturnWithin(grace))
        .collect(Collectors.toMap(it -> it.hub, HubLink::reason));
  }

  SliceReport report() {
    return new SliceReport(
        links.keySet().stream().filter(it -> !link(it).isAbsent()).toList(),
        links.keySet().stream().filter(it -> link(it).isAbsent()).toList());
  }

  /** Why the first hub that takes segments is absent. */
  String firstReason() {
    return link(takers.getFirst()).reason();
  }

  Copies copiesOf(Collection<Listing> segments) {
    List<HubLink> present = present();
    Map<String, Integer> cores =
        present.stream().collect(Collectors.toMap(it -> it.hub, HubLink::cores));
    Copies copies = new Copies(cores, takers.stream().filter(cores::containsKey).toList());
    for (HubLink link : present) {
      Set<Long> held = link.segments();
      segments.stream()
          .filter(it -> held.contains(it.number()))
          .forEach(it -> copies.add(it, link.hub));
      copies.setRoom(link.hub, link.roomRows());
    }
    return copies;
  }

  /**
   * Has each of the hubs make the same new segment, and returns it unless all have failed. A copy
   * that differs from the first fails its digest when it is used, and is then replaced.
   */
  Optional<SegmentOrder.Made> make(String office, SegmentOrder.Content content, List<String> hubs)
      throws InterruptedException {
    SegmentOrder order = new SegmentOrder(office, Nonce.next() >>> SPARE_NUMBER_BITS, content);
    return Parallel.map(hubs.size(), i -> make(order, hubs.get(i))).stream()
        .flatMap(Optional::stream)
        .findFirst();
  }

  /** Returns whether all have arrived. */
  boolean copy(List<Transfer> transfers) throws InterruptedException {
    Copies copies = copiesOf(transfers.stream().map(Transfer::segment).toList());
    Set<String> suspects = ConcurrentHashMap.newKeySet();
    List<Boolean> arrived =
        aFewAtOnce(
            transfers.size(),
            i -> {
              SegmentName name = transfers.get(i).segment().name();
              List<String> holders = copies.of(transfers.get(i).segment());
              if (holders.isEmpty()) {
                return false;
              }
              // By chance, so that a holder which the other hub cannot reach is not asked for ever.
              String from = holders.get(ThreadLocalRandom.current().nextInt(holders.size()));
              var source = new SegmentOrder.Copied(from, link(from).ticket(), name.checkpoint());
              boolean made =
                  make(
                          new SegmentOrder(name.office(), name.number(), source),
                          transfers.get(i).to())
                      .isPresent();
              if (!made) {
                suspects.add(from);
              }
              return made;
            });
    suspects.forEach(hub -> link(hub).doubt());
    return !arrived.contains(false);
  }

  /** Deletes from each present hub the segments whose numbers are not wanted there. */
  void keep(BiPredicate<String, Long> wanted) throws InterruptedException {
    List<HubLink> present = present();
    Parallel.forEach(
        present.size(),
        i -> present.get(i).keep(number -> wanted.test(present.get(i).hub, number)));
  }

  static <T> List<T> aFewAtOnce(int count, Parallel.Step<T> step) throws InterruptedException {
    return atOnce(REQUESTS_AT_ONCE, count, step);
  }

  static <T> List<T> atOnce(int most, int count, Parallel.Step<T> step)
      throws InterruptedException {
    Semaphore turns = new Semaphore(most, true);
    return Parallel.map(
        count,
        i -> {
          turns.acquire();
          try {
            return step.run(i);
          } finally {
            turns.release();
          }
        });
  }

  @Override
  public void close() {
    links.values().forEach(HubLink::close);
  }

  private Optional<SegmentOrder.Made> make(SegmentOrder order, String hub)
      throws InterruptedException {
    Optional<SegmentOrder.Made> made =
        link(hub).call(SliceRoutes.MAKE, order::write).map(SegmentOrder.Made::decode);
    if (made.isPresent()) {
      link(hub).noteMade(order.number(), made.get().rows());
      boolean travels =
          switch (order.content()) {
            case SegmentOrder.Merged _ -> false;
            case SegmentOrder.Copied _ -> true;
            case SegmentOrder.Coded _, SegmentOrder.Plain _ -> !hub.equals(node.transport().self());
          };
      sentRows.addAndGet(travels ? made.get().rows() : 0);
    }
    return made;
  }

  private List<HubLink> present() {
    return links.values().stream().filter(HubLink::isPresent).toList();
  }
}
