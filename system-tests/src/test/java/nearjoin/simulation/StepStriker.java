package nearjoin.simulation;

import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import nearjoin.faults.Fault;
import nearjoin.faults.Nemesis;
import nearjoin.faults.Scenario;

/**
 * Strikes by counting steps, such as "the third request on route 70". Every kind of step that
 * occurs in a night has the same chance, however rare or common it is. So no list of routes is
 * needed, and those used only in recovery are hit too.
 */
final class StepStriker implements Scenario.Striker, Steps {
  private static final double CHANCE_A_STEP = 0.05;
  private static final int LATEST_TURN = 32;

  private record Night(int number, Scenario.Lasting lasting, Map<String, AtomicInteger> turns) {}

  private final long seed;
  private final Nemesis nemesis;
  private final Coverage coverage;
  private volatile Night night;
  private volatile Optional<String> leader = Optional.empty();

  StepStriker(long seed, Nemesis nemesis, Coverage coverage) {
    this.seed = seed;
    this.nemesis = nemesis;
    this.coverage = coverage;
    beginNight(-1, new Scenario.Lasting(Duration.ZERO, Duration.ZERO));
  }

  @Override
  public void beginNight(int number, Scenario.Lasting lasting) {
    night = new Night(number, lasting, new ConcurrentHashMap<>());
  }

  @Override
  public void reached(String step, String actor, String peer) {
    if (Steps.isFromLeader(step)) {
      leader = Optional.of(actor);
    }
    Night tonight = night;
    int turn = tonight.turns.computeIfAbsent(step, _ -> new AtomicInteger()).getAndIncrement();
    if (turn == 0 && nemesis.isNight()) {
      coverage.seen(step);
    }
    SplittableRandom draws =
        new SplittableRandom(Objects.hash(step, tonight.number) + (seed << 32));
    if (draws.nextDouble() < CHANCE_A_STEP && turn == chosenTurn(draws)) {
      Random random = new Random(draws.nextLong());
      Fault fault = Fault.draw(random);
      Duration lasting = tonight.lasting.draw(random);
      String occasion = "at %s, turn %d, from %s to %s".formatted(step, turn, actor, peer);
      if (nemesis.strike(fault, victim(actor, peer, random), lasting, random, occasion)) {
        coverage.struck(step, fault);
      }
    }
  }

  /** Early turns are the likelier, since many steps occur only a few times a night. */
  private static int chosenTurn(SplittableRandom draws) {
    return (int) Math.pow(LATEST_TURN, Math.pow(draws.nextDouble(), 2)) - 1;
  }

  private String victim(String actor, String peer, Random random) {
    return switch (random.nextInt(5)) {
      case 0, 1 -> actor;
      case 2, 3 -> peer;
      default -> leader.orElse(actor);
    };
  }
}
