package nearjoin.common.identity;

import java.security.PublicKey;
import java.util.HexFormat;
import nearjoin.common.codec.Hashes;

/** Tells one cluster from another. It guards against mistakes, and is no secret. */
public record ClusterId(long value) {
  /** All nodes of a cluster trust one authority, so its key names the cluster unconfigured. */
  public static ClusterId of(PublicKey authority) {
    return new ClusterId(Hashes.digest(authority.getEncoded()));
  }

  @Override
  public String toString() {
    return HexFormat.of().toHexDigits(value);
  }
}
