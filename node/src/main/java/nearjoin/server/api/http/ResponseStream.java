package nearjoin.server.api.http;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.Map;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import org.apache.commons.io.output.CountingOutputStream;
import org.eclipse.jetty.http.HttpHeader;
import org.eclipse.jetty.http.HttpStatus;
import org.eclipse.jetty.io.Content;

/**
 * A response's body. The headers wait for its first bytes, so an early failure can replace them.
 */
final class ResponseStream extends OutputStream {
  private static final Map<String, String> DEFAULT_HEADERS =
      Map.of("Cache-Control", "no-store", "X-Content-Type-Options", "nosniff");
  private static final int BUFFER_BYTES = 32 << 10;
  private static final int RETRY_AFTER_SECONDS = 1;

  private final org.eclipse.jetty.server.Response target;
  private final long expected;
  private final ByteBuffer buffer;
  private long sent;

  private ResponseStream(org.eclipse.jetty.server.Response target, long length) {
    this.target = target;
    expected = length;
    buffer = ByteBuffer.allocate(length < 0 ? BUFFER_BYTES : Math.clamp(length, 1, BUFFER_BYTES));
  }

  static void send(Response answer, Exchange exchange, org.eclipse.jetty.server.Response target)
      throws IOException, InterruptedException {
    long length =
        answer.length() == Response.STREAMED
                && !exchange.hasChunks()
                && !exchange.wantsOnlyHeaders()
            ? measure(answer.body())
            : answer.length();
    target.setStatus(answer.status());
    DEFAULT_HEADERS.forEach(target.getHeaders()::put);
    answer.headers().forEach(target.getHeaders()::put);
    if (answer.status() == HttpStatus.SERVICE_UNAVAILABLE_503) {
      target.getHeaders().put(HttpHeader.RETRY_AFTER, RETRY_AFTER_SECONDS);
    }
    if (length != Response.STREAMED) {
      target.getHeaders().put(HttpHeader.CONTENT_LENGTH, length);
    }
    if (!exchange.admitted() && !answer.headers().containsKey("Connection")) {
      target.getHeaders().put(HttpHeader.CONNECTION, "close");
    }
    ResponseStream out = new ResponseStream(target, length);
    if (exchange.wantsOnlyHeaders()) {
      // Sent before the end, or Jetty would announce a stream's length as 0.
      out.sendPart(ByteBuffer.allocate(0));
    } else {
      answer.body().writeTo(out);
    }
    // Only this marks the body as whole. A close() by the handler, perhaps while failing, does not.
    Content.Sink.write(target, true, out.buffer.flip());
  }

  @Override
  public void write(int oneByte) throws IOException {
    write(new byte[] {(byte) oneByte}, 0, 1);
  }

  /**
   * Always keeps the last byte back, so that a body which outgrows its length never looks whole.
   */
  @Override
  public void write(byte[] bytes, int offset, int length) throws IOException {
    if (length > buffer.remaining()) {
      if (expected != Response.STREAMED && sent + buffer.position() + length > expected) {
        throw new NearjoinException(ErrorCode.NOT_READY, "The answer grew while it was sent.");
      }
      sendBuffer();
    }
    int direct = length > buffer.capacity() ? length - 1 : 0;
    if (direct > 0) {
      sendPart(ByteBuffer.wrap(bytes, offset, direct));
    }
    buffer.put(bytes, offset + direct, length - direct);
  }

  @Override
  public void flush() throws IOException {
    if (expected == Response.STREAMED) {
      sendBuffer();
    }
  }

  private void sendBuffer() throws IOException {
    if (buffer.position() > 0) {
      sendPart(buffer.flip());
      buffer.clear();
    }
  }

  private void sendPart(ByteBuffer part) throws IOException {
    sent += part.remaining();
    Content.Sink.write(target, false, part);
  }

  /** Without chunks, only a length lets a client tell a whole body from a broken one. */
  private static long measure(Response.Body body) throws IOException, InterruptedException {
    CountingOutputStream counter = new CountingOutputStream(OutputStream.nullOutputStream());
    body.writeTo(counter);
    return counter.getByteCount();
  }
}
