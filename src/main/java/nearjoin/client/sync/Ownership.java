package nearjoin.client.sync;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.records.sources.Source;

/**
 * Which of an office's records a source may delete: those that it had a row for at its last good
 * pass, and that nobody has written since.
 */
final class Ownership {
  /** Owners are named, and a record from {@code load} or the API has this name. */
  static final String NOBODY = "";

  private final String name;
  private final String idPrefix;
  private final List<Source> sources;

  Ownership(SourceTable table, List<Source> sources) {
    name = table.name();
    idPrefix = table.idPrefix();
    this.sources = sources;
  }

  boolean isKnown() {
    return sources.stream().anyMatch(source -> source.name().equals(name));
  }

  String ownerOf(String id, long sequence) {
    String owner = NOBODY;
    for (Source source : sources) {
      if (!owner.equals(name)
          && id.startsWith(source.idPrefix())
          && source.owned().contains(sequence)) {
        owner = source.name();
      }
    }
    return owner;
  }

  /**
   * Takes over from the sources that this one continues, as after an edit of its query or a move of
   * its database, and returns their names. Refuses any other whose ids it would overwrite.
   */
  List<String> takeOver(Differences differences, Pass.Mode mode) throws SQLException {
    List<String> replaced = new ArrayList<>();
    if (mode.adopt()) {
      differences.reassign(NOBODY);
    }
    for (Source other : sources) {
      Differences.Share share = differences.shareOf(other.name());
      if (other.name().equals(name) || (share.withRow() == 0 && !mode.adopt())) {
        continue;
      }
      boolean samePrefix = other.idPrefix().equals(idPrefix);
      long alike = mode.force() ? share.withRow() : share.unchanged();
      if (samePrefix && (mode.adopt() || 2 * alike > share.records())) {
        differences.reassign(other.name());
        replaced.add(other.name());
      } else if (share.withRow() > 0 && !mode.adopt()) {
        throw new NearjoinException(
            ErrorCode.OVER_LIMIT,
            """
            %d of these ids belong to the source %s, so nothing was changed. Keep two tables apart \
            with --id-prefix. If this one is to replace it, make one pass with --adopt --force."""
                .formatted(share.withRow(), other.name()));
      }
    }
    return replaced;
  }
}
