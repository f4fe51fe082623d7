package nearjoin.common.identity;

import java.nio.file.Path;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;

/** Whose a file is. Stored as the cluster's id (8), then the office's name with its length. */
public record Stamp(ClusterId cluster, String office) {
  public ByteWriter write(ByteWriter out) {
    return out.fixed(cluster.value(), Long.BYTES).text(office);
  }

  public static Stamp read(ByteReader in) {
    return new Stamp(new ClusterId(in.fixed(Long.BYTES)), in.text());
  }

  /** Throws {@code BAD_INPUT} unless the stamp found on a file or folder is this one. */
  public void requireSame(Stamp found, Path where) {
    if (!equals(found)) {
      throw new NearjoinException(
          ErrorCode.BAD_INPUT,
          "%s belongs to %s, and this is %s. Nothing was changed.".formatted(where, found, this));
    }
  }

  @Override
  public String toString() {
    return office + " of cluster " + cluster;
  }
}
