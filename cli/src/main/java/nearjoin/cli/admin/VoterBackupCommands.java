package nearjoin.cli.admin;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import nearjoin.cli.command.BackupFile;
import nearjoin.cli.command.ClusterCall;
import nearjoin.cli.text.Terminal;
import nearjoin.cli.text.Units;
import nearjoin.client.ClusterClient;
import nearjoin.client.Target;
import nearjoin.cluster.backup.BackupArchive;
import nearjoin.cluster.backup.BackupContents;
import nearjoin.cluster.backup.SavedState;
import nearjoin.cluster.log.Release;
import nearjoin.common.disk.Disk;
import nearjoin.verdicts.store.HistoryDigest;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Saves and restores what only the voters hold. */
final class VoterBackupCommands {
  private VoterBackupCommands() {}

  /** What a backup holds. */
  record Contents(List<Long> runs, long verdictEvents, int members) {
    /** Also says which results are missing. */
    static Contents of(BackupContents backup, Terminal terminal) {
      for (long run : backup.lacking()) {
        terminal.progress("The backup lacks the result of run " + run + ", which no voter had.");
      }
      if (backup
          .state()
          .entityLog()
          .latest()
          .filter(backup.lackingEntities()::contains)
          .isPresent()) {
        terminal.progress("The backup lacks the latest entities, which no voter had.");
      }
      return new Contents(
          backup.runs(), backup.verdictEvents(), backup.state().roster().members().size());
    }

    String inWords() {
      return "the results of %s, %s to verdicts, the settings and %s"
          .formatted(
              Units.count(runs.size(), "run"),
              Units.count(verdictEvents, "change"),
              Units.count(members, "member"));
    }
  }

  @Command(
      name = "backup",
      description = "Save results, verdicts, entities, links, settings, members and credentials.")
  static final class Save extends ClusterCall {
    @Parameters(paramLabel = "FILE", description = "Where. Only you can read it.")
    Path file;

    @Option(names = "--overwrite", description = "Replace FILE, if the new backup continues it.")
    boolean overwrite;

    @Override
    public void execute(Terminal terminal, ClusterClient client)
        throws IOException, InterruptedException {
      try (BackupFile target = new BackupFile(file, overwrite);
          InputStream stream = client.voters().stream(Target.of("voters", "backup"))) {
        BackupContents backup = new BackupArchive(target.pending()).save(stream, Disk.REAL);
        target.commit((earlier, _) -> backup.compareWith(earlier, HistoryDigest::new), terminal);
        Contents saved = Contents.of(backup, terminal);
        String line = "Saved " + saved.inWords() + ", in " + Units.bytes(Files.size(file)) + ".";
        json.print(terminal, saved, () -> terminal.line(line));
      }
    }
  }

  @Command(name = "restore", description = "Put a backup into voters that have all started empty.")
  static final class Restore extends ClusterCall {
    @Parameters(paramLabel = "FILE", description = "From `nearjoin voter backup`.")
    Path file;

    @Option(
        names = "--adopt",
        description = "Take another cluster's backup, as after the loss of the authority.")
    boolean adopt;

    @Option(
        names = "--voters",
        paramLabel = "OFFICE",
        split = ",",
        description = "The 1, 3 or 5 members that take an only voter's place. They must be up.")
    List<String> voters = List.of();

    @Override
    public void execute(Terminal terminal, ClusterClient client)
        throws IOException, InterruptedException {
      BackupArchive archive = new BackupArchive(file);
      BackupContents backup = BackupContents.of(archive);
      SavedState saved = backup.saved();
      Target restore = Target.of("voters", "restore");
      if (adopt) {
        restore = restore.with("adopt", true);
      }
      JsonNode founding =
          client
              .voters()
              .send(
                  "POST",
                  Target.of("voters", "found"),
                  Map.of("for_restore", true, "voters", voters));
      if (!voters.isEmpty()) {
        cluster.local().ifPresent(nodes -> nodes.noteVoters(voters));
      }
      client.voters().send("POST", restore.with("check", true), saved.encode());
      archive.forEachFile(
          (entry, content) ->
              client
                  .voters()
                  .send("PUT", Target.of("voters", "backup").with("name", entry.name()), content));
      if (!backup.lacking().isEmpty()) {
        restore =
            restore.with(
                "lacking",
                backup.lacking().stream().map(String::valueOf).collect(Collectors.joining(",")));
      }
      while (!client.voters().send("POST", restore, saved.encode()).path("restored").asBoolean()) {
        terminal.progress("The other voters are copying the files.");
      }
      OfficeCommand.confirmOrRemind(terminal, client, cluster.local(), founding);
      if (backup.state().roster().clusterVersion() < Release.FOURTH_VERSION) {
        CredentialCommand.remindOfUnconfirmed(
            client.voters().get(Target.of("credentials")), terminal);
      }
      if (backup.state().webhook().isPresent()) {
        terminal.progress("Backups lack the webhook's secret. Run `nearjoin webhook set` again.");
      }
      Contents restored = Contents.of(backup, terminal);
      json.print(terminal, restored, () -> terminal.line("Restored " + restored.inWords() + "."));
    }
  }
}
