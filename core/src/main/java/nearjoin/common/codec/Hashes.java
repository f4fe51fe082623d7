package nearjoin.common.codec;

import com.carrotsearch.hppc.BitMixer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Arrays;
import java.util.HexFormat;

/** The fixed hash functions that nodes must agree on. */
public final class Hashes {
  public static final int STRONG_BYTES = 16;

  private Hashes() {}

  public static long mix(long value) {
    return BitMixer.mix64(value);
  }

  public static MessageDigest sha256() {
    try {
      return MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("Every JDK has SHA-256.", e);
    }
  }

  public static String sha256Hex(byte[] content) {
    return HexFormat.of().formatHex(sha256().digest(content));
  }

  /** 128 bits of SHA-256: enough for a verdict to rest on. */
  public static byte[] strong(byte[] content) {
    return Arrays.copyOf(sha256().digest(content), STRONG_BYTES);
  }

  /** 64 bits of SHA-256: enough to tell one table or plan from another. */
  public static long digest(byte[] content) {
    return new ByteReader(strong(content)).fixed(Long.BYTES);
  }
}
