package nearjoin.client.sync.mariadb;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Properties;
import nearjoin.client.sync.jdbc.Dialect;
import nearjoin.client.sync.jdbc.ServerUrl;
import nearjoin.client.sync.jdbc.SuppliedDriver;
import org.junit.jupiter.api.Test;

class MariaDbDialectTest {
  /** The driver that moves the zone is not the one that other tests have. */
  @Test
  void theDriverIsToldToLeaveTheSessionsZoneAlone() {
    ServerUrl url = new ServerUrl("jdbc:mariadb://localhost/registry");
    Dialect dialect = new MariaDbDialect(url, new SuppliedDriver(url, List.of()), false);
    Properties login = new Properties();
    assertThatThrownBy(() -> dialect.connect(login, false)).hasMessageContaining("--driver");
    assertThat(login).containsEntry("forceConnectionTimeZoneToSession", "false");
  }
}
