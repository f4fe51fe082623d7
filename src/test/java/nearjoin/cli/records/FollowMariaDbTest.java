package nearjoin.cli.records;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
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
  void aReadingEndsBeforeACommitThatWaitsForAReplica() throws Exception {
    execute(
        "SET GLOBAL rpl_semi_sync_master_wait_point = AFTER_SYNC, GLOBAL rpl_semi_sync_master_timeout = 600000");
    assertThat(passDuringACommit("rpl_semi_sync_master_enabled").exitCode()).isZero();
  }
}
