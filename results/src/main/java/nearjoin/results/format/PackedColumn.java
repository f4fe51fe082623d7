package nearjoin.results.format;

import com.github.luben.zstd.Zstd;
import java.util.ArrayList;
import java.util.List;
import nearjoin.common.codec.ByteWriter;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;

/** One of the {@link Columns}, compressed while it is written, so that it is never held plain. */
final class PackedColumn {
  static final int MAX_BYTES = 1 << 30;
  private static final int FRAME_BYTES = 1 << 20;

  /** Level 9 saves 1% more, and level 19 saves 14% but costs seconds on the way to publication. */
  private static final int ZSTD_LEVEL = 1;

  private final ByteWriter end = new ByteWriter();
  private final List<byte[]> frames = new ArrayList<>();
  private long framedBytes;

  /** Where the column's next bytes go. It is always the same writer. */
  ByteWriter end() {
    if (end.size() >= FRAME_BYTES) {
      closeFrame();
    }
    return end;
  }

  /** Ends the column, and returns its two lengths and its bytes. */
  List<byte[]> pieces() {
    byte[] plain = end.toBytes();
    boolean isShort = frames.isEmpty();
    closeFrame();
    if (isShort && sizeOf(frames) >= plain.length) {
      frames.set(0, plain);
    } else if (sizeOf(frames) == framedBytes) {
      // Equal lengths would mean plain bytes, so an empty frame follows.
      closeFrame();
    }
    frames.addFirst(new ByteWriter().number(framedBytes).number(sizeOf(frames)).toBytes());
    return frames;
  }

  static int sizeOf(List<byte[]> pieces) {
    return Math.toIntExact(pieces.stream().mapToLong(piece -> piece.length).sum());
  }

  private void closeFrame() {
    framedBytes += end.size();
    if (framedBytes >= MAX_BYTES) {
      throw new NearjoinException(
          ErrorCode.OVER_LIMIT, "A column of the result needs over 1 GiB; raise the threshold.");
    }
    frames.add(Zstd.compress(end.toBytes(), ZSTD_LEVEL));
    end.clear();
  }
}
