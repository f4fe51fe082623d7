package nearjoin.server.api.records;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import nearjoin.common.error.NearjoinException;
import nearjoin.common.json.Json;
import nearjoin.records.store.Change;
import nearjoin.records.store.Receipt;
import nearjoin.records.tokens.ValidRecord;
import nearjoin.server.api.http.Response;

/**
 * One request of many lines, saved in batches so that its size needs no limit. The next batch is
 * parsed while one is synced. It stops at the first line that it cannot take, after saving all
 * before it, and its answer says how far it got.
 */
final class BulkWrite {
  private static final int NAMED_IDS = 10;

  /** Where the lines go. */
  interface Saver {
    /**
     * Stops before a change that needs a fencing token, and so may return fewer receipts.
     *
     * @param last whether no more of the request will be read
     */
    List<Receipt> save(List<Change> changes, boolean last) throws InterruptedException;

    /** The answer after such a stop. {@code message} adds to its reason. */
    Response demandToken(UnaryOperator<String> message, ObjectNode details);

    default int batchBytes() {
      return LineBatch.SMALL_BYTES;
    }

    /** The {@link Mark} after all that is saved, for a client that sent one. */
    default Optional<String> mark() {
      return Optional.empty();
    }
  }

  private final LineReader lines;
  private final Function<byte[], Change> parse;
  private final Saver saver;
  private final WriteOrder.Turn turn;
  private final List<String> leftIds = new ArrayList<>();
  private long left;
  private long linesSaved;
  private long changed;
  private long sequence;

  /** {@code sequence} is the office's before the request. */
  BulkWrite(
      InputStream body,
      Function<byte[], Change> parse,
      Saver saver,
      WriteOrder.Turn turn,
      long sequence) {
    this.turn = turn;
    this.lines = new LineReader(body, ValidRecord.MAX_INPUT_BYTES);
    this.parse = parse;
    this.saver = saver;
    this.sequence = sequence;
  }

  Response run() throws IOException, InterruptedException {
    try (ExecutorService background = Executors.newVirtualThreadPerTaskExecutor()) {
      LineBatch batch = LineBatch.read(lines, parse, saver.batchBytes());
      while (!batch.last()) {
        LineBatch full = batch;
        Future<Boolean> saving = background.submit(() -> save(full));
        batch = LineBatch.read(lines, parse, saver.batchBytes());
        if (!saving.get()) {
          return demandToken();
        }
      }
      if (!save(batch)) {
        return demandToken();
      }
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

  /** Returns false if it stopped at a line that needs a fencing token. */
  private boolean save(LineBatch batch) throws InterruptedException {
    turn.awaitSaving();
    if (!batch.changes().isEmpty()) {
      List<Receipt> receipts = saver.save(batch.changes(), batch.last());
      for (int i = 0; i < receipts.size(); i++) {
        Receipt receipt = receipts.get(i);
        if (receipt.left() && left++ < NAMED_IDS) {
          leftIds.add(batch.changes().get(i).id());
        }
        changed += receipt.changed() ? 1 : 0;
        sequence = Math.max(sequence, receipt.sequence());
      }
      if (receipts.size() < batch.changes().size()) {
        linesSaved += batch.linesBefore().get(receipts.size());
        return false;
      }
    }
    linesSaved += batch.lines();
    return true;
  }

  private Response demandToken() {
    return saver.demandToken(this::atNextLine, outcome().put("line", linesSaved + 1));
  }

  private Response refusal(NearjoinException badLine) {
    String message = atNextLine(String.valueOf(badLine.getMessage()));
    return Response.error(badLine.code(), message, outcome().put("line", linesSaved + 1));
  }

  private String atNextLine(String reason) {
    return "Line %d: %s %s".formatted(linesSaved + 1, reason, saved());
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
    ObjectNode outcome =
        Json.object()
            .put("saved_lines", linesSaved)
            .put("changed", changed)
            .put("sequence", sequence);
    saver.mark().ifPresent(mark -> outcome.put("mark", mark));
    return left == 0 ? outcome : outcome.put("left", left).putPOJO("left_ids", leftIds);
  }
}
