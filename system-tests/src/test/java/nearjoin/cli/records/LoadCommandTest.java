package nearjoin.cli.records;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import nearjoin.cli.Cli;
import nearjoin.cli.InProcessCluster;
import nearjoin.cli.command.ExitCode;
import nearjoin.client.ClusterClient;
import nearjoin.client.Patience;
import nearjoin.common.error.ErrorCode;
import nearjoin.config.ClusterAccess;
import nearjoin.config.access.CredentialFile;
import nearjoin.server.api.LoneOffice;
import nearjoin.server.api.http.Access;
import nearjoin.server.api.http.ApiServer;
import nearjoin.server.api.http.Response;
import nearjoin.server.api.http.Router;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LoadCommandTest {
  @TempDir Path home;
  @TempDir Path folder;
  private LoneOffice office;

  @BeforeEach
  void start() throws IOException {
    office = new LoneOffice(home, "north");
  }

  @AfterEach
  void stop() {
    office.close();
  }

  @Test
  void deletesAfterWriting() throws Exception {
    Files.writeString(folder.resolve("north.csv"), "Parcel;Owner\n007;Ada\n7;Bo\n");
    Files.writeString(folder.resolve("north.deletes"), "7\n8\n");

    Cli.Outcome outcome = load("--id-column", "parcel").succeeded();

    assertThat(office.records()).isEqualTo(Map.of("007", "{\"Owner\":\"Ada\"}"));
    assertThat(outcome.out()).contains("2 records (1 new or changed) and 2 deletions");
    assertThat(outcome.err()).contains("no record was found for 1 of the 2 ids");
  }

  @Test
  void oneFileGoesToTheOfficeOfItsNameOrToTheOneGiven() throws Exception {
    Path named = Files.writeString(folder.resolve("north.csv"), "id,a\n1,x\n");
    Path export = Files.writeString(folder.resolve("Export March.csv"), "id,a\n2,y\n");

    assertThat(loadFrom(export).err()).contains("--office", "Nothing was saved");
    assertThat(load("--office", "north").exitCode()).isEqualTo(ExitCode.BAD_INPUT);
    assertThat(loadFrom(folder.resolve("gone.csv")).exitCode()).isEqualTo(ExitCode.NOT_FOUND);
    assertThat(office.sequence()).isZero();

    assertThat(loadFrom(named).succeeded().out()).contains("1 record (1 new or changed)");
    assertThat(office.records()).containsOnlyKeys("1");
    loadFrom(export, "--office", "north").succeeded();
    assertThat(office.records()).containsOnlyKeys("1", "2");
  }

  @Test
  void oneFileMayHaveAnyName() throws Exception {
    Map<String, String> files =
        Map.of("sales.txt", "id|a\n1|x\n", "dump", "{\"id\":2}\n", "lots.dat", "[{\"id\":3}]");
    for (var file : files.entrySet()) {
      Path path = Files.writeString(folder.resolve(file.getKey()), file.getValue());
      loadFrom(path, "--office", "north").succeeded();
    }
    assertThat(office.records()).isEqualTo(Map.of("1", "{\"a\":\"x\"}", "2", "{}", "3", "{}"));
  }

  @Test
  void aBadLastLineSavesNothing() throws Exception {
    Files.writeString(folder.resolve("north.jsonl"), records(5_000) + "{\"id\":");

    Cli.Outcome outcome = load();

    assertThat(outcome.exitCode()).isEqualTo(ExitCode.BAD_INPUT);
    assertThat(outcome.err()).contains("north.jsonl:5001: ", "north: nothing was saved");
    assertThat(office.sequence()).isZero();
  }

  @Test
  void aRepeatedIdLoadsOnlyWhenAskedTo() throws Exception {
    Files.writeString(folder.resolve("north.csv"), "id,a\n1,old\n1,new\n");
    assertThat(load().exitCode()).isEqualTo(ExitCode.BAD_INPUT);

    assertThat(load("--last-wins").succeeded().err()).contains("north.csv:3: The id '1'");
    assertThat(office.records()).isEqualTo(Map.of("1", "{\"a\":\"new\"}"));
  }

  @Test
  void aFileOfAnUnknownOfficeStopsTheWholeLoad() throws Exception {
    Files.writeString(folder.resolve("north.jsonl"), records(1));
    Files.writeString(folder.resolve("south.jsonl"), records(1));

    assertThat(load().err()).contains("'south'", "Nothing was saved");
    assertThat(office.sequence()).isZero();
  }

  @Test
  void aMembersUnreadFileStopsTheLoadThoughOnlyAVoterIsNamed() throws Exception {
    Files.writeString(folder.resolve(InProcessCluster.NORTH + ".jsonl"), records(1));
    Files.createFile(folder.resolve(InProcessCluster.SOUTH + ".xls"));
    Path clusterFolder = home.resolve("cluster");
    try (var _ = new InProcessCluster(clusterFolder)) {
      ClusterAccess access = ClusterAccess.read(clusterFolder);
      Path secret = Files.writeString(home.resolve("secret"), access.readToken());
      Object voter = access.offices().get(InProcessCluster.NORTH);

      assertThat(Cli.run("load", folder, "--url", voter, "--credential-file", secret).err())
          .contains("is named for an office");
    }
  }

  @Test
  void theMembersAreKnownWithoutAQuorum() throws Exception {
    Router router = new Router();
    router.get("/v1/node", Access.PUBLIC, _ -> Response.json(Map.of("office", "north")));
    router.get(
        "/v1/members", Access.PUBLIC, _ -> Response.error(ErrorCode.NOT_READY, "No quorum."));
    var nodes = List.of(Map.of("office", "north"), Map.of("office", "south"));
    router.get("/v1/status", Access.PUBLIC, _ -> Response.json(Map.of("nodes", nodes)));
    var anyPort = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    try (var node = new ApiServer(anyPort, null, new CredentialFile(home.resolve("none")), router);
        var client =
            new ClusterClient(
                Map.of(),
                List.of(URI.create("http://127.0.0.1:" + node.port())),
                "secret",
                null,
                new Patience(Patience.DEFAULT.silence(), Duration.ZERO, _ -> {}))) {
      assertThat(client.knownOffices()).containsExactly("north", "south");
    }
  }

  @Test
  void aFullDiskIsAccountedForAndLoadingAgainFinishes() throws Exception {
    Files.writeString(folder.resolve("north.jsonl"), records(20_000));
    office.limitDisk(2_500_000);

    Cli.Outcome broken = load("--json");
    int saved = broken.json().at("/saved/records").asInt();
    assertThat(broken.exitCode()).isEqualTo(ExitCode.DISK_FAILED);
    assertThat(broken.err()).contains("the first " + saved + " of 20000 records");
    assertThat(saved).isPositive();
    assertThat(IntStream.range(0, saved).mapToObj(Integer::toString))
        .allMatch(office.records()::containsKey);

    office.healDisk();
    JsonNode finished = load("--json").succeeded().json();
    assertThat(finished.path("complete").asBoolean()).isTrue();
    assertThat(office.records()).hasSize(20_000);
    assertThat(office.sequence()).isEqualTo(20_000);
  }

  private static String records(int count) {
    return IntStream.range(0, count)
        .mapToObj(id -> "{\"id\":%d,\"text\":\"%s\"}\n".formatted(id, LoneOffice.filler(id)))
        .collect(joining());
  }

  private Cli.Outcome load(Object... more) {
    return loadFrom(folder, more);
  }

  private Cli.Outcome loadFrom(Path path, Object... more) {
    return Cli.run(
        Stream.of(Stream.of("load", path), office.options().stream(), Stream.of(more))
            .flatMap(part -> part)
            .toArray());
  }
}
