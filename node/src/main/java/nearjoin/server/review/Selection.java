package nearjoin.server.review;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.IntPredicate;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.records.tokens.Kinds;
import nearjoin.results.NumberColumn;
import nearjoin.results.query.ClusterFilter;
import nearjoin.results.query.ClusterSet;

/**
 * An auditor's filters. The first five concern single pairs, and select the clusters that have such
 * a pair. The rest concern whole clusters, and select those clusters' pairs.
 *
 * @param belowPercent scores are under this, so 101 takes identical records too
 */
public record Selection(
    Optional<String> rule,
    Optional<String> office,
    Optional<String> kind,
    int leastPercent,
    int belowPercent,
    boolean onlyNew,
    Optional<VerdictFilter> verdict,
    Optional<String> assignee,
    long leastSize,
    long mostSize) {
  public static final int ABOVE_ALL_SCORES = 101;

  /** What was made of a whole cluster. */
  public enum VerdictFilter {
    NONE,
    /** None on the whole, but some of its pairs have one. */
    PAIRS,
    PENDING,
    /** Its verdicts disagree, or those on one of its pairs or parts. */
    CONFLICT,
    DUPLICATE,
    DISTINCT,
    UNSURE
  }

  /** Throws if a name in it is not in the result, or a range is empty. */
  public Selection checkedAgainst(Review review) {
    rule.ifPresent(review::requireRule);
    office.ifPresent(review::requireOffice);
    List<String> kinds = review.records().kinds();
    if (kind.isPresent() && kinds.stream().noneMatch(Kinds.spellingsOf(kind.get()))) {
      throw Review.notFound(
          "No pair of %s has a record of kind '%s'. Its kinds include %s."
              .formatted(review.title(), kind.get(), kinds.stream().sorted().limit(10).toList()));
    }
    if (leastPercent >= belowPercent || leastSize > mostSize) {
      throw new NearjoinException(
          ErrorCode.BAD_INPUT,
          "A range of scores or sizes is empty: its end is not above its start.");
    }
    return this;
  }

  /** For gone pairs, whose rule, office or kind the later run may lack, or only that run have. */
  public Selection checkedAgainstEither(Review review, Review base) {
    try {
      return checkedAgainst(base);
    } catch (NearjoinException _) {
      return checkedAgainst(review);
    }
  }

  /** Without the filters that a cluster may stop passing when it is judged or assigned. */
  Selection howeverJudged() {
    return new Selection(
        rule,
        office,
        kind,
        leastPercent,
        belowPercent,
        onlyNew,
        Optional.empty(),
        Optional.empty(),
        leastSize,
        mostSize);
  }

  boolean concernsWholeClusters() {
    return onlyNew
        || verdict.isPresent()
        || assignee.isPresent()
        || leastSize > 2
        || mostSize < Long.MAX_VALUE;
  }

  boolean concernsPairs() {
    return rule.isPresent()
        || office.isPresent()
        || kind.isPresent()
        || leastPercent > 0
        || belowPercent < ABOVE_ALL_SCORES;
  }

  ClusterSet clusters(Review review) {
    return review
        .clusters()
        .select(
            rule.map(ClusterFilter::ofRule).orElse(ClusterFilter.ALL),
            ClusterFilter.withRecord(office, kind),
            ClusterFilters.withAnyOffice(review.user().scope()),
            ClusterFilter.scoring(leastPercent),
            onlyNew ? ClusterFilter.fresh() : ClusterFilter.ALL,
            ClusterFilters.sized(leastSize, mostSize),
            verdict
                .map(it -> ClusterFilters.standing(it, review.verdicts()))
                .orElse(ClusterFilter.ALL),
            assignee
                .map(name -> review.verdicts().having(mark -> name.equals(mark.assignee())))
                .orElse(ClusterFilter.ALL),
            ClusterFilter.scoringBelow(belowPercent),
            ClusterFilters.withFittingPair(review, this));
  }

  /** Whether a record's cluster is selected. */
  IntPredicate byCluster(Review review) {
    ClusterSet chosen = clusters(review);
    return record -> {
      int number = review.clusters().numberOf(record).orElse(0);
      int place = NumberColumn.firstAtLeast(number, chosen.count(), chosen::number);
      return place < chosen.count() && chosen.number(place) == number;
    };
  }

  boolean wantsPercent(int percent) {
    return percent >= leastPercent && percent < belowPercent;
  }

  /** Whether it has a filter but the office, by which findings are listed anyway. */
  boolean goesBeyondTheOffice() {
    return rule.isPresent() || concernsWholeClusters() || concernsKindOrScore();
  }

  boolean concernsKindOrScore() {
    return kind.isPresent() || !wantsPercent(0) || !wantsPercent(100);
  }

  /** Less the filters that a list of entities has too. */
  Selection beyondOfficeAndLeastSize(long newMostSize) {
    return new Selection(
        rule,
        Optional.empty(),
        kind,
        leastPercent,
        belowPercent,
        onlyNew,
        verdict,
        assignee,
        2,
        newMostSize);
  }

  /** For a finding whose pair has gone, and which so goes by the cluster that was confirmed. */
  boolean wantsTheFormerClusterOf(Findings.Finding fixed) {
    return !onlyNew
        && fixed.records() >= leastSize
        && fixed.records() <= mostSize
        && verdict.orElse(VerdictFilter.DUPLICATE) == VerdictFilter.DUPLICATE
        && assignee.stream().allMatch(it -> it.equals(fixed.verdict().assignee()))
        && rule.stream().allMatch(fixed.rules()::contains);
  }

  /** The filters in force, as parts of a file's name. */
  List<String> words() {
    List<String> words = new ArrayList<>();
    if (onlyNew) {
      words.add("new-clusters");
    }
    verdict.ifPresent(it -> words.add("verdict-" + it.name().toLowerCase(Locale.ROOT)));
    assignee.ifPresent(name -> words.add("for-" + name));
    rule.ifPresent(words::add);
    office.ifPresent(words::add);
    kind.ifPresent(words::add);
    if (leastPercent > 0) {
      words.add("from-" + leastPercent);
    }
    if (belowPercent < ABOVE_ALL_SCORES) {
      words.add("under-" + belowPercent);
    }
    if (leastSize > 2 || mostSize < Long.MAX_VALUE) {
      words.add(
          "size-"
              + Math.max(2, leastSize)
              + (mostSize < Long.MAX_VALUE ? "-to-" + mostSize : "-up"));
    }
    return words;
  }
}
