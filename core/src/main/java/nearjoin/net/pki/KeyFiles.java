package nearjoin.net.pki;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import nearjoin.common.disk.Disk;
import nearjoin.common.disk.DiskErrors;
import nearjoin.common.disk.PrivateFiles;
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

  /** Whenever this stops, the key fits one of the {@link #candidates}. Both texts are PEM. */
  public void write(String keyText, String certificateText) {
    PrivateFiles.write(nextCertificate(), certificateText, certificate);
    PrivateFiles.write(key, keyText);
    try {
      Disk.REAL.rename(nextCertificate(), certificate);
      Disk.REAL.syncFolder(certificate.toAbsolutePath().resolveSibling("."));
    } catch (IOException e) {
      throw DiskErrors.cannotWrite(certificate, e);
    }
  }

  /** In the order in which to try them. A renewal may end between two tries. */
  List<Path> candidates() {
    return List.of(certificate, nextCertificate(), certificate);
  }

  private Path nextCertificate() {
    return certificate.resolveSibling(certificate.getFileName() + ".next");
  }

  /** {@code STEM.pem} and {@code STEM.key} in a folder. */
  public static KeyFiles in(Path folder, String stem) {
    return new KeyFiles(folder.resolve(stem + ".pem"), folder.resolve(stem + ".key"));
  }
}
