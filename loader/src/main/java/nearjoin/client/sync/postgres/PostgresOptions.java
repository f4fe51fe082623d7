package nearjoin.client.sync.postgres;

import org.jspecify.annotations.Nullable;

/**
 * What only PostgreSQL takes.
 *
 * @param zone in which instants are written, or null for the database's own
 * @param rowSecurity whether rows that a policy hides may be taken for deleted
 * @param remoteTables whether other servers' tables may be read
 * @param trustRemoteTables whether the operator vouches that none is refilled during a pass
 */
public record PostgresOptions(
    @Nullable String zone, boolean rowSecurity, boolean remoteTables, boolean trustRemoteTables) {
  public static final PostgresOptions NONE = new PostgresOptions(null, false, false, false);
}
