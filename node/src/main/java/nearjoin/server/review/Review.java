package nearjoin.server.review;

import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.config.access.Credential;
import nearjoin.results.query.Cluster;
import nearjoin.results.query.Clusters;
import nearjoin.results.query.Result;
import nearjoin.results.query.ResultRecords;
import nearjoin.server.node.Control;
import nearjoin.server.node.voter.PinnedInterim;
import nearjoin.server.node.voter.PinnedResult;
import org.jspecify.annotations.Nullable;

/**
 * One result as one user may see it. All of a request's answers come from it.
 *
 * @param interim null if the result is a complete run's
 */
public record Review(
    PinnedResult pinned,
    @Nullable InterimLabel interim,
    Verdicts verdicts,
    Control control,
    Credential user) {

  public static Review of(PinnedResult complete, Control control, Credential user) {
    return new Review(complete, null, new Verdicts(complete, control), control, user);
  }

  public static Review of(PinnedInterim interim, Control control, Credential user) {
    PinnedResult pairs =
        new PinnedResult(interim.report().against(interim.nightBefore()), interim.result(), false);
    return new Review(
        pairs, InterimLabel.of(interim), new Verdicts(interim, control), control, user);
  }

  /** Another complete run, as the same user may see it. */
  public Review at(PinnedResult other) {
    return of(other, control, user);
  }

  /** For questions about what is absent, which an interim result cannot answer. */
  public void requireComplete(String what) {
    if (interim != null) {
      throw new NearjoinException(
          ErrorCode.BAD_INPUT,
          "Only a complete run can tell " + what + ", and an interim result is incomplete.");
    }
  }

  /** The result in a sentence. */
  String title() {
    return (interim == null ? "run " : "the incomplete interim result of run ") + run();
  }

  public long run() {
    return pinned.report().run();
  }

  /** As the run's summary gives it. A result that 0.3.0 stored has another once it is opened. */
  public String digest() {
    return interim == null ? pinned.report().facts().digest() : result().digest();
  }

  public Result result() {
    return pinned.result();
  }

  ResultRecords records() {
    return result().records();
  }

  Clusters clusters() {
    return result().clusters();
  }

  boolean isLimited() {
    return !user.scope().isEmpty();
  }

  boolean sees(String office) {
    return !isLimited() || user.scope().contains(office);
  }

  List<String> visibleOffices() {
    return pinned.report().cutoffs().keySet().stream().filter(this::sees).toList();
  }

  /** A limited user sees the records of some offices, and the pairs that have one of them. */
  boolean sees(int record) {
    return !isLimited() || sees(records().office(record));
  }

  /** Throws for a name that is none of the run's offices, such as one in the wrong letter case. */
  public String requireOffice(String office) {
    Set<String> known = pinned.report().cutoffs().keySet();
    if (known.contains(office)) {
      return office;
    } else if (interim != null && interim.lackingOffices().contains(office)) {
      throw notFound("The interim result lacks " + office + " altogether.");
    }
    String hint =
        known.stream()
            .filter(office.strip()::equalsIgnoreCase)
            .findFirst()
            .map(" Did you mean '%s'?"::formatted)
            .orElse("");
    throw notFound("Run %d has no office '%s'.%s".formatted(run(), office, hint));
  }

  /** Throws unless the run has each office, and the user may see one of them. */
  void requireAnyOf(String... offices) {
    Arrays.stream(offices).forEach(this::requireOffice);
    if (Arrays.stream(offices).noneMatch(this::sees)) {
      throw beyondScope();
    }
  }

  Cluster cluster(long number) {
    Cluster cluster = clusters().get(number);
    if (Arrays.stream(cluster.records()).noneMatch(this::sees)) {
      throw beyondScope();
    }
    return cluster;
  }

  /** Throws for a name that is none of the run's rules. */
  public String requireRule(String rule) {
    if (!result().hasRules() || !result().rules().contains(rule)) {
      throw notFound(
          "There is no rule '%s' in %s. It has %s."
              .formatted(rule, title(), result().hasRules() ? result().rules() : "none"));
    }
    return rule;
  }

  /**
   * The two records, ascending, if they are a pair: under the named rule, or else the first that
   * pairs them.
   */
  Optional<int[]> pair(PairName name) {
    return pairs(name).findFirst();
  }

  /** The same under each rule, unless one is named. */
  Stream<int[]> pairs(PairName name) {
    requireAnyOf(name.officeA(), name.officeB());
    return pairsOfAnyOffices(name);
  }

  /** The same, for a caller that has checked the offices. */
  Stream<int[]> pairsOfAnyOffices(PairName name) {
    return versions(name.officeA(), name.idA())
        .filter(it -> name.rule().isEmpty() || name.rule().equals(records().rule(it)))
        .boxed()
        .flatMap(
            a ->
                versions(name.officeB(), name.idB())
                    .filter(b -> b != a)
                    .mapToObj(b -> new int[] {Math.min(a, b), Math.max(a, b)}))
        .filter(pair -> result().score(pair[0], pair[1]).isPresent());
  }

  /**
   * An interim result can hold a record's older version too, paired with an office that is behind.
   */
  IntStream versions(String office, String id) {
    return records().versionsOf(office, id);
  }

  /** For counts and lists of records, in which two versions or rules must not make two of one. */
  int[] onceEach(int[] versions) {
    if (interim == null && result().rules().size() == 1) {
      return versions;
    }
    Set<List<String>> seen = new HashSet<>();
    return Arrays.stream(versions)
        .filter(it -> seen.add(List.of(records().office(it), records().id(it))))
        .toArray();
  }

  NearjoinException beyondScope() {
    return new NearjoinException(
        ErrorCode.NOT_ALLOWED,
        "The credential %s is limited to %s."
            .formatted(user.name(), String.join(", ", user.scope())));
  }

  static NearjoinException notFound(String message) {
    return new NearjoinException(ErrorCode.NOT_FOUND, message);
  }
}
