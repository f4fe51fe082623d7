package nearjoin.server.api.http;

import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.commons.io.input.ProxyInputStream;
import org.eclipse.jetty.http.HttpHeader;
import org.eclipse.jetty.http.HttpVersion;
import org.eclipse.jetty.io.Content;

/** One request on its connection, as Jetty hands it over. */
final class Exchange implements AutoCloseable {
  private static final long MAX_DISCARDED_BYTES = 64 << 20;
  private static final Duration BETWEEN_SIGNS = Duration.ofMillis(100);

  private final org.eclipse.jetty.server.Request request;
  private final ClientConnections.Client client;
  private final RequestSlots slots;
  private final InputStream body;
  private final List<Runnable> releases = new ArrayList<>();
  private final long headNanos = System.nanoTime();
  private boolean admitted;
  private boolean downloads;
  private boolean silent;
  private volatile boolean awaitsBody;
  private volatile boolean abandoned;
  private final AtomicLong signsOfLife = new AtomicLong();
  private long signNanos = headNanos;

  Exchange(org.eclipse.jetty.server.Request request, RequestSlots slots) {
    this.request = request;
    this.slots = slots;
    client = ClientConnections.clientOf(request);
    body =
        new ProxyInputStream(Content.Source.asInputStream(request)) {
          @Override
          protected void beforeRead(int bytes) {
            awaitsBody = true;
          }

          @Override
          protected void afterRead(int bytes) {
            awaitsBody = false;
          }

          @Override
          protected void handleIOException(IOException failure) throws IOException {
            silent |= failure.getCause() instanceof TimeoutException;
            throw failure;
          }
        };
  }

  String method() {
    return request.getMethod();
  }

  boolean wantsOnlyHeaders() {
    return method().equals("HEAD");
  }

  /** The path and query, as they were sent. */
  String target() {
    return request.getHttpURI().getPathQuery();
  }

  String source() {
    return org.eclipse.jetty.server.Request.getRemoteAddr(request);
  }

  List<String> segments() {
    return UrlParts.segments(Objects.requireNonNullElse(request.getHttpURI().getPath(), ""));
  }

  Map<String, String> query() {
    return UrlParts.query(Objects.requireNonNullElse(request.getHttpURI().getQuery(), ""));
  }

  Optional<String> header(String name) {
    return Optional.ofNullable(request.getHeaders().get(name));
  }

  InputStream body() {
    return body;
  }

  /**
   * Whether the body has stalled for too long. Jetty would let the next read wait as long again.
   */
  boolean hasFallenSilent() {
    return silent;
  }

  long arrivalNanos() {
    return client.arrivalNanos();
  }

  /** Returns whether it was waiting for a body that has stood still. Any thread may call it. */
  boolean closeIfStalled() {
    return awaitsBody && slots.closeIfStalled(client);
  }

  long headNanos() {
    return headNanos;
  }

  boolean clientHasLeft() {
    return abandoned || client.hasLeft();
  }

  /** Another thread answers in place of this request's own. */
  void abandon() {
    abandoned = true;
  }

  boolean isAbandoned() {
    return abandoned;
  }

  /** HTTP/1.0 has none, so there a body of unknown length cannot be told from a broken one. */
  boolean hasChunks() {
    return request.getConnectionMetaData().getHttpVersion() != HttpVersion.HTTP_1_0;
  }

  /** For a request that has shown a credential or a ticket: it gets time, and a slot. */
  void admit(RequestSlots.Kind kind) {
    admit(kind, 0);
  }

  void admitWrite() {
    client.liftLimits();
    admitted = true;
    slots.takeForWrite(client, request.getLength());
    endTurn();
  }

  void admitDownload(long heapBytes) {
    admit(RequestSlots.Kind.DOWNLOADS, heapBytes);
    downloads = true;
  }

  private void admit(RequestSlots.Kind kind, long heapBytes) {
    client.liftLimits();
    admitted = true;
    slots.take(kind, client, heapBytes);
    endTurn();
  }

  /** See {@link ClientConnections.Client#endTurn}. */
  void endTurn() {
    client.endTurn();
  }

  boolean admitted() {
    return admitted;
  }

  /**
   * A refused upload is read to its end, or its client would see a reset, not the reason. Only a
   * stranger's is cut off, and one that waits for leave to begin is not asked for.
   */
  void discardBody() throws IOException {
    if (request.getHeaders().contains(HttpHeader.EXPECT) && bytesReceived() == 0) {
      return;
    }
    long _ =
        admitted
            ? body.transferTo(OutputStream.nullOutputStream())
            : body.skip(MAX_DISCARDED_BYTES);
  }

  /** How much of the body has been read. Any thread may ask. */
  long bytesReceived() {
    return org.eclipse.jetty.server.Request.getContentBytesRead(request);
  }

  /** It grows while the body arrives, and while the answer is searched for. Any thread may ask. */
  long progress() {
    return bytesReceived() + signsOfLife.get();
  }

  /**
   * A filter may pass over pairs for hours without a line to send. That is no silence, and no write
   * would reveal that its reader has gone.
   */
  void noteSignOfLife() {
    long now = System.nanoTime();
    if (now - signNanos >= BETWEEN_SIGNS.toNanos()) {
      signNanos = now;
      signsOfLife.incrementAndGet();
      client.notIdle();
      if (downloads && clientHasLeft()) {
        throw new UncheckedIOException(new EOFException("The reader has gone."));
      }
    }
  }

  void atEnd(Runnable release) {
    releases.add(release);
  }

  @Override
  public void close() {
    releases.forEach(Runnable::run);
    slots.release(client);
    client.endRequest();
  }
}
