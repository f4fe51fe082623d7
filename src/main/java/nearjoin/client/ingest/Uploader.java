package nearjoin.client.ingest;

import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.LongConsumer;
import nearjoin.client.OfficeClient;
import nearjoin.client.OfficeClient.Saved;
import nearjoin.client.ingest.rows.ChangeSink;
import nearjoin.common.error.NearjoinException;
import nearjoin.records.tokens.ValidRecord;

/**
 * Sends changes to one office in batches. The next batch is gathered while one is under way, but
 * never sent beside it, so changes apply in order and what is acknowledged is always a prefix.
 */
public final class Uploader implements ChangeSink, AutoCloseable {
  /** Batches double from here, so that progress or a refusal shows early. */
  private static final int FIRST_BATCH_BYTES = 256 << 10;

  private static final int MAX_BATCH_BYTES = 4 << 20;
  private static final int BATCH_DELETIONS = 4_000;

  /**
   * What the office has acknowledged.
   *
   * @param written how many of the records were new or different
   * @param deleted how many of the deletions found a record
   */
  public record Totals(long records, long written, long deletions, long deleted) {
    public static final Totals NOTHING = new Totals(0, 0, 0, 0);

    public Totals plus(Totals more) {
      return new Totals(
          records + more.records,
          written + more.written,
          deletions + more.deletions,
          deleted + more.deleted);
    }
  }

  private final OfficeClient office;
  private final LongConsumer onAcknowledged;
  private final ExecutorService sender = Executors.newVirtualThreadPerTaskExecutor();
  private final ByteArrayOutputStream records = new ByteArrayOutputStream();
  private final List<String> deletions = new ArrayList<>();
  private Future<?> underWay = CompletableFuture.completedFuture(Totals.NOTHING);
  private int batchBytes = FIRST_BATCH_BYTES;
  private volatile Totals acknowledged = Totals.NOTHING;

  /** Tells {@code onAcknowledged} how many changes each batch held. */
  public Uploader(OfficeClient office, LongConsumer onAcknowledged) {
    this.office = office;
    this.onAcknowledged = onAcknowledged;
  }

  @Override
  public void put(ValidRecord record) throws InterruptedException {
    putJson(record.toJson());
  }

  /** Takes what {@link ValidRecord#toJson} gave. */
  public void putJson(byte[] json) throws InterruptedException {
    sendDeletions();
    records.writeBytes(json);
    records.write('\n');
    if (records.size() >= batchBytes) {
      sendRecords();
      batchBytes = Math.min(2 * batchBytes, MAX_BATCH_BYTES);
    }
  }

  @Override
  public void delete(String id) throws InterruptedException {
    sendRecords();
    deletions.add(id);
    if (deletions.size() == BATCH_DELETIONS) {
      sendDeletions();
    }
  }

  /** Returns once every change is acknowledged. */
  public void finish() throws InterruptedException {
    sendRecords();
    sendDeletions();
    awaitBatch();
  }

  public Totals acknowledged() {
    return acknowledged;
  }

  /** Drops what is unsent, and abandons a batch that is under way. */
  @Override
  public void close() {
    sender.shutdownNow();
    sender.close();
  }

  private void sendRecords() throws InterruptedException {
    if (records.size() > 0) {
      byte[] batch = records.toByteArray();
      records.reset();
      send(
          () -> {
            Saved saved = office.write(batch);
            return new Totals(saved.lines(), saved.changed(), 0, 0);
          });
    }
  }

  private void sendDeletions() throws InterruptedException {
    if (!deletions.isEmpty()) {
      List<String> batch = List.copyOf(deletions);
      deletions.clear();
      send(
          () -> {
            Saved saved = office.delete(batch);
            return new Totals(0, 0, saved.lines(), saved.changed());
          });
    }
  }

  private void send(Callable<Totals> request) throws InterruptedException {
    awaitBatch();
    Totals before = acknowledged;
    underWay =
        sender.submit(
            () -> {
              Totals batch = request.call();
              acknowledged = before.plus(batch);
              onAcknowledged.accept(batch.records + batch.deletions);
              return batch;
            });
  }

  private void awaitBatch() throws InterruptedException {
    try {
      underWay.get();
    } catch (ExecutionException e) {
      throw e.getCause() instanceof NearjoinException refusal
          ? refusal
          : new IllegalStateException(e);
    }
  }
}
