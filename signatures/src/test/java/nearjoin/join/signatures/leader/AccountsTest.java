package nearjoin.join.signatures.leader;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import nearjoin.common.disk.Disk;
import nearjoin.join.OpenRuns;
import nearjoin.join.signatures.plan.OwnerCapacity;
import nearjoin.join.signatures.plan.Plan;
import nearjoin.join.signatures.plan.PlanLearner;
import nearjoin.records.store.Position;
import nearjoin.records.tokens.MatchSettings;
import nearjoin.results.format.PackedNumbers;
import nearjoin.results.format.Scratch;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AccountsTest {
  private final SortedMap<String, Position> cutoffs =
      new TreeMap<>(Map.of("a", new Position(0, 10, 0, 10, 6000)));

  private Layout layout;
  private Accounts accounts;
  private PackedNumbers mapped;

  @BeforeEach
  void fill(@TempDir Path folder) throws InterruptedException {
    var owners = List.of(new OwnerCapacity("a", 1L << 30, 1, 1L << 35, 1L << 45));
    Plan plan =
        PlanLearner.learn(
            MatchSettings.DEFAULT, cutoffs, owners, Duration.ofHours(6), _ -> Map.of());
    layout = new Layout(plan, owners, plan.records(), plan.records());
    accounts = new Accounts(layout, twoRunsFrom(1), 0, () -> new Scratch(Disk.REAL, folder, 0));
    mapped = accounts.scratch().add(out -> out.numbers(100_000, at -> at)).numbers();
    var _ = accounts.scratch().add(out -> out.numbers(100, at -> at));
    assertThat(accounts.heapBytes()).isPositive();
  }

  @Test
  void aPublishedRunsScratchFilesGoThoughALaterRunIsOpen() {
    accounts.noteCompleted(1, twoRunsFrom(1));
    assertThat(accounts.carryOver(layout, twoRunsFrom(2), 1)).isTrue();

    assertScratchIsGone();
  }

  @Test
  void thoseOfTheNewestRunGoOnlyOnceItIsPublished() {
    accounts.noteCompleted(2, twoRunsFrom(1));
    accounts.notePublished(1);
    assertThat(mapped.get(7)).isEqualTo(7);

    accounts.notePublished(2);

    assertScratchIsGone();
  }

  @Test
  void whatALaterRunMayNeedStays() {
    accounts.noteCompleted(1, twoRunsFrom(1));

    accounts.notePublished(1);

    assertThat(mapped.get(7)).isEqualTo(7);
  }

  private void assertScratchIsGone() {
    assertThat(accounts.heapBytes()).isZero();
    assertThatThrownBy(() -> mapped.get(0)).isInstanceOf(IllegalStateException.class);
  }

  private OpenRuns.Window twoRunsFrom(long first) {
    var runs =
        List.of(new OpenRuns.Run(first, true, cutoffs), new OpenRuns.Run(first + 1, true, cutoffs));
    var pool = new OpenRuns.Pool(List.of("a"), Set.of(), List.of(), Map.of(), Set.of(), false);
    return new OpenRuns.Window(
        first + 1, 0, MatchSettings.DEFAULT, List.of("a"), pool, Duration.ZERO, runs, 4, 0);
  }
}
