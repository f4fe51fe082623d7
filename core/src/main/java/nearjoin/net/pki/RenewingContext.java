package nearjoin.net.pki;

import java.security.SecureRandom;
import java.util.function.Function;
import java.util.function.Supplier;
import javax.net.ssl.KeyManager;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLContextSpi;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLServerSocketFactory;
import javax.net.ssl.SSLSessionContext;
import javax.net.ssl.SSLSocketFactory;
import javax.net.ssl.TrustManager;

/**
 * Gives each new connection a context with the newest identity. Swapping only the key would not do:
 * resumed sessions would go on showing the old certificate.
 */
final class RenewingContext extends SSLContextSpi {
  private final Supplier<Identity> identity;
  private final Function<Identity, SSLContext> maker;
  private Identity shown;
  private SSLContext context;

  private RenewingContext(Supplier<Identity> identity, Function<Identity, SSLContext> maker) {
    this.identity = identity;
    this.maker = maker;
    shown = identity.get();
    context = maker.apply(shown);
  }

  static SSLContext of(Supplier<Identity> identity, Function<Identity, SSLContext> maker) {
    RenewingContext renewing = new RenewingContext(identity, maker);
    return new SSLContext(
        renewing, renewing.context.getProvider(), renewing.context.getProtocol()) {};
  }

  private synchronized SSLContext current() {
    Identity newest = identity.get();
    if (!newest.equals(shown)) {
      context = maker.apply(newest);
      shown = newest;
    }
    return context;
  }

  @Override
  protected void engineInit(KeyManager[] keys, TrustManager[] trust, SecureRandom random) {
    throw new UnsupportedOperationException("It is initialised already.");
  }

  @Override
  protected SSLSocketFactory engineGetSocketFactory() {
    return current().getSocketFactory();
  }

  @Override
  protected SSLServerSocketFactory engineGetServerSocketFactory() {
    return current().getServerSocketFactory();
  }

  @Override
  protected SSLEngine engineCreateSSLEngine() {
    return current().createSSLEngine();
  }

  @Override
  protected SSLEngine engineCreateSSLEngine(String host, int port) {
    return current().createSSLEngine(host, port);
  }

  @Override
  protected SSLSessionContext engineGetServerSessionContext() {
    return current().getServerSessionContext();
  }

  @Override
  protected SSLSessionContext engineGetClientSessionContext() {
    return current().getClientSessionContext();
  }

  @Override
  protected SSLParameters engineGetDefaultSSLParameters() {
    return current().getDefaultSSLParameters();
  }

  @Override
  protected SSLParameters engineGetSupportedSSLParameters() {
    return current().getSupportedSSLParameters();
  }
}
