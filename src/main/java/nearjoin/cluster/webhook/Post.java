package nearjoin.cluster.webhook;

import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.List;
import java.util.stream.Collectors;
import nearjoin.cluster.log.WebhookMessage;
import nearjoin.cluster.log.WebhookReceiver;
import nearjoin.cluster.log.WebhookSecret;
import nearjoin.net.pki.Certificates;
import nearjoin.net.pki.TlsContexts;

/** One attempt at a message. */
record Post(
    WebhookMessage message,
    WebhookReceiver receiver,
    List<WebhookSecret> secrets,
    long epochSeconds) {
  private static final Duration TIMEOUT = Duration.ofSeconds(20);

  /** The answer's status and headers. Its body is not read, so it cannot hold the sender up. */
  HttpResponse<?> send() throws IOException, InterruptedException {
    String body = message.body();
    HttpRequest request =
        HttpRequest.newBuilder(URI.create(receiver.url()))
            .timeout(TIMEOUT)
            .header("Content-Type", "application/json")
            .header("webhook-id", message.id())
            .header("webhook-timestamp", Long.toString(epochSeconds))
            .header(
                "webhook-signature",
                secrets.stream()
                    .map(secret -> secret.sign(message.id(), epochSeconds, body))
                    .collect(Collectors.joining(" ")))
            .POST(HttpRequest.BodyPublishers.ofString(body))
            .build();
    HttpClient client = client();
    try {
      return client.send(request, HttpResponse.BodyHandlers.ofPublisher());
    } finally {
      client.shutdownNow();
    }
  }

  private HttpClient client() {
    HttpClient.Builder builder =
        HttpClient.newBuilder()
            .version(HttpClient.Version.HTTP_1_1)
            .followRedirects(HttpClient.Redirect.NEVER);
    String authority = receiver.authority();
    if (authority != null) {
      builder.sslContext(TlsContexts.client(Certificates.parseAll(authority)));
    }
    return builder.build();
  }
}
