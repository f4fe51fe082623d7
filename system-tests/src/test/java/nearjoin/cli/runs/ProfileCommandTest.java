package nearjoin.cli.runs;

import static nearjoin.cli.InProcessCluster.NORTH;
import static nearjoin.cli.InProcessCluster.SOUTH;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import nearjoin.cli.Cli;
import nearjoin.cli.InProcessCluster;
import nearjoin.cli.command.ExitCode;
import nearjoin.common.json.Json;
import nearjoin.server.node.SideBySide;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Bugs 3201 and 3304. */
@SideBySide
class ProfileCommandTest {
  private static final String RULES =
      """
      {"columns": [{"offices": ["*"], "roles": {"name": ["name"], "birth_date": ["born"], "postcode": ["zip"]}}],
       "rules": [{"name": "born", "same": ["birth_date"], "roles": ["name"]},
                 {"name": "zip", "same": ["postcode"], "roles": ["name"]}]}
      """;

  private InProcessCluster cluster;

  @BeforeEach
  void start(@TempDir Path folder) throws Exception {
    cluster = new InProcessCluster(folder);
    put(NORTH, "name", "1950-04-17");
    put(SOUTH, "name", "1950-04-17");
    cluster.run("rules", Files.writeString(folder.resolve("rules.json"), RULES)).succeeded();
  }

  @AfterEach
  void stop() {
    cluster.close();
  }

  @Test
  void aRenamedColumnFailsTheCheckUntilItIsReadAgain() throws IOException {
    assertThat(cluster.run("run", "--json").json().has("unread")).isFalse();
    cluster.run("status", "--check").succeeded();

    put(SOUTH, "owner", "1950-04-17");
    for (int night = 0; night < 2; night++) {
      assertThat(cluster.run("run").succeeded().out())
          .contains("WARNING: in " + SOUTH + ", the column 'name' of the role name is no longer");
      Cli.Outcome status = cluster.run("status", "--check");
      assertThat(status.exitCode()).isEqualTo(ExitCode.CHECK_FAILED);
      assertThat(status.out()).contains("nearjoin profile --office " + SOUTH);
    }

    put(SOUTH, "name", "1950-04-17");
    assertThat(cluster.run("run", "--json").json().has("unread")).isFalse();
    cluster.run("status", "--check").succeeded();
  }

  @Test
  void anUnreadableRoleIsNamedThoughAnotherRuleCoversItsRecords() throws IOException {
    put(SOUTH, "name", "18369");
    JsonNode unread = cluster.run("run", "--json").json().path("unread");
    assertThat(unread.size()).isOne();
    assertThat(unread.path(SOUTH).valueStream())
        .map(it -> it.path("role").asText() + " " + it.path("cause").asText())
        .containsExactly("birth_date unreadable");
    assertThat(cluster.run("profile", "--office", SOUTH).succeeded().out())
        .containsPattern(SOUTH + " +birth_date +- +1 +1 +1 ")
        .doesNotContain(NORTH);

    assertThat(cluster.run("profile", "accept").exitCode()).isEqualTo(ExitCode.BAD_INPUT);
    assertThat(cluster.run("profile", "accept", "--all", "birthday").exitCode())
        .isEqualTo(ExitCode.BAD_INPUT);
    assertThat(cluster.run("profile", "--office", "west").exitCode()).isEqualTo(ExitCode.NOT_FOUND);
    cluster.run("profile", "accept", "--office", NORTH).succeeded();
    assertThat(cluster.run("status", "--check").exitCode()).isEqualTo(ExitCode.CHECK_FAILED);

    cluster.run("profile", "accept", "--office", SOUTH, "birth_date").succeeded();
    cluster.run("status", "--check").succeeded();
    assertThat(cluster.run("run", "--json").json().has("unread")).isFalse();
  }

  @Test
  void anOfficeThatIsAwayHidesNoOther() throws IOException {
    cluster.node(SOUTH).close();
    Cli.Outcome profile = cluster.run("profile", "--json");
    assertThat(profile.exitCode()).isEqualTo(ExitCode.UNAVAILABLE);
    assertThat(profile.json().findValuesAsText("office")).containsExactly(NORTH);
    assertThat(profile.json().path("away").has(SOUTH)).isTrue();
  }

  private void put(String office, String column, String born) {
    cluster
        .run(
            "record",
            "put",
            office,
            "1",
            Json.object().put(column, "Ada Roe").put("born", born).put("zip", "10001"))
        .succeeded();
  }
}
