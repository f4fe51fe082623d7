package nearjoin.server.review;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import nearjoin.common.concurrent.Parallel;

/**
 * Lets a search's lists onto the voter's link, the longest first. Sent all at once, the longest
 * would arrive last, although its office has the most to read.
 */
final class ListWindow {
  /** About 140 KB, which fills a link of 10 Mbit/s for a round trip. */
  private static final int PLACES_IN_FLIGHT = 200_000;

  /** Those that have not begun, in order. */
  private final SequencedMap<String, Integer> waiting = new LinkedHashMap<>();

  private long inFlight;

  /** Takes the length of each office's list. */
  ListWindow(Map<String, Integer> places) {
    places.entrySet().stream()
        .sorted(Map.Entry.<String, Integer>comparingByValue().reversed())
        // One office that stalls must not hold up all others.
        .forEach(it -> waiting.put(it.getKey(), Math.min(it.getValue(), PLACES_IN_FLIGHT / 8)));
  }

  /** Each office must call this once. */
  <T> T send(String office, Parallel.Single<T> sending) throws InterruptedException {
    int places = enter(office);
    try {
      return sending.run();
    } finally {
      leave(places);
    }
  }

  private synchronized int enter(String office) throws InterruptedException {
    while (!waiting.firstEntry().getKey().equals(office) || inFlight >= PLACES_IN_FLIGHT) {
      wait();
    }
    int places = waiting.pollFirstEntry().getValue();
    inFlight += places;
    notifyAll();
    return places;
  }

  private synchronized void leave(int places) {
    inFlight -= places;
    notifyAll();
  }
}
