package nearjoin.join.postings;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import nearjoin.faults.Folders;
import nearjoin.join.postings.messages.Tuning;
import nearjoin.join.postings.order.Layout;
import nearjoin.records.tokens.MatchSettings;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** While one office is away, the others index their records, and never have to do so again. */
@Timeout(120)
class EarlyIndexingTest {
  private static final List<String> OFFICES =
      IntStream.range(0, 10).mapToObj(i -> "o" + i).toList();

  @TempDir Path folder;
  private JoinRig rig;
  private Sets sets;
  private List<String> indexesBefore;
  private List<String> indexesMeanwhile;

  @BeforeEach
  void start() {
    rig =
        new JoinRig(folder, new Tuning(Duration.ofMillis(200), 25, Layout.FULL_HASH_BITS), OFFICES);
    sets = new Sets(rig, 1);
    sets.randomDay(800, 600);
  }

  @AfterEach
  void stop() {
    rig.close();
  }

  @Test
  void theOthersWorkIsKeptOnAFirstRunAndAtNight() throws InterruptedException {
    for (String late : List.of("o0", "o1", "o0")) {
      runExactly(Set.of(late));
      assertThat(indexesMeanwhile).isNotEqualTo(indexesBefore).isEqualTo(indexes());
      sets.randomDay(60, 600);
    }
    assertThat(rig.notes)
        .containsEntry("mode", "changes only")
        .containsEntry("shards_rebuilt", "0");
  }

  @Test
  void noOrderIsMadeWhileManyAreAway() throws InterruptedException {
    runExactly(Set.of("o0", "o1"));
    assertThat(indexesMeanwhile).isEmpty();
  }

  @Test
  void aLateOfficeMayTurnTheNightIntoARenewal() throws InterruptedException {
    runExactly(Set.of());
    sets.randomDay(20, 600);
    IntStream.range(0, 1000).forEach(i -> sets.put("o0", "many" + i, List.of("word" + i)));
    runExactly(Set.of("o0"));
    assertThat(indexesMeanwhile).isNotEqualTo(indexesBefore);
    assertThat(rig.notes.get("mode")).contains("doubled");
  }

  private void runExactly(Set<String> absent) throws InterruptedException {
    sets.flush();
    indexesBefore = indexes();
    JoinRig.Leader leader =
        (join, input, log) -> {
          var cutoffs = new TreeMap<>(input.cutoffs());
          cutoffs.keySet().removeAll(absent);
          var owners = new ArrayList<>(cutoffs.keySet());
          absent.forEach(rig.network::down);
          join.headStart(
              new RunInput(
                  input.run(), input.settings(), cutoffs, owners, input.base(), true, true, true),
              absent,
              log);
          indexesMeanwhile = indexes();
          absent.forEach(rig::restart);
          return join.run(input, log);
        };
    assertThat(Sets.pairsOf(rig.run(MatchSettings.DEFAULT, leader)))
        .isEqualTo(sets.bruteForce(MatchSettings.DEFAULT));
  }

  /** One present office's indexes, with the time at which each was finished. */
  private List<String> indexes() {
    try {
      return Folders.walk(Files.createDirectories(rig.work("o2"))).stream()
          .filter(file -> file.endsWith("index/manifest"))
          .map(file -> file + " " + file.toFile().lastModified())
          .sorted()
          .toList();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
