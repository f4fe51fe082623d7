package nearjoin.join.scratch;

import static nearjoin.join.scratch.WriteBehind.PIECES_LEFT_ALONE;
import static nearjoin.join.scratch.WriteBehind.PIECE_BYTES;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import nearjoin.join.scratch.WriteBehind.Piece;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WriteBehindTest {
  @TempDir private Path folder;

  @Test
  void theOldestPiecesAreSyncedInOrderAndAStuckDiskHoldsNoWriterUp() throws Exception {
    Semaphore disk = new Semaphore(0);
    BlockingQueue<Piece> synced = new LinkedBlockingQueue<>();
    WriteBehind behind =
        new WriteBehind(
            piece -> {
              disk.acquireUninterruptibly();
              synced.add(piece);
            });
    Path first = write(behind, "first", PIECE_BYTES + 7);
    write(behind, "small", PIECE_BYTES - 1);
    Path last = write(behind, "last", (PIECES_LEFT_ALONE + 1) * PIECE_BYTES);

    disk.release(3);
    assertThat(synced.take()).isEqualTo(new Piece(first, 0, PIECE_BYTES));
    assertThat(synced.take()).isEqualTo(new Piece(first, PIECE_BYTES, 7));
    assertThat(synced.take()).isEqualTo(new Piece(last, 0, PIECE_BYTES));
  }

  @Test
  void aLateSyncChangesNoFileThatWasDeletedOrReplaced() throws IOException {
    Path deleted = folder.resolve("deleted");
    Path replaced = Files.writeString(folder.resolve("replaced"), "shorter");

    WriteBehind.syncAndRest(new Piece(deleted, 0, PIECE_BYTES));
    WriteBehind.syncAndRest(new Piece(replaced, 0, PIECE_BYTES));
    WriteBehind.syncAndRest(new Piece(replaced, 0, 5));

    assertThat(deleted).doesNotExist();
    assertThat(replaced).hasContent("shorter");
  }

  private Path write(WriteBehind behind, String name, int bytes) throws IOException {
    Path file = folder.resolve(name);
    try (OutputStream out = behind.open(file)) {
      out.write(new byte[bytes]);
    }
    return file;
  }
}
