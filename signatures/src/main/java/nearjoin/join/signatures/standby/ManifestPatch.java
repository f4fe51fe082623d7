package nearjoin.join.signatures.standby;

import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdDecompressCtx;
import com.github.luben.zstd.ZstdDictContentType;
import com.github.luben.zstd.ZstdException;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;

/**
 * A manifest, compressed with the one before it as the dictionary. A cell with many near-copies
 * lists them all there, and few of them change from one commit to the next.
 */
final class ManifestPatch {
  private static final int WINDOW_LOG = 26;
  private static final int LARGEST_BYTES = 1 << (WINDOW_LOG - 1);
  private static final int LEVEL = 6;

  /** A larger manifest is not kept on the heap for this. */
  static final long MOST_BYTES = Math.min(LARGEST_BYTES, Runtime.getRuntime().maxMemory() >> 7);

  private ManifestPatch() {}

  static byte[] between(byte[] before, byte[] after) {
    try (ZstdCompressCtx zstd = new ZstdCompressCtx()) {
      // The usual table would remember only the end of a large dictionary.
      int hashLog = Math.clamp(Integer.SIZE - Integer.numberOfLeadingZeros(before.length), 12, 24);
      zstd.setLevel(LEVEL).setWindowLog(WINDOW_LOG).setHashLog(hashLog);
      zstd.loadDict(before, ZstdDictContentType.RAW_CONTENT);
      return new ByteWriter().number(after.length).raw(zstd.compress(after)).toBytes();
    }
  }

  /** With another manifest than the patch was made from, it throws or returns other bytes. */
  static byte[] apply(byte[] before, byte[] patch) {
    ByteReader in = new ByteReader(patch);
    int length = in.below(LARGEST_BYTES + 1);
    try (ZstdDecompressCtx zstd = new ZstdDecompressCtx()) {
      zstd.loadDict(before, ZstdDictContentType.RAW_CONTENT);
      return zstd.decompress(in.raw(in.remaining()), length);
    } catch (ZstdException e) {
      throw ByteReader.malformed("a patch that does not apply (" + e.getMessage() + ")");
    }
  }
}
