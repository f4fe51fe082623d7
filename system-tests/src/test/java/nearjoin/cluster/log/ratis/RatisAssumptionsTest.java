package nearjoin.cluster.log.ratis;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import nearjoin.cluster.log.ratis.SegmentFile.Tail;
import nearjoin.common.Sources;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.util.AtomicFileOutputStream;
import org.junit.jupiter.api.Test;

/** What the workarounds in package-info.java take Ratis to do, where no other test shows it. */
class RatisAssumptionsTest extends ScriptedLeader {
  private static final Path LIST =
      Path.of("node/src/main/java/nearjoin/cluster/log/ratis/package-info.java");

  /** Some of the behaviours are races that no test can force, so a new version is read first. */
  @Test
  void theListOfWorkaroundsIsForTheVersionInUse() throws IOException {
    String jar = RaftServer.class.getProtectionDomain().getCodeSource().getLocation().getPath();
    String listed =
        Pattern.compile("Ratis ([0-9.]+[0-9])")
            .matcher(Files.readString(LIST))
            .results()
            .findFirst()
            .orElseThrow()
            .group(1);
    assertThat(jar).endsWith("-" + listed + ".jar");
  }

  @Test
  void everyTestThatTheListNamesExists() throws IOException {
    List<String> named =
        Pattern.compile("\\w+Test(?=})")
            .matcher(Files.readString(LIST))
            .results()
            .map(MatchResult::group)
            .toList();
    assertThat(Sources.under("src/test/java"))
        .map(file -> file.getFileName().toString().replace(".java", ""))
        .containsAll(named);
    assertThat(named).isNotEmpty();
  }

  @Test
  void anEmptyLogIsOpenedAgainWithOtherFounders() throws IOException {
    server("x", List.of("a", "x", "y"), link(network.join("x"))).close();
    network.down("x");

    try (RatisServer server = server("x", List.of("a", "x", "z"), link(network.join("x")))) {
      assertThat(server.voters()).containsExactlyInAnyOrder("a", "x", "z");
    }
  }

  @Test
  void ourReaderOfSegmentsAgreesWithRatissWriter() throws IOException {
    try (RatisServer _ = follower()) {
      append(0, 499);
    }
    List<SegmentFile> segments = SegmentFile.readAll(files("current").getFirst());

    assertThat(segments).hasSizeGreaterThan(1).allMatch(file -> file.tail() == Tail.NOTHING);
    assertThat(segments.getFirst().path()).isEqualTo(segments.getFirst().closedName());
    assertThat(segments.getLast().path()).isEqualTo(segments.getLast().openName());
    assertThat(segments.getLast().next()).isEqualTo(500);
    assertThat(segments.getLast().lastTerm()).isEqualTo(TERM);
  }

  @Test
  void aTermThatIsRaisedByReflectionIsStoredInAFormThatWeTakeForIntact() throws IOException {
    long term = Epochs.firstTerm(Epochs.at(Long.MAX_VALUE));
    try (RatisServer follower = follower()) {
      follower.enterEpochOf(term);
    }
    try (RatisServer restarted = follower()) {
      assertThat(restarted.status(false).term()).isEqualTo(term);
    }
  }

  @Test
  void ratisMovesATermFileIntoPlaceEvenIfNothingWasWritten() throws IOException {
    Path file = Files.writeString(folder.resolve("raft-meta"), "term=7");
    new AtomicFileOutputStream(file.toFile()).close();
    assertThat(file).isEmptyFile();
  }
}
