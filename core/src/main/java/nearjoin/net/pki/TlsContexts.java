package nearjoin.net.pki;

import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.X509Certificate;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManager;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509TrustManager;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;

/** Makes the JDK's TLS contexts from PEM files. */
public final class TlsContexts {
  private static final char[] NO_PASSWORD = {};

  /** The most that TLS allows. The JDK's one day would end just before the next night's run. */
  private static final int SESSION_SECONDS = 7 * 24 * 60 * 60;

  static {
    // Extras that cost bytes in every handshake. The JDK offers only system properties for them,
    // and reads each once. A ticket names a session that the server remembers. The JDK's other
    // kind holds the whole session, and is longer than the certificates that it saves.
    Map.of(
            "jdk.tls.client.useCompatibilityMode",
            "false",
            "jdk.tls.client.enableStatusRequestExtension",
            "false",
            "jdk.tls.server.enableSessionTicketExtension",
            "false",
            "jdk.tls.server.newSessionTicketCount",
            "1")
        .forEach(System.getProperties()::putIfAbsent);
  }

  private TlsContexts() {}

  /** For a node: shows its identity, and trusts the authority alone. */
  public static SSLContext mutual(Identity identity, Path authority) {
    SSLContext context = create(identity, Certificates.readAll(authority));
    context.getClientSessionContext().setSessionTimeout(SESSION_SECONDS);
    context.getServerSessionContext().setSessionTimeout(SESSION_SECONDS);
    return context;
  }

  /** The same, with whichever identity is the newest when a connection begins. */
  public static SSLContext mutual(Supplier<Identity> identity, Path authority) {
    return RenewingContext.of(identity, newest -> mutual(newest, authority));
  }

  /** For the HTTPS server. It takes up a renewed certificate from the files. */
  public static SSLContext server(KeyFiles files) {
    return RenewingContext.of(RenewableIdentity.of(files), newest -> create(newest, List.of()));
  }

  /** For an HTTPS client: trusts the authority alone, and only for the hosts that it names. */
  public static SSLContext client(Path authority) {
    return client(Certificates.readAll(authority));
  }

  public static SSLContext client(List<X509Certificate> roots) {
    Map<X509Certificate, X509TrustManager> validators = new LinkedHashMap<>();
    try {
      for (X509Certificate root : roots) {
        validators.put(root, (X509TrustManager) trusting(List.of(root))[0]);
      }
    } catch (GeneralSecurityException | IOException e) {
      throw cannotSetUp(e);
    }
    return client(new LimitedRoots(validators));
  }

  /** For an HTTPS client: trusts the server whose key has this {@link Certificates#keyHash}. */
  public static SSLContext pinned(String keyHash) {
    return client(new PinnedKey(keyHash));
  }

  private static SSLContext client(TrustManager trust) {
    try {
      SSLContext context = SSLContext.getInstance("TLS");
      context.init(null, new TrustManager[] {trust}, null);
      return context;
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("Every JDK has TLS.", e);
    }
  }

  private static SSLContext create(Identity identity, List<X509Certificate> trusted) {
    try {
      // The store never leaves memory. PKCS #12 would spend a key derivation on it at every start.
      KeyStore own = emptyStore();
      X509Certificate[] chain = identity.chain().toArray(X509Certificate[]::new);
      own.setKeyEntry("own", identity.key(), NO_PASSWORD, chain);
      KeyManagerFactory keys = KeyManagerFactory.getInstance("SunX509");
      keys.init(own, NO_PASSWORD);
      SSLContext context = SSLContext.getInstance("TLS");
      context.init(keys.getKeyManagers(), trusting(trusted), null);
      return context;
    } catch (GeneralSecurityException | IOException e) {
      throw cannotSetUp(e);
    }
  }

  private static TrustManager[] trusting(List<X509Certificate> trusted)
      throws GeneralSecurityException, IOException {
    KeyStore roots = emptyStore();
    for (X509Certificate root : trusted) {
      roots.setCertificateEntry("root" + roots.size(), root);
    }
    TrustManagerFactory trust = TrustManagerFactory.getInstance("PKIX");
    trust.init(roots);
    return trust.getTrustManagers();
  }

  private static NearjoinException cannotSetUp(Exception cause) {
    return new NearjoinException(ErrorCode.BAD_INPUT, "Cannot set up TLS: " + cause, cause);
  }

  private static KeyStore emptyStore() throws GeneralSecurityException, IOException {
    KeyStore store = KeyStore.getInstance("JKS");
    store.load(null, null);
    return store;
  }
}
