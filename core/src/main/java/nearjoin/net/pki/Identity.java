package nearjoin.net.pki;

import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.KeyPair;
import java.security.PrivateKey;
import java.security.Signature;
import java.security.cert.X509Certificate;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.Base64;
import java.util.Iterator;
import java.util.List;
import nearjoin.common.disk.PrivateFiles;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;

/** A certificate chain and the private key that belongs to it. */
public record Identity(List<X509Certificate> chain, PrivateKey key) {
  public static Identity read(KeyFiles files) {
    for (Iterator<Path> candidates = files.candidates().iterator(); ; ) {
      try {
        return readExactly(new KeyFiles(candidates.next(), files.key()));
      } catch (NearjoinException e) {
        if (!candidates.hasNext()) {
          throw e;
        }
      }
    }
  }

  private static Identity readExactly(KeyFiles files) {
    List<X509Certificate> chain = Certificates.readAll(files.certificate());
    try {
      Identity identity =
          new Identity(chain, readKey(files.key(), chain.getFirst().getPublicKey().getAlgorithm()));
      if (identity.keyFitsCertificate()) {
        return identity;
      }
    } catch (IOException | GeneralSecurityException | IllegalArgumentException e) {
      throw new NearjoinException(
          ErrorCode.BAD_INPUT,
          "Cannot read " + files.key() + " as the PKCS #8 key of " + files.certificate() + ": " + e,
          e);
    }
    throw new NearjoinException(
        ErrorCode.BAD_INPUT, files.key() + " is not the key of " + files.certificate() + ".");
  }

  static Identity of(X509Certificate certificate, KeyPair keys) {
    return new Identity(List.of(certificate), keys.getPrivate());
  }

  public X509Certificate certificate() {
    return chain.getFirst();
  }

  /** The signature algorithm that goes with a key. */
  static String signing(PrivateKey key) {
    return switch (key.getAlgorithm()) {
      case "EC" -> "SHA256withECDSA";
      case "RSA" -> "SHA256withRSA";
      default -> "Ed25519";
    };
  }

  /** Leaves the key out. */
  @Override
  public String toString() {
    return certificate().getSubjectX500Principal().getName();
  }

  private static PrivateKey readKey(Path file, String algorithm)
      throws IOException, GeneralSecurityException {
    byte[] encoded =
        Base64.getMimeDecoder().decode(PrivateFiles.read(file).replaceAll("-----.*-----", ""));
    return KeyFactory.getInstance(algorithm).generatePrivate(new PKCS8EncodedKeySpec(encoded));
  }

  private boolean keyFitsCertificate() throws GeneralSecurityException {
    Signature signature = Signature.getInstance(signing(key));
    signature.initSign(key);
    signature.update((byte) 0);
    byte[] proof = signature.sign();
    signature.initVerify(certificate().getPublicKey());
    signature.update((byte) 0);
    return signature.verify(proof);
  }
}
