package nearjoin.client.sync.mariadb;

import com.github.shyiko.mysql.binlog.BinaryLogClient;
import com.github.shyiko.mysql.binlog.network.SSLMode;
import java.io.IOException;
import java.io.InputStream;
import java.net.Socket;
import java.net.SocketException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.security.cert.CertificateFactory;
import java.util.Optional;
import java.util.Properties;
import java.util.logging.Level;
import java.util.logging.Logger;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.TrustManagerFactory;
import nearjoin.client.sync.jdbc.ChangeLog;
import nearjoin.client.sync.jdbc.Dialect;
import nearjoin.client.sync.jdbc.ServerUrl;

/** JDBC cannot read a binary log, so this makes a connection of its own, as safe as the URL's. */
final class BinlogConnector {
  private static final Pattern ONE_SERVER =
      Pattern.compile(
          "(?s)jdbc:(?:mariadb|mysql)://(?:([\\w.-]+)|\\[([\\w:.]+)])(?::([0-9]{1,5}))?([/?].*)?");
  private static final int USUAL_PORT = 3306;

  /** It would announce each connection. A logger that nothing holds forgets its level. */
  private static final Logger LIBRARY_LOG =
      Logger.getLogger(BinaryLogClient.class.getPackageName());

  private final ServerUrl url;
  private final Properties login;
  private final String host;
  private final int port;

  BinlogConnector(ServerUrl url, Properties login) {
    Matcher server = ONE_SERVER.matcher(url.text());
    if (!server.matches() || url.hasOption("host|port|localSocket|pipe|socketFactory")) {
      throw ChangeLog.refusal("the log is read from one HOST:PORT, which the URL must name");
    }
    this.url = url;
    this.login = login;
    host = server.group(server.group(1) == null ? 2 : 1);
    port = server.group(3) == null ? USUAL_PORT : Integer.parseInt(server.group(3));
    LIBRARY_LOG.setLevel(Level.WARNING);
  }

  /** It reads to the log's end, and has no server id that could put a replica off. */
  BinaryLogClient newClient() {
    String user =
        url.option("user").orElse(login.getProperty("user", System.getProperty("user.name")));
    var client = new BinaryLogClient(host, port, user, login.getProperty("password", ""));
    client.setBlocking(false);
    client.setKeepAlive(false);
    client.setConnectTimeout(Dialect.CONNECT_SECONDS * 1000L);
    client.setSocketFactory(
        () -> {
          Socket socket = new Socket();
          socket.setSoTimeout(Dialect.SILENCE_SECONDS * 1000);
          return socket;
        });
    MariaDbTls tls = MariaDbTls.of(url);
    client.setSSLMode(
        switch (tls) {
          case DISABLED -> SSLMode.DISABLED;
          case PREFERRED -> SSLMode.PREFERRED;
          case REQUIRED, VERIFY_CA, VERIFY_IDENTITY -> SSLMode.REQUIRED;
        });
    if (tls == MariaDbTls.VERIFY_CA || tls == MariaDbTls.VERIFY_IDENTITY) {
      client.setSslSocketFactory(plain -> verifying(plain, tls == MariaDbTls.VERIFY_IDENTITY));
    }
    return client;
  }

  private SSLSocket verifying(Socket plain, boolean withName) throws SocketException {
    try {
      var trust = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
      Optional<String> file = url.option("serverSslCert");
      trust.init(file.isPresent() ? authorities(Path.of(file.get())) : null);
      SSLContext context = SSLContext.getInstance("TLS");
      context.init(null, trust.getTrustManagers(), null);
      SSLSocket socket =
          (SSLSocket) context.getSocketFactory().createSocket(plain, host, port, true);
      SSLParameters parameters = socket.getSSLParameters();
      parameters.setEndpointIdentificationAlgorithm(withName ? "HTTPS" : "");
      socket.setSSLParameters(parameters);
      return socket;
    } catch (GeneralSecurityException | IOException e) {
      throw new SocketException("TLS could not be set up: " + e, e);
    }
  }

  private static KeyStore authorities(Path file) throws GeneralSecurityException, IOException {
    KeyStore store = KeyStore.getInstance(KeyStore.getDefaultType());
    store.load(null, null);
    try (InputStream in = Files.newInputStream(file)) {
      for (Certificate authority :
          CertificateFactory.getInstance("X.509").generateCertificates(in)) {
        store.setCertificateEntry(Integer.toString(store.size()), authority);
      }
    }
    return store;
  }
}
