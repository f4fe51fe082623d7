package nearjoin.join.signatures.runtime;

import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * Some bytes that a manifest holds or points to. See {@link ManifestFolder}.
 *
 * @param inline the bytes themselves if they are few, or else null
 */
public record Blob(long hash, byte @Nullable [] inline) {
  private static final long RECORD_BYTES = 64;

  public long heapBytes() {
    return RECORD_BYTES + (inline == null ? 0 : inline.length);
  }

  public void write(ByteWriter out) {
    out.fixed(hash, Long.BYTES).flag(inline != null);
    if (inline != null) {
      out.bytes(inline);
    }
  }

  public static Blob read(ByteReader in) {
    return new Blob(in.fixed(Long.BYTES), in.flag() ? in.bytes() : null);
  }
}
