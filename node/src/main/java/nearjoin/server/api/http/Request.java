package nearjoin.server.api.http;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.common.json.Json;
import nearjoin.config.access.Credential;
import nearjoin.records.store.Arrival;
import org.jspecify.annotations.Nullable;

/** One call, after its route was found and its credential checked. */
public final class Request {
  private static final int MAX_JSON_BYTES = 256 << 10;

  private final Exchange exchange;
  private final Map<String, String> variables;
  private final Map<String, String> query;
  private final @Nullable Permit permit;
  private final CallTrail trail;
  private @Nullable InputStream peeked;

  Request(
      Exchange exchange, Map<String, String> variables, @Nullable Permit permit, CallTrail trail) {
    this.trail = trail;
    this.exchange = exchange;
    this.variables = variables;
    this.query = exchange.query();
    this.permit = permit;
  }

  /** The decoded value of a variable in the route's path. */
  public String path(String variable) {
    return Objects.requireNonNull(variables.get(variable), variable);
  }

  public long pathNumber(String variable) {
    return parseNumber(variable, path(variable));
  }

  public Optional<String> query(String name) {
    return Optional.ofNullable(query.get(name));
  }

  public String required(String name) {
    return query(name).orElseThrow(() -> badInput("The query needs '" + name + "'."));
  }

  public <T extends Enum<T>> Optional<T> choice(String name, T[] choices) {
    return query(name).map(text -> choice(name, text, choices));
  }

  private enum Flag {
    TRUE,
    FALSE
  }

  /** A query parameter that is true or false, and false if it is not given. */
  public boolean flag(String name) {
    return choice(name, Flag.values()).equals(Optional.of(Flag.TRUE));
  }

  /** Throws if one of these is given, since the rest of the query would make it meaningless. */
  public void refuse(List<String> names, String because) {
    for (String name : names) {
      if (query.containsKey(name)) {
        throw badInput("'" + name + "' does not go with " + because + ".");
      }
    }
  }

  /** A query parameter that is a whole number, 0 or more. */
  public Optional<Long> number(String name) {
    return query(name).map(text -> parseNumber(name, text));
  }

  public Optional<Long> number(String name, long most) {
    Optional<Long> number = number(name);
    if (number.isPresent() && number.get() > most) {
      throw badInput("'" + name + "' is at most " + most + "; found " + number.get() + ".");
    }
    return number;
  }

  /** The client's name for this call, the same in each of its attempts. */
  public Optional<String> idempotencyKey() {
    Optional<String> key = header("Idempotency-Key");
    if (key.isPresent() && !key.get().matches("[ -~]{1,128}")) {
      throw badInput("An idempotency key is 1 to 128 printable ASCII characters.");
    }
    return key;
  }

  /** Which try of the call this is. A call without a key is always its own first. */
  public long attempt() {
    return idempotencyKey()
        .flatMap(_ -> header("Nearjoin-Attempt"))
        .map(text -> parseNumber("Nearjoin-Attempt", text))
        .orElse(1L);
  }

  /** See {@link Exchange#closeIfStalled}. */
  public boolean closeIfStalled() {
    return exchange.closeIfStalled();
  }

  public boolean announcesAtMost(int bytes) {
    return header("Content-Length").map(length -> Long.parseLong(length) <= bytes).orElse(false);
  }

  /** For routes that only the office in the path can serve, so that none acts in another's name. */
  public void requireOffice(String self) {
    if (!path("office").equals(self)) {
      throw badInput("This node is " + self + ". Send this to the node of " + path("office") + ".");
    }
  }

  public Optional<String> header(String name) {
    return exchange.header(name);
  }

  /**
   * Adds to the audit trail that the caller is shown these records. Call it before showing them.
   */
  public void noteRead(Map<String, List<String>> idsByOffice) {
    trail.noteRead(caller().name(), idsByOffice);
  }

  /** For a public route that makes a change. {@link Dispatch} sees to those of other routes. */
  public CallTrail trail() {
    return trail;
  }

  /** What the caller shows as a credential, or nothing. */
  public String secret() {
    return Dispatch.secretOf(exchange).orElse("");
  }

  /** Who calls. A public route has no caller. */
  public Credential caller() {
    return permit().holder();
  }

  public Permit permit() {
    return Objects.requireNonNull(permit, "a public route has no caller");
  }

  /** For a public route whose caller has shown a secret of another kind: it gets time to finish. */
  public void admit(RequestSlots.Kind kind) {
    exchange.admit(kind);
  }

  public void admitDownload(long heapBytes) {
    exchange.admitDownload(heapBytes);
  }

  /** For what must be given back once the answer has been sent, or has failed. */
  public void atEnd(Runnable release) {
    exchange.atEnd(release);
  }

  /** The body as a stream. It throws if the client breaks off, so a cut line is never seen. */
  public InputStream body() {
    if (peeked != null) {
      return peeked;
    }
    return permit == null ? exchange.body() : permit.guard(exchange.body());
  }

  /** Whether the client has closed its side. Ask only once no more of the body will be read. */
  public boolean clientHasLeft() {
    return exchange.clientHasLeft();
  }

  /** For some changes of this request, which may be all of them. */
  public Arrival arrivalOf(boolean all) {
    Arrival.Part some =
        header("Content-Length").isPresent() ? Arrival.Part.OF_FIXED_BODY : Arrival.Part.OF_STREAM;
    return new Arrival(
        exchange.arrivalNanos(), exchange.headNanos(), all ? Arrival.Part.WHOLE : some);
  }

  public byte[] body(int maxBytes) throws IOException {
    byte[] body = body().readNBytes(maxBytes + 1);
    if (body.length > maxBytes) {
      throw new NearjoinException(
          ErrorCode.OVER_LIMIT, "The request's body is over its limit of " + maxBytes + " bytes.");
    }
    return body;
  }

  /** The body if it is a JSON object. The handler can still read it, and refuses any other. */
  @Nullable JsonNode peekJson() throws IOException {
    byte[] body = body(MAX_JSON_BYTES);
    peeked = new ByteArrayInputStream(body);
    try {
      return Json.MAPPER.readTree(body) instanceof ObjectNode object ? object : null;
    } catch (JsonProcessingException _) {
      return null;
    }
  }

  /** The body as a JSON object. An empty body is the empty object. */
  public <T> T json(Class<T> type) throws IOException {
    return json(type, MAX_JSON_BYTES);
  }

  public <T> T json(Class<T> type, int maxBytes) throws IOException {
    byte[] body = body(maxBytes);
    try {
      JsonNode tree = body.length == 0 ? Json.object() : Json.MAPPER.readTree(body);
      if (!tree.isObject()) {
        throw badInput("The body must be a JSON object.");
      }
      return JsonBinding.bind(tree, type);
    } catch (JsonProcessingException e) {
      throw badInput("The body is not valid JSON.");
    }
  }

  /** The constant whose name, in small letters, is the text. */
  public static <T extends Enum<T>> T choice(String name, String text, T[] choices) {
    List<String> labels =
        Arrays.stream(choices).map(it -> it.name().toLowerCase(Locale.ROOT)).toList();
    if (!labels.contains(text)) {
      throw badInput("'" + name + "' is one of " + labels + "; found '" + text + "'.");
    }
    return choices[labels.indexOf(text)];
  }

  static long parseNumber(String name, String text) {
    if (!text.matches("[0-9]{1,18}")) {
      throw badInput("'" + name + "' is a whole number; found '" + text + "'.");
    }
    return Long.parseLong(text);
  }

  public static NearjoinException badInput(String message) {
    return new NearjoinException(ErrorCode.BAD_INPUT, message);
  }
}
