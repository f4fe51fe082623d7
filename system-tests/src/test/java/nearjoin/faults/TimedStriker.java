package nearjoin.faults;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CountDownLatch;
import java.util.stream.Stream;

/**
 * Strikes at random moments early in each night, and as often again once the run is asked for: in a
 * large cluster the writes outlast the first round. It deals the faults like cards, so each kind
 * comes once before any comes twice. Half of them go to the leader or another voter.
 */
final class TimedStriker implements Scenario.Striker, AutoCloseable {
  private final ProcessCluster cluster;
  private final Nemesis nemesis;
  private final int faultsARound;
  private final Duration longestGap;
  private final Random random;
  private final List<Fault> deck = new ArrayList<>();
  private volatile CountDownLatch runAskedFor = new CountDownLatch(1);
  private Thread tonight = Thread.ofVirtual().unstarted(() -> {});

  TimedStriker(
      ProcessCluster cluster, Nemesis nemesis, int faultsARound, Duration longestGap, long seed) {
    this.cluster = cluster;
    this.nemesis = nemesis;
    this.faultsARound = faultsARound;
    this.longestGap = longestGap;
    this.random = new Random(seed);
  }

  @Override
  public void beginNight(int night, Scenario.Lasting lasting) throws InterruptedException {
    close();
    runAskedFor = new CountDownLatch(1);
    String leader = cluster.leader().orElse(cluster.service().voters().getFirst());
    tonight = Thread.startVirtualThread(() -> strikeTonight(leader, lasting));
  }

  @Override
  public void beginRun() {
    runAskedFor.countDown();
  }

  @Override
  public void close() throws InterruptedException {
    tonight.interrupt();
    tonight.join();
  }

  private void strikeTonight(String leader, Scenario.Lasting lasting) {
    try {
      strikeRound(leader, lasting);
      runAskedFor.await();
      strikeRound(leader, lasting);
    } catch (InterruptedException morning) {
      // The faults that are left stay in the deck for the next night.
    }
  }

  private void strikeRound(String leader, Scenario.Lasting lasting) throws InterruptedException {
    for (int struck = 0; struck < faultsARound; ) {
      Thread.sleep(random.nextLong(longestGap.toMillis()));
      if (deck.isEmpty()) {
        Stream.of(Fault.values()).filter(cluster::supports).forEach(deck::add);
        Collections.shuffle(deck, random);
      }
      Random draws = new Random(random.nextLong());
      if (nemesis.strike(deck.getLast(), victim(leader), lasting.draw(random), draws, "")) {
        deck.removeLast();
        struck++;
      }
    }
  }

  private String victim(String leader) {
    List<String> choices =
        switch (random.nextInt(4)) {
          case 0 -> List.of(leader);
          case 1 -> cluster.service().voters();
          default -> cluster.offices();
        };
    return choices.get(random.nextInt(choices.size()));
  }
}
