package nearjoin.net.pki;

import java.nio.file.Path;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;

/** A certificate, with any intermediates after it, and its PKCS #8 private key: two PEM files. */
public record KeyFiles(Path certificate, Path key) {
  public static final String NODE = "node";
  public static final String HTTPS = "https";

  public KeyFiles {
    if (certificate == null || key == null) {
      throw new NearjoinException(ErrorCode.BAD_INPUT, "Both 'certificate' and 'key' are needed.");
    }
  }

  /** {@code STEM.pem} and {@code STEM.key} in a folder. */
  public static KeyFiles in(Path folder, String stem) {
    return new KeyFiles(folder.resolve(stem + ".pem"), folder.resolve(stem + ".key"));
  }
}
