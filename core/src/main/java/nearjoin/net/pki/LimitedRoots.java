package nearjoin.net.pki;

import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.Map;
import javax.net.ssl.X509TrustManager;

/**
 * Trusts a server that one of the roots vouches for, within that root's {@link NameLimits}. The
 * JDK's own validator ignores the limits of a root. It still checks the host's name, around this.
 */
final class LimitedRoots implements X509TrustManager {
  private final Map<X509Certificate, X509TrustManager> validators;

  /** Each root with a validator that trusts it alone. */
  LimitedRoots(Map<X509Certificate, X509TrustManager> validators) {
    this.validators = validators;
  }

  @Override
  public void checkServerTrusted(X509Certificate[] chain, String authType)
      throws CertificateException {
    CertificateException refusal = null;
    for (Map.Entry<X509Certificate, X509TrustManager> root : validators.entrySet()) {
      try {
        root.getValue().checkServerTrusted(chain, authType);
      } catch (CertificateException e) {
        refusal = refusal == null ? e : refusal;
        continue;
      }
      if (NameLimits.of(root.getKey()).map(limits -> limits.permit(chain[0])).orElse(true)) {
        return;
      }
      refusal =
          new CertificateException(
              "the name constraints in this copy of the root do not cover %s. If that is an office, take a fresh https-ca.pem from the authority's folder."
                  .formatted(String.join(", ", Certificates.hosts(chain[0]))));
    }
    throw refusal == null ? new CertificateException("no root is trusted") : refusal;
  }

  @Override
  public void checkClientTrusted(X509Certificate[] chain, String authType)
      throws CertificateException {
    throw new CertificateException("These roots vouch only for servers.");
  }

  @Override
  public X509Certificate[] getAcceptedIssuers() {
    return validators.keySet().toArray(X509Certificate[]::new);
  }
}
