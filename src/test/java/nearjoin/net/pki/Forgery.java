package nearjoin.net.pki;

import java.time.Duration;
import java.util.List;

/** What the holder of one office's key could make. */
public final class Forgery {
  private Forgery() {}

  /** A chain that leads from another office's name, through the signer, to the authority. */
  public static Identity signedBy(Identity signer, String office) {
    Identity forged = Issuer.node(signer, office, Duration.ofDays(1));
    return new Identity(List.of(forged.certificate(), signer.certificate()), forged.key());
  }
}
