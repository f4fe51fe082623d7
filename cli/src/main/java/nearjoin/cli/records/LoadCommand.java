package nearjoin.cli.records;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import nearjoin.cli.command.ClusterOptions;
import nearjoin.cli.command.ExitCode;
import nearjoin.cli.command.JsonOption;
import nearjoin.cli.command.Subcommand;
import nearjoin.cli.text.Terminal;
import nearjoin.cli.text.Ticker;
import nearjoin.cli.text.Units;
import nearjoin.client.ClusterClient;
import nearjoin.client.ingest.Loader;
import nearjoin.client.ingest.OfficeLoad;
import nearjoin.client.ingest.RecordFolder;
import nearjoin.client.ingest.Uploader.Totals;
import nearjoin.common.error.ErrorCode;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Sends a folder's files to their offices, and says what was saved. */
@Command(
    name = "load",
    description = "Write JSON, CSV, Excel or Parquet files to their offices.",
    footer =
        """

        Files. In a folder, an office has at most one file of records: .csv, .tsv, .jsonl,
        .ndjson, .json or .geojson, each also with .gz, or .xlsx, .xlsm or .parquet. Its
        .deletes file is applied last. A workbook or Parquet file is skipped if its office also
        has a text file. A .json file with no "id" near its start is taken for a manifest, so
        load it by itself. In a list of names, write \\, for a comma within one.

        CSV. The header is the first row that names the id column, unless --header-line
        names it. Every row must have as many cells as the header. A cell is text without the
        spaces around it, and an empty cell gives no field. A nameless column becomes "column
        3", and a repeated one "owner (2)". With --escapes and tabs, quotes are text unless
        --quotes says otherwise.

        JSON. A file holds records one after another, an array of them, or GeoJSON or Esri
        features. A feature gives a record of its geometry and properties. If it has two ids,
        choose --id-column feature.id or properties.id. Name a nested field by its path, as in
        --exclude owners.phone. --id-column _id reads MongoDB's object ids. A record's own id
        stays as written; other ids, and those under --id-prefix, lose the spaces around them.

        Workbooks and Parquet. Dates and times are saved as 2019-04-03 10:15:00, in UTC if they
        have a zone. Numbers keep all their digits, or 15 in a workbook's fractions, and lose
        currency signs and grouping. The formats 0.00, 0%%, 00000 and "P-"000 give 1250.50, 7%%,
        06520 and P-007, and never round. Parquet's lists, structures and maps become nested
        JSON, a data frame's duration a bare number, and null and NaN no field. Leave out bytes,
        intervals, periods and variants with --exclude. Parquet may use Snappy, gzip, zstd or
        LZ4. A workbook may expand to 4 GiB, and a sheet may span 250 million cells. Its distinct
        strings, or a Parquet file's largest compressed row group with a few pages unpacked, must
        fit half the heap.

        Spellings. These options change whole cells, at any depth. Only --strip-zeros changes an
        id. --dates reads real days from 1500 to 2199, also within text. A few bad dates stay as
        written and are named, but many are refused.\
        """)
public final class LoadCommand extends Subcommand {
  @Parameters(
      paramLabel = "PATH",
      description =
          "A folder of OFFICE.jsonl, .csv, .xlsx, .parquet and .deletes (one id a line), or one file under any name.")
  Path path;

  @Option(
      names = "--office",
      paramLabel = "OFFICE",
      description = "Whose the one file is, if it is not named after its office.")
  @Nullable String office;

  @Option(
      names = "--force",
      description = "Load even if that undoes later changes, or overwrites another table.")
  boolean force;

  @Option(
      names = "--new-files",
      description = "Say that these files were never loaded before, in any form.")
  boolean newFiles;

  @Mixin ClusterOptions cluster;
  @Mixin FileOptionsMixin files;
  @Mixin JsonOption json;

  private record Report(
      boolean complete,
      Totals saved,
      double seconds,
      List<OfficeLoad> offices,
      List<String> notes) {}

  @Override
  public void execute(Terminal terminal) throws IOException, InterruptedException {
    long start = System.nanoTime();
    List<String> notes = new ArrayList<>();
    List<OfficeLoad> loads = load(find(), notes, terminal);
    loads.forEach(load -> load.messages().forEach(terminal::progress));
    notes.forEach(terminal::progress);

    List<ErrorCode> errors =
        loads.stream().map(OfficeLoad::error).filter(Objects::nonNull).toList();
    Totals saved = loads.stream().map(OfficeLoad::saved).reduce(Totals.NOTHING, Totals::plus);
    Report report =
        new Report(errors.isEmpty(), saved, (System.nanoTime() - start) / 1e9, loads, notes);
    json.print(terminal, report, () -> terminal.line(summary(report, errors.size())));
    if (!errors.isEmpty()) {
      exitWith(ExitCode.of(errors.getFirst()));
    }
  }

  private RecordFolder find() throws IOException {
    if (office == null && Files.isDirectory(path)) {
      return RecordFolder.scan(path);
    }
    if (Files.notExists(path)) {
      throw new NoSuchFileException(path.toString());
    }
    return RecordFolder.ofFile(path, office);
  }

  private List<OfficeLoad> load(RecordFolder all, List<String> notes, Terminal terminal)
      throws IOException, InterruptedException {
    try (ClusterClient client = cluster.client()) {
      RecordFolder found = all.isMixed() ? all.withBinaryFilesOnlyOf(client.knownOffices()) : all;
      found.others().forEach(file -> terminal.progress(file + " is no office's file; skipped."));
      Loader loader = new Loader(client, files.options(), mode());
      try (var _ = new Ticker(terminal, () -> progress(loader))) {
        List<OfficeLoad> loads = loader.load(found);
        notes.addAll(loader.notes());
        return loads;
      }
    }
  }

  private Loader.Mode mode() {
    if (force) {
      return Loader.Mode.FORCED;
    }
    return newFiles ? Loader.Mode.NEW_FILES : Loader.Mode.GUARDED;
  }

  private static String progress(Loader loader) {
    return "Loading: %s checked, %s saved"
        .formatted(Units.count(loader.checked()), Units.count(loader.saved()));
  }

  private static String summary(Report report, int failed) {
    int offices = report.offices().size();
    return "%s: %s (%s new or changed) and %s saved in %s."
        .formatted(
            failed == 0
                ? "Loaded " + Units.count(offices, "office")
                : "INCOMPLETE, " + failed + " of " + offices + " offices failed",
            Units.count(report.saved().records(), "record"),
            Units.count(report.saved().written()),
            Units.count(report.saved().deletions(), "deletion"),
            Units.seconds(report.seconds()));
  }
}
