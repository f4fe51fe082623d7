package nearjoin.cli.records;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyStore;
import java.security.cert.CertificateFactory;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FollowMySqlTest extends FollowBinlogContract {
  private static BinlogServer server;

  @BeforeAll
  static void startServer(@TempDir Path folder) throws Exception {
    server = BinlogServer.mySqlOrSkip(folder);
  }

  @AfterAll
  static void stopServer() throws InterruptedException {
    if (server != null) {
      server.kill();
    }
  }

  @Override
  BinlogServer server() {
    return server;
  }

  @Override
  String resetLog() {
    return "RESET BINARY LOGS AND GTIDS";
  }

  @Test
  void aCommitThatWaitsForAReplicaIsNotPassedOver() throws Exception {
    execute(
        "INSTALL PLUGIN rpl_semi_sync_source SONAME 'semisync_source.so'",
        "SET GLOBAL rpl_semi_sync_source_timeout = 600000");
    assertThat(passDuringACommit("rpl_semi_sync_source_enabled").err())
        .contains("queries do not see it yet");
  }

  @Test
  void theConnectionForTheLogChecksTheCertificateToo() throws Exception {
    Path authority = server.folder.resolve("data/ca.pem");
    Path trusted = home.resolve("trusted.jks");
    KeyStore store = KeyStore.getInstance("JKS");
    store.load(null, null);
    try (InputStream in = Files.newInputStream(authority);
        OutputStream out = Files.newOutputStream(trusted)) {
      store.setCertificateEntry(
          "own", CertificateFactory.getInstance("X.509").generateCertificate(in));
      store.store(out, new char[0]);
    }
    String url = server.url() + "?sslMode=VERIFY_CA&trustCertificateKeyStoreUrl=file:" + trusted;
    source.put("database", url);
    assertThat(sync().err()).contains("binary log", "certification path");
    source.put("database", url + "&serverSslCert=" + authority);
    fullPass("no position");
  }

  @Test
  void aSessionThatCompressesItsTransactionsMeansAFullPass() throws Exception {
    fullPass("no position");
    execute(
        "SET binlog_transaction_compression = ON",
        "UPDATE deeds SET owner = REPEAT('Bo', 99) WHERE id = '1'");
    fullPass("cannot be decoded");
  }
}
