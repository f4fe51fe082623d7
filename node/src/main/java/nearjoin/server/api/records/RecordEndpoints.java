package nearjoin.server.api.records;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.node.TextNode;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import java.util.zip.CheckedInputStream;
import java.util.zip.Checksum;
import nearjoin.cluster.log.RunReport;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.common.json.Json;
import nearjoin.records.sources.SourceRegister;
import nearjoin.records.store.Backup;
import nearjoin.records.store.Change;
import nearjoin.records.store.Position;
import nearjoin.records.store.Receipt;
import nearjoin.records.store.RecordStore;
import nearjoin.records.store.Snapshot;
import nearjoin.records.store.Version;
import nearjoin.records.store.WriteGuard;
import nearjoin.records.tokens.Fields;
import nearjoin.records.tokens.ValidRecord;
import nearjoin.server.api.http.Access;
import nearjoin.server.api.http.Request;
import nearjoin.server.api.http.Response;
import nearjoin.server.api.http.Router;
import nearjoin.server.node.office.RecordsAtCutoff;
import org.eclipse.jetty.http.HttpStatus;

/** The records of this node's own office. */
public final class RecordEndpoints {
  private static final String OFFICE = "/v1/offices/{office}";
  private static final List<String> BULK_PARAMETERS =
      Stream.concat(GuardedWrite.PARAMETERS.stream(), Stream.of("follows")).toList();

  /** Throws while the office may not answer, as when it is behind its logged position. */
  public interface CheckedStore {
    RecordStore get() throws InterruptedException;
  }

  /** Returns once the writes that are saved may be acknowledged. */
  public interface Reporter {
    void awaitReported() throws InterruptedException;
  }

  /** Gives all that is acknowledged by now, or if unchecked, whatever the office holds. */
  public interface Backups {
    Backup.Source begin(boolean unchecked) throws InterruptedException;
  }

  /** Asks the voters for a run's report. */
  public interface Runs {
    RunReport report(long run) throws InterruptedException;
  }

  private final String office;
  private final Runs runs;
  private final CheckedStore writable;
  private final CheckedStore readable;
  private final Supplier<Optional<NearjoinException>> lackOfWitnesses;
  private final Reporter reporter;
  private final Backups backups;
  private final SourceRegister sources;
  private final RetryFence fence = new RetryFence();
  private final Repeats repeats = new Repeats();
  private final WriteOrder order = new WriteOrder(Duration.ofSeconds(10));
  private final LargeWrites largeWrites = LargeWrites.withinHeap();

  public RecordEndpoints(
      String office,
      CheckedStore writable,
      CheckedStore readable,
      Supplier<Optional<NearjoinException>> lackOfWitnesses,
      Reporter reporter,
      Backups backups,
      SourceRegister sources,
      Runs runs) {
    this.backups = backups;
    this.lackOfWitnesses = lackOfWitnesses;
    this.reporter = reporter;
    this.sources = sources;
    this.runs = runs;
    this.office = office;
    this.writable = writable;
    this.readable = readable;
  }

  public void addTo(Router router) {
    router.get(OFFICE, Access.READ_POSITION, this::position);
    router.get(OFFICE + "/sequence", Access.READ_POSITION, this::sequence).takes("millis_ago");
    router.get(OFFICE + "/digests", Access.READ_RECORDS, this::digests).takes("after", "limit");
    router.post(OFFICE + "/digests", Access.WRITE_RECORDS, this::digestsOfIds);
    router.get(OFFICE + "/deletions", Access.WRITE_RECORDS, this::deleted).takes("after");
    router
        .post(OFFICE + "/differences", Access.WRITE_RECORDS, largeWrites.limit(this::differences))
        .withRecords();
    router
        .get(OFFICE + "/backup", Access.WRITE_RECORDS, this::backup)
        .withRecords()
        .takes("unchecked");
    router.get(OFFICE + "/records/{id}", Access.READ_RECORDS, this::get).withRecords().takes("run");
    router.post(OFFICE + "/fencing-tokens", Access.WRITE_RECORDS, this::fencingToken);
    router
        .put(OFFICE + "/records/{id}", Access.WRITE_RECORDS, reported(largeWrites.limit(this::put)))
        .withRecords()
        .takes(GuardedWrite.PARAMETERS);
    router
        .delete(OFFICE + "/records/{id}", Access.WRITE_RECORDS, reported(this::delete))
        .withRecords()
        .takes(GuardedWrite.PARAMETERS);
    router
        .post(
            OFFICE + "/records",
            Access.WRITE_RECORDS,
            reported(
                request -> bulk(request, "records", line -> Change.put(ValidRecord.parse(line)))))
        .withRecords()
        .takes(BULK_PARAMETERS);
    router
        .post(
            OFFICE + "/deletions",
            Access.WRITE_RECORDS,
            reported(request -> bulk(request, "deletions", RecordEndpoints::deletion)))
        .withRecords()
        .takes(BULK_PARAMETERS);
  }

  private Response position(Request request) throws InterruptedException {
    RecordStore store = storeFor(request);
    Mark mark = Mark.of(store);
    Position position = mark.position();
    ObjectNode answer =
        Json.object()
            .put("office", office)
            .put("incarnation", position.incarnation())
            .put("sequence", position.sequence())
            .put("running_hash", HexFormat.of().toHexDigits(position.runningHash()))
            .put("records", position.records())
            .put("data_bytes", position.dataBytes())
            .put("mark", mark.text())
            .put("touch", Long.toString(mark.lastTouch()));
    store.erasedAfter().ifPresent(sequence -> answer.put("erased_after", sequence));
    return Response.json(answer);
  }

  private Response sequence(Request request) throws InterruptedException {
    Duration ago = Duration.ofMillis(request.number("millis_ago", Integer.MAX_VALUE).orElse(0L));
    RecordStore.Moment then = storeFor(request).momentOf(ago);
    return Response.json(Map.of("sequence", then.sequence(), "touch", Long.toString(then.touch())));
  }

  /** As text, since a client may read JSON's numbers as doubles. */
  private Response fencingToken(Request request) throws InterruptedException {
    return Response.json(
        Map.of("fencing_token", Long.toString(storeToWrite(request).fencingToken())));
  }

  /** The ids of the live records, each with a digest by which a client can tell what differs. */
  private Response digests(Request request) throws InterruptedException {
    RecordStore records = storeFor(request);
    Snapshot now = records.at(records.position());
    Optional<Long> after = request.number("after");
    Optional<Long> limit = request.number("limit");
    AtomicLong left = new AtomicLong(limit.orElse(Long.MAX_VALUE));
    // Parts let a short list end early, but only a single scan outlasts a compaction.
    List<Snapshot.Part> parts =
        limit.isPresent()
            ? now.partsAfter(after.orElse(0L))
            : List.of((wanted, consumer) -> now.scanAfter(after.orElse(0L), wanted, consumer));
    return Response.stream(
        Response.JSON_LINES,
        out -> {
          for (Snapshot.Part part : parts) {
            if (left.get() > 0) {
              part.scan(
                  _ -> left.getAndDecrement() > 0,
                  version ->
                      writeLine(
                          out,
                          after.isPresent() ? numberedDigest(version, records) : digest(version)));
            }
          }
        });
  }

  private Response digestsOfIds(Request request) throws IOException, InterruptedException {
    record Wanted(List<String> ids) {}
    RecordStore store = storeFor(request);
    List<String> ids = request.json(Wanted.class).ids();
    if (ids.contains(null)) {
      throw Request.badInput("Each of the 'ids' is text.");
    }
    return Response.stream(
        Response.JSON_LINES,
        out ->
            ids.forEach(
                id ->
                    store.get(id).ifPresent(held -> writeLine(out, numberedDigest(held, store)))));
  }

  private Response deleted(Request request) throws InterruptedException {
    RecordStore store = storeFor(request);
    long after = request.number("after").orElse(0L);
    return Response.stream(
        Response.JSON_LINES,
        out -> {
          if (!store.deletedAfter(after, id -> writeLine(out, Json.object().put("id", id)))) {
            writeLine(out, Json.object().put("incomplete", true));
          }
        });
  }

  private Response differences(Request request) throws IOException, InterruptedException {
    return HeldVersions.differingFrom(request, storeFor(request));
  }

  private Response backup(Request request) throws InterruptedException {
    request.requireOffice(office);
    Backup.Source backup = backups.begin(request.flag("unchecked"));
    request.noteRead(Map.of(office, List.of()));
    return Response.stream("application/octet-stream", backup::writeTo);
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
    Change wanted = GuardedWrite.isExclusive(request, true) ? change.exclusive() : change;
    long content = change.digest() + GuardedWrite.conditionsOf(request).hashCode();
    return repeats.once(Repeats.namesOf(request), content, () -> saveOne(request, wanted));
  }

  private Response saveOne(Request request, Change change) throws InterruptedException {
    Receipt receipt;
    try (GuardedWrite write = guarded(request)) {
      List<Receipt> receipts = write.save(List.of(change), true);
      if (receipts.isEmpty()) {
        return write.demandToken(UnaryOperator.identity(), Json.object());
      }
      receipt = receipts.getFirst();
    }
    if (receipt.left()) {
      throw new NearjoinException(
          ErrorCode.SUPERSEDED,
          "The record is left as it is: it may have changed since, by write %d, or is another source's."
              .formatted(receipt.sequence()));
    }
    return Response.json(
        Json.object()
            .put("changed", receipt.changed() ? 1 : 0)
            .put("sequence", receipt.sequence()));
  }

  private Response bulk(Request request, String kind, Function<byte[], Change> parse)
      throws IOException, InterruptedException {
    Optional<Long> token = Repeats.tokenOf(request);
    Checksum content = new CRC32C();
    content.update((kind + GuardedWrite.conditionsOf(request)).getBytes(UTF_8));
    Optional<Repeats.Answer> first = token.flatMap(repeats::find);
    if (first.isPresent()) {
      new CheckedInputStream(request.body(), content).transferTo(OutputStream.nullOutputStream());
      if (content.getValue() != first.get().content()) {
        throw new NearjoinException(
            ErrorCode.SUPERSEDED, "The fencing token has served another write. Take a new one.");
      }
      return first.get().response();
    }
    Function<byte[], Change> changes =
        GuardedWrite.isExclusive(request, false) ? parse.andThen(Change::exclusive) : parse;
    try (WriteOrder.Turn turn = order.enter(token, request.number("follows"))) {
      turn.awaitReading();
      Response answer =
          largeWrites.limit(_ -> saveLines(request, changes, turn, content)).handle(request);
      token.ifPresent(it -> repeats.remember(it, new Repeats.Answer(content.getValue(), answer)));
      // Its token is used up by now, so no repeat of it can land behind its follower.
      if (answer.status() == HttpStatus.OK_200) {
        turn.allIsSaved();
      }
      return answer;
    }
  }

  private Response saveLines(
      Request request, Function<byte[], Change> parse, WriteOrder.Turn turn, Checksum content)
      throws IOException, InterruptedException {
    RecordStore store = storeToWrite(request);
    try (GuardedWrite write = guarded(request)) {
      InputStream body = new CheckedInputStream(write.body(), content);
      return new BulkWrite(body, parse, write, turn, store.position().sequence()).run();
    }
  }

  private GuardedWrite guarded(Request request) throws InterruptedException {
    return new GuardedWrite(request, () -> storeToWrite(request), sources, fence);
  }

  private RecordStore storeFor(Request request) throws InterruptedException {
    request.requireOffice(office);
    return readable.get();
  }

  /** Witnesses refuse a write that forks the history, but only a read could check a condition. */
  private RecordStore storeToWrite(Request request) throws InterruptedException {
    request.requireOffice(office);
    return (GuardedWrite.isConditional(request) ? readable : writable).get();
  }

  /** Once for a whole request, whose answer acknowledges lines even if it is an error. */
  private Router.Handler reported(Router.Handler write) {
    return request -> {
      // First, since it waits for the check-in that may find witnesses missing.
      var _ = storeToWrite(request);
      Optional<NearjoinException> refusal = lackOfWitnesses.get();
      if (refusal.isPresent()) {
        throw refusal.get();
      }
      Response answer = write.handle(request);
      reporter.awaitReported();
      return answer;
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

  private static ObjectNode digest(Version version) {
    String digest = HexFormat.of().toHexDigits(Fields.digest(version.fields()));
    return Json.object().put("id", version.id()).put("digest", digest);
  }

  private static ObjectNode numberedDigest(Version version, RecordStore store) {
    ObjectNode line = digest(version).put("sequence", version.sequence());
    long owner = store.ownerOf(version.sequence());
    String field = owner == store.sourceOf(version.sequence()) ? "source_tag" : "edit_of";
    return owner == WriteGuard.NO_SOURCE
        ? line
        : line.put(field, HexFormat.of().toHexDigits(owner));
  }

  private static void writeLine(OutputStream out, ObjectNode line) {
    try {
      out.write(Json.bytes(line));
      out.write('\n');
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
