package nearjoin.net.pki;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.util.Collection;
import java.util.List;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;

/** Reads certificates, and what nearjoin puts in them. */
public final class Certificates {
  private Certificates() {}

  public static X509Certificate read(Path file) {
    return readAll(file).getFirst();
  }

  /** A node's subject is {@code CN=office}, and no office's name needs escaping. */
  public static String office(X509Certificate certificate) {
    return certificate.getSubjectX500Principal().getName().replaceFirst("^CN=", "");
  }

  /** The name by which a certificate is revoked: lower-case hex, with no leading zeros. */
  public static String serial(X509Certificate certificate) {
    return certificate.getSerialNumber().toString(16);
  }

  /** The host names and IP addresses that a server certificate is good for. */
  public static List<String> hosts(Path file) {
    try {
      Collection<List<?>> names = read(file).getSubjectAlternativeNames();
      return names == null
          ? List.of()
          : names.stream().map(name -> name.get(1).toString()).toList();
    } catch (CertificateException e) {
      throw new NearjoinException(ErrorCode.BAD_INPUT, "Cannot read the hosts in " + file + ".", e);
    }
  }

  /** Refuses another authority's certificate. */
  public static void checkIssued(Path file, Path authorityFile) {
    X509Certificate certificate = read(file);
    try {
      certificate.verify(read(authorityFile).getPublicKey());
    } catch (GeneralSecurityException e) {
      throw new NearjoinException(
          ErrorCode.BAD_INPUT, file + " was not issued by " + authorityFile + ".", e);
    }
  }

  public static void checkCurrent(Path file) {
    try {
      read(file).checkValidity();
    } catch (CertificateException e) {
      throw new NearjoinException(
          ErrorCode.BAD_INPUT,
          file + " is not valid now (" + e.getMessage() + "). Check the clock, or renew it.",
          e);
    }
  }

  static List<X509Certificate> readAll(Path file) {
    try (InputStream in = Files.newInputStream(file)) {
      List<X509Certificate> chain =
          CertificateFactory.getInstance("X.509").generateCertificates(in).stream()
              .map(X509Certificate.class::cast)
              .toList();
      if (chain.isEmpty()) {
        throw new CertificateException("the file is empty");
      }
      return chain;
    } catch (IOException | CertificateException e) {
      throw new NearjoinException(
          ErrorCode.BAD_INPUT, "Cannot read a certificate from " + file + ": " + e, e);
    }
  }
}
