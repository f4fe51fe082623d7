package nearjoin.cli.records;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FollowMariaDbTest extends FollowBinlogContract {
  private static BinlogServer server;

  @BeforeAll
  static void startServer(@TempDir Path folder) throws Exception {
    server = BinlogServer.mariaDbOrSkip(folder);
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
    return "RESET MASTER";
  }

  @Test
  void aVirtualColumnThatReadsTheClockMustBeLeftOut() throws Exception {
    execute("ALTER TABLE deeds ADD loud text AS (UPPER(owner)), ADD today date AS (CURRENT_DATE)");
    refuses("deeds", "'today' changes without a write");
    source.put("exclude", List.of("today"));
    fullPass("no position");
  }

  @Test
  void anOldFormatOfFractionalSecondsMustBeRenewed() throws Exception {
    execute(
        "SET GLOBAL mysql56_temporal_format = OFF",
        "ALTER TABLE deeds ADD filed timestamp(6) NULL FIRST",
        "SET GLOBAL mysql56_temporal_format = ON");
    refuses("deeds", "'filed' has an old format");
    execute("ALTER TABLE deeds FORCE");
    fullPass("no position");
  }

  @Test
  void aReadingEndsBeforeACommitThatWaitsForAReplica() throws Exception {
    execute(
        "SET GLOBAL rpl_semi_sync_master_wait_point = AFTER_SYNC, GLOBAL rpl_semi_sync_master_timeout = 600000");
    assertThat(passDuringACommit("rpl_semi_sync_master_enabled").exitCode()).isZero();
  }

  @Test
  void aWaitingCommitThatFillsItsFileIsNotPassedOver() throws Exception {
    try {
      passDuringACommit(
              "rpl_semi_sync_master_enabled",
              "SET GLOBAL rpl_semi_sync_master_wait_point = AFTER_SYNC, GLOBAL rpl_semi_sync_master_timeout = 600000",
              "SET GLOBAL max_binlog_size = 4096")
          .succeeded();
    } finally {
      execute("SET GLOBAL max_binlog_size = DEFAULT");
    }
  }

  @Test
  void aVirtualColumnThatRestsOnOneThatReadsTheClockIsRefusedToo() throws Exception {
    execute(
        "ALTER TABLE deeds ADD today date AS (CURRENT_DATE) INVISIBLE, ADD due int AS (today > '2030-01-01')");
    refuses("deeds", "'due' changes without a write");
  }

  @Test
  void aTableMadeFromALoggedQueryMeansAFullPass() throws Exception {
    execute(
        "CREATE FUNCTION sell() RETURNS int DETERMINISTIC BEGIN UPDATE deeds SET owner = 'Bo' WHERE id = '1'; RETURN 1; END");
    fullPass("no position");
    execute("SET binlog_format = STATEMENT", "CREATE TABLE receipts AS SELECT sell()");
    fullPass("a statement");
  }

  @Test
  void aReplicaWithoutGtidsMustLogWhatItIsSent() throws Exception {
    // Only the thread that applies runs, so nothing connects.
    execute("CHANGE MASTER TO master_host = 'localhost'", "START SLAVE SQL_THREAD");
    try {
      assertThat(sync().err()).contains("--follow is refused", "log_slave_updates");
    } finally {
      execute("STOP SLAVE", "RESET SLAVE ALL");
    }
  }

  @Test
  void followsAnEncryptedLog(@TempDir Path folder) throws Exception {
    Path keys = Files.writeString(folder.resolve("keys"), "1;" + "5e".repeat(32));
    BinlogServer plain = server;
    server =
        BinlogServer.mariaDbOrSkip(
            folder,
            "--plugin-load-add=file_key_management",
            "--file-key-management-filename=" + keys,
            "--encrypt-binlog");
    try {
      source.putAll(login(home));
      execute("CREATE TABLE deeds (id int PRIMARY KEY)");
      fullPass("no position");
      execute("INSERT INTO deeds VALUES (1)");
      assertThat(passOfChanges()).isOne();
    } finally {
      server.kill();
      server = plain;
    }
  }

  @Test
  void anUnloggedChangeCountsBesideALoggedOne() throws Exception {
    source.remove("full_pass_every");
    fullPass("no position");
    changeUnlogged();
    execute("DELETE FROM deeds WHERE id = '2'");
    sync().succeeded();
    assertThat(office.records().get("1")).contains("Bo");
  }
}
