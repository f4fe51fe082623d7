package nearjoin.join.scratch;

import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.nio.channels.FileChannel;
import java.nio.channels.FileChannel.MapMode;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Trickles working files to the disk. Left alone, the kernel gathers gigabytes and writes them in
 * one burst, and a sync of the store waits a second behind that.
 *
 * <p>A thread syncs one small piece at a time and then rests, longer when the disk is slower, so
 * the disk's queue stays short. No writer waits for it and nothing relies on it: what it misses,
 * the kernel writes. The newest pieces are left to the kernel too, so a small office syncs none.
 */
final class WriteBehind {
  static final int PIECE_BYTES = 1 << 20;
  static final int PIECES_LEFT_ALONE = 32;
  private static final int MOST_PIECES = 1 << 14;
  private static final int REST_TO_WORK = 4;

  /** One for the process, since its files share the disk's queue. */
  static final WriteBehind SHARED = new WriteBehind(WriteBehind::syncAndRest);

  record Piece(Path file, long offset, long bytes) {}

  private final Queue<Piece> unsynced = new ArrayDeque<>();
  private final Consumer<Piece> sync;
  private boolean running;

  WriteBehind(Consumer<Piece> sync) {
    this.sync = sync;
  }

  /** Replaces any file of that name. It is not truncated, since a piece of it may be in hand. */
  OutputStream open(Path file) throws IOException {
    Files.deleteIfExists(file);
    return new Output(file);
  }

  private synchronized void add(Piece piece) {
    if (unsynced.size() == MOST_PIECES) {
      unsynced.remove();
    }
    unsynced.add(piece);
    if (!running && unsynced.size() > PIECES_LEFT_ALONE) {
      Thread.ofPlatform().name("write-behind").daemon().start(this::drain);
      running = true;
    }
  }

  private synchronized @Nullable Piece next() {
    running = unsynced.size() > PIECES_LEFT_ALONE;
    return running ? unsynced.remove() : null;
  }

  private void drain() {
    for (Piece piece = next(); piece != null; piece = next()) {
      sync.accept(piece);
    }
  }

  /** Java can sync a part of a file only through a mapping. */
  static void syncAndRest(Piece piece) {
    long startNanos = System.nanoTime();
    try (FileChannel file = FileChannel.open(piece.file(), READ, WRITE);
        Arena arena = Arena.ofConfined()) {
      // A mapping would lengthen a shorter file, and the name may have a new file by now.
      if (piece.offset() + piece.bytes() <= file.size()) {
        file.map(MapMode.READ_WRITE, piece.offset(), piece.bytes(), arena).force();
      }
    } catch (IOException | UncheckedIOException _) {
      // Most often the file has served and is gone. If the disk failed, a checksum will show it.
      return;
    }
    LockSupport.parkNanos(REST_TO_WORK * (System.nanoTime() - startNanos));
  }

  private final class Output extends FilterOutputStream {
    private final Path file;
    private long written;
    private long handedOver;

    Output(Path file) throws IOException {
      super(Files.newOutputStream(file));
      this.file = file;
    }

    @Override
    public void write(int oneByte) throws IOException {
      write(new byte[] {(byte) oneByte}, 0, 1);
    }

    @Override
    public void write(byte[] bytes, int offset, int length) throws IOException {
      out.write(bytes, offset, length);
      written += length;
      while (written - handedOver >= PIECE_BYTES) {
        handOver(PIECE_BYTES);
      }
    }

    @Override
    public void close() throws IOException {
      super.close();
      if (handedOver > 0 && written > handedOver) {
        handOver(written - handedOver);
      }
    }

    private void handOver(long bytes) {
      add(new Piece(file, handedOver, bytes));
      handedOver += bytes;
    }
  }
}
