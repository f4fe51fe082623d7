package nearjoin.join.signatures.office;

import com.carrotsearch.hppc.LongArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentLinkedQueue;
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

/** Adds one run's batches to some chains, and its records' words to the index. */
final class BatchWriter {
  /** Signatures wait in a sixteenth of the heap. A larger batch would gain little from sorting. */
  private static final long MOST_WAITING_RANKS =
      Math.min(Runtime.getRuntime().maxMemory() / 32, 6_000_000);

  private record Signed(long sequence, long cells, SignatureList signatures, int[] words) {}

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
  private final Map<Integer, Waiting> waiting = new TreeMap<>();
  private final long cells;
  private final long run;
  private long waitingRanks;
  private long births;

  /** The chains are by cell, and are replaced in that map as they grow. */
  BatchWriter(
      Plan plan,
      MovedWords order,
      ManifestFolder files,
      Map<Integer, Chain> chains,
      WordIndex index,
      long run) {
    this.order = order;
    this.index = index;
    this.plan = plan;
    this.files = files;
    this.chains = chains;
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
  long addBirths(Consumer<Consumer<Version>> versions, Aliases aliases, long mostRows) {
    Queue<Signer> signers = new ConcurrentLinkedQueue<>();
    new TokenisingScan<>(
            plan.settings(),
            (version, tokeniser) -> {
              Signer signer =
                  Objects.requireNonNullElseGet(signers.poll(), () -> plan.signer(order));
              Signed signed =
                  sign(version.sequence(), tokeniser.tokenise(version.fields()), signer);
              signers.add(signer);
              return signed;
            },
            signed -> add(signed, aliases.nameOf(signed.sequence()), mostRows))
        .over(versions);
    List.copyOf(waiting.keySet()).forEach(this::flush);
    return births;
  }

  private Signed sign(long sequence, TokenSet tokens, Signer signer) {
    long homes = tokens.size() == 0 ? 0 : signer.cellsOf(tokens) & cells;
    SignatureList signatures = new SignatureList();
    for (int copies = Long.bitCount(homes); copies > 0; copies--) {
      signer.sign(tokens, 0, signatures);
    }
    return new Signed(sequence, homes, signatures, signer.movableWords(tokens));
  }

  private void add(Signed signed, long name, long mostRows) {
    births++;
    index.add(name, signed.words());
    int next = 0;
    for (long left = signed.cells(); left != 0; left &= left - 1, next++) {
      Waiting batch =
          waiting.computeIfAbsent(
              Long.numberOfTrailingZeros(left),
              _ -> new Waiting(new SignatureList(), new LongArrayList()));
      batch.signatures().add(signed.signatures(), next);
      batch.names().add(name);
      waitingRanks += signed.signatures().length(next);
      if (batch.names().size() >= mostRows) {
        flush(Long.numberOfTrailingZeros(left));
      }
    }
    if (waitingRanks >= MOST_WAITING_RANKS) {
      flush(
          Collections.max(waiting.entrySet(), Comparator.comparingInt(it -> it.getValue().ranks()))
              .getKey());
    }
  }

  private void flush(int cell) {
    Waiting batch = Objects.requireNonNull(waiting.remove(cell));
    waitingRanks -= batch.ranks();
    BatchCode.Encoded encoded = BatchCode.encode(plan, batch.signatures());
    long[] names = Arrays.stream(encoded.order()).mapToLong(batch.names()::get).toArray();
    chains.computeIfPresent(
        cell,
        (_, chain) ->
            chain.with(new Batch(run, order.digest(), new long[0], encoded.bytes()), names, files));
  }
}
