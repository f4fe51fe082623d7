package nearjoin.lab.oracle;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.github.luben.zstd.ZstdInputStreamNoFinalizer;
import java.io.BufferedInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.function.Supplier;
import nearjoin.client.ClusterClient;
import nearjoin.client.Target;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.records.tokens.Rule;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVParser;
import org.apache.commons.csv.CSVRecord;

/**
 * A run's pairs as any reader gets them: streamed as CSV, with every block expanded. Nothing that
 * the cluster says about its own result is trusted.
 */
public final class PublishedPairs implements PairSource {
  private static final String HEADER = "office_a,id_a,office_b,id_b,overlap,union,jaccard";
  private static final int CELLS = 7;
  private static final int CHUNK_BYTES = 1 << 18;
  private static final long PAIRS_PER_MESSAGE = 100_000_000;

  interface Opener {
    InputStream open() throws IOException, InterruptedException;
  }

  private final Opener opener;
  private final Consumer<String> progress;
  private final byte[] buffer = new byte[CHUNK_BYTES];
  private final AtomicLong pairsRead = new AtomicLong();

  PublishedPairs(Opener opener, Consumer<String> progress) {
    this.opener = opener;
    this.progress = progress;
  }

  public static PublishedPairs of(ClusterClient client, long run, Consumer<String> progress) {
    return of(client, Target.of("pairs").with("run", run), progress);
  }

  /** The pairs that a request for {@code pairs} selects. */
  public static PublishedPairs of(
      ClusterClient client, Target selection, Consumer<String> progress) {
    return new PublishedPairs(
        () ->
            new ZstdInputStreamNoFinalizer(
                client.voters().stream(selection.with("compression", "zstd"))),
        progress);
  }

  @Override
  public PairTally tally() throws IOException, InterruptedException {
    return tally(_ -> true);
  }

  public PairTally tally(Predicate<Pair> wanted) throws IOException, InterruptedException {
    var tallies = new PerThread<>(PairTally::new);
    read(
        () -> {
          PairTally tally = tallies.get();
          return pair -> {
            if (wanted.test(pair)) {
              tally.add(pair.hash());
            }
          };
        });
    return PairTally.sum(tallies.all());
  }

  @Override
  public List<Pair> select(LongPredicate wanted) throws IOException, InterruptedException {
    var pairs = new ConcurrentLinkedQueue<Pair>();
    read(
        () ->
            pair -> {
              if (wanted.test(pair.hash())) {
                pairs.add(pair);
              }
            });
    return List.copyOf(pairs);
  }

  /** The consumer is called on many threads. */
  void forEach(Consumer<Pair> consumer) throws IOException, InterruptedException {
    read(() -> consumer);
  }

  /** The cores take turns to read a chunk, and parse side by side. */
  private void read(Supplier<Consumer<Pair>> consumers) throws IOException, InterruptedException {
    try (var in = new BufferedInputStream(opener.open())) {
      String header = new String(in.readNBytes(HEADER.length() + 1), UTF_8);
      boolean withRule =
          header.equals(HEADER + ",")
              && new String(in.readNBytes("rule\n".length()), UTF_8).equals("rule\n");
      if (!withRule && !header.equals(HEADER + "\n")) {
        throw malformed("do not start with the header " + HEADER);
      }
      Cores.forEach(Cores.count(), _ -> drain(in, withRule ? CELLS + 1 : CELLS, consumers.get()));
    }
  }

  private void drain(InputStream in, int cells, Consumer<Pair> consumer) {
    try {
      var chunk = new ByteArrayOutputStream();
      while (readChunk(in, chunk)) {
        try (CSVParser rows = CSVParser.parse(chunk.toString(UTF_8), CSVFormat.RFC4180)) {
          rows.forEach(row -> consumer.accept(pairOf(row, cells)));
          countRead(rows.getRecordNumber());
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void countRead(long pairs) {
    long total = pairsRead.addAndGet(pairs);
    if (total % PAIRS_PER_MESSAGE < pairs) {
      progress.accept("Read " + total / 1_000_000 + " million pairs.");
    }
  }

  /** Whole rows, since neither an id nor an office's name can hold a line break. */
  private synchronized boolean readChunk(InputStream in, ByteArrayOutputStream chunk)
      throws IOException {
    chunk.reset();
    chunk.write(buffer, 0, in.readNBytes(buffer, 0, CHUNK_BYTES));
    for (int next = in.read(); next >= 0; next = next == '\n' ? -1 : in.read()) {
      chunk.write(next);
    }
    return chunk.size() > 0;
  }

  private static Pair pairOf(CSVRecord row, int cells) {
    if (row.size() != cells || row.get(0).compareTo(row.get(2)) >= 0) {
      throw malformed(
          "have a row without "
              + cells
              + " cells, or with its offices out of order: "
              + row.toList());
    }
    return new Pair(
        row.get(0),
        row.get(1),
        row.get(2),
        row.get(3),
        count(row, 4),
        count(row, 5),
        cells == CELLS ? Rule.NONE : row.get(CELLS));
  }

  private static int count(CSVRecord row, int cell) {
    try {
      return Integer.parseInt(row.get(cell));
    } catch (NumberFormatException e) {
      throw malformed("have a row whose overlap or union is no whole number: " + row.toList());
    }
  }

  private static NearjoinException malformed(String fault) {
    return new NearjoinException(ErrorCode.DAMAGED, "The published pairs " + fault + ".");
  }
}
