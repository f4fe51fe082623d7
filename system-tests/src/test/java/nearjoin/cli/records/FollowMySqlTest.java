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
  void aRowTooLongToSortMeansNoFullPass() throws Exception {
    execute(
        "CREATE TABLE lots (pk int PRIMARY KEY, id varchar(20) NOT NULL UNIQUE, owner text, facts json)",
        "INSERT INTO lots WITH RECURSIVE n (i) AS (SELECT 1 UNION SELECT i + 1 FROM n WHERE i < 500) SELECT i, i, 'Ada', CONCAT('[', REPEAT('1,', IF(i = 7, 70000, 1)), '1]') FROM n");
    source.put("table", "lots");
    fullPass("no position");
    execute("UPDATE lots SET owner = 'Bo' WHERE pk = 1");
    assertThat(passOfChanges()).isOne();
    execute(
        "UPDATE lots SET owner = 'Cy' WHERE pk = 1",
        "SET sql_log_bin = 0",
        "UPDATE lots SET owner = 'Bo' WHERE pk = 7");
    fullPass("some rows differ");
  }

  @Test
  void slicesThatCannotBeSortedFollowEachOther() throws Exception {
    execute(
        "SET cte_max_recursion_depth = 5000",
        "CREATE TABLE lots (pk int PRIMARY KEY, id int NOT NULL, owner text, facts json)",
        "INSERT INTO lots WITH RECURSIVE n (i) AS (SELECT 1 UNION SELECT i + 1 FROM n WHERE i < 5000) SELECT i, 2 * (5001 - i), 'Ada', CONCAT('[', REPEAT('1,', IF(i % 2000 = 7, 70000, 1)), '1]') FROM n");
    source.put("table", "lots");
    fullPass("no position");
    execute("SET sql_log_bin = 0", "INSERT INTO lots VALUES (0, 8001, 'Bo', NULL)");
    for (int slice = 0; slice < 2; slice++) {
      execute("UPDATE lots SET owner = CONCAT(owner, 'a') WHERE pk = 1");
      assertThat(sync().succeeded().err()).doesNotContain("full pass");
    }
    execute("UPDATE lots SET owner = 'Cy' WHERE pk = 1");
    fullPass("some rows differ");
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
