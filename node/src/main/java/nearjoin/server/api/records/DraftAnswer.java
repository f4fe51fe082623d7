package nearjoin.server.api.records;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.math.BigDecimal;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import nearjoin.join.CheckResult;
import nearjoin.records.rows.DraftReading;
import nearjoin.results.Score;
import org.jspecify.annotations.Nullable;

/** What the API says about one unsaved record: the schema {@code CheckAnswer}. */
record DraftAnswer(
    String id,
    boolean whole,
    boolean compared,
    boolean cut,
    boolean misread,
    int partnerCount,
    List<Partner> partners,
    List<Missing> missing,
    List<Skipped> skipped,
    List<String> unknownFields,
    List<String> respeltFields,
    int readings) {

  @JsonInclude(JsonInclude.Include.NON_EMPTY)
  record Skipped(String rule, String reason) {}

  @JsonInclude(JsonInclude.Include.NON_EMPTY)
  record Partner(
      String office, String id, int overlap, int union, BigDecimal jaccard, String rule) {}

  @JsonInclude(JsonInclude.Include.NON_EMPTY)
  record Missing(@Nullable String office, @Nullable Integer cell, String rule, String reason) {}

  /** {@code found} has an answer for each of the draft's readings. */
  static DraftAnswer of(
      String id,
      DraftReading draft,
      DraftDoubts doubts,
      List<CheckResult.Answer> found,
      List<String> rules) {
    Set<List<String>> seen = new HashSet<>();
    List<Partner> partners =
        found.stream()
            .flatMap(it -> it.partners().stream())
            .sorted(
                Comparator.comparingInt((CheckResult.Partner it) -> rules.indexOf(it.rule()))
                    .thenComparing(CheckResult.Partner::score, Comparator.reverseOrder()))
            .filter(it -> seen.add(List.of(it.office(), it.id(), it.rule())))
            .map(DraftAnswer::show)
            .toList();
    List<Missing> missing =
        Stream.concat(
                doubts.missing().stream(), found.stream().flatMap(it -> it.missing().stream()))
            .map(it -> new Missing(it.office(), it.cell(), it.rule(), it.reason()))
            .distinct()
            .toList();
    Predicate<CheckResult.Skipped> underEachReading =
        skip ->
            found.stream()
                .allMatch(
                    it -> it.skipped().stream().anyMatch(own -> own.rule().equals(skip.rule())));
    boolean compared = found.stream().anyMatch(CheckResult.Answer::compared);
    boolean cut = found.stream().anyMatch(CheckResult.Answer::cut);
    return new DraftAnswer(
        id,
        compared && !cut && missing.isEmpty(),
        compared,
        cut,
        !doubts.missing().isEmpty(),
        (int) partners.stream().map(it -> List.of(it.office, it.id)).distinct().count(),
        partners,
        missing,
        found.getFirst().skipped().stream()
            .filter(underEachReading)
            .map(it -> new Skipped(it.rule(), it.reason()))
            .toList(),
        doubts.unknownFields(),
        draft.respelt(),
        found.size());
  }

  private static Partner show(CheckResult.Partner partner) {
    Score score = partner.score();
    return new Partner(
        partner.office(),
        partner.id(),
        score.overlap(),
        score.union(),
        score.jaccard(),
        partner.rule());
  }
}
