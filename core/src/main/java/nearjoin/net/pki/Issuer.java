package nearjoin.net.pki;

import static org.bouncycastle.asn1.x509.Extension.authorityKeyIdentifier;
import static org.bouncycastle.asn1.x509.Extension.basicConstraints;
import static org.bouncycastle.asn1.x509.Extension.extendedKeyUsage;
import static org.bouncycastle.asn1.x509.Extension.keyUsage;
import static org.bouncycastle.asn1.x509.Extension.subjectAlternativeName;
import static org.bouncycastle.asn1.x509.Extension.subjectKeyIdentifier;

import java.io.IOException;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.math.BigInteger;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.SecureRandom;
import java.security.cert.X509Certificate;
import java.security.spec.ECGenParameterSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.List;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x500.X500NameBuilder;
import org.bouncycastle.asn1.x500.style.BCStyle;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509CertificateConverter;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.openssl.jcajce.JcaPEMWriter;
import org.bouncycastle.operator.ContentSigner;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.bouncycastle.util.IPAddress;
import org.bouncycastle.util.io.pem.PemObject;

/** Makes keys and certificates. */
final class Issuer {
  /** A certificate is valid at once, even where the clock is behind. */
  private static final Duration BACKDATING = Duration.ofDays(1);

  static final String SERVER_NAME = "nearjoin API";

  /** The bits above these hold a node certificate's generation. */
  static final int RANDOM_SERIAL_BITS = 63;

  /** From when until when a certificate holds. */
  private record Validity(Instant start, Instant end) {
    static Validity fromNow(Duration life) {
      Instant now = Instant.now();
      return new Validity(now.minus(BACKDATING), now.plus(life));
    }

    static Validity of(X509Certificate certificate) {
      return new Validity(
          certificate.getNotBefore().toInstant(), certificate.getNotAfter().toInstant());
    }

    Validity startingNoLaterThan(Validity other) {
      return other.start.isBefore(start) ? new Validity(other.start, end) : this;
    }
  }

  private interface Extensions {
    void addTo(X509v3CertificateBuilder certificate, PublicKey key)
        throws IOException, GeneralSecurityException;
  }

  private Issuer() {}

  /** Its name travels four times in a handshake, so it is short. */
  static Identity nodesRoot(Duration life) {
    return root("nj", newNodeKeys(), Validity.fromNow(life), Issuer::addRootExtensions);
  }

  /** Its name is unique, so that a browser can trust several clusters. */
  static Identity httpsRoot(Duration life) {
    String name = "nearjoin HTTPS " + newSerial().toString(16);
    return root(
        name, newServerKeys(), Validity.fromNow(life), httpsRootExtensions(NameLimits.NO_HOST));
  }

  /** The same root with other limits. What it has signed stays good, since name and key stay. */
  static Identity limited(Identity root, NameLimits limits) {
    X509Certificate before = root.certificate();
    return root(
        Certificates.office(before),
        new KeyPair(before.getPublicKey(), root.key()),
        Validity.of(before),
        httpsRootExtensions(limits));
  }

  /**
   * No extensions: its root signs nothing else, and without them it can sign nothing itself. It
   * starts with the root, so that a clock which is ahead cannot make one that holds only later.
   */
  static X509Certificate node(
      Identity root, String office, int generation, PublicKey key, Duration life) {
    BigInteger serial =
        BigInteger.valueOf(generation).shiftLeft(RANDOM_SERIAL_BITS).or(newSerial());
    Validity validity = Validity.fromNow(life).startingNoLaterThan(Validity.of(root.certificate()));
    return sign(subjectOf(root), root.key(), office, key, serial, validity, (_, _) -> {});
  }

  static KeyPair newNodeKeys() {
    return newKeys("Ed25519");
  }

  static KeyPair newServerKeys() {
    return newKeys("EC");
  }

  static X509Certificate server(Identity root, List<String> hosts, PublicKey key, Duration life) {
    GeneralNames names =
        new GeneralNames(hosts.stream().map(Issuer::name).toArray(GeneralName[]::new));
    return sign(
        subjectOf(root),
        root.key(),
        SERVER_NAME,
        key,
        newSerial(),
        Validity.fromNow(life),
        (certificate, _) ->
            certificate
                .addExtension(subjectAlternativeName, false, names)
                .addExtension(keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
                .addExtension(
                    extendedKeyUsage, false, new ExtendedKeyUsage(KeyPurposeId.id_kp_serverAuth))
                .addExtension(
                    authorityKeyIdentifier,
                    false,
                    new JcaX509ExtensionUtils()
                        .createAuthorityKeyIdentifier(root.certificate().getPublicKey())));
  }

  static void write(Identity identity, KeyFiles to) {
    to.write(pem(identity.key()), pem(identity.certificate()));
  }

  static String pem(PrivateKey key) {
    return pem(new PemObject("PRIVATE KEY", key.getEncoded()));
  }

  static String pem(Object value) {
    StringWriter text = new StringWriter();
    try (JcaPEMWriter out = new JcaPEMWriter(text)) {
      out.writeObject(value);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return text.toString();
  }

  private static Identity root(
      String name, KeyPair keys, Validity validity, Extensions extensions) {
    return Identity.of(
        sign(
            subject(name),
            keys.getPrivate(),
            name,
            keys.getPublic(),
            newSerial(),
            validity,
            extensions),
        keys);
  }

  private static X500Name subject(String name) {
    return new X500NameBuilder().addRDN(BCStyle.CN, name).build();
  }

  private static X509Certificate sign(
      X500Name signer,
      PrivateKey signingKey,
      String name,
      PublicKey key,
      BigInteger serial,
      Validity validity,
      Extensions extensions) {
    try {
      X509v3CertificateBuilder builder =
          new JcaX509v3CertificateBuilder(
              signer,
              serial,
              Date.from(validity.start()),
              Date.from(validity.end()),
              subject(name),
              key);
      extensions.addTo(builder, key);
      ContentSigner signing =
          new JcaContentSignerBuilder(Identity.signing(signingKey)).build(signingKey);
      return new JcaX509CertificateConverter().getCertificate(builder.build(signing));
    } catch (GeneralSecurityException | OperatorCreationException | IOException e) {
      throw new IllegalStateException("Cannot make a certificate for " + name + ".", e);
    }
  }

  private static Extensions httpsRootExtensions(NameLimits limits) {
    return (certificate, key) -> {
      addRootExtensions(certificate, key);
      certificate
          .addExtension(Extension.nameConstraints, true, limits.extension())
          .addExtension(
              extendedKeyUsage, false, new ExtendedKeyUsage(KeyPurposeId.id_kp_serverAuth));
    };
  }

  private static void addRootExtensions(X509v3CertificateBuilder certificate, PublicKey key)
      throws IOException, GeneralSecurityException {
    certificate
        .addExtension(basicConstraints, true, new BasicConstraints(0))
        .addExtension(keyUsage, true, new KeyUsage(KeyUsage.keyCertSign))
        .addExtension(
            subjectKeyIdentifier,
            false,
            new JcaX509ExtensionUtils().createSubjectKeyIdentifier(key));
  }

  private static KeyPair newKeys(String algorithm) {
    try {
      KeyPairGenerator generator = KeyPairGenerator.getInstance(algorithm);
      if (algorithm.equals("EC")) {
        generator.initialize(new ECGenParameterSpec("secp256r1"));
      }
      return generator.generateKeyPair();
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("Every JDK has " + algorithm + ".", e);
    }
  }

  private static BigInteger newSerial() {
    return new BigInteger(RANDOM_SERIAL_BITS - 1, new SecureRandom())
        .setBit(RANDOM_SERIAL_BITS - 1);
  }

  private static X500Name subjectOf(Identity identity) {
    return X500Name.getInstance(identity.certificate().getSubjectX500Principal().getEncoded());
  }

  static GeneralName name(String host) {
    if (IPAddress.isValid(host)) {
      return new GeneralName(GeneralName.iPAddress, host);
    }
    if (!host.matches("[A-Za-z0-9][A-Za-z0-9.-]{0,252}")) {
      throw new NearjoinException(
          ErrorCode.BAD_INPUT,
          "A host is a DNS name or an IP address, with no scheme or port; found '" + host + "'.");
    }
    return new GeneralName(GeneralName.dNSName, host);
  }
}
