package nearjoin.client.ingest;

import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.LongConsumer;
import nearjoin.client.OfficeClient;
import nearjoin.client.WriteSeries;
import nearjoin.records.rows.ChangeSink;
import nearjoin.records.tokens.ValidRecord;

/**
 * Sends changes to one office in batches. They apply in order, and what is acknowledged is always a
 * prefix.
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

  private final WriteSeries series;
  private final LongConsumer onAcknowledged;
  private final ByteArrayOutputStream records = new ByteArrayOutputStream();
  private final List<String> deletions = new ArrayList<>();
  private int batchBytes = FIRST_BATCH_BYTES;
  private final AtomicReference<Totals> acknowledged = new AtomicReference<>(Totals.NOTHING);

  /** Tells {@code onAcknowledged} how many changes each batch held. */
  public Uploader(OfficeClient office, LongConsumer onAcknowledged) {
    series = new WriteSeries(office);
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
    series.finish();
  }

  public Totals acknowledged() {
    return acknowledged.get();
  }

  /** Whether some lines may count as unchanged only because they were sent twice. */
  boolean mayUndercount() {
    Totals totals = acknowledged();
    return series.hasRepeated()
        && totals.written + totals.deleted < totals.records + totals.deletions;
  }

  /** Drops what is unsent, and abandons the batches that are under way. */
  @Override
  public void close() {
    series.close();
  }

  private void sendRecords() throws InterruptedException {
    if (records.size() > 0) {
      series.write(records.toByteArray(), it -> count(new Totals(it.lines(), it.changed(), 0, 0)));
      records.reset();
    }
  }

  private void sendDeletions() throws InterruptedException {
    if (!deletions.isEmpty()) {
      series.delete(deletions, it -> count(new Totals(0, 0, it.lines(), it.changed())));
      deletions.clear();
    }
  }

  private void count(Totals batch) {
    acknowledged.accumulateAndGet(batch, Totals::plus);
    onAcknowledged.accept(batch.records + batch.deletions);
  }
}
