package nearjoin.cli.records;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.UserPrincipal;
import java.util.ArrayList;
import java.util.List;
import nearjoin.cli.Cli;
import nearjoin.cli.command.BackupFile;
import nearjoin.cli.command.ExitCode;
import nearjoin.config.NodeConfig;
import nearjoin.faults.Folders;
import nearjoin.lab.local.LocalCluster;
import nearjoin.lab.local.LocalPlan;
import nearjoin.server.api.LoneOffice;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;

class BackupCommandTest {
  @TempDir Path home;
  private LoneOffice office;
  private Path file;

  @BeforeEach
  void backUpOneRecord() throws IOException {
    office = new LoneOffice(home, "north");
    file = home.resolve("north.backup");
    call("record", "put", "north", "1", "{\"owner\":\"Ada\"}").succeeded();
    call("backup", "north", file).succeeded();
  }

  @AfterEach
  void stop() {
    office.close();
  }

  @Test
  void anEarlierBackupIsReplacedOnlyOnRequest() throws IOException {
    call("record", "put", "north", "2", "{\"owner\":\"Bo\"}").succeeded();

    assertThat(call("backup", "north", file).exitCode()).isEqualTo(ExitCode.BAD_INPUT);
    Cli.Outcome outcome = call("backup", "north", file, "--overwrite", "--json").succeeded();
    assertThat(outcome.json().path("records").asInt()).isEqualTo(2);
  }

  @Test
  void anOfficeThatHasLostItsRecordsDoesNotReplaceTheirBackup() throws IOException {
    byte[] good = Files.readAllBytes(file);
    office.close();
    office = new LoneOffice(Files.createDirectory(home.resolve("emptied")), "north");

    for (String id : List.of("2", "3", "4")) {
      Cli.Outcome refused = call("backup", "north", file, "--overwrite");
      assertThat(refused.exitCode()).isNotZero();
      assertThat(refused.err()).contains("may be the last copy");
      call("record", "put", "north", id, "{\"owner\":\"Bo\"}").succeeded();
    }
    assertThat(file).hasBinaryContent(good);
    assertThat(home).isDirectoryNotContaining("glob:**.pending");
  }

  @Test
  void aSecondBackupToOneFileIsRefusedUntilTheFirstHasEnded() throws IOException {
    try (BackupFile first = new BackupFile(file, true)) {
      Files.writeString(first.pending(), "half");

      assertThat(call("backup", "north", file, "--overwrite").err()).contains("Another backup");
      assertThat(first.pending()).hasContent("half");
    }
    call("backup", "north", file, "--overwrite").succeeded();
    assertThat(home).isDirectoryNotContaining("glob:**/north.backup.*");
  }

  @Test
  void aFileThatCannotBeComparedIsSetAside() throws IOException {
    Files.writeString(file, "something else");

    assertThat(call("backup", "north", file, "--overwrite").succeeded().err())
        .contains("set-aside");
    assertThat(home.resolve("north.backup.set-aside-0")).hasContent("something else");
  }

  @Test
  void aBackupRestoresIntoItsOwnOfficeOnlyAndIntoAnotherClusterOnRequest() throws IOException {
    Path cluster = home.resolve("cluster");
    LocalCluster.create(cluster, LocalPlan.of(List.of("north", "south")));

    assertThat(Cli.run("restore", "north", file, "--cluster", cluster).err())
        .contains("belongs to north of cluster", "--adopt");
    assertThat(Cli.run("restore", "north", file, "--adopt", "--cluster", cluster).succeeded().out())
        .contains("of north, up to write 1.");
    assertThat(Cli.run("restore", "south", file, "--adopt", "--cluster", cluster).err())
        .contains("holds the records of north, not those of south");
  }

  @Test
  void anAdoptedOfficeKeepsNeitherTheRosterNorTheCredentialsOfItsOldCluster() throws IOException {
    Path cluster = home.resolve("cluster");
    LocalCluster local = LocalCluster.create(cluster, LocalPlan.of(List.of("north")));
    Path data = Files.createDirectories(NodeConfig.read(local.configFile("north")).data());
    Path roster = Files.createFile(data.resolve("roster"));
    Path credentials = Files.createFile(data.resolve("credentials"));

    Cli.run("restore", "north", file, "--adopt", "--cluster", cluster).succeeded();

    assertThat(List.of(roster, credentials)).noneMatch(Files::exists);
  }

  @Test
  void aRestoreThatGivesUpWritesSaysWhereTheyAre() throws IOException {
    Path cluster = home.resolve("cluster");
    LocalCluster.create(cluster, LocalPlan.of(List.of("north")));
    Cli.Outcome merged = Cli.run("restore", "north", file, "--adopt", "--cluster", cluster);
    assertThat(merged.succeeded().err()).doesNotContain("set-aside");

    Cli.Outcome replaced =
        Cli.run("restore", "north", file, "--adopt", "--replace", "--cluster", cluster);
    assertThat(replaced.succeeded().err()).contains("set-aside", "mirror/north");
    assertThat(cluster.resolve("mirror/north"))
        .isDirectoryContaining("glob:**/set-aside-20??-??-??T*Z-*");
  }

  @Test
  @EnabledIfSystemProperty(named = "user.name", matches = "root")
  void whatRootRestoresBelongsToTheOwnerOfTheNodesFolders() throws IOException {
    Path cluster = home.resolve("cluster");
    LocalCluster local = LocalCluster.create(cluster, LocalPlan.of(List.of("north")));
    NodeConfig config = NodeConfig.read(local.configFile("north"));
    List<Path> folders = List.of(config.data(), config.mirror());
    UserPrincipal node =
        home.getFileSystem().getUserPrincipalLookupService().lookupPrincipalByName("nobody");
    for (Path folder : folders) {
      Files.setOwner(Files.createDirectories(folder), node);
    }

    Cli.run("restore", "north", file, "--adopt", "--cluster", cluster).succeeded();

    for (Path folder : folders) {
      assertThat(Folders.walk(folder))
          .hasSizeGreaterThan(1)
          .allSatisfy(path -> assertThat(Files.getOwner(path)).isEqualTo(node));
    }
  }

  private Cli.Outcome call(Object... arguments) {
    List<Object> words = new ArrayList<>(List.of(arguments));
    words.addAll(office.options());
    return Cli.run(words.toArray());
  }
}
