package nearjoin.client.sync;

import java.io.IOException;
import java.sql.SQLException;
import nearjoin.client.Guard;
import nearjoin.client.OfficeClient;
import nearjoin.client.ingest.Uploader;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.records.sources.SourceTag;

/** The records of a source that is given up. */
public final class SourceRecords {
  private SourceRecords() {}

  /** Deletes those that it wrote, of any origin, and returns how many. Edits by hand stay. */
  public static long delete(String source, OfficeClient office, SourceClient register)
      throws IOException, InterruptedException {
    if (register.list().stream()
        .noneMatch(it -> it.name().equals(source) || it.replaces().contains(source))) {
      throw new NearjoinException(
          ErrorCode.NOT_FOUND, "The office has no such source, so nothing was deleted.");
    }
    long tag = SourceTag.of(source);
    Guard guard = Guard.forSource(source, office.size());
    try (Differences differences = new Differences();
        Uploader uploader = new Uploader(office.under(guard), _ -> {})) {
      office.list(
          0,
          record -> {
            if (SourceTag.withoutOrigin(record.sourceTag()) == tag && !record.edited()) {
              differences.officeHolds(record, source);
            }
          });
      differences.rowsAreOf(source);
      differences.sendDeletions(uploader);
      return differences.plan().deleted() - guard.left();
    } catch (SQLException e) {
      throw Differences.failure(e);
    }
  }
}
