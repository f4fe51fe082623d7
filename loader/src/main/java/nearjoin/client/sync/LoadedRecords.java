package nearjoin.client.sync;

import java.sql.SQLException;
import java.util.Optional;
import nearjoin.client.OfficeClient;
import nearjoin.client.OfficeClient.Listed;
import nearjoin.client.ingest.guards.ReplacementCheck;
import nearjoin.client.ingest.guards.TableComparison;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;

/**
 * Keeps a source's rows from replacing another table's records that {@code load} has saved. The log
 * does not tell a load's writes from a clerk's, but none after the last load is a load's.
 *
 * @param until the sequence number after the office's last load
 */
record LoadedRecords(OfficeClient office, long until) {
  boolean mayInclude(Listed record) {
    return record.sourceTag() == 0 && record.sequence() <= until;
  }

  /**
   * A first pass meets the table's own export, in which a few records may have changed wholly. A
   * later one meets a growing table's new ids, perhaps one at a time.
   *
   * @return a note on quite different records that it lets through
   */
  Optional<String> check(Differences differences, boolean first, long officeRecords, boolean force)
      throws SQLException, InterruptedException {
    if (differences.shareOf(Ownership.LOADED).withRow() == 0) {
      return Optional.empty();
    }
    ReplacementCheck check = new ReplacementCheck(office, /* findsAllChanges= */ false);
    differences.showRowsOver(Ownership.LOADED, check);
    check.finish();
    TableComparison tables = check.tables();
    Optional<String> sign =
        tables
            .signOfAnotherTable(officeRecords)
            .or(() -> first ? Optional.empty() : tables.signOfOtherRecords());
    if (sign.isPresent() && !force) {
      throw new NearjoinException(
          ErrorCode.OVER_LIMIT,
          """
          The source would replace loaded records of another table that have the same ids, %s. \
          Nothing was changed. Keep the tables apart with --id-prefix. If it is meant, add --force \
          for these records, or --adopt for all under the prefix."""
              .formatted(sign.get()));
    }
    return tables.note();
  }
}
