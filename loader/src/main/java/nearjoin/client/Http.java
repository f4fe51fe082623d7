package nearjoin.client;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.ConnectException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpTimeoutException;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLHandshakeException;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.common.json.Json;
import nearjoin.net.transport.PreferredAddresses;
import org.jspecify.annotations.Nullable;

/** Single requests to single nodes, under one credential. */
final class Http implements AutoCloseable {
  private static final int MAX_JSON_BYTES = 64 << 20;
  private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(10);

  private final HttpClient client;
  private final Receipts receipts;

  /** The nodes that have not failed since one of their addresses was chosen. */
  private final Set<String> probed = ConcurrentHashMap.newKeySet();

  private volatile String secret;

  Http(String secret, @Nullable SSLContext trust) {
    HttpClient.Builder builder =
        HttpClient.newBuilder()
            .version(HttpClient.Version.HTTP_1_1)
            .connectTimeout(CONNECT_TIMEOUT);
    this.client = (trust == null ? builder : builder.sslContext(trust)).build();
    receipts = new Receipts(System::nanoTime);
    this.secret = checked(secret);
  }

  private Http(HttpClient client, Receipts receipts, String secret) {
    this.receipts = receipts;
    this.client = client;
    this.secret = checked(secret);
  }

  /** For the requests that begin from now on. */
  void switchTo(String next) {
    secret = checked(next);
  }

  /** The same connections, under another secret. */
  Http showing(String other) {
    return new Http(client, receipts, other);
  }

  Receipts receipts() {
    return receipts;
  }

  private static String checked(String secret) {
    if (!secret.matches("[!-~]+")) {
      throw new NearjoinException(
          ErrorCode.BAD_INPUT, "A credential's secret is one word, on a line of its own.");
    }
    return secret;
  }

  SilenceWatch watchOn(URI node, Patience patience, boolean download) {
    return new SilenceWatch(
        (call, timeout) -> progressOf(node, call, timeout), System::nanoTime, patience, download);
  }

  /** The body of a successful answer. An error answer is thrown, with its code and message. */
  InputStream open(HttpRequest.Builder builder, SilenceWatch watch, boolean download)
      throws InterruptedException {
    String node = builder.build().uri().getAuthority();
    receipts.presentTo(node).ifPresent(it -> builder.header(Receipts.HEADER, it));
    HttpRequest request = builder.header("Authorization", "Bearer " + secret).build();
    try {
      if (!probed.contains(node)) {
        PreferredAddresses.probe(request.uri().toURL());
        probed.add(node);
      }
      var response =
          await(client.sendAsync(request, HttpResponse.BodyHandlers.ofPublisher()), watch);
      watch.answerBegan();
      response.headers().firstValue(Receipts.HEADER).ifPresent(it -> receipts.note(node, it));
      AnswerStream body = new AnswerStream(node, watch);
      response.body().subscribe(body);
      if (response.statusCode() >= 300) {
        throw refusal(response, readAll(body));
      } else if (!ProxyRefusal.hasANodesType(response, download)) {
        body.close();
        throw ProxyRefusal.of(response);
      }
      return body;
    } catch (SSLHandshakeException e) {
      throw new NearjoinException(
          e.getCause() instanceof GeneralSecurityException
              ? ErrorCode.NOT_ALLOWED
              : ErrorCode.UNREACHABLE,
          "No TLS connection to " + node + ". Check the host name and --ca: " + e.getMessage(),
          e);
    } catch (IOException e) {
      probed.remove(node);
      String reason = e instanceof ConnectException ? "no connection" : e.getMessage();
      throw new NearjoinException(
          ErrorCode.UNREACHABLE, "The node at " + node + " does not answer (" + reason + ").", e);
    }
  }

  /** Whether a connection was there, and the other end cut it before any answer. */
  static boolean brokeOff(NearjoinException failure) {
    return failure.getCause() instanceof IOException cause
        && !(cause instanceof ConnectException
            || cause instanceof HttpTimeoutException
            || cause instanceof SSLHandshakeException);
  }

  private CompletableFuture<OptionalLong> progressOf(URI node, String call, Duration timeout) {
    HttpRequest question =
        HttpRequest.newBuilder(node.resolve("/ready"))
            .header("Nearjoin-Progress-Of", call)
            .timeout(timeout)
            .build();
    return client
        .sendAsync(question, HttpResponse.BodyHandlers.discarding())
        .thenApply(answer -> answer.headers().firstValueAsLong("Nearjoin-Progress"));
  }

  private static <T> T await(Future<T> answer, SilenceWatch watch)
      throws IOException, InterruptedException {
    try {
      while (true) {
        try {
          return answer.get(SilenceWatch.TICK.toMillis(), TimeUnit.MILLISECONDS);
        } catch (TimeoutException e) {
          if (watch.isOver()) {
            throw new HttpTimeoutException("it is silent");
          }
        }
      }
    } catch (ExecutionException e) {
      throw e.getCause() instanceof IOException cause ? cause : new IOException(e.getCause());
    } finally {
      answer.cancel(true);
    }
  }

  static byte[] readAll(InputStream body) {
    try (body) {
      byte[] all = body.readNBytes(MAX_JSON_BYTES + 1);
      if (all.length > MAX_JSON_BYTES) {
        throw new NearjoinException(
            ErrorCode.OVER_LIMIT, "The answer has over " + MAX_JSON_BYTES + " bytes.");
      }
      return all;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void close() {
    client.shutdownNow();
    receipts.save();
  }

  private static NearjoinException refusal(HttpResponse<?> response, byte[] body) {
    try {
      JsonNode error = Json.MAPPER.readTree(body).path("error");
      return new NearjoinException(
          ErrorCode.valueOf(error.path("code").asText()), error.path("message").asText());
    } catch (IOException | IllegalArgumentException e) {
      return ProxyRefusal.of(response);
    }
  }
}
