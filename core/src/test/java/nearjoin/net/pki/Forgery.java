package nearjoin.net.pki;

import java.security.KeyPair;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.util.List;

/** What the holder of one office's key could make. */
public final class Forgery {
  private Forgery() {}

  /** A chain that leads from another office's name, through the signer, to the authority. */
  public static Identity signedBy(Identity signer, String office) {
    KeyPair keys = Issuer.newNodeKeys();
    X509Certificate forged = Issuer.node(signer, office, 0, keys.getPublic(), Duration.ofDays(1));
    return new Identity(List.of(forged, signer.certificate()), keys.getPrivate());
  }
}
