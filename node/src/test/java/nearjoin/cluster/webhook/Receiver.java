package nearjoin.cluster.webhook;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.security.GeneralSecurityException;
import java.util.Base64;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import javax.net.ssl.SSLContext;

/** Another system's server, on loopback. It shares no code with the sender. */
public final class Receiver implements AutoCloseable {
  public final List<Message> messages = new CopyOnWriteArrayList<>();
  private final HttpServer server;
  private final ExecutorService threads = Executors.newCachedThreadPool();
  private volatile Policy policy = (_, _) -> 204;

  public interface Policy {
    int statusFor(Message message, Headers answer) throws InterruptedException;
  }

  public record Message(String path, String id, String timestamp, String signatures, String body) {
    /** Such as {@code run.failed 3}. */
    public String event() {
      return body.replaceAll(".*\"type\":\"([a-z.]+)\".*\"run\":([0-9]+).*", "$1 $2");
    }

    public boolean isSignedBy(String secret) {
      try {
        Mac mac = Mac.getInstance("HmacSHA256");
        mac.init(new SecretKeySpec(Base64.getDecoder().decode(secret.substring(6)), "HmacSHA256"));
        byte[] expected = mac.doFinal(String.join(".", id, timestamp, body).getBytes(UTF_8));
        return List.of(signatures.split(" "))
            .contains("v1," + Base64.getEncoder().encodeToString(expected));
      } catch (GeneralSecurityException e) {
        throw new AssertionError(e);
      }
    }
  }

  public Receiver() throws IOException {
    this(HttpServer.create());
  }

  private Receiver(HttpServer server) throws IOException {
    this.server = server;
    server.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.setExecutor(threads);
    server.createContext("/", this::take);
    server.start();
  }

  static Receiver over(SSLContext tls) throws IOException {
    HttpsServer server = HttpsServer.create();
    server.setHttpsConfigurator(new HttpsConfigurator(tls));
    return new Receiver(server);
  }

  public InetSocketAddress address() {
    return server.getAddress();
  }

  public String url() {
    return (server instanceof HttpsServer ? "https" : "http")
        + "://127.0.0.1:"
        + server.getAddress().getPort()
        + "/hook";
  }

  public void answer(Policy next) {
    policy = next;
  }

  public List<Message> of(String event) {
    return messages.stream().filter(message -> message.event().equals(event)).toList();
  }

  private void take(HttpExchange exchange) throws IOException {
    try (exchange) {
      Headers headers = exchange.getRequestHeaders();
      Message message =
          new Message(
              exchange.getRequestURI().getPath(),
              headers.getFirst("webhook-id"),
              headers.getFirst("webhook-timestamp"),
              headers.getFirst("webhook-signature"),
              new String(exchange.getRequestBody().readAllBytes(), UTF_8));
      Policy now = policy;
      messages.add(message);
      exchange.sendResponseHeaders(now.statusFor(message, exchange.getResponseHeaders()), -1);
    } catch (InterruptedException _) {
      // Closed.
    }
  }

  @Override
  public void close() {
    threads.shutdownNow();
    server.stop(0);
  }
}
