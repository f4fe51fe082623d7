package nearjoin.client;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.http.HttpRequest;
import java.util.List;
import java.util.UUID;
import java.util.function.Function;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.common.json.Json;

/**
 * Calls to whichever of some nodes answers. Every attempt of a call carries the same idempotency
 * key and a rising attempt number, by which a node recognises repeats. Safe for many threads.
 */
public final class Connection {
  /** Reads an answer as it arrives. It is called again if the answer breaks off. */
  public interface Reader<T> {
    T read(InputStream body) throws IOException;
  }

  private static final int SMALL_BODY_BYTES = 16 << 10;

  private final Http http;
  private final List<URI> nodes;
  private final Patience patience;
  private final boolean hasStandIn;
  private final boolean callerSplits;
  private final Runnable onRetry;
  private volatile int lastToAnswer;

  Connection(Http http, List<URI> nodes, Patience patience) {
    this(http, nodes, patience, nodes.size() > 1, false, () -> {});
  }

  private Connection(
      Http http,
      List<URI> nodes,
      Patience patience,
      boolean hasStandIn,
      boolean callerSplits,
      Runnable onRetry) {
    this.onRetry = onRetry;
    this.callerSplits = callerSplits;
    this.hasStandIn = hasStandIn;
    this.http = http;
    this.nodes = nodes;
    this.patience = patience;
  }

  public Connection with(Patience other) {
    return new Connection(http, nodes, other, hasStandIn, false, onRetry);
  }

  public Connection showing(String secret) {
    return new Connection(http.showing(secret), nodes, patience, hasStandIn, false, onRetry);
  }

  public Connection once() {
    return with(patience.once());
  }

  /** For a caller that has other nodes to ask, so that a frozen one is not worth a wait. */
  Connection oneOfSeveral() {
    return new Connection(http, nodes, patience, true, false, onRetry);
  }

  /**
   * For a caller that can send its body in halves. A proxy that refuses a body may close the
   * connection while it is still being sent, and its 413 is then lost. So the failure of a large
   * upload that breaks off twice in a row is thrown.
   */
  Connection forSplittableBody() {
    return new Connection(http, nodes, patience, hasStandIn, true, onRetry);
  }

  /** For a caller to whom it matters that a request may have been carried out twice. */
  Connection onRetry(Runnable listener) {
    return new Connection(http, nodes, patience, hasStandIn, callerSplits, listener);
  }

  public JsonNode get(Target target) throws InterruptedException {
    return send("GET", target, new byte[0]);
  }

  /** Sends a {@code byte[]} as it is, and anything else as JSON. */
  public JsonNode send(String method, Target target, Object body) throws InterruptedException {
    return send(method, target, body, UUID.randomUUID().toString());
  }

  public JsonNode send(String method, Target target, Object body, String key)
      throws InterruptedException {
    byte[] bytes = body instanceof byte[] raw ? raw : Json.bytes(body);
    try {
      return Json.MAPPER.readTree(call(method, target, bytes, key, Http::readAll));
    } catch (IOException e) {
      throw new NearjoinException(
          ErrorCode.UNREACHABLE,
          "The server answered " + target + " with broken JSON, and not as nearjoin does.",
          e);
    }
  }

  /** For an answer that is too large to hold. */
  <T> T post(Target target, byte[] body, Reader<T> reader) throws InterruptedException {
    return call(
        "POST",
        target,
        body,
        UUID.randomUUID().toString(),
        answer -> {
          try (answer) {
            return reader.read(answer);
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        });
  }

  /** The answer exactly as it was sent. */
  public byte[] bytes(Target target) throws InterruptedException {
    return call("GET", target, new byte[0], UUID.randomUUID().toString(), Http::readAll);
  }

  /** Retries only until the answer begins. After that, a break is thrown as {@code UNREACHABLE}. */
  public InputStream stream(Target target) throws InterruptedException {
    return call("GET", target, new byte[0], UUID.randomUUID().toString(), true, body -> body);
  }

  private <T> T call(
      String method, Target target, byte[] body, String key, Function<InputStream, T> read)
      throws InterruptedException {
    return call(method, target, body, key, false, read);
  }

  private <T> T call(
      String method,
      Target target,
      byte[] body,
      String key,
      boolean download,
      Function<InputStream, T> read)
      throws InterruptedException {
    Retries retries = new Retries(nodes.size(), patience);
    int breaks = 0;
    for (int attempt = 1, node = lastToAnswer; ; attempt++, node = (node + 1) % nodes.size()) {
      SilenceWatch watch = http.watchOn(nodes.get(node), patience, download);
      if (hasStandIn) {
        watch.expectStandIn(body.length);
      }
      HttpRequest.Builder request =
          HttpRequest.newBuilder(nodes.get(node).resolve(target.toString()))
              .header("Idempotency-Key", key)
              .header("Prefer", "respond-async")
              .header("Nearjoin-Leader-Wait-Ms", Long.toString(retries.leaderWait().toMillis()))
              .header("Nearjoin-Attempt", Integer.toString(attempt));
      try {
        T answer = read.apply(http.open(watch.watch(request, method, body), watch, download));
        lastToAnswer = node;
        return answer;
      } catch (NearjoinException failure) {
        breaks = Http.brokeOff(failure) ? breaks + 1 : 0;
        if (callerSplits && breaks == 2 && body.length > SMALL_BODY_BYTES) {
          throw failure;
        }
        retries.after(failure, watch.unheardFor());
        onRetry.run();
      }
    }
  }
}
