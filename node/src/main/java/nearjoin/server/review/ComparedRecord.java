package nearjoin.server.review;

import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import nearjoin.config.access.Role;
import nearjoin.records.store.Position;
import nearjoin.records.store.Version;
import nearjoin.records.tokens.AgreedWords;
import nearjoin.records.tokens.Agreement;
import nearjoin.records.tokens.MatchSettings;
import nearjoin.records.tokens.Tokeniser;
import nearjoin.results.Score;
import org.jspecify.annotations.Nullable;

/**
 * One record of a {@link Comparison}.
 *
 * @param held whether the run held it; null if its office cannot say. If not, the version is the
 *     latest
 * @param notice why its text is not shown
 */
record ComparedRecord(
    String office,
    String id,
    @Nullable Boolean held,
    @Nullable Version version,
    @Nullable String notice) {

  /**
   * Throws {@code NOT_FOUND} for a record of which nothing is known.
   *
   * @param cutoff as of which the result has it; null if it lacks the office
   * @param inVisiblePair under any rule
   * @param inGonePair so it did exist once
   */
  static ComparedRecord fetch(
      Review review,
      String office,
      String id,
      @Nullable Position cutoff,
      boolean inVisiblePair,
      boolean inGonePair)
      throws InterruptedException {
    OptionalInt paired =
        review
            .records()
            .versionsOf(office, id)
            .filter(it -> review.sees(it) && review.clusters().partnerCount(it) > 0)
            .findFirst();
    Position asOf =
        inVisiblePair || paired.isEmpty() || review.interim() == null
            ? cutoff
            : cutoffInAPair(review, paired.getAsInt());
    HeldRecords found = HeldRecords.fetch(review, office, asOf, List.of(id), null);
    boolean held = found.versions().containsKey(id);
    if (found.failure() != null) {
      return new ComparedRecord(
          office, id, inVisiblePair ? Boolean.TRUE : null, null, found.failure());
    } else if (!held && inVisiblePair) {
      return new ComparedRecord(
          office, id, true, null, office + " no longer has its record '" + id + "'.");
    }
    Version version =
        (held ? found : HeldRecords.fetchLatest(review, office, id)).versions().get(id);
    if (version == null && inGonePair) {
      return new ComparedRecord(
          office, id, false, null, office + " no longer has its record '" + id + "'.");
    } else if (version == null) {
      throw Review.notFound(
          "%s had no record '%s' in %s, and has none now. It was deleted, or has another id."
              .formatted(office, id, review.title()));
    }
    // A record that the run did not hold may have the id of one that it paired.
    boolean readable =
        inVisiblePair || review.user().role() == Role.ADMIN || (held && paired.isPresent());
    String withheld =
        "%s %s is in no pair of yours, so only an admin may see its text.".formatted(office, id);
    return new ComparedRecord(office, id, held, version, readable ? null : withheld);
  }

  /**
   * By an interim result's newest cutoff, the id may have passed to a record that is in no pair.
   */
  static @Nullable Position cutoffInAPair(Review review, int record) {
    int partner = review.result().partners(record).getFirst().record();
    return review.verdicts().cutoffs(record, partner).get(review.records().office(record));
  }

  /** Also true if it could not be fetched. */
  boolean isCoveredBy(MatchSettings rule) {
    return version == null || rule.at(office).covers(version.fields());
  }

  /** The names of each field that must agree and that it lacks. None if it could not be fetched. */
  List<List<String>> lacked(MatchSettings rule) {
    return version == null
        ? List.of()
        : new AgreedWords(rule.at(office)).lackedBy(version.fields());
  }

  /** The names of each field that must agree and does not. None if one could not be fetched. */
  List<List<String>> differingFrom(ComparedRecord other, MatchSettings rule) {
    return version == null || other.version == null
        ? List.of()
        : new AgreedWords(rule.at(office))
            .differing(
                version.fields(), new AgreedWords(rule.at(other.office)), other.version.fields());
  }

  /**
   * Empty unless both are shown, since tokens give the text away. For roles, they are whole words.
   */
  List<String> tokensLackedBy(ComparedRecord other, MatchSettings rule) {
    byte[] own = shownFields();
    byte[] theirs = other.shownFields();
    if (own == null || theirs == null) {
      return List.of();
    } else if (rule.readsRoles()) {
      return MarkedRoles.of(office, own, rule)
          .wordsLackedBy(MarkedRoles.of(other.office, theirs, rule), rule);
    }
    Set<String> shared = Set.copyOf(other.tokens(theirs, rule));
    return tokens(own, rule).stream().filter(it -> !shared.contains(it)).toList();
  }

  /** Empty if one could not be fetched, or neither has a token. */
  Optional<Score> scoreAgainst(ComparedRecord other, MatchSettings rule) {
    if (version == null || other.version == null) {
      return Optional.empty();
    }
    Set<String> own = Set.copyOf(tokens(version.fields(), rule));
    List<String> theirs = other.tokens(other.version.fields(), rule);
    int overlap = (int) theirs.stream().filter(own::contains).count();
    int union = own.size() + theirs.size() - overlap;
    return union == 0 ? Optional.empty() : Optional.of(new Score(overlap, union));
  }

  Comparison.Side beside(ComparedRecord other, MatchSettings rule) {
    byte[] own = shownFields();
    List<MarkedField> marked =
        own == null ? List.of() : marked(own, other.shownFields() == null ? this : other, rule);
    List<List<String>> differing = differingFrom(other, rule);
    List<String> disagreeing =
        differing.isEmpty()
            ? List.of()
            : marked.stream()
                .map(MarkedField::name)
                .filter(new Agreement(differing, List.of())::reads)
                .toList();
    return new Comparison.Side(
        office, id, held, version == null ? 0 : version.sequence(), marked, disagreeing, notice);
  }

  private List<MarkedField> marked(byte[] own, ComparedRecord other, MatchSettings rule) {
    byte[] theirs = Objects.requireNonNull(other.shownFields());
    return rule.readsRoles()
        ? MarkedRoles.of(office, own, rule).beside(MarkedRoles.of(other.office, theirs, rule), rule)
        : MarkedField.allOf(own, theirs, rule);
  }

  private List<String> tokens(byte[] fields, MatchSettings rule) {
    return new Tokeniser(rule.at(office)).tokenise(fields).tokens();
  }

  private byte @Nullable [] shownFields() {
    return version == null || notice != null ? null : version.fields();
  }
}
