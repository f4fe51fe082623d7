package nearjoin.cli.records;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import nearjoin.cli.command.BackupFile;
import nearjoin.cli.command.ClusterCall;
import nearjoin.cli.text.HeldRecords;
import nearjoin.cli.text.Terminal;
import nearjoin.cli.text.Units;
import nearjoin.client.ClusterClient;
import nearjoin.client.Target;
import nearjoin.common.disk.Disk;
import nearjoin.records.store.Backup;
import nearjoin.records.store.BackupHistory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Fetches an office's records from its running node. */
@Command(name = "backup", description = "Save an office's records to a file, while it runs.")
public final class BackupCommand extends ClusterCall {
  @Parameters(index = "0", paramLabel = "OFFICE", description = "Whose records to save.")
  String office;

  @Parameters(index = "1", paramLabel = "FILE", description = "Where. Only you can read it.")
  Path file;

  @Option(names = "--overwrite", description = "Replace FILE, if the new backup continues it.")
  boolean overwrite;

  @Option(
      names = "--unchecked",
      description =
          "Go on if the office has reached no voter or witness since its start. The file may then lack acknowledged writes.")
  boolean unchecked;

  @Override
  public void execute(Terminal terminal, ClusterClient client)
      throws IOException, InterruptedException {
    Target source = Target.of("offices", office, "backup");
    if (unchecked) {
      source = source.with("unchecked", true);
    }
    try (BackupFile target = new BackupFile(file, overwrite);
        InputStream stream = client.office(office).connection().stream(source)) {
      Backup backup = Backup.save(stream, Disk.REAL, target.pending());
      target.commit(BackupHistory::compare, terminal);
      HeldRecords saved = HeldRecords.of(office, backup.position());
      String line = "Saved " + saved.inWords() + ", in " + Units.bytes(Files.size(file)) + ".";
      json.print(terminal, saved, () -> terminal.line(line));
    }
  }
}
