package nearjoin.join.signatures.mornings;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class MorningsModelTest {
  private static final int SEEDS = Integer.getInteger("seeds", 300);
  private static final int STEPS = 150;
  private static final int VALUES = 8;
  private static final int MOST_OFFICES = 6;

  @Test
  void everyMorningAndEveryCompleteNightIsRight() {
    int late =
        IntStream.range(0, SEEDS).parallel().map(it -> play(it, Flaw.NONE).completedLate).sum();
    assertThat(late).isGreaterThan(SEEDS / 2);
  }

  @ParameterizedTest
  @EnumSource(value = Flaw.class, mode = EnumSource.Mode.EXCLUDE, names = "NONE")
  void eachSafeguardIsNeeded(Flaw flaw) {
    long broken = IntStream.range(0, SEEDS).parallel().filter(it -> breaks(it, flaw)).count();
    System.out.printf("%s breaks %d of %d histories%n", flaw, broken, SEEDS);
    assertThat(broken).isPositive();
  }

  private static boolean breaks(int seed, Flaw flaw) {
    try {
      var _ = play(seed, flaw);
      return false;
    } catch (AssertionError e) {
      return true;
    }
  }

  private static Mornings play(int seed, Flaw flaw) {
    History history = new History(seed, flaw);
    try {
      IntStream.range(0, STEPS).forEach(_ -> history.step());
      history.end();
    } catch (AssertionError e) {
      throw new AssertionError("Seed " + seed + ": " + e.getMessage(), e);
    }
    return history.leader;
  }

  private static final class History {
    final Registry registry = new Registry();
    final Mornings leader;
    private final SplittableRandom random;
    private final Flaw flaw;
    private final List<Cell> cells = new ArrayList<>();
    private final List<Cell> standbys = new ArrayList<>();
    private final Set<Integer> away = new HashSet<>();

    History(int seed, Flaw flaw) {
      this.flaw = flaw;
      random = new SplittableRandom(seed);
      leader = new Mornings(registry, flaw);
      IntStream.range(0, 3).forEach(_ -> registry.offices.add(new Registry.Office(1)));
      for (int cell = 0; cell < Mornings.CELLS; cell++) {
        cells.add(new Cell(registry, cell, flaw));
        standbys.add(new Cell(registry, cell, flaw));
      }
      registry.night = 1;
    }

    void step() {
      int number = random.nextInt(registry.offices.size());
      Registry.Office office = registry.office(number);
      int cell = random.nextInt(Mornings.CELLS);
      int draw = random.nextInt(100);
      if (draw < 40) {
        write(office);
      } else if (draw < 54) {
        registry.night++;
        work(present(), 0.9);
      } else if (draw < 68) {
        work(present(), 0.6);
      } else if (draw < 80) {
        if (!away.remove(number) && random.nextBoolean()) {
          away.add(number);
        }
      } else if (draw < 86) {
        leader.changeLeader();
      } else if (draw < 92) {
        standbys.set(cell, cells.get(cell).copy());
      } else if (draw < 94) {
        cells.set(cell, standbys.get(cell).promoted());
      } else if (draw < 95) {
        cells.set(cell, new Cell(registry, cell, flaw));
      } else if (draw < 97) {
        office.lineage++;
        office.lineageBegan = leader.base() + 1;
      } else if (draw < 98 && office.retired == Registry.NEVER && number > 1) {
        office.retired = registry.night + 1;
      } else if (registry.offices.size() < MOST_OFFICES) {
        registry.offices.add(new Registry.Office(registry.night + 1));
      }
    }

    /** No two offices are ever up together, and no leader sees two visits. */
    void end() {
      registry.night++;
      away.clear();
      for (int round = 0; round < 2; round++) {
        for (int office : present()) {
          leader.changeLeader();
          work(List.of(office), 1);
        }
      }
      assertThat(leader.base()).as("the night after two visits each").isEqualTo(registry.night);
    }

    private List<Integer> present() {
      return IntStream.range(0, registry.offices.size())
          .filter(it -> !away.contains(it) && registry.office(it).belongsTo(registry.night))
          .boxed()
          .toList();
    }

    private void write(Registry.Office office) {
      office.sequence++;
      List<Integer> alive =
          office.values.keySet().stream().filter(it -> !office.endedAt.containsKey(it)).toList();
      if (!alive.isEmpty() && random.nextInt(5) < alive.size()) {
        office.endedAt.put(alive.get(random.nextInt(alive.size())), office.sequence);
      }
      if (random.nextInt(5) > 0) {
        office.values.put(office.sequence, random.nextInt(VALUES));
      }
    }

    /** Each call gets through with this chance, so offices also vanish in mid-night. */
    private void work(List<Integer> offices, double chance) {
      offices.forEach(it -> maybe(chance, () -> registry.cut(it)));
      offices.forEach(it -> maybe(chance, () -> leader.takeStatement(it)));
      for (int number = 0; number < Mornings.CELLS; number++) {
        Cell cell = cells.get(number);
        if (random.nextDouble() < chance) {
          cell.follow(leader.notice);
          offices.forEach(it -> maybe(chance, () -> leader.fetch(cell, it)));
          offices.forEach(it -> maybe(chance, () -> cell.ask(it)));
          leader.takeReport(number, cell);
        }
      }
      offices.forEach(it -> maybe(chance, () -> leader.takeIds(it)));
      maybe(chance, leader::publish);
    }

    private void maybe(double chance, Runnable call) {
      if (random.nextDouble() < chance) {
        call.run();
      }
    }
  }
}
