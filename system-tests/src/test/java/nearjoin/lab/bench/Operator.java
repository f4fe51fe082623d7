package nearjoin.lab.bench;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import nearjoin.cli.Cli;
import nearjoin.cli.Listings;
import nearjoin.lab.local.LocalCluster;
import nearjoin.lab.oracle.Pair;

/** Works a local cluster through its commands, with the day folders that generate writes. */
record Operator(Path cluster, Path days) implements AutoCloseable {

  Cli.Outcome call(Object... words) {
    return Cli.run(Stream.concat(Stream.of(words), Stream.of("--cluster", cluster)).toArray());
  }

  JsonNode ask(Object... words) throws IOException {
    return call(Stream.concat(Stream.of(words), Stream.of("--json")).toArray()).succeeded().json();
  }

  List<Pair> pairs(Object... options) {
    return Listings.parse(
        call(Stream.concat(Stream.of("pairs"), Stream.of(options)).toArray()).succeeded().out());
  }

  JsonNode newestRun() throws IOException {
    return ask("runs", "--limit", 1).path("runs").path(0);
  }

  List<String> members() throws IOException {
    return LocalCluster.open(cluster).offices();
  }

  /** Loads these offices' files of the day, and no others. */
  void load(int day, List<String> offices) throws IOException {
    Path chosen = Files.createTempDirectory(days, "chosen");
    for (String office : offices) {
      for (String file : List.of(office + ".jsonl", office + ".deletes")) {
        Path generated = days.resolve("day-" + day).resolve(file);
        if (Files.exists(generated)) {
          Files.createLink(chosen.resolve(file), generated);
        }
      }
    }
    call("load", chosen).succeeded();
  }

  void kill(String office) throws IOException {
    long pid = LocalCluster.open(cluster).pid(office).orElseThrow();
    ProcessHandle node = ProcessHandle.of(pid).orElseThrow();
    node.destroyForcibly();
    node.onExit().join();
  }

  void up() {
    Cli.run("cluster", "up", cluster).succeeded();
  }

  void down() {
    Cli.run("cluster", "down", cluster).succeeded();
  }

  Path folder(String office, String part) {
    return cluster.resolve(office).resolve(part);
  }

  @Override
  public void close() {
    down();
  }
}
