package nearjoin.server.api;

import com.sun.net.httpserver.HttpExchange;
import java.io.IOException;
import java.io.OutputStream;
import java.util.Map;

/** A response's body. The headers wait for its first byte, so an early failure can replace them. */
final class ResponseStream extends OutputStream {
  private static final Map<String, String> DEFAULT_HEADERS =
      Map.of("Cache-Control", "no-store", "X-Content-Type-Options", "nosniff");

  private final HttpExchange exchange;
  private final Response response;

  private ResponseStream(HttpExchange exchange, Response response) {
    this.exchange = exchange;
    this.response = response;
  }

  static void send(HttpExchange exchange, Response response)
      throws IOException, InterruptedException {
    ResponseStream out = new ResponseStream(exchange, response);
    response.body().writeTo(out);
    // Only this marks the body as whole. A close() by the handler, perhaps while failing, does not.
    out.started().close();
  }

  @Override
  public void write(int oneByte) throws IOException {
    started().write(oneByte);
  }

  @Override
  public void write(byte[] bytes, int offset, int length) throws IOException {
    if (length > 0) {
      started().write(bytes, offset, length);
    }
  }

  @Override
  public void flush() throws IOException {
    if (exchange.getResponseCode() != -1) {
      exchange.getResponseBody().flush();
    }
  }

  private OutputStream started() throws IOException {
    if (exchange.getResponseCode() == -1) {
      DEFAULT_HEADERS.forEach(exchange.getResponseHeaders()::set);
      response.headers().forEach(exchange.getResponseHeaders()::set);
      // To the JDK's server, a length of 0 means chunks.
      exchange.sendResponseHeaders(response.status(), Math.max(0, response.length()));
    }
    return exchange.getResponseBody();
  }
}
