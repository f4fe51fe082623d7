package nearjoin.server.review;

import com.carrotsearch.hppc.IntHashSet;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonUnwrapped;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import nearjoin.common.concurrent.Parallel;
import nearjoin.config.access.Role;
import nearjoin.entities.RecordName;
import nearjoin.records.tokens.Tokeniser;
import nearjoin.results.Score;
import nearjoin.results.query.Result;
import nearjoin.server.node.voter.PinnedResult;
import nearjoin.server.review.Window.Page;
import nearjoin.verdicts.model.Verdict;
import org.jspecify.annotations.Nullable;

/** Finds records and their partners by id. */
public record RecordSearch(Review review) {
  /** Spaces and invisible characters, which come along when an id is copied from a document. */
  private static final Pattern PADDING =
      Pattern.compile("^[\\s\\p{Z}\\p{Cf}]+|[\\s\\p{Z}\\p{Cf}]+$");

  private static final int NAMED_OFFICES = 8;

  public record PartnerRow(
      RecordRow record,
      int overlap,
      int union,
      BigDecimal jaccard,
      @Nullable Verdict verdict,
      boolean pending,
      @JsonInclude(JsonInclude.Include.NON_EMPTY) List<Verdict> conflict,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable InheritedVerdict inherited) {}

  /**
   * What the result and the offices know of an id.
   *
   * @param linked its records that are in no pair, but in an entity
   */
  public record Located(@JsonUnwrapped Page<RecordRow> page, List<RecordName> linked) {}

  private record Link(int record, Result.Partner partner) {}

  /**
   * Each once, with its best score, and the most similar first. Throws {@code NOT_FOUND} if the run
   * did not hold the record.
   */
  public Page<PartnerRow> partners(String office, String id, Optional<String> rule, Window window)
      throws InterruptedException {
    review.requireAnyOf(office);
    rule.ifPresent(review::requireRule);
    int[] versions =
        review
            .versions(office, id)
            .filter(it -> rule.isEmpty() || rule.get().equals(review.records().rule(it)))
            .toArray();
    List<List<Result.Partner>> ofEach =
        Arrays.stream(versions).mapToObj(review.result()::partners).toList();
    List<Link> links =
        IntStream.range(0, versions.length)
            .boxed()
            .flatMap(at -> ofEach.get(at).stream().map(partner -> new Link(versions[at], partner)))
            .sorted(Comparator.comparing((Link it) -> it.partner.score()).reversed())
            .collect(Collectors.toCollection(ArrayList::new));
    IntHashSet best =
        IntHashSet.from(
            review.onceEach(links.stream().mapToInt(it -> it.partner.record()).toArray()));
    links.removeIf(it -> !best.remove(it.partner.record()));
    Page<PartnerRow> page =
        window.of(review, links.size(), at -> row(links.get(at).record, links.get(at).partner));
    if (versions.length > 0) {
      return page;
    }
    // A result names only records that matched, so only the home can tell a mistyped id.
    HeldRecords held = HeldRecords.fetch(review, office, List.of(id), null);
    if (held.failure() != null) {
      return page.withNotice("Whether the record exists is not known: " + held.failure());
    } else if (held.versions().isEmpty()) {
      throw Review.notFound("%s had no record '%s' in %s.".formatted(office, id, review.title()));
    }
    return wasCompared(office, held, rule)
        ? page
        : page.withNotice("The record was not compared. To learn why, use `nearjoin compare`.");
  }

  private boolean wasCompared(String office, HeldRecords held, Optional<String> rule) {
    return review.pinned().report().settings().byRule().stream()
        .filter(it -> rule.stream().allMatch(it.rule()::equals))
        .map(it -> new Tokeniser(it.at(office)))
        .anyMatch(
            tokeniser ->
                held.versions().values().stream().anyMatch(it -> tokeniser.hasTokens(it.fields())));
  }

  /** The records with this id, in any office, that are in a pair. Failing that, without padding. */
  public Page<RecordRow> lookUp(String id, Window window) {
    int[] exact = inPairs(id);
    int[] found = exact.length > 0 ? exact : inPairs(trimmed(id));
    return window.of(review, found.length, at -> RecordRow.underAllRules(review, found[at]));
  }

  /** The same, but if there is none, a notice tells a mistyped id from a record without a pair. */
  public Located lookUpAtOffices(String id, Window window) throws InterruptedException {
    Page<RecordRow> page = lookUp(id, window);
    if (page.total() > 0) {
      return new Located(page, List.of());
    }
    List<String> ids = Stream.of(id, trimmed(id)).filter(it -> !it.isEmpty()).distinct().toList();
    List<String> offices = review.visibleOffices();
    Map<String, HeldRecords> answers =
        Parallel.askEach(offices, office -> HeldRecords.fetch(review, office, ids, null)).answers();
    List<String> holding = new ArrayList<>();
    List<String> uncompared = new ArrayList<>();
    List<String> silent = new ArrayList<>();
    for (String office : offices) {
      HeldRecords held = answers.get(office);
      if (held == null || held.failure() != null) {
        silent.add(office);
      } else if (!held.versions().isEmpty()) {
        holding.add(office);
        if (!wasCompared(office, held, Optional.empty())) {
          uncompared.add(office);
        }
      }
    }
    List<RecordName> linked = linked(holding, ids);
    return new Located(
        page.withNotice(whereHeld(holding, uncompared, silent, !linked.isEmpty())), linked);
  }

  private List<RecordName> linked(List<String> offices, List<String> ids)
      throws InterruptedException {
    if (offices.isEmpty() || review.interim() != null) {
      return List.of();
    }
    Stream<RecordName> names =
        offices.stream().flatMap(office -> ids.stream().map(id -> new RecordName(office, id)));
    return review
        .control()
        .entities()
        .ofRun(review.run())
        .map(table -> names.filter(it -> table.of(it).isPresent()).toList())
        .orElse(List.of());
  }

  /**
   * The id as it is if the office has such a record, or else without padding if it has that. Throws
   * if an auditor may name neither.
   */
  String resolve(String office, String id, Optional<PinnedResult> base, ShownRecords allowed)
      throws InterruptedException {
    String trimmed = trimmed(id);
    boolean padded = !trimmed.equals(id) && !trimmed.isEmpty();
    // A clerk gets one refusal for all that is not confirmed. A second would tell what is paired.
    if (!review.sees(office) && review.user().role() != Role.CLERK) {
      String meant = padded && !allowed.has(new RecordName(office, id)) ? trimmed : id;
      return allowed.require(new RecordName(office, meant)).id();
    }
    return padded && !isKnown(office, id, base) && isKnown(office, trimmed, base) ? trimmed : id;
  }

  private boolean isKnown(String office, String id, Optional<PinnedResult> base)
      throws InterruptedException {
    return Stream.concat(Stream.of(review.pinned()), base.stream())
            .anyMatch(it -> it.result().records().versionsOf(office, id).findAny().isPresent())
        || !HeldRecords.fetch(review, office, List.of(id), List.of()).versions().isEmpty()
        || !HeldRecords.fetchLatest(review, office, id).versions().isEmpty();
  }

  private String whereHeld(
      List<String> holding, List<String> uncompared, List<String> silent, boolean linked) {
    String unknown =
        silent.isEmpty() ? "" : " These offices cannot tell now: " + some(silent) + ".";
    if (!uncompared.isEmpty()) {
      return "A record with this id is at %s, but no rule compared that of %s in %s. It may have duplicates.%s"
          .formatted(some(holding), some(uncompared), review.title(), unknown);
    } else if (!holding.isEmpty()) {
      return "A record with this id is at %s, and %s in %s.%s"
          .formatted(
              some(holding),
              linked ? "has no pair, but is linked into an entity" : "has no duplicate",
              review.title(),
              unknown);
    } else if (!silent.isEmpty()) {
      return "Whether a record has this id is not known." + unknown;
    }
    return "%s a record with this id in %s. Check its spelling and letter case."
        .formatted(
            review.isLimited() ? "None of your offices has" : "No office has", review.title());
  }

  static String some(List<String> offices) {
    int more = offices.size() - NAMED_OFFICES;
    return more > 0
        ? String.join(", ", offices.subList(0, NAMED_OFFICES)) + " and " + more + " more"
        : String.join(", ", offices);
  }

  private static String trimmed(String id) {
    return PADDING.matcher(id).replaceAll("");
  }

  private int[] inPairs(String id) {
    return review.onceEach(
        review
            .records()
            .withId(id)
            .filter(it -> review.sees(it) && review.clusters().partnerCount(it) > 0)
            .toArray());
  }

  private PartnerRow row(int record, Result.Partner partner) {
    Score score = partner.score();
    int[] pair = {Math.min(record, partner.record()), Math.max(record, partner.record())};
    VerdictState state = VerdictState.of(review, pair);
    return new PartnerRow(
        RecordRow.of(review, partner.record()),
        score.overlap(),
        score.union(),
        score.jaccard(),
        state.verdict(),
        state.pending(),
        state.conflict(),
        InheritedVerdict.of(review, pair));
  }
}
