package nearjoin.client;

import com.fasterxml.jackson.databind.JsonNode;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import nearjoin.client.OfficeClient.Bulk;
import nearjoin.client.OfficeClient.Saved;
import nearjoin.common.error.NearjoinException;
import org.jspecify.annotations.Nullable;

/**
 * Pipelines bulk writes to one office. They are applied and acknowledged in order. For one thread.
 *
 * <p>A batch that is sent early names the fencing token of the one before, and the office saves it
 * only after all of that one. It gets one try. If a batch has to be sent under another token, so
 * are all behind it, each in its turn, since it may have overwritten them.
 */
public final class WriteSeries implements AutoCloseable {
  /** Batches of 4 MB then keep an office busy while it waits 50 ms for its witnesses. */
  private static final int MOST_UNDER_WAY = 8;

  /** On a slower link, batches would only take bandwidth from each other. */
  private static final Duration QUICK = Duration.ofSeconds(1);

  /** An office of an older release, or a strict proxy, would waste every early upload. */
  private static final int ALONE_AFTER_A_FAILURE = 32;

  /** For the early batches of all series together, in bytes. */
  private static final Semaphore HEAP =
      new Semaphore(Math.clamp(Runtime.getRuntime().maxMemory() / 8, 0, Integer.MAX_VALUE));

  private final OfficeClient office;
  private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
  private final Deque<Sent> underWay = new ArrayDeque<>();

  /** How many batches must be saved quickly before the next is sent early. */
  private volatile int toGoAlone = 1;

  private volatile boolean repeated;

  /** {@code underToken} ends with the batch's acknowledgement, and says if the token saved it. */
  private record Sent(Future<String> token, Future<Boolean> underToken) {}

  public WriteSeries(OfficeClient office) {
    this.office = office.onRetry(() -> repeated = true);
  }

  /** Like {@link OfficeClient#write}, but it returns once the batch is under way. */
  public void write(byte[] jsonLines, Consumer<Saved> onSaved) throws InterruptedException {
    send(office.records(jsonLines), onSaved);
  }

  public void delete(List<String> ids, Consumer<Saved> onSaved) throws InterruptedException {
    send(office.deletions(ids), onSaved);
  }

  /** Returns once every batch is acknowledged. */
  public void finish() throws InterruptedException {
    while (!underWay.isEmpty()) {
      awaitOldest();
    }
  }

  /** Whether a batch may have been saved twice. Only the second answer then counts its changes. */
  public boolean hasRepeated() {
    return repeated;
  }

  /** Abandons the batches that are under way. */
  @Override
  public void close() {
    threads.shutdownNow();
    threads.close();
  }

  private void send(Bulk batch, Consumer<Saved> onSaved) throws InterruptedException {
    while (!underWay.isEmpty() && !mayGoEarly(batch)) {
      awaitOldest();
    }
    Sent before = underWay.peekLast();
    CompletableFuture<String> token = new CompletableFuture<>();
    Future<Boolean> outcome =
        threads.submit(
            () -> {
              try {
                return save(batch, token, before, onSaved);
              } finally {
                HEAP.release(before == null ? 0 : batch.lines().length);
              }
            });
    underWay.add(new Sent(token, outcome));
  }

  /** Takes the heap for it if so. */
  private boolean mayGoEarly(Bulk batch) {
    return toGoAlone == 0
        && underWay.size() < MOST_UNDER_WAY
        && !underWay.getFirst().underToken.isDone()
        && HEAP.tryAcquire(batch.lines().length);
  }

  private boolean save(
      Bulk batch, CompletableFuture<String> token, @Nullable Sent before, Consumer<Saved> onSaved)
      throws InterruptedException {
    long startNanos = System.nanoTime();
    Optional<JsonNode> answer =
        before == null ? office.tryWhole(batch, token::complete) : sendEarly(batch, token, before);
    if (answer.isEmpty()) {
      repeated = true;
    }
    onSaved.accept(answer.isPresent() ? office.accept(answer.get()) : office.send(batch));
    boolean quick = System.nanoTime() - startNanos < QUICK.toNanos();
    int left = toGoAlone - 1;
    toGoAlone = answer.isEmpty() ? ALONE_AFTER_A_FAILURE : Math.max(left, quick ? 0 : 1);
    return answer.isPresent();
  }

  /** Returns once the batch before is acknowledged. Empty if this one has to be sent again. */
  private Optional<JsonNode> sendEarly(Bulk batch, CompletableFuture<String> token, Sent before)
      throws InterruptedException {
    Future<JsonNode> early =
        threads.submit(() -> office.sendBehind(before.token.get(), batch, token::complete));
    try {
      return await(before.underToken) ? Optional.of(early.get()) : Optional.empty();
    } catch (ExecutionException shownByTheNextTry) {
      return Optional.empty();
    } finally {
      early.cancel(true);
    }
  }

  /** One that has failed stays, so that nothing is ever sent behind it. */
  private void awaitOldest() throws InterruptedException {
    var _ = await(underWay.getFirst().underToken);
    underWay.removeFirst();
  }

  private static boolean await(Future<Boolean> outcome) throws InterruptedException {
    try {
      return outcome.get();
    } catch (ExecutionException e) {
      throw e.getCause() instanceof NearjoinException refusal
          ? refusal
          : new IllegalStateException(e);
    }
  }
}
