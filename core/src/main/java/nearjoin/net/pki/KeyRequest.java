package nearjoin.net.pki;

import java.io.IOException;
import java.io.StringReader;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.KeyPair;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.spec.X509EncodedKeySpec;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.openssl.PEMParser;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.bouncycastle.operator.jcajce.JcaContentVerifierProviderBuilder;
import org.bouncycastle.pkcs.PKCS10CertificationRequest;
import org.bouncycastle.pkcs.PKCSException;
import org.bouncycastle.pkcs.jcajce.JcaPKCS10CertificationRequestBuilder;

/**
 * A new private key, and the PKCS #10 request by which an authority can certify it without seeing
 * it. Both are PEM. The authority takes only the public key from a request, and chooses the names.
 */
public record KeyRequest(String key, String request) {
  public static KeyRequest forNode() {
    return of(Issuer.newNodeKeys());
  }

  public static KeyRequest forServer() {
    return of(Issuer.newServerKeys());
  }

  public static PublicKey nodeKeyIn(String request) {
    return keyIn(request, "Ed25519");
  }

  public static PublicKey serverKeyIn(String request) {
    return keyIn(request, "EC");
  }

  /** Leaves the key out. */
  @Override
  public String toString() {
    return request;
  }

  private static KeyRequest of(KeyPair keys) {
    try {
      PrivateKey key = keys.getPrivate();
      PKCS10CertificationRequest request =
          new JcaPKCS10CertificationRequestBuilder(new X500Name("CN=nearjoin"), keys.getPublic())
              .build(new JcaContentSignerBuilder(Identity.signing(key)).build(key));
      return new KeyRequest(Issuer.pem(key), Issuer.pem(request));
    } catch (OperatorCreationException e) {
      throw new IllegalStateException("Every JDK can sign with its own keys.", e);
    }
  }

  /** Its signature shows that the sender has the private key. */
  private static PublicKey keyIn(String pem, String algorithm) {
    try (PEMParser in = new PEMParser(new StringReader(pem))) {
      if (in.readObject() instanceof PKCS10CertificationRequest request) {
        PublicKey key =
            KeyFactory.getInstance(algorithm)
                .generatePublic(
                    new X509EncodedKeySpec(request.getSubjectPublicKeyInfo().getEncoded()));
        if (request.isSignatureValid(new JcaContentVerifierProviderBuilder().build(key))) {
          return key;
        }
      }
      throw new GeneralSecurityException("it is none, or its signature is wrong");
    } catch (IOException
        | GeneralSecurityException
        | OperatorCreationException
        | PKCSException
        | IllegalArgumentException
        | IllegalStateException e) {
      throw new NearjoinException(
          ErrorCode.BAD_INPUT,
          "Expected a PKCS #10 request for an " + algorithm + " key: " + e.getMessage(),
          e);
    }
  }
}
