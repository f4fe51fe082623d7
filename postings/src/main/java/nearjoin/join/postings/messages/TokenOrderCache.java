package nearjoin.join.postings.messages;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.locks.ReentrantLock;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.join.postings.order.TokenOrder;
import nearjoin.join.scratch.ChunkReader;
import nearjoin.join.scratch.ChunkWriter;
import nearjoin.join.scratch.LostFile;
import nearjoin.net.transport.Transport;
import org.jspecify.annotations.Nullable;

/** The node's copy of the token order. It spreads from the leader to owners, and on to offices. */
public final class TokenOrderCache {
  private static final String FILE = "token-order";

  private final Transport transport;
  private final Tuning tuning;
  private final Path folder;
  private final ReentrantLock fetching = new ReentrantLock();
  private @Nullable TokenOrder current;

  public TokenOrderCache(Transport transport, Tuning tuning, Path folder) {
    this.transport = transport;
    this.tuning = tuning;
    this.folder = folder;
  }

  public void serve() {
    transport.serve(JoinRoutes.ORDER, (_, request) -> answer(new ByteReader(request)));
  }

  /**
   * The order with this digest, fetched if need be.
   *
   * @param source the node that should carry the load, and may itself ask the holder
   * @param holder a node that has it
   */
  public TokenOrder get(long digest, String source, String holder)
      throws IOException, InterruptedException {
    TokenOrder order = held(digest);
    if (order != null) {
      return order;
    }
    fetching.lockInterruptibly();
    try {
      order = held(digest);
      return order != null ? order : keep(fetch(digest, source, holder));
    } finally {
      fetching.unlock();
    }
  }

  public synchronized @Nullable TokenOrder held(long digest) throws IOException {
    TokenOrder order = current;
    if (order == null) {
      try (ChunkReader in = new ChunkReader(folder.resolve(FILE))) {
        order = new TokenOrder(in.item().bytes());
        current = order;
      } catch (LostFile | NearjoinException _) {
        return null;
      }
    }
    return order.digest() == digest ? order : null;
  }

  public synchronized TokenOrder keep(TokenOrder order) throws IOException {
    try (ChunkWriter out = new ChunkWriter(Files.createDirectories(folder).resolve(FILE))) {
      out.item().bytes(order.bytes());
      out.finish();
    }
    current = order;
    return order;
  }

  private TokenOrder fetch(long digest, String source, String holder) throws InterruptedException {
    if (holder.equals(transport.self())) {
      throw new NearjoinException(ErrorCode.NOT_FOUND, "It no longer holds the run's token order.");
    }
    if (!source.equals(holder) && !source.equals(transport.self())) {
      try {
        return fetchFrom(source, digest, holder);
      } catch (NearjoinException _) {
        return fetchFrom(holder, digest, holder);
      }
    }
    return fetchFrom(holder, digest, holder);
  }

  private TokenOrder fetchFrom(String node, long digest, String holder)
      throws InterruptedException {
    byte[] request = new ByteWriter().fixed(digest, Long.BYTES).text(holder).toBytes();
    TokenOrder order =
        new TokenOrder(transport.call(node, JoinRoutes.ORDER, request, tuning.ownerPatience()));
    order.requireDigest(digest);
    return order;
  }

  private byte[] answer(ByteReader request) throws IOException, InterruptedException {
    long digest = request.fixed(Long.BYTES);
    String holder = request.text();
    return get(digest, holder, holder).bytes();
  }
}
