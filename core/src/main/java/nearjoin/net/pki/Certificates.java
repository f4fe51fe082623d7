package nearjoin.net.pki;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayInputStream;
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
import java.util.stream.Collectors;
import nearjoin.common.codec.Hashes;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.util.IPAddress;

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

  /** How often its office had been revoked when it was issued. See {@link Revocations}. */
  public static int generation(X509Certificate certificate) {
    return certificate.getSerialNumber().shiftRight(Issuer.RANDOM_SERIAL_BITS).intValue();
  }

  /** Whether two spellings name one host, as IPv6's short and long forms do. */
  public static boolean isSameHost(String one, String other) {
    return (IPAddress.isValid(one) && IPAddress.isValid(other))
        ? new GeneralName(GeneralName.iPAddress, one)
            .equals(new GeneralName(GeneralName.iPAddress, other))
        : one.equalsIgnoreCase(other);
  }

  public static boolean isCurrent(X509Certificate certificate) {
    try {
      certificate.checkValidity();
      return true;
    } catch (CertificateException _) {
      return false;
    }
  }

  /** The host names and IP addresses that a server certificate is good for. */
  public static List<String> hosts(X509Certificate certificate) {
    try {
      Collection<List<?>> names = certificate.getSubjectAlternativeNames();
      return names == null
          ? List.of()
          : names.stream().map(name -> name.get(1).toString()).toList();
    } catch (CertificateException e) {
      throw new NearjoinException(
          ErrorCode.BAD_INPUT, "Cannot read a certificate's hosts: " + e, e);
    }
  }

  /** Refuses another authority's certificate. */
  public static void checkIssued(Path file, Path authorityFile) {
    if (!isIssued(read(file), authorityFile)) {
      throw new NearjoinException(
          ErrorCode.BAD_INPUT, file + " was not issued by " + authorityFile + ".");
    }
  }

  public static boolean isIssued(X509Certificate certificate, Path authorityFile) {
    try {
      certificate.verify(read(authorityFile).getPublicKey());
      return true;
    } catch (GeneralSecurityException _) {
      return false;
    }
  }

  /** The SHA-256 of its public key, which a renewal does not change. */
  public static String keyHash(X509Certificate certificate) {
    return Hashes.sha256Hex(certificate.getPublicKey().getEncoded());
  }

  public static String pem(X509Certificate certificate) {
    return Issuer.pem(certificate);
  }

  public static String pem(List<X509Certificate> certificates) {
    return certificates.stream().map(Certificates::pem).collect(Collectors.joining());
  }

  public static X509Certificate parse(String pem) {
    return parseAll(pem).getFirst();
  }

  public static List<X509Certificate> parseAll(String pem) {
    try {
      return allIn(new ByteArrayInputStream(pem.getBytes(UTF_8)));
    } catch (CertificateException e) {
      throw new NearjoinException(ErrorCode.BAD_INPUT, "That is no certificate: " + e, e);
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

  public static List<X509Certificate> readAll(Path file) {
    try (InputStream in = Files.newInputStream(file)) {
      return allIn(in);
    } catch (IOException | CertificateException e) {
      throw new NearjoinException(
          ErrorCode.BAD_INPUT, "Cannot read a certificate from " + file + ": " + e, e);
    }
  }

  private static List<X509Certificate> allIn(InputStream in) throws CertificateException {
    List<X509Certificate> chain =
        CertificateFactory.getInstance("X.509").generateCertificates(in).stream()
            .map(X509Certificate.class::cast)
            .toList();
    if (chain.isEmpty()) {
      throw new CertificateException("the file is empty");
    }
    return chain;
  }
}
