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
    long notFound = saved.deletions() - saved.deleted() - found.withdrawn();
    if (notFound > 0) {
      messages.add(
          "%s: no record was found for %d of the %d ids to delete. Spaces around an id count."
              .formatted(office, notFound, saved.deletions()));
    }
    // Records that a later line replaces or deletes are not sent, but are done with.
    Totals all = new Totals(found.records(), saved.written(), saved.deletions(), saved.deleted());
    return new OfficeLoad(office, all, null, messages);
  }

  /** This load, which fails if the office left out any line for the sake of a newer version. */
  OfficeLoad butFor(List<FileLoad.Sent> sent) {
    long left = sent.stream().mapToLong(FileLoad.Sent::left).sum();
    if (left == 0) {
      return this;
    }
    List<String> ids = sent.stream().flatMap(file -> file.leftIds().stream()).toList();
    List<String> all = new ArrayList<>(messages);
    all.add(
        """
        %s: since these files were first sent, others have changed %d of their records, such as '%s'. \
        Those are left as they are. All else is saved. To overwrite them too, add --force."""
            .formatted(office, left, String.join("', '", ids)));
    return new OfficeLoad(office, saved, ErrorCode.OVER_LIMIT, all);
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
