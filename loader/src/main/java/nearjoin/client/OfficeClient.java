package nearjoin.client;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.MappingIterator;
import com.fasterxml.jackson.databind.ObjectReader;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import java.util.stream.Gatherers;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.common.json.Json;
import nearjoin.records.rows.LayoutReport;
import nearjoin.records.sources.LoadedFiles;
import nearjoin.records.tokens.Fields;
import nearjoin.records.tokens.ValidRecord;
import org.jspecify.annotations.Nullable;

/** One office's records. A write returns once it is synced, and is retried safely until then. */
public final class OfficeClient {
  /**
   * What a write did.
   *
   * @param lines the lines saved
   * @param changed how many of them changed a record
   * @param sequence the office's sequence number afterwards
   */
  public record Saved(long lines, long changed, long sequence) {
    static Saved from(JsonNode answer) {
      return new Saved(
          answer.path("saved_lines").asLong(),
          answer.path("changed").asLong(),
          answer.path("sequence").asLong());
    }

    Saved plus(Saved more) {
      return new Saved(
          lines + more.lines, changed + more.changed, Math.max(sequence, more.sequence));
    }
  }

  /**
   * The office's last sequence number, and how many records are live.
   *
   * @param mark this position, for a {@link Guard}
   * @param touch the stamp of the last write that took no number, or null at an earlier release
   */
  public record Size(long sequence, long records, String mark, @Nullable Long touch) {
    /** The same, but that it has seen no more than the office held at another time. */
    public Size noLaterThan(long otherSequence, long otherTouch) {
      return new Size(
          Math.min(sequence, otherSequence),
          records,
          mark,
          touch == null ? null : Long.valueOf(Math.min(touch, otherTouch)));
    }
  }

  /**
   * A live record, with a digest of its fields.
   *
   * @param sourceTag of the source that has its id, or else 0
   * @param edited whether another writer has replaced that source's text
   */
  public record Listed(String id, long digest, long sequence, long sourceTag, boolean edited) {}

  /** The request of a bulk write. */
  record Bulk(Target target, byte[] lines) {}

  /** Each is lost only to a write of the same record that began later, or to a restart. */
  private static final int MAX_FENCING_TOKENS = 50;

  /** After so many tokens, a batch goes in halves, which meet fewer other writes. */
  private static final int TOKENS_FOR_A_BATCH = 2;

  /** So many of the longest ids, with escapes, fit a node's limit on a body. */
  private static final int IDS_IN_A_CALL = 250;

  private static final ObjectReader LINE =
      Json.MAPPER.reader().without(DeserializationFeature.FAIL_ON_TRAILING_TOKENS);

  private final String office;
  private final Connection connection;
  private final BodyLimit bodyLimit;
  private final @Nullable Guard guard;

  OfficeClient(String office, Connection connection) {
    this(office, connection, new BodyLimit(), null);
  }

  private OfficeClient(
      String office, Connection connection, BodyLimit bodyLimit, @Nullable Guard guard) {
    this.bodyLimit = bodyLimit;
    this.guard = guard;
    this.office = office;
    this.connection = connection;
  }

  public Connection connection() {
    return connection;
  }

  /** A client that does not try again after a failure. */
  public OfficeClient once() {
    return new OfficeClient(office, connection.once(), bodyLimit, guard);
  }

  OfficeClient onRetry(Runnable listener) {
    return new OfficeClient(office, connection.onRetry(listener), bodyLimit, guard);
  }

  /** A client whose {@link #write} and {@link #delete} are under the guard. */
  public OfficeClient under(Guard guard) {
    return new OfficeClient(office, connection, bodyLimit, guard);
  }

  /**
   * Writes records, each a JSON object with an {@code id}, one a line. A {@link WriteSeries} is
   * faster for many batches.
   */
  public Saved write(byte[] jsonLines) throws InterruptedException {
    return send(records(jsonLines));
  }

  /** Ids that the office does not hold are no error. */
  public Saved delete(List<String> ids) throws InterruptedException {
    return send(deletions(ids));
  }

  public Saved delete(String id) throws InterruptedException {
    Bulk deletion = deletions(List.of(id));
    return writeOne("POST", deletion.target, deletion.lines, () -> deletion);
  }

  Bulk records(byte[] jsonLines) {
    return new Bulk(Target.of("offices", office, "records"), jsonLines);
  }

  Bulk deletions(List<String> ids) {
    ByteArrayOutputStream lines = new ByteArrayOutputStream();
    for (String id : ids) {
      lines.writeBytes(Json.bytes(id));
      lines.write('\n');
    }
    return new Bulk(Target.of("offices", office, "deletions"), lines.toByteArray());
  }

  public Saved put(String id, byte[] jsonObject) throws InterruptedException {
    return writeOne(
        "PUT", record(id), jsonObject, () -> records(ValidRecord.parse(id, jsonObject).toJson()));
  }

  /**
   * A try without an answer may have been saved, and another client may then have replaced it. So
   * the repeat, under a new token, is conditional on what the office held before the first try.
   */
  private Saved writeOne(String method, Target target, byte[] body, Supplier<Bulk> repeat)
      throws InterruptedException {
    Guard before = Guard.after(size());
    AtomicBoolean unanswered = new AtomicBoolean();
    try {
      Connection watched = connection.onRetry(() -> unanswered.set(true));
      return Saved.from(
          sendFenced(
              watched,
              method,
              target,
              body,
              used -> used < MAX_FENCING_TOKENS && !unanswered.get()));
    } catch (NearjoinException e) {
      if (e.code() != ErrorCode.SUPERSEDED || !unanswered.get()) {
        throw e;
      }
    }
    Saved saved = under(before).send(repeat.get());
    if (before.left() > 0) {
      throw new NearjoinException(
          ErrorCode.SUPERSEDED,
          "The write got no answer, and another client has written the record since. It is left as it is. To overwrite it, try again.");
    }
    return saved;
  }

  /** The partners of up to 100 unsaved records, given as for {@link #write}. */
  public JsonNode check(byte[] jsonLines, boolean asWritten) throws InterruptedException {
    Target checks = Target.of("offices", office, "checks");
    return connection.send("POST", asWritten ? checks.with("as_written", true) : checks, jsonLines);
  }

  /** The record as a JSON object with its id, and its numbers as they were written. */
  public Optional<byte[]> get(String id) throws InterruptedException {
    try {
      return Optional.of(connection.bytes(record(id)));
    } catch (NearjoinException e) {
      if (e.code() == ErrorCode.NOT_FOUND) {
        return Optional.empty();
      }
      throw e;
    }
  }

  /** The record as a run saw it. Throws {@code NOT_FOUND} if it saw none, or is no longer kept. */
  public byte[] get(String id, long run) throws InterruptedException {
    return connection.bytes(record(id).with("run", run));
  }

  /** Streams the live records that were written after a sequence number, in order. */
  public void list(long after, Consumer<Listed> consumer) throws IOException, InterruptedException {
    readList(
        connection.stream(Target.of("offices", office, "digests").with("after", after)), consumer);
  }

  /** Lists the live records that have these ids. */
  public void list(Collection<String> ids, Consumer<Listed> consumer) throws InterruptedException {
    Target target = Target.of("offices", office, "digests");
    for (List<String> part : ids.stream().gather(Gatherers.windowFixed(IDS_IN_A_CALL)).toList()) {
      postInParts(
              target,
              part,
              some -> Json.bytes(Map.of("ids", some)),
              lines -> {
                List<Listed> found = new ArrayList<>();
                readList(lines, found::add);
                return found;
              })
          .forEach(found -> found.forEach(consumer));
    }
  }

  private static void readList(InputStream lines, Consumer<Listed> consumer) throws IOException {
    try (lines;
        JsonParser parser = Json.MAPPER.createParser(lines)) {
      while (parser.nextToken() != null) {
        JsonNode line = LINE.readTree(parser);
        boolean edited = line.has("edit_of");
        consumer.accept(
            new Listed(
                line.path("id").asText(),
                HexFormat.fromHexDigitsToLong(line.path("digest").asText()),
                line.path("sequence").asLong(),
                HexFormat.fromHexDigitsToLong(
                    line.path(edited ? "edit_of" : "source_tag").asText("0")),
                edited));
      }
    }
  }

  /**
   * Streams the ids that were deleted after a sequence number. Some may have a record again. False
   * if the office no longer knows them all.
   */
  public boolean listDeleted(long after, Consumer<String> consumer)
      throws IOException, InterruptedException {
    try (InputStream body =
            connection.stream(Target.of("offices", office, "deletions").with("after", after));
        MappingIterator<JsonNode> lines = LINE.forType(JsonNode.class).readValues(body)) {
      boolean complete = true;
      while (lines.hasNextValue()) {
        JsonNode line = lines.nextValue();
        if (line.has("id")) {
          consumer.accept(line.path("id").asText());
        } else {
          complete = false;
        }
      }
      return complete;
    }
  }

  /** Whether a record that was deleted already has been erased since this write. */
  public boolean hasErasedSince(long sequence) throws InterruptedException {
    return connection.get(Target.of("offices", office)).path("erased_after").asLong(-1) >= sequence;
  }

  public Size size() throws InterruptedException {
    JsonNode position = connection.get(Target.of("offices", office));
    return new Size(
        position.path("sequence").asLong(),
        position.path("records").asLong(),
        position.path("mark").asText(),
        position.has("touch") ? Long.valueOf(position.path("touch").asLong()) : null);
  }

  /**
   * With the sequence number of an earlier moment, however long the office took to find or to
   * answer.
   *
   * @param nanos by {@link System#nanoTime}
   */
  public Size sizeAsOf(long nanos) throws InterruptedException {
    Size now = size();
    long millis = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - nanos);
    JsonNode then =
        connection.get(Target.of("offices", office, "sequence").with("millis_ago", millis));
    return now.noLaterThan(then.path("sequence").asLong(), then.path("touch").asLong());
  }

  /**
   * Asks what the writes would change, and makes none. A null record stands for a deletion.
   *
   * @param scope more fields of the question
   * @return an answer for each part in which the question went, which is one unless it is too large
   */
  public <T> List<T> differences(
      Map<String, @Nullable ValidRecord> writes,
      Map<String, Long> scope,
      Connection.Reader<T> answer)
      throws InterruptedException {
    return postInParts(
        Target.of("offices", office, "differences"),
        List.copyOf(writes.keySet()),
        ids -> {
          var question = Json.object();
          scope.forEach(question::put);
          var digests = question.putObject("digests");
          for (String id : ids) {
            ValidRecord record = writes.get(id);
            digests.put(
                id,
                record == null ? "" : HexFormat.of().toHexDigits(Fields.digest(record.fields())));
          }
          return Json.bytes(question);
        },
        answer);
  }

  /** Asks about all the ids at once, or in halves where a proxy refuses so large a question. */
  private <T> List<T> postInParts(
      Target target,
      List<String> ids,
      Function<List<String>, byte[]> question,
      Connection.Reader<T> answer)
      throws InterruptedException {
    byte[] body = question.apply(ids);
    if (ids.size() < 2) {
      return List.of(connection.post(target, body, answer));
    } else if (bodyLimit.allows(body.length)) {
      try {
        return List.of(connection.forSplittableBody().post(target, body, answer));
      } catch (NearjoinException e) {
        if (!bodyLimit.learnFrom(e, body.length)) {
          throw e;
        }
      }
    }

    List<T> answers = new ArrayList<>();
    int middle = ids.size() / 2;
    for (List<String> half : List.of(ids.subList(0, middle), ids.subList(middle, ids.size()))) {
      answers.addAll(postInParts(target, half, question, answer));
    }
    return answers;
  }

  /** Empty if the office remembers no load of files with this digest. */
  public Optional<LoadedFiles> loaded(String digest) throws InterruptedException {
    try {
      JsonNode load = connection.get(Target.of("offices", office, "loads", digest));
      return Optional.of(Json.MAPPER.convertValue(load, LoadedFiles.class));
    } catch (NearjoinException e) {
      if (e.code() == ErrorCode.NOT_FOUND) {
        return Optional.empty();
      }
      throw e;
    }
  }

  /** Whether release 0.4.0 loaded files into the office. */
  public boolean hasLoadsOfOlderRelease() throws InterruptedException {
    return connection.get(Target.of("offices", office, "loads")).has("older_release_since");
  }

  /** A node of 0.6.0 keeps none, and reads every draft as written. */
  public void note(LayoutReport layout) throws InterruptedException {
    try {
      connection.send("POST", Target.of("offices", office, "layouts"), layout);
    } catch (NearjoinException e) {
      if (e.code() != ErrorCode.NOT_FOUND) {
        throw e;
      }
    }
  }

  public void noteLoaded(LoadedFiles load) throws InterruptedException {
    connection.send("POST", Target.of("offices", office, "loads"), load);
  }

  Saved send(Bulk batch) throws InterruptedException {
    return sendLines(batch.target, batch.lines);
  }

  /** Sends it in one piece, under one token. Empty if it takes {@link #send} to get it through. */
  Optional<JsonNode> tryWhole(Bulk batch, Consumer<String> onToken) throws InterruptedException {
    try {
      return bodyLimit.allows(batch.lines.length)
          ? Optional.of(sendUnderOneToken(connection.forSplittableBody(), batch, onToken))
          : Optional.empty();
    } catch (NearjoinException e) {
      throwUnlessHalvesMayPass(e, batch.lines);
      return Optional.empty();
    }
  }

  /** Makes one try, which the office saves only after all of the write with the earlier token. */
  JsonNode sendBehind(String earlierToken, Bulk batch, Consumer<String> onToken)
      throws InterruptedException {
    Bulk following = new Bulk(batch.target.with("follows", earlierToken), batch.lines);
    return sendUnderOneToken(connection.once(), following, onToken);
  }

  /** Takes the answers to bulk writes, in their order. */
  Saved accept(JsonNode answer) {
    if (guard != null) {
      guard.note(answer);
    }
    return Saved.from(answer);
  }

  private JsonNode sendUnderOneToken(Connection via, Bulk batch, Consumer<String> onToken)
      throws InterruptedException {
    String token = fencingToken(via);
    onToken.accept(token);
    return via.send("POST", guarded(batch.target).with("fencing_token", token), batch.lines);
  }

  private Target guarded(Target write) {
    return guard == null ? write : guard.addTo(write);
  }

  private void throwUnlessHalvesMayPass(NearjoinException failure, byte[] lines) {
    if (failure.code() != ErrorCode.SUPERSEDED && !bodyLimit.learnFrom(failure, lines.length)) {
      throw failure;
    }
  }

  private Saved sendLines(Target target, byte[] lines) throws InterruptedException {
    int middle = lineStartNearMiddle(lines);
    if (middle == 0) {
      return sendWhole(connection, target, lines, MAX_FENCING_TOKENS);
    } else if (bodyLimit.allows(lines.length)) {
      try {
        return sendWhole(connection.forSplittableBody(), target, lines, TOKENS_FOR_A_BATCH);
      } catch (NearjoinException e) {
        throwUnlessHalvesMayPass(e, lines);
      }
    }
    return sendLines(target, Arrays.copyOf(lines, middle))
        .plus(sendLines(target, Arrays.copyOfRange(lines, middle, lines.length)));
  }

  private Saved sendWhole(Connection via, Target target, byte[] lines, int tokens)
      throws InterruptedException {
    return accept(sendFenced(via, "POST", guarded(target), lines, used -> used < tokens));
  }

  /** Zero if there is only one line. */
  private static int lineStartNearMiddle(byte[] lines) {
    int start = 0;
    for (int i = 1; i < lines.length && start < lines.length / 2; i++) {
      start = lines[i - 1] == '\n' ? i : start;
    }
    return start;
  }

  /** Under a fencing token, so that if this call gives up, it cannot undo a later write. */
  private JsonNode sendFenced(
      Connection via, String method, Target target, byte[] body, IntPredicate takesAnother)
      throws InterruptedException {
    for (int used = 1; ; used++) {
      try {
        return via.send(method, target.with("fencing_token", fencingToken(connection)), body);
      } catch (NearjoinException e) {
        if (e.code() != ErrorCode.SUPERSEDED || !takesAnother.test(used)) {
          throw e;
        }
      }
    }
  }

  private String fencingToken(Connection via) throws InterruptedException {
    Target tokens = Target.of("offices", office, "fencing-tokens");
    return via.send("POST", tokens, new byte[0]).path("fencing_token").asText();
  }

  private Target record(String id) {
    return Target.of("offices", office, "records", id);
  }
}
