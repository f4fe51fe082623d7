package nearjoin.join.signatures.office;

import com.carrotsearch.hppc.LongArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import nearjoin.join.shared.TokenisingScan;
import nearjoin.join.signatures.coding.BatchCode;
import nearjoin.join.signatures.messages.Batch;
import nearjoin.join.signatures.plan.MovedWords;
import nearjoin.join.signatures.plan.Plan;
import nearjoin.join.signatures.plan.Signer;
import nearjoin.join.signatures.runtime.ManifestFolder;
import nearjoin.join.signatures.signature.SignatureList;
import nearjoin.records.store.Version;
import nearjoin.records.tokens.TokenSet;
import nearjoin.records.tokens.Tokeniser;

/** Adds one run's batches to some chains, and its records' words to the index. */
final class BatchWriter {
  /** Signatures wait in a sixteenth of the heap. A larger batch would gain little from sorting. */
  private static final long MOST_WAITING_RANKS =
      Math.min(Runtime.getRuntime().maxMemory() / 32, 6_000_000);

  /** However short, a signature takes about 80 bytes while its batch is coded. */
  private static final long MOST_WAITING_ROWS = Runtime.getRuntime().maxMemory() / 1024;

  private record Signed(long sequence, long cells, int size, char[] ranks, int[] words) {}

  /** What one thread signs with. */
  private record Tools(Signer signer, SignatureList signature) {}

  private record Waiting(SignatureList signatures, LongArrayList names) {
    int ranks() {
      return signatures.start(signatures.count());
    }
  }

  private final Plan plan;
  private final MovedWords order;
  private final WordIndex index;
  private final ManifestFolder files;
  private final Map<Integer, Chain> chains;
  private final GrowingChains growing;
  private final Map<Integer, Waiting> waiting = new TreeMap<>();
  private final long cells;
  private final long run;
  private long waitingRanks;
  private long waitingRows;
  private long births;

  /** The chains are by cell, and are replaced in that map as they grow. */
  BatchWriter(
      Plan plan,
      MovedWords order,
      ManifestFolder files,
      Map<Integer, Chain> chains,
      GrowingChains growing,
      WordIndex index,
      long run) {
    this.order = order;
    this.index = index;
    this.plan = plan;
    this.files = files;
    this.chains = chains;
    this.growing = growing;
    this.run = run;
    cells = chains.keySet().stream().mapToLong(cell -> 1L << cell).sum();
  }

  void addDeaths(long[] names) {
    chains.replaceAll(
        (_, chain) -> {
          long[] places = chain.places().placesOf(names, files);
          return places.length == 0
              ? chain
              : chain.with(new Batch(run, order.digest(), places, new byte[0]), new long[0], files);
        });
  }

  /**
   * Returns how many versions it read, those without tokens included.
   *
   * @param mostRows of one batch
   */
  long addBirths(Consumer<Consumer<Version>> versions, Aliases.Cursor aliases, long mostRows) {
    Map<Tokeniser, Tools> tools = new ConcurrentHashMap<>();
    new TokenisingScan<>(
            plan.settings(),
            (version, tokeniser) -> {
              Tools own =
                  tools.computeIfAbsent(
                      tokeniser, _ -> new Tools(plan.signer(order), new SignatureList()));
              return sign(version.sequence(), tokeniser.lend(version.fields()), own);
            },
            signed -> add(signed, aliases.nameOf(signed.sequence()), mostRows))
        .over(versions);
    List.copyOf(waiting.keySet()).forEach(this::flush);
    return births;
  }

  private Signed sign(long sequence, TokenSet tokens, Tools tools) {
    Signer signer = tools.signer();
    SignatureList signature = tools.signature();
    long homes = tokens.size() == 0 ? 0 : signer.cellsOf(tokens) & cells;
    signature.clear();
    if (homes != 0) {
      signer.sign(tokens, 0, signature);
    }
    char[] ranks = Arrays.copyOf(signature.ranks(), signature.start(signature.count()));
    return new Signed(sequence, homes, tokens.size(), ranks, signer.movableWords(tokens));
  }

  private void add(Signed signed, long name, long mostRows) {
    births++;
    index.add(name, signed.words());
    for (long left = signed.cells(); left != 0; left &= left - 1) {
      Waiting batch =
          waiting.computeIfAbsent(
              Long.numberOfTrailingZeros(left),
              _ -> new Waiting(new SignatureList(), new LongArrayList()));
      batch.signatures().add(signed.size(), signed.ranks(), 0, signed.ranks().length);
      batch.names().add(name);
      waitingRanks += signed.ranks().length;
      waitingRows++;
      if (batch.names().size() >= mostRows) {
        flush(Long.numberOfTrailingZeros(left));
      }
    }
    if (waitingRanks >= MOST_WAITING_RANKS || waitingRows >= MOST_WAITING_ROWS) {
      flush(
          Collections.max(waiting.entrySet(), Comparator.comparingInt(it -> it.getValue().ranks()))
              .getKey());
    }
  }

  private void flush(int cell) {
    Waiting batch = Objects.requireNonNull(waiting.remove(cell));
    waitingRanks -= batch.ranks();
    waitingRows -= batch.names().size();
    BatchCode.Encoded encoded = BatchCode.encode(plan, batch.signatures());
    long[] names = Arrays.stream(encoded.order()).mapToLong(batch.names()::get).toArray();
    Chain longer =
        Objects.requireNonNull(chains.get(cell))
            .with(new Batch(run, order.digest(), new long[0], encoded.bytes()), names, files);
    chains.put(cell, longer);
    growing.put(cell, longer);
  }
}
