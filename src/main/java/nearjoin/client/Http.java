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
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLHandshakeException;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.common.json.Json;
import org.jspecify.annotations.Nullable;

/** Single requests to single nodes, under one credential. */
final class Http implements AutoCloseable {
  private static final int MAX_JSON_BYTES = 64 << 20;
  private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration PROBE_TIME = Duration.ofSeconds(3);

  private final HttpClient client;
  private final String secret;

  Http(String secret, @Nullable SSLContext trust) {
    if (!secret.matches("[!-~]+")) {
      throw new NearjoinException(
          ErrorCode.BAD_INPUT, "A credential's secret is one word, on a line of its own.");
    }
    HttpClient.Builder builder =
        HttpClient.newBuilder()
            .version(HttpClient.Version.HTTP_1_1)
            .connectTimeout(CONNECT_TIMEOUT);
    this.client = (trust == null ? builder : builder.sslContext(trust)).build();
    this.secret = secret;
  }

  /**
   * The body of a successful answer. An error answer is thrown, with its code and message.
   *
   * @param hasStandIn whether another node could answer, so that a frozen one is not worth a wait
   */
  InputStream open(HttpRequest.Builder builder, Duration silence, boolean hasStandIn)
      throws InterruptedException {
    HttpRequest request =
        builder.header("Authorization", "Bearer " + secret).timeout(silence).build();
    String node = request.uri().getAuthority();
    try {
      var response =
          await(
              client.sendAsync(request, HttpResponse.BodyHandlers.ofPublisher()),
              hasStandIn ? request.uri() : null);
      AnswerStream body = new AnswerStream(node, silence);
      response.body().subscribe(body);
      if (response.statusCode() >= 300) {
        throw refusal(node, response.statusCode(), readAll(body));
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
      String reason = e instanceof ConnectException ? "no connection" : e.getMessage();
      throw new NearjoinException(
          ErrorCode.UNREACHABLE, "The node at " + node + " does not answer (" + reason + ").", e);
    }
  }

  /** Tells a slow answer from a frozen node by asking the node something trivial meanwhile. */
  private <T> T await(Future<T> answer, @Nullable URI nodeToProbe)
      throws IOException, InterruptedException {
    try {
      while (nodeToProbe != null) {
        try {
          return answer.get(PROBE_TIME.toMillis(), TimeUnit.MILLISECONDS);
        } catch (TimeoutException e) {
          client.send(
              HttpRequest.newBuilder(nodeToProbe.resolve("/ready")).timeout(PROBE_TIME).build(),
              HttpResponse.BodyHandlers.discarding());
        }
      }
      return answer.get();
    } catch (ExecutionException e) {
      throw e.getCause() instanceof IOException cause ? cause : new IOException(e.getCause());
    } finally {
      answer.cancel(true);
    }
  }

  static byte[] readAll(InputStream body) {
    try (body) {
      return body.readNBytes(MAX_JSON_BYTES);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void close() {
    client.shutdownNow();
  }

  private static NearjoinException refusal(String node, int status, byte[] body) {
    try {
      JsonNode error = Json.MAPPER.readTree(body).path("error");
      return new NearjoinException(
          ErrorCode.valueOf(error.path("code").asText()), error.path("message").asText());
    } catch (IOException | IllegalArgumentException e) {
      return new NearjoinException(
          status >= 500 ? ErrorCode.UNREACHABLE : ErrorCode.BAD_INPUT,
          "The server at " + node + " answered HTTP " + status + ", and not as nearjoin does.");
    }
  }
}
