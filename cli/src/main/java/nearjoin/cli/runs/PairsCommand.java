package nearjoin.cli.runs;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.github.luben.zstd.ZstdInputStreamNoFinalizer;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.Locale;
import java.util.Objects;
import nearjoin.cli.command.ClusterOptions;
import nearjoin.cli.command.NativeCode;
import nearjoin.cli.command.Subcommand;
import nearjoin.cli.text.Terminal;
import nearjoin.client.ClusterClient;
import nearjoin.client.Target;
import nearjoin.results.query.PairFormat;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Copies a run's pairs to standard output, as the node streams them. */
@Command(
    name = "pairs",
    description = "Stream the pairs of the latest complete run.",
    footer =
        """

        office_a comes before office_b, bytewise. overlap and union are exact counts of tokens,
        and jaccard is their quotient to four decimals, with ties rounded to even. For --new and
        --gone, a pair is its offices and ids, so a corrected record that still matches makes no
        difference. Gone pairs are scored and filtered as they were.

        guarded puts an apostrophe before an id that a spreadsheet would run as a formula, also
        after a separator or space: 7;=1+1 becomes '7;'=1+1. spreadsheet does the same, and
        quotes all text.\
        """)
public final class PairsCommand extends Subcommand {

  @Mixin ClusterOptions cluster;
  @Mixin RunOption run;
  @ArgGroup Only only = new Only();

  @Mixin SelectionOptions selection;

  @Option(
      names = "--format",
      paramLabel = "FORMAT",
      description =
          "csv or jsonl, with exact ids; guarded or spreadsheet, in which no id can be a formula."
              + " Default: csv, but guarded if the output is a file.")
  @Nullable PairFormat format;

  @Option(names = "--json", description = "The same as --format jsonl.")
  boolean json;

  static final class Only {
    @Option(names = "--new", description = "Only the pairs that the night before did not have.")
    boolean gained;

    @Option(
        names = "--gone",
        description = "The pairs of the night before that this one lacks. `export gone` says why.")
    boolean lost;
  }

  @Override
  public void execute(Terminal terminal) throws IOException, InterruptedException {
    NativeCode.prepare();
    // A pipe is read by a program, which needs exact ids. A file may be opened in a spreadsheet.
    boolean guarding = !json && format == null && terminal.outIsFile();
    PairFormat chosen =
        json
            ? PairFormat.JSONL
            : Objects.requireNonNullElse(format, guarding ? PairFormat.GUARDED : PairFormat.CSV);
    try (ClusterClient client = cluster.client()) {
      Target target =
          selection
              .addTo(run.target("pairs", client, terminal))
              .with("compression", "zstd")
              .with("format", chosen.name().toLowerCase(Locale.ROOT))
              .with("only", only.gained ? "new" : only.lost ? "gone" : null);
      try (InputStream pairs = new ZstdInputStreamNoFinalizer(client.voters().stream(target))) {
        copy(pairs, terminal, guarding);
      }
    }
  }

  /** With {@code watch}, it says so at the first guarded id, which begins with {@code "'}. */
  private static void copy(InputStream pairs, Terminal terminal, boolean watch) throws IOException {
    OutputStream out = terminal.out();
    // The first byte repeats the last one before, since the two may come in different reads.
    byte[] buffer = new byte[1 + Terminal.WRITE_BYTES];
    for (int length; (length = pairs.readNBytes(buffer, 1, Terminal.WRITE_BYTES)) > 0; ) {
      out.write(buffer, 1, length);
      if (watch && new String(buffer, 0, 1 + length, ISO_8859_1).contains("\"'")) {
        terminal.progress(
            "An apostrophe precedes each id that a spreadsheet would run as a formula. For exact ids, add --format csv.");
        watch = false;
      }
      buffer[0] = buffer[length];
    }
  }
}
