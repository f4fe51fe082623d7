package nearjoin.server.api.records;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.records.sources.Source;
import nearjoin.records.sources.SourceRegister;
import nearjoin.records.sources.SourceTag;
import nearjoin.records.store.Arrival;
import nearjoin.records.store.Change;
import nearjoin.records.store.Receipt;
import nearjoin.records.store.RecordStore;
import nearjoin.records.store.WriteGuard;
import nearjoin.server.api.http.Request;
import nearjoin.server.api.http.Response;

/** One request's way into the store, under the conditions that the request states. */
final class GuardedWrite implements BulkWrite.Saver, AutoCloseable {
  private static final List<String> CONDITIONS = List.of("after", "mark", "touch", "source");
  static final List<String> PARAMETERS =
      Stream.concat(Stream.of("fencing_token", "exclusive"), CONDITIONS.stream()).toList();

  /** More than Linux keeps by default in the two sockets of a connection that nobody reads. */
  static final int HELD_BACK_BYTES = 5 << 20;

  private final Request request;
  private final RecordEndpoints.CheckedStore gate;
  private final RecordStore store;
  private final SourceRegister sources;
  private final OptionalLong token;

  /** Whether it may overwrite without a token, so that only its connection can show it is late. */
  private final boolean plain;

  private final long after;
  private final Optional<Mark> seen;
  private final long seenTouch;
  private final long source;
  private final RetryFence.Attempt attempt;
  private volatile boolean bodyIsRead;
  private volatile boolean begun;
  private volatile Supplier<OptionalLong> stalled = OptionalLong::empty;

  GuardedWrite(
      Request request,
      RecordEndpoints.CheckedStore gate,
      SourceRegister sources,
      RetryFence retries)
      throws InterruptedException {
    this.request = request;
    this.gate = gate;
    store = gate.get();
    this.sources = sources;
    token = request.number("fencing_token").map(OptionalLong::of).orElse(OptionalLong.empty());
    plain = token.isEmpty() && request.permit().writesPlainly();
    after = request.number("after").orElse(Long.MAX_VALUE);
    source = request.query("source").map(SourceTag::of).orElse(WriteGuard.NO_SOURCE);
    request.query("mark").ifPresent(mark -> Mark.requireIn(store, mark));
    seen = request.query("mark").map(Mark::parse);
    seenTouch =
        Math.min(
            request.number("touch").orElse(Long.MAX_VALUE),
            seen.map(mark -> mark.seenTouch(after)).orElse(Long.MAX_VALUE));
    attempt = retries.begin(request.idempotencyKey().orElse(""), request.attempt());
  }

  /** Those that a repeat shares with its first try. A series may have renewed its mark. */
  static String conditionsOf(Request request) {
    return Stream.of("after", "source", "exclusive").map(request::query).toList().toString();
  }

  static boolean isConditional(Request request) {
    return CONDITIONS.stream().anyMatch(name -> request.query(name).isPresent());
  }

  /** Whether a write is to lose to an equal one that has come since its {@code after}. */
  static boolean isExclusive(Request request, boolean byDefault) {
    boolean asked = request.query("exclusive").isPresent() ? request.flag("exclusive") : byDefault;
    return asked && request.query("after").isPresent();
  }

  /**
   * A bulk write's body. The end of an abandoned connection is behind all that its client sent, so
   * for a plain write, that much is read before any of it is saved.
   */
  InputStream body() throws IOException {
    if (!plain) {
      return request.body();
    }
    StallWatch body = new StallWatch(request.body());
    stalled = body::progress;
    byte[] start = body.readNBytes(HELD_BACK_BYTES);
    bodyIsRead = start.length < HELD_BACK_BYTES;
    InputStream held = new ByteArrayInputStream(start);
    return bodyIsRead ? held : new SequenceInputStream(held, body);
  }

  @Override
  public List<Receipt> save(List<Change> changes, boolean last) throws InterruptedException {
    // Since the last batch, the office may have been retired, or its writer revoked.
    var _ = gate.get();
    request.permit().require();
    boolean watched = (last || bodyIsRead) && plain;
    Optional<Arrival> arrival =
        plain
            ? Optional.of(request.arrivalOf(last && !begun).stalledAt(stalled.get()))
            : Optional.empty();
    begun = true;
    WriteGuard guard =
        new WriteGuard(
            token,
            token.isEmpty() && !plain,
            arrival,
            () -> watched && request.clientHasLeft(),
            after,
            seenTouch,
            source,
            others());
    List<Receipt> receipts = attempt.write(() -> store.write(changes, guard));
    // A series renews its mark but not its 'after', and would blame these lines on other writers.
    if (seen.isPresent() && receipts.stream().anyMatch(Receipt::inDoubt)) {
      throw new NearjoinException(ErrorCode.RECORDS_LOST, Mark.HISTORY_IS_GONE);
    }
    return receipts;
  }

  /** A client that has given up cannot use the token, so only a write that is wanted goes on. */
  @Override
  public Response demandToken(UnaryOperator<String> message, ObjectNode details) {
    String fresh = Long.toString(store.fencingToken());
    return Response.error(
        ErrorCode.FENCING_TOKEN_REQUIRED,
        message.apply(
            "Replacing, deleting or reviving a record takes a fencing token. Repeat the call with the query parameter fencing_token=%s."
                .formatted(fresh)),
        details.put("fencing_token", fresh));
  }

  /**
   * A plain write of one batch is refused if any later one came first, so it must be short. A
   * stream's lines may come slowly, and should not wait long to be saved.
   */
  @Override
  public int batchBytes() {
    return plain || request.header("Content-Length").isEmpty()
        ? LineBatch.SMALL_BYTES
        : LineBatch.MAX_BYTES;
  }

  @Override
  public Optional<String> mark() {
    return seen.map(mark -> mark.renewedIn(store).text());
  }

  @Override
  public void close() {
    token.ifPresent(store::releaseFencingToken);
  }

  private LongPredicate others() {
    if (source == WriteGuard.NO_SOURCE) {
      return _ -> false;
    }
    long own = SourceTag.withoutOrigin(source);
    Set<Long> names =
        sources.sources().stream()
            .map(Source::name)
            .map(SourceTag::of)
            .filter(tag -> tag != own)
            .collect(Collectors.toSet());
    return tag -> names.contains(SourceTag.withoutOrigin(tag));
  }
}
