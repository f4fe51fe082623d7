package nearjoin.cli.records;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import nearjoin.cli.command.ClusterCall;
import nearjoin.cli.text.Terminal;
import nearjoin.client.ClusterClient;
import nearjoin.client.OfficeClient;
import nearjoin.client.ingest.UnsavedRecords;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.results.query.PairFormat;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The partners of records that are not saved. */
@Command(
    name = "check",
    description = "Find the partners of unsaved records. Exits 0 only if every answer is whole.",
    footer =
        """

        Checks need the signature protocol. They answer as of the newest complete or interim
        result, also during a run. A silent node delays an answer by 3 seconds. A credential may
        check 100 records a second after a burst of 1,000, and the command waits when it gets
        there. The audit trail has each answered call, with its partners.

        An owner's index takes about 72 bytes of disk for each signature. Checks are fast while
        it fits the memory that the heap leaves free.\
        """)
public final class CheckCommand extends ClusterCall {
  @Parameters(index = "0", paramLabel = "OFFICE", description = "Where they would be filed.")
  String office;

  @Parameters(
      index = "1",
      paramLabel = "FILE",
      description = "JSON Lines, each with an id, or - for standard input.")
  Path file;

  @Option(
      names = "--encoding",
      paramLabel = "NAME",
      description = "Of a file that is not UTF-8 and has no byte order mark.")
  Charset encoding = UTF_8;

  @Option(
      names = "--raw",
      description = "Write exact ids to a file too, even those that a spreadsheet would run.")
  boolean raw;

  @Option(
      names = "--as-written",
      description =
          "Do not read them with the options of the office's loads and sources, such as --dates.")
  boolean asWritten;

  @Override
  public void execute(Terminal terminal, ClusterClient client)
      throws IOException, InterruptedException {
    if (Files.isRegularFile(file)) {
      check(file, terminal, client);
      return;
    } else if (Files.isDirectory(file)) {
      throw new NearjoinException(ErrorCode.BAD_INPUT, file + " is a folder. Name a file.");
    }
    // A pipe can be read only once. The copy is for its owner's eyes alone.
    Path copy = Files.createTempFile("nearjoin-check", ".jsonl");
    copy.toFile().deleteOnExit();
    try (InputStream in = file.toString().equals("-") ? terminal.in() : Files.newInputStream(file);
        OutputStream out = Files.newOutputStream(copy)) {
      in.transferTo(out);
      check(copy, terminal, client);
    } finally {
      Files.delete(copy);
    }
  }

  private void check(Path path, Terminal terminal, ClusterClient client)
      throws IOException, InterruptedException {
    UnsavedRecords records = new UnsavedRecords(file.toString(), path, encoding);
    OfficeClient home = client.office(office);
    PairFormat table = terminal.outIsFile() && !raw ? PairFormat.GUARDED : PairFormat.CSV;
    CheckOutput output = new CheckOutput(terminal, json.wanted ? PairFormat.JSONL : table);
    records.forEachBatch(lines -> output.add(home.check(lines, asWritten)));
    exitWith(output.finish());
  }
}
