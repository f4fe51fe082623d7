package nearjoin.common.disk;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;

/** A file's changes since its last sync, kept so that a crash can undo them and redo only some. */
final class UnsyncedFile {
  private static final int SECTOR_BYTES = 512;

  /** A write, or a truncation at the offset if nothing is written. */
  private record Edit(long offset, byte[] written, byte[] overwritten, long lengthBefore) {}

  private final List<Edit> edits = new ArrayList<>();
  private Path path;

  UnsyncedFile(Path path) {
    this.path = path;
  }

  Path path() {
    return path;
  }

  void moveTo(Path target) {
    path = target;
  }

  void beforeWrite(long offset, byte[] written) throws IOException {
    if (written.length > 0) {
      remember(offset, written, offset + written.length);
    }
  }

  void beforeTruncation(long length) throws IOException {
    remember(length, new byte[0], Long.MAX_VALUE);
  }

  void synced() {
    edits.clear();
  }

  /** Keeps none of the unsynced sectors, all of them, or about half or most. */
  void wreck(Random random, boolean keepNone) throws IOException {
    if (!edits.isEmpty() && Files.exists(path)) {
      double survival = keepNone ? 0 : new double[] {0, 0, 0.5, 0.9, 1}[random.nextInt(5)];
      try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "rw")) {
        for (Edit edit : edits.reversed()) {
          file.seek(edit.offset());
          file.write(edit.overwritten());
          file.setLength(edit.lengthBefore());
        }
        for (Edit edit : edits) {
          redoSome(file, edit, random, survival);
        }
      }
    }
    edits.clear();
  }

  private static void redoSome(RandomAccessFile file, Edit edit, Random random, double survival)
      throws IOException {
    if (edit.written().length == 0 && random.nextDouble() < survival) {
      file.setLength(edit.offset());
    }
    for (int done = 0; done < edit.written().length; ) {
      long offset = edit.offset() + done;
      int part = (int) Math.min(edit.written().length - done, SECTOR_BYTES - offset % SECTOR_BYTES);
      if (random.nextDouble() < survival) {
        file.seek(offset);
        file.write(edit.written(), done, part);
      }
      done += part;
    }
  }

  private void remember(long offset, byte[] written, long end) throws IOException {
    if (Files.exists(path)) {
      try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "r")) {
        byte[] overwritten = new byte[(int) Math.max(0, Math.min(end, file.length()) - offset)];
        file.seek(offset);
        file.readFully(overwritten);
        edits.add(new Edit(offset, written, overwritten, file.length()));
      }
    }
  }
}
