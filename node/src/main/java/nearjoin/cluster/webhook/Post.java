package nearjoin.cluster.webhook;

import java.io.IOException;
import java.io.OutputStream;
import java.net.HttpURLConnection;
import java.net.ProtocolException;
import java.net.URI;
import java.net.URL;
import java.net.http.HttpHeaders;
import java.net.http.HttpTimeoutException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import javax.net.ssl.HttpsURLConnection;
import nearjoin.cluster.log.WebhookMessage;
import nearjoin.cluster.log.WebhookReceiver;
import nearjoin.cluster.log.WebhookSecret;
import nearjoin.net.pki.Certificates;
import nearjoin.net.pki.TlsContexts;
import nearjoin.net.transport.PreferredAddresses;

/** One attempt at a message. */
record Post(
    WebhookMessage message,
    WebhookReceiver receiver,
    List<WebhookSecret> secrets,
    long epochSeconds) {
  private static final Duration TIMEOUT = Duration.ofSeconds(20);

  record Answer(int statusCode, HttpHeaders headers) {}

  /** The answer's body is not read, so it cannot hold the sender up. */
  Answer send() throws IOException, InterruptedException {
    // Interrupting a virtual thread closes its socket, which bounds the exchange as a whole.
    FutureTask<Answer> exchange = new FutureTask<>(this::exchange);
    Thread.startVirtualThread(exchange);
    try {
      return exchange.get(TIMEOUT.toSeconds(), TimeUnit.SECONDS);
    } catch (TimeoutException _) {
      throw new HttpTimeoutException("request timed out");
    } catch (ExecutionException e) {
      throw e.getCause() instanceof IOException cause ? cause : new IOException(e.getCause());
    } finally {
      exchange.cancel(true);
    }
  }

  /** The JDK's newer client withholds the status of a 204 that has a length, or is chunked. */
  private Answer exchange() throws IOException, InterruptedException {
    String body = message.body();
    byte[] bytes = body.getBytes(StandardCharsets.UTF_8);
    URL url = URI.create(URI.create(receiver.url()).toASCIIString()).toURL();
    PreferredAddresses.probe(url);
    HttpURLConnection connection = (HttpURLConnection) url.openConnection();
    String authority = receiver.authority();
    if (authority != null && connection instanceof HttpsURLConnection secure) {
      secure.setSSLSocketFactory(
          TlsContexts.client(Certificates.parseAll(authority)).getSocketFactory());
    }
    connection.setInstanceFollowRedirects(false);
    connection.setRequestMethod("POST");
    connection.setRequestProperty("Connection", "close");
    connection.setRequestProperty("Content-Type", "application/json");
    connection.setRequestProperty("webhook-id", message.id());
    connection.setRequestProperty("webhook-timestamp", Long.toString(epochSeconds));
    connection.setRequestProperty(
        "webhook-signature",
        secrets.stream()
            .map(secret -> secret.sign(message.id(), epochSeconds, body))
            .collect(Collectors.joining(" ")));
    connection.setDoOutput(true);
    connection.setFixedLengthStreamingMode(bytes.length);
    try {
      try (OutputStream out = connection.getOutputStream()) {
        out.write(bytes);
      }
      int status = connection.getResponseCode();
      boolean badLength =
          connection.getHeaderField("Content-Length") != null
              && connection.getContentLengthLong() < 0;
      if (status < 0 || badLength) {
        throw new ProtocolException("a malformed answer");
      }
      List<String> retryAfter =
          Stream.ofNullable(connection.getHeaderField("Retry-After")).toList();
      return new Answer(status, HttpHeaders.of(Map.of("Retry-After", retryAfter), (_, _) -> true));
    } finally {
      connection.disconnect();
    }
  }
}
