package nearjoin.join.postings;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import nearjoin.common.disk.Folders;
import nearjoin.join.postings.messages.JoinRoutes;
import nearjoin.join.postings.messages.Tuning;
import nearjoin.join.postings.order.Layout;
import nearjoin.net.transport.MemoryNetwork;
import nearjoin.net.transport.Route;
import nearjoin.records.tokens.MatchSettings;
import nearjoin.records.tokens.Threshold;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The join after an office or owner has lost its working files, or its memory in mid-run. */
@Timeout(120)
class JoinLossesTest extends OneJoin {
  @ParameterizedTest
  @CsvSource({
    "shard-, 1, 0",
    "wide-, 1, 0",
    "guests-, 0, 0",
    "postings-0, 0, 1",
    "profiles, 0, 1",
    "token-order, 0, 0"
  })
  void aDamagedFileCostsOnlyItsOwnRebuild(String name, String shards, String offices)
      throws IOException, InterruptedException {
    firstRun();
    List<Path> victims;
    try (Stream<Path> files = Files.walk(rig.work("a"))) {
      victims = files.filter(file -> file.getFileName().toString().startsWith(name)).toList();
    }
    assertThat(victims).isNotEmpty();
    for (Path file : victims) {
      byte[] bytes = Files.readAllBytes(file);
      bytes[bytes.length / 2] ^= 1;
      Files.write(file, bytes);
    }
    rig.restart("a");
    night();
    assertThat(rig.notes)
        .containsEntry("shards_rebuilt", shards)
        .containsEntry("offices_afresh", offices);
    night();
    assertThat(rig.notes).containsEntry("shards_rebuilt", "0").containsEntry("offices_afresh", "0");
  }

  @ParameterizedTest
  @ValueSource(strings = {"a", "d", "e"})
  void anOfficeThatLostAllItsWorkingFilesStartsAfresh(String office)
      throws IOException, InterruptedException {
    firstRun();
    Folders.delete(rig.work(office));
    rig.restart(office);
    night();
    assertThat(rig.notes).containsEntry("offices_afresh", "1");
    night();
  }

  @Test
  void aSavedOrderThatIsNotTheBaseRunsCountsAsLost() throws InterruptedException {
    firstRun();
    byte[] another = rig.keptFiles.get("token-order");
    settings = new MatchSettings(Threshold.DEFAULT, "qgram:3", List.of());
    night();
    rig.keptFiles.put("token-order", another);
    OFFICES.forEach(office -> rig.loseFiles(office, "token-order"));

    night();
    assertThat(rig.notes.get("mode")).startsWith("from nothing");
    night();
    assertThat(rig.notes).containsEntry("mode", "changes only");
  }

  static List<Route> steps() {
    return List.of(
        JoinRoutes.SAMPLE,
        JoinRoutes.CENSUS,
        JoinRoutes.GUESTS,
        JoinRoutes.PUSH,
        JoinRoutes.LEADS,
        JoinRoutes.SKETCHES,
        JoinRoutes.NAMES,
        JoinRoutes.WIDE,
        JoinRoutes.SUMS,
        JoinRoutes.REMAINDERS,
        JoinRoutes.TOKENS,
        JoinRoutes.STATEMENT);
  }

  @ParameterizedTest
  @MethodSource("steps")
  void anOwnerThatRestartsAtAnyStepLosesNoPair(Route step) throws InterruptedException {
    start(OFFICES, 5, Layout.FULL_HASH_BITS);
    AtomicBoolean struck = new AtomicBoolean();
    rig.network.intercept(
        (_, to, route) -> {
          if (route.equals(step) && !to.equals("e") && !struck.getAndSet(true)) {
            rig.restart(to);
          }
          return MemoryNetwork.Verdict.DELIVER;
        });
    sets.randomDay(600, 600);
    // Short records are named in the last round of sketches. Long ones have rounds of their own.
    OFFICES.forEach(office -> sets.put(office, "long", words("p", 0, 300)));
    runExactly();
    assertThat(struck).isTrue();
  }

  /** The first run has postings enough to climb one level a round. The night takes strides. */
  @Test
  void anOfficeThatRestartsBeforeEveryRoundLosesNoPair() throws InterruptedException {
    List<String> offices = List.of("a", "b", "c");
    rig =
        new JoinRig(
            folder, new Tuning(Duration.ofMillis(200), 6000, Layout.FULL_HASH_BITS), offices);
    sets = new Sets(rig, 1);
    List<Route> rounds = List.of(JoinRoutes.LEADS, JoinRoutes.SKETCHES, JoinRoutes.NAMES);
    List<Route> struck = new CopyOnWriteArrayList<>();
    rig.network.intercept(
        (_, to, route) -> {
          if (to.equals("b") && rounds.contains(route)) {
            struck.add(route);
            rig.restart(to);
          }
          return MemoryNetwork.Verdict.DELIVER;
        });
    Random random = new Random(1);
    List<String> last = List.of();
    for (int id = 0; id < 1320; id++) {
      Stream<String> fresh = random.ints(0, 4000).mapToObj(word -> "w" + word);
      last = Stream.concat(last.stream().skip(id % 4 == 0 ? 9 : 100), fresh).limit(100).toList();
      sets.put(offices.get(id % 3), String.valueOf(id), last);
    }
    assertThat(runExactly()).hasSizeGreaterThan(300);
    assertThat(Collections.frequency(struck, JoinRoutes.SKETCHES)).isGreaterThan(6);

    struck.clear();
    sets.put("b", "late", last);
    runExactly();
    assertThat(struck).contains(JoinRoutes.SKETCHES).doesNotContain(JoinRoutes.NAMES);
  }
}
