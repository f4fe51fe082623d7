package nearjoin.client.ingest;

import java.util.ArrayList;
import java.util.List;
import nearjoin.client.ingest.Uploader.Totals;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import org.jspecify.annotations.Nullable;

/**
 * How the load of one office ended.
 *
 * @param error null if everything was acknowledged
 * @param messages faults and notes, and after a failure what was saved
 */
public record OfficeLoad(
    String office, Totals saved, @Nullable ErrorCode error, List<String> messages) {
  static OfficeLoad complete(
      String office, FileCheck.Result found, Totals saved, List<String> notes) {
    List<String> messages = new ArrayList<>(found.notes().lines());
    notes.forEach(note -> messages.add(office + ": " + note));
    if (saved.deleted() < saved.deletions()) {
      messages.add(
          "%s: no record was found for %d of the %d ids to delete. Spaces around an id count."
              .formatted(office, saved.deletions() - saved.deleted(), saved.deletions()));
    }
    return new OfficeLoad(office, saved, null, messages);
  }

  static OfficeLoad refused(String office, FileCheck.Result found) {
    List<String> messages = new ArrayList<>(found.faults().lines());
    messages.add(office + ": nothing was saved. Correct its files and load again.");
    return new OfficeLoad(office, Totals.NOTHING, ErrorCode.BAD_INPUT, messages);
  }

  static OfficeLoad notBegun(String office, NearjoinException cause) {
    List<String> messages =
        List.of(office + ": " + cause.getMessage(), office + ": nothing was saved.");
    return new OfficeLoad(office, Totals.NOTHING, cause.code(), messages);
  }

  static OfficeLoad brokenOff(
      String office, FileCheck.Result found, Totals saved, NearjoinException cause) {
    String account =
        "%s: confirmed as saved are the first %d of %d records and %d of %d deletions. Load again."
            .formatted(
                office, saved.records(), found.records(), saved.deletions(), found.deletions());
    return new OfficeLoad(
        office, saved, cause.code(), List.of(office + ": " + cause.getMessage(), account));
  }
}
