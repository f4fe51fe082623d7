package nearjoin.faults;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Once a run is asked for, an owner goes and returns several times, each about as long as the
 * leader waits for it. Meanwhile the standbys stutter, as busy machines do.
 */
final class HubFlaps implements Scenario.Subplot {
  private static final List<Fault> ABSENCES =
      List.of(Fault.CRASH, Fault.CRASH, Fault.PAUSE, Fault.ISOLATE, Fault.MUTE);
  private static final int FLAPS_A_NIGHT = 4;
  private static final int STUTTERS_A_FLAP = 3;
  private static final int LONGEST_ABSENCE_MS = 2_500;
  private static final int LONGEST_STUTTER_MS = 900;

  private final ProcessCluster cluster;
  private final Nemesis nemesis;
  private final Random random;
  private final AtomicInteger flaps = new AtomicInteger();
  private List<String> owners = List.of();
  private List<String> standbys = List.of();
  private CompletableFuture<?> tonight = CompletableFuture.completedFuture(null);

  HubFlaps(ProcessCluster cluster, Nemesis nemesis, long seed) {
    this.cluster = cluster;
    this.nemesis = nemesis;
    random = new Random(~seed);
  }

  @Override
  public void afternoon(int night, Scenario scenario) throws InterruptedException {
    owners = scenario.clients().insist("see the owners", () -> cluster.api().withRole("owner"));
    standbys = scenario.clients().insist("see standbys", () -> cluster.api().withRole("standby"));
  }

  @Override
  public void runIsAskedFor(Scenario scenario) {
    if (!owners.isEmpty()) {
      tonight = scenario.clients().start(() -> flap(owners.get(random.nextInt(owners.size()))));
    }
  }

  @Override
  public void morning(Scenario scenario) {
    tonight.join();
  }

  @Override
  public void afterTheFaults(Scenario scenario) {
    nemesis.note("owners have flapped " + flaps + " times");
    assertThat(flaps).as("the flaps").hasPositiveValue();
  }

  private String flap(String owner) throws InterruptedException {
    for (int left = FLAPS_A_NIGHT; left > 0 && nemesis.isNight(); left--) {
      Thread.sleep(random.nextInt(LONGEST_STUTTER_MS));
      Fault fault = ABSENCES.get(random.nextInt(ABSENCES.size()));
      if (nemesis.strike(fault, owner, upTo(LONGEST_ABSENCE_MS), random, "as it flaps")) {
        flaps.incrementAndGet();
      }
      for (int stutter = 0; stutter < STUTTERS_A_FLAP; stutter++) {
        for (String standby : standbys) {
          if (!standby.equals(owner)) {
            nemesis.strike(Fault.PAUSE, standby, upTo(LONGEST_STUTTER_MS), random, "as if busy");
          }
        }
        Thread.sleep(LONGEST_STUTTER_MS);
      }
    }
    return owner;
  }

  private Duration upTo(int millis) {
    return Duration.ofMillis(random.nextInt(millis));
  }
}
