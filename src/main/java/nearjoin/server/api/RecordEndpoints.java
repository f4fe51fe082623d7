package nearjoin.server.api;

import com.fasterxml.jackson.databind.node.TextNode;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import nearjoin.cluster.log.RunReport;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.common.json.Json;
import nearjoin.records.store.Change;
import nearjoin.records.store.Position;
import nearjoin.records.store.Receipt;
import nearjoin.records.store.RecordStore;
import nearjoin.records.store.Snapshot;
import nearjoin.records.store.Version;
import nearjoin.records.tokens.Fields;
import nearjoin.records.tokens.ValidRecord;
import nearjoin.server.node.RecordsAtCutoff;

/** The records of this node's own office. */
final class RecordEndpoints {
  private static final String OFFICE = "/v1/offices/{office}";
  private static final int SMALL_BODY_BYTES = 16 << 10;

  /** What a batch, and the parsing of the longest line, can take. */
  private static final long HEAP_PER_LARGE_WRITE = 16 << 20;

  /** Throws while the office may not answer, as when it is behind its logged position. */
  interface CheckedStore {
    RecordStore get() throws InterruptedException;
  }

  /** Asks the voters for a run's report. */
  interface Runs {
    RunReport report(long run) throws InterruptedException;
  }

  private final String office;
  private final Runs runs;
  private final CheckedStore checkedStore;
  private final RetryFence fence = new RetryFence();
  private final int maxLargeWrites =
      Math.clamp(Runtime.getRuntime().maxMemory() / 2 / HEAP_PER_LARGE_WRITE, 2, 16);
  private final Semaphore largeWrites = new Semaphore(maxLargeWrites, true);

  RecordEndpoints(String office, CheckedStore checkedStore, Runs runs) {
    this.runs = runs;
    this.office = office;
    this.checkedStore = checkedStore;
  }

  void addTo(Router router) {
    router.get(OFFICE, Access.READ_POSITION, this::position);
    router.get(OFFICE + "/digests", Access.READ_RECORDS, this::digests).takes("after");
    router.post(OFFICE + "/differences", Access.WRITE_RECORDS, withinHeap(this::differences));
    router.get(OFFICE + "/backup", Access.WRITE_RECORDS, this::backup);
    router.get(OFFICE + "/records/{id}", Access.READ_RECORDS, this::get).takes("run");
    router.put(OFFICE + "/records/{id}", Access.WRITE_RECORDS, withinHeap(this::put));
    router.delete(OFFICE + "/records/{id}", Access.WRITE_RECORDS, this::delete);
    router.post(
        OFFICE + "/records",
        Access.WRITE_RECORDS,
        withinHeap(request -> bulk(request, line -> Change.put(ValidRecord.parse(line)))));
    router.post(
        OFFICE + "/deletions",
        Access.WRITE_RECORDS,
        withinHeap(request -> bulk(request, RecordEndpoints::deletion)));
  }

  private Response position(Request request) throws InterruptedException {
    Position position = storeFor(request).position();
    return Response.json(
        Json.object()
            .put("office", office)
            .put("incarnation", position.incarnation())
            .put("sequence", position.sequence())
            .put("running_hash", HexFormat.of().toHexDigits(position.runningHash()))
            .put("records", position.records())
            .put("data_bytes", position.dataBytes()));
  }

  /** The ids of the live records, each with a digest by which a client can tell what differs. */
  private Response digests(Request request) throws InterruptedException {
    RecordStore records = storeFor(request);
    Snapshot now = records.at(records.position());
    Optional<Long> after = request.number("after");
    return Response.stream(
        Response.JSON_LINES,
        out ->
            now.scanAfter(
                after.orElse(0L),
                _ -> true,
                version -> writeDigest(out, version, after.isPresent())));
  }

  private Response differences(Request request) throws IOException, InterruptedException {
    return HeldVersions.differingFrom(request, storeFor(request));
  }

  private Response backup(Request request) throws InterruptedException {
    RecordStore store = storeFor(request);
    request.noteRead(Map.of(office, List.of()));
    return Response.stream("application/octet-stream", store::backup);
  }

  private Response get(Request request) throws InterruptedException {
    RecordStore store = storeFor(request);
    Optional<Long> run = request.number("run");
    String id = request.path("id");
    Version version =
        (run.isEmpty()
                ? store.get(id)
                : RecordsAtCutoff.snapshotOf(office, store, cutoffOf(run.get())).get(id))
            .orElseThrow(
                () -> new NearjoinException(ErrorCode.NOT_FOUND, office + " has no such record."));
    request.noteRead(Map.of(office, List.of(version.id())));
    return Response.bytes(Response.JSON, new ValidRecord(version.id(), version.fields()).toJson())
        .withHeader("Nearjoin-Sequence", Long.toString(version.sequence()));
  }

  private Position cutoffOf(long run) throws InterruptedException {
    Position cutoff = runs.report(run).cutoffs().get(office);
    if (cutoff == null) {
      throw new NearjoinException(
          ErrorCode.NOT_FOUND,
          "Run %d has not finished, is no longer kept, or did not cover %s."
              .formatted(run, office));
    }
    return cutoff;
  }

  private Response put(Request request) throws IOException, InterruptedException {
    byte[] fields = request.body(ValidRecord.MAX_INPUT_BYTES);
    return single(request, Change.put(ValidRecord.parse(request.path("id"), fields)));
  }

  private Response delete(Request request) throws InterruptedException {
    return single(request, Change.delete(request.path("id")));
  }

  private Response single(Request request, Change change) throws InterruptedException {
    Receipt receipt = saverFor(request).apply(List.of(change)).getFirst();
    return Response.json(
        Json.object()
            .put("changed", receipt.changed() ? 1 : 0)
            .put("sequence", receipt.sequence()));
  }

  private Response bulk(Request request, Function<byte[], Change> parse)
      throws IOException, InterruptedException {
    long sequence = storeFor(request).position().sequence();
    return new BulkWrite(request.body(), parse, saverFor(request), sequence).run();
  }

  private Function<List<Change>, List<Receipt>> saverFor(Request request)
      throws InterruptedException {
    RecordStore store = storeFor(request);
    RetryFence.Attempt attempt =
        fence.begin(request.idempotencyKey().orElse(""), request.attempt());
    return changes -> attempt.write(() -> store.write(changes));
  }

  private RecordStore storeFor(Request request) throws InterruptedException {
    request.requireOffice(office);
    return checkedStore.get();
  }

  /** Only a few large bodies are in memory at once. Small ones never wait behind them. */
  private Router.Handler withinHeap(Router.Handler handler) {
    return request -> {
      if (request.announcesAtMost(SMALL_BODY_BYTES)) {
        return handler.handle(request);
      }
      if (!largeWrites.tryAcquire(1, TimeUnit.SECONDS)) {
        throw RequestSlots.busy(maxLargeWrites + " large writes");
      }
      try {
        return handler.handle(request);
      } finally {
        largeWrites.release();
      }
    };
  }

  private static Change deletion(byte[] line) {
    try {
      if (Json.MAPPER.readTree(line) instanceof TextNode id) {
        return Change.delete(id.textValue());
      }
      throw notAnId();
    } catch (IOException e) {
      throw notAnId();
    }
  }

  private static NearjoinException notAnId() {
    return Request.badInput("Each line is one id as a JSON string, such as \"007\".");
  }

  private static void writeDigest(OutputStream out, Version version, boolean numbered) {
    String digest = HexFormat.of().toHexDigits(Fields.digest(version.fields()));
    try {
      var line = Json.object().put("id", version.id()).put("digest", digest);
      out.write(Json.bytes(numbered ? line.put("sequence", version.sequence()) : line));
      out.write('\n');
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
