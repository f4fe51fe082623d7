package nearjoin.cli;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import nearjoin.client.ClusterClient;
import nearjoin.client.Target;
import nearjoin.cluster.backup.BackupArchive;
import nearjoin.cluster.backup.SavedState;
import nearjoin.cluster.log.LogState;
import nearjoin.cluster.log.RunReport;
import nearjoin.common.disk.Disk;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Saves and restores what only the voters hold. */
final class VoterBackupCommands {
  private VoterBackupCommands() {}

  /** What a backup holds. */
  record Contents(List<Long> runs, long verdictEvents, int members) {
    static Contents of(SavedState saved) {
      LogState state = saved.state();
      return new Contents(
          state.runs().kept().stream().map(RunReport::run).toList(),
          state.verdictLog().head().serial() + state.verdicts().size(),
          state.roster().members().size());
    }

    String inWords() {
      return "the results of %s, %s to verdicts, the settings and %s"
          .formatted(
              Units.count(runs.size(), "run"),
              Units.count(verdictEvents, "change"),
              Units.count(members, "member"));
    }
  }

  @Command(name = "backup", description = "Save results, verdicts, settings and members to a file.")
  static final class Save extends ClusterCall {
    @Parameters(paramLabel = "FILE", description = "Where. Only you can read it.")
    Path file;

    @Option(names = "--overwrite", description = "Replace FILE, once the new backup is whole.")
    boolean overwrite;

    @Override
    void execute(Terminal terminal, ClusterClient client) throws IOException, InterruptedException {
      BackupCommand.requireFree(file, overwrite);
      try (InputStream stream = client.voters().stream(Target.of("voters", "backup"))) {
        Contents saved = Contents.of(new BackupArchive(file).save(stream, Disk.REAL));
        String line = "Saved " + saved.inWords() + ", in " + Units.bytes(Files.size(file)) + ".";
        json.print(terminal, saved, () -> terminal.line(line));
      }
    }
  }

  @Command(name = "restore", description = "Put a backup into voters that have all started empty.")
  static final class Restore extends ClusterCall {
    @Parameters(paramLabel = "FILE", description = "From `nearjoin voter backup`.")
    Path file;

    @Override
    void execute(Terminal terminal, ClusterClient client) throws IOException, InterruptedException {
      BackupArchive archive = new BackupArchive(file);
      SavedState saved = archive.read((_, _) -> {});
      Target restore = Target.of("voters", "restore");
      client.voters().send("POST", restore.with("check", true), saved.encode());
      archive.read(
          (entry, content) ->
              client
                  .voters()
                  .send("PUT", Target.of("voters", "backup").with("name", entry.name()), content));
      client.voters().send("POST", restore, saved.encode());
      Contents restored = Contents.of(saved);
      json.print(terminal, restored, () -> terminal.line("Restored " + restored.inWords() + "."));
    }
  }
}
