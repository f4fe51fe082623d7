package nearjoin.cli;

import com.github.luben.zstd.ZstdInputStreamNoFinalizer;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.Locale;
import nearjoin.client.ClusterClient;
import nearjoin.client.Target;
import nearjoin.results.query.PairFormat;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Copies a run's pairs to standard output, as the node streams them. */
@Command(name = "pairs", description = "Stream the pairs of the latest complete run.")
final class PairsCommand extends Subcommand {

  @Mixin ClusterOptions cluster;
  @Mixin RunOption run;
  @ArgGroup Only only = new Only();

  @Option(
      names = "--format",
      paramLabel = "FORMAT",
      description =
          "csv (the default), jsonl, or spreadsheet: CSV in which no id can become a formula.")
  PairFormat format = PairFormat.CSV;

  @Option(names = "--json", description = "The same as --format jsonl.")
  boolean json;

  static final class Only {
    @Option(names = "--new", description = "Only the pairs that the run before did not have.")
    boolean gained;

    @Option(names = "--gone", description = "The pairs of the run before that this one lacks.")
    boolean lost;
  }

  @Override
  void execute(Terminal terminal) throws IOException, InterruptedException {
    Target target =
        run.target("pairs")
            .with("compression", "zstd")
            .with("format", (json ? PairFormat.JSONL : format).name().toLowerCase(Locale.ROOT))
            .with("only", only.gained ? "new" : only.lost ? "gone" : null);
    try (ClusterClient client = cluster.client();
        InputStream pairs = new ZstdInputStreamNoFinalizer(client.voters().stream(target))) {
      OutputStream out = terminal.out();
      byte[] buffer = new byte[Terminal.WRITE_BYTES];
      for (int length; (length = pairs.readNBytes(buffer, 0, buffer.length)) > 0; ) {
        out.write(buffer, 0, length);
      }
    }
  }
}
