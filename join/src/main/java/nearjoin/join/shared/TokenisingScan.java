package nearjoin.join.shared;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ForkJoinTask;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import nearjoin.records.store.Snapshot;
import nearjoin.records.store.Version;
import nearjoin.records.tokens.MatchSettings;
import nearjoin.records.tokens.Tokeniser;

/** Reads versions on one thread, works on batches of them on all cores, and delivers in order. */
public final class TokenisingScan<T> {
  /** Small, so that the batches in flight die young even in a heap of 64 MB. */
  private static final int BATCH_BYTES = 1 << 15;

  private static final int BATCHES_IN_FLIGHT = 2 * Runtime.getRuntime().availableProcessors();

  private final MatchSettings settings;
  private final BiFunction<Version, Tokeniser, T> work;
  private final Consumer<T> consumer;
  private final Deque<ForkJoinTask<List<T>>> inFlight = new ArrayDeque<>();
  private final List<Version> batch = new ArrayList<>();

  /** They are kept, since each is faster once it has met the common words. */
  private final Queue<Tokeniser> idle = new ConcurrentLinkedQueue<>();

  private int batchBytes;

  public TokenisingScan(
      MatchSettings settings, BiFunction<Version, Tokeniser, T> work, Consumer<T> consumer) {
    this.settings = settings;
    this.work = work;
    this.consumer = consumer;
  }

  public void over(Snapshot snapshot, long afterSequence, LongPredicate wanted) {
    over(versions -> snapshot.scanAfter(afterSequence, wanted, versions));
  }

  /** The source passes each of its versions to the consumer that it is given. */
  public void over(Consumer<Consumer<Version>> source) {
    source.accept(this::add);
    startBatch();
    deliverAllBut(0);
  }

  private void add(Version version) {
    batch.add(version);
    batchBytes += version.fields().length;
    if (batchBytes >= BATCH_BYTES) {
      startBatch();
      deliverAllBut(BATCHES_IN_FLIGHT);
    }
  }

  private void startBatch() {
    List<Version> versions = List.copyOf(batch);
    batch.clear();
    batchBytes = 0;
    inFlight.add(ForkJoinTask.adapt(() -> workOn(versions)).fork());
  }

  private List<T> workOn(List<Version> versions) {
    Tokeniser tokeniser = Objects.requireNonNullElseGet(idle.poll(), () -> new Tokeniser(settings));
    List<T> results = versions.stream().map(version -> work.apply(version, tokeniser)).toList();
    idle.add(tokeniser);
    return results;
  }

  private void deliverAllBut(int batches) {
    while (inFlight.size() > batches) {
      inFlight.remove().join().forEach(consumer);
    }
  }
}
