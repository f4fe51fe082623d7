package nearjoin.server.api;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Function;
import nearjoin.common.error.NearjoinException;
import nearjoin.common.json.Json;
import nearjoin.records.store.Change;
import nearjoin.records.store.Receipt;
import nearjoin.records.tokens.ValidRecord;

/**
 * One request of many lines, saved in batches so that its size needs no limit. The next batch is
 * parsed while one is synced. It stops at the first line that it cannot take, after saving all
 * before it, and its answer says how far it got.
 */
final class BulkWrite {
  private final LineReader lines;
  private final Function<byte[], Change> parse;
  private final Function<List<Change>, List<Receipt>> save;
  private long linesSaved;
  private long changed;
  private long sequence;

  /** {@code sequence} is the office's before the request. */
  BulkWrite(
      InputStream body,
      Function<byte[], Change> parse,
      Function<List<Change>, List<Receipt>> save,
      long sequence) {
    this.lines = new LineReader(body, ValidRecord.MAX_INPUT_BYTES);
    this.parse = parse;
    this.save = save;
    this.sequence = sequence;
  }

  Response run() throws IOException, InterruptedException {
    try (ExecutorService saver = Executors.newVirtualThreadPerTaskExecutor()) {
      LineBatch batch = LineBatch.read(lines, parse);
      while (!batch.last()) {
        LineBatch full = batch;
        Future<?> saving = saver.submit(() -> save(full));
        batch = LineBatch.read(lines, parse);
        saving.get();
      }
      save(batch);
      return batch.badLine() == null ? Response.json(outcome()) : refusal(batch.badLine());
    } catch (NearjoinException e) {
      return failure(e);
    } catch (ExecutionException e) {
      if (e.getCause() instanceof NearjoinException cause) {
        return failure(cause);
      }
      throw new IllegalStateException(e);
    }
  }

  private void save(LineBatch batch) {
    if (!batch.changes().isEmpty()) {
      for (Receipt receipt : save.apply(batch.changes())) {
        changed += receipt.changed() ? 1 : 0;
        sequence = Math.max(sequence, receipt.sequence());
      }
    }
    linesSaved += batch.lines();
  }

  private Response refusal(NearjoinException badLine) {
    long line = linesSaved + 1;
    String message = "Line %d: %s %s".formatted(line, badLine.getMessage(), saved());
    return Response.error(badLine.code(), message, outcome().put("line", line));
  }

  private Response failure(NearjoinException cause) {
    String message = cause.getMessage() + " " + saved() + " Sending all again is safe.";
    return Response.error(cause.code(), message, outcome());
  }

  private String saved() {
    return linesSaved == 0
        ? "No line is confirmed as saved."
        : "Lines 1 to " + linesSaved + " are saved.";
  }

  private ObjectNode outcome() {
    return Json.object()
        .put("saved_lines", linesSaved)
        .put("changed", changed)
        .put("sequence", sequence);
  }
}
