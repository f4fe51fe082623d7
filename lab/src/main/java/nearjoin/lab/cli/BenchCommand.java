package nearjoin.lab.cli;

import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import nearjoin.cli.Main;
import nearjoin.cli.command.ExitCode;
import nearjoin.cli.command.ExtensionCommand;
import nearjoin.cli.command.JsonOption;
import nearjoin.cli.text.Terminal;
import nearjoin.common.disk.Folders;
import nearjoin.lab.bench.Baselines;
import nearjoin.lab.bench.Bench;
import nearjoin.lab.bench.BenchPlan;
import nearjoin.lab.bench.BenchReport;
import nearjoin.lab.bench.BenchReport.Compressed;
import nearjoin.lab.bench.Namespace;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** Runs the benchmark, inside a network namespace where one can be made. */
@Command(
    name = "bench",
    description =
        "Run files or a synthetic workload on a new local cluster; check and measure every run.")
final class BenchCommand extends ExtensionCommand {
  @Mixin BenchOptions options;
  @Mixin JsonOption json;

  @Override
  protected void run(Terminal terminal) throws IOException, InterruptedException {
    if (options.baselinesOnly) {
      compress(terminal);
      return;
    }
    Optional<Namespace> namespace = Namespace.claim();
    if (namespace.isEmpty()) {
      Optional<String> obstacle = Namespace.obstacle();
      if (obstacle.isEmpty()) {
        exitWith(Namespace.run(thisCommand(), terminal.out(), terminal.err()));
        return;
      }
      terminal.progress("The outside count will be missing: " + obstacle.get());
    }
    measure(terminal, namespace.orElse(null));
  }

  private void compress(Terminal terminal) throws IOException, InterruptedException {
    var rival = new BenchPlan.Rival(options.sampleRecords, null);
    List<Compressed> days = Baselines.alone(options.plan(List.of()), rival, terminal::progress);
    json.print(terminal, days, () -> new BenchText(terminal).print(days));
  }

  private void measure(Terminal terminal, @Nullable Namespace namespace)
      throws IOException, InterruptedException {
    BenchPlan plan = options.plan(thisProgram(List.of()));
    var bench = new Bench(plan, namespace, terminal::progress);
    Files.createDirectory(plan.folder());
    terminal.progress("Working in " + plan.folder() + ", which stays if anything goes wrong.");
    BenchReport report = bench.run();
    json.print(terminal, report, () -> new BenchText(terminal).print(report));
    if (!report.exact()) {
      exitWith(ExitCode.CHECK_FAILED);
    } else if (!options.keep) {
      Folders.delete(plan.folder());
    }
  }

  private List<String> thisCommand() {
    List<String> command = thisProgram(ManagementFactory.getRuntimeMXBean().getInputArguments());
    command.addAll(spec.root().commandLine().getParseResult().originalArgs());
    return command;
  }

  private static List<String> thisProgram(List<String> javaOptions) {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(javaOptions);
    command.addAll(List.of("-cp", System.getProperty("java.class.path"), Main.class.getName()));
    return command;
  }
}
