package nearjoin.server.review;

import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import nearjoin.config.access.Role;
import nearjoin.records.store.Version;
import nearjoin.records.tokens.Tokeniser;
import nearjoin.results.Score;
import org.jspecify.annotations.Nullable;

/**
 * One record of a {@link Comparison}.
 *
 * @param notice why its text is not shown
 */
record ComparedRecord(
    String office, String id, @Nullable Version version, @Nullable String notice) {

  /** Throws {@code NOT_FOUND} if the run did not hold the record. */
  static ComparedRecord fetch(Review review, String office, String id, boolean inVisiblePair)
      throws InterruptedException {
    HeldRecords held = HeldRecords.fetch(review, office, List.of(id), null);
    Version version = held.versions().get(id);
    if (held.failure() != null) {
      return new ComparedRecord(office, id, null, held.failure());
    } else if (version == null && inVisiblePair) {
      return new ComparedRecord(
          office, id, null, office + " no longer has its record '" + id + "'.");
    } else if (version == null) {
      throw Review.notFound(
          "%s had no record '%s' in %s. It was written after the cutoff, was deleted before it, or has another id."
              .formatted(office, id, review.title()));
    }
    boolean readable =
        inVisiblePair
            || review.user().role() == Role.ADMIN
            || review
                .records()
                .versionsOf(office, id)
                .anyMatch(it -> review.sees(it) && review.clusters().partnerCount(it) > 0);
    String withheld =
        "%s %s is in no pair of yours, so only an admin may see its text.".formatted(office, id);
    return new ComparedRecord(office, id, version, readable ? null : withheld);
  }

  /** Empty if one could not be fetched, or neither has a token. */
  Optional<Score> scoreAgainst(ComparedRecord other, Tokeniser tokeniser) {
    if (version == null || other.version == null) {
      return Optional.empty();
    }
    Set<String> own = Set.copyOf(tokeniser.tokenise(version.fields()).tokens());
    List<String> theirs = tokeniser.tokenise(other.version.fields()).tokens();
    int overlap = (int) theirs.stream().filter(own::contains).count();
    int union = own.size() + theirs.size() - overlap;
    return union == 0 ? Optional.empty() : Optional.of(new Score(overlap, union));
  }

  Comparison.Side beside(ComparedRecord other, Tokeniser tokeniser) {
    byte[] own = shownFields();
    List<MarkedField> marked =
        own == null
            ? List.of()
            : MarkedField.allOf(
                own, Objects.requireNonNullElse(other.shownFields(), own), tokeniser);
    return new Comparison.Side(
        office, id, version == null ? 0 : version.sequence(), marked, notice);
  }

  private byte @Nullable [] shownFields() {
    return version == null || notice != null ? null : version.fields();
  }
}
