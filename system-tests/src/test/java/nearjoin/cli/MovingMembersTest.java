package nearjoin.cli;

import static nearjoin.server.node.TestCluster.await;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import nearjoin.config.NodeConfig;
import nearjoin.config.Timing;
import nearjoin.lab.local.LocalCluster;
import nearjoin.lab.local.LocalPlan;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Changes of members that only real addresses and processes can show. */
class MovingMembersTest {
  private static final List<String> VOTERS = List.of("a", "b", "c");

  @TempDir Path folder;
  private LocalCluster local;

  @BeforeEach
  void start() throws Exception {
    LocalPlan plan =
        LocalPlan.of(List.of("a", "b", "c", "d"))
            .timeouts(new Timing(3000, 500))
            .javaOptions(List.of("-XX:TieredStopAtLevel=1"));
    local = LocalCluster.create(folder.resolve("cluster"), plan);
    local.up(_ -> {});
  }

  @AfterEach
  void stop() throws Exception {
    local.down();
  }

  @Test
  void anOfficeRetiresAndReturnsAndThenAllVotersMove() throws Exception {
    call("record", "put", "a", "1", "{\"owner\": \"Ada Lovelace\"}");
    call("record", "put", "d", "1", "{\"owner\": \"Lovelace, Ada\"}");
    call("office", "retire", "d");
    call("office", "join", "d");
    JsonNode d = member("d");
    call(
        "office",
        "join",
        "d",
        "--address",
        d.path("address").asText(),
        "--api",
        d.path("api").asText());
    assertThat(member("d").path("owner_fit").asBoolean()).isTrue();

    local.down(VOTERS);
    for (String voter : VOTERS) {
      moveToAnotherLoopbackAddress(voter);
    }
    local.up(_ -> {});

    for (String voter : VOTERS) {
      await(
          voter + " has logged its move",
          () -> member(voter).path("address").asText().startsWith("127.0.0.2:"));
    }
    assertThat(call("run", "--json").json().path("pairs").asInt()).isEqualTo(1);
  }

  /** The office d is not restarted, so it reads no edited file. */
  private void moveToAnotherLoopbackAddress(String voter) throws IOException {
    Path file = local.configFile(voter);
    NodeConfig config = NodeConfig.read(file);
    String old = '"' + config.listen().toString() + '"';
    for (Path edited : List.of(file, config.founding())) {
      Files.writeString(
          edited, Files.readString(edited).replace(old, old.replace("127.0.0.1", "127.0.0.2")));
    }
  }

  private JsonNode member(String office) throws IOException {
    return call("office", "list", "--json")
        .json()
        .path("members")
        .valueStream()
        .filter(member -> member.path("office").asText().equals(office))
        .findAny()
        .orElseThrow();
  }

  private Cli.Outcome call(Object... words) {
    Stream<Object> where = Stream.of("--cluster", folder.resolve("cluster"));
    return Cli.run(Stream.concat(Stream.of(words), where).toArray()).succeeded();
  }
}
