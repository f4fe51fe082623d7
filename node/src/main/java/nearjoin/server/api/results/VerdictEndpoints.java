package nearjoin.server.api.results;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.common.json.Json;
import nearjoin.config.access.Credential;
import nearjoin.config.access.Credentials;
import nearjoin.config.access.Role;
import nearjoin.server.api.http.Access;
import nearjoin.server.api.http.Request;
import nearjoin.server.api.http.Response;
import nearjoin.server.api.http.Route;
import nearjoin.server.api.http.Router;
import nearjoin.server.review.BulkVerdict;
import nearjoin.server.review.PairName;
import nearjoin.server.review.Renumbering;
import nearjoin.server.review.Review;
import nearjoin.server.review.VerdictSubject;
import nearjoin.server.review.Verdicts;
import nearjoin.verdicts.model.Verdict;
import org.jspecify.annotations.Nullable;

/** Judging and assigning pairs and clusters. */
public final class VerdictEndpoints {
  private static final String VERDICTS = "/v1/verdicts";

  private record Given(Verdict.Finding finding, @Nullable String note) {}

  /** The empty name stands for nobody, since clients send null for what was not set. */
  private record Assignment(String assignee) {}

  private final Reviews reviews;
  private final Credentials credentials;

  public VerdictEndpoints(Reviews reviews, Credentials credentials) {
    this.reviews = reviews;
    this.credentials = credentials;
  }

  public void addTo(Router router) {
    onSubject(router.get(VERDICTS, Access.READ_RESULTS, this::show));
    onSubject(router.put(VERDICTS, Access.READ_RESULTS, this::give).withHistory())
        .takes("revision");
    onSubject(router.delete(VERDICTS, Access.READ_RESULTS, this::withdraw).withHistory())
        .takes("revision", "parts");
    onSubject(router.delete("/v1/notes", Access.ADMIN, this::eraseNotes)).takes("parts");
    onSubject(router.put("/v1/assignments", Access.READ_RESULTS, this::assign).withHistory());
    router
        .post(VERDICTS, Access.READ_RESULTS, this::giveToAll)
        .withHistory()
        .takes(Reviews.SOURCE)
        .takes(ResultQuery.FILTERS)
        .takes("from", "limit", "revision");
    router.get(
        "/v1/auditors", Access.READ_RESULTS, _ -> Response.json(Map.of("auditors", auditors())));
  }

  private static Route onSubject(Route route) {
    return route.takes(Reviews.SOURCE).takes(ResultQuery.PAIR).takes("cluster");
  }

  private Response show(Request request) throws InterruptedException {
    return Response.json(subject(request).withHistory());
  }

  private Response give(Request request) throws IOException, InterruptedException {
    Given given = request.json(Given.class);
    return judge(request, given.finding, Objects.requireNonNullElse(given.note, ""));
  }

  private Response withdraw(Request request) throws InterruptedException {
    if (!isAboutParts(request)) {
      return judge(request, null, "");
    }
    request.refuse(List.of("revision"), "'parts'");
    VerdictSubject cluster = subject(request);
    requireSameNumbers(request, cluster.review(), "cluster");
    ObjectNode state = Json.MAPPER.valueToTree(cluster.withdrawParts());
    return Response.json(state.putPOJO("judged_pairs", cluster.judgedPairs()));
  }

  private static boolean isAboutParts(Request request) {
    boolean parts = request.flag("parts");
    if (parts && request.query("cluster").isEmpty()) {
      throw Request.badInput("The query needs 'cluster' with 'parts'.");
    }
    return parts;
  }

  private Response judge(Request request, Verdict.@Nullable Finding finding, String note)
      throws InterruptedException {
    VerdictSubject subject = subject(request);
    Renumbering renumbering = new Renumbering(subject.review());
    Optional<Long> seen = request.number("revision");
    Optional<Long> ofTheseRecords = seen.flatMap(it -> renumbering.unmasked(subject.records(), it));
    if (ofTheseRecords.isEmpty()) {
      requireSameNumbers(request, subject.review(), "cluster");
    }
    return Response.json(
        subject.judge(finding, note, ofTheseRecords.or(() -> seen).orElse(Verdicts.ANY)));
  }

  /**
   * Two records need no longer be a pair, nor exist. Unless a larger cluster has them now, they are
   * the only way to name the clusters that they were in.
   */
  private Response eraseNotes(Request request) throws InterruptedException {
    String by = request.caller().name();
    boolean parts = isAboutParts(request);
    if (request.query("cluster").isPresent()) {
      VerdictSubject cluster = subject(request);
      requireSameNumbers(request, cluster.review(), "cluster");
      Verdicts verdicts = cluster.review().verdicts();
      verdicts.eraseNotesOfFormerClusters(cluster.records(), by);
      if (!parts) {
        verdicts.eraseNotes(cluster.records(), by);
      }
      return Response.json(
          Map.of("erased", true, "pairs_with_notes", verdicts.pairsWithNotes(cluster.records())));
    }
    Review review = reviews.open(request);
    PairName pair = new ResultQuery(request).pairName();
    boolean within = VerdictSubject.areInALargerCluster(review, pair);
    boolean inFormerClusters = !within && review.verdicts().eraseNotesOfClusters(pair, by);
    if (!review.verdicts().eraseNotes(pair, by) && !inFormerClusters) {
      throw new NearjoinException(
          ErrorCode.NOT_FOUND,
          within
              ? "These two records never had a verdict of their own. Erase their cluster's notes."
              : "These two records never had a verdict.");
    }
    return Response.json(Map.of("erased", true));
  }

  private Response assign(Request request) throws IOException, InterruptedException {
    String name = request.json(Assignment.class).assignee;
    String assignee = name.isEmpty() ? null : known(name);
    VerdictSubject subject = subject(request);
    requireSameNumbers(request, subject.review(), "cluster");
    return Response.json(subject.assign(assignee));
  }

  private Response giveToAll(Request request) throws IOException, InterruptedException {
    BulkVerdict.Given given = request.json(BulkVerdict.Given.class);
    if (known(given.assignee()) == null && given.finding() == null) {
      throw Request.badInput("The body needs the field 'finding' or 'assignee'.");
    }
    Review review = reviews.openNamed(request);
    requireSameNumbers(request, review, "from", "revision");
    return Response.json(
        BulkVerdict.give(
            review,
            new ResultQuery(request).selection(review),
            given,
            request.number("revision").orElse(Verdicts.ANY),
            request.number("from").orElse(0L),
            request.number("limit").orElse((long) Integer.MAX_VALUE)));
  }

  private VerdictSubject subject(Request request) throws InterruptedException {
    Review review = reviews.openNamed(request);
    Optional<Long> cluster = request.number("cluster");
    if (cluster.isEmpty()) {
      return VerdictSubject.ofPair(review, new ResultQuery(request).pairName());
    }
    request.refuse(ResultQuery.PAIR, "'cluster'");
    return VerdictSubject.ofCluster(review, cluster.get());
  }

  /** Each of these parameters, if it is given, rests on a list that the caller read before. */
  private static void requireSameNumbers(Request request, Review review, String... parameters) {
    if (request.query("digest").isEmpty()
        && Arrays.stream(parameters).anyMatch(name -> request.query(name).isPresent())) {
      new Renumbering(review).requireNone();
    }
  }

  private @Nullable String known(@Nullable String assignee) throws IOException {
    if (assignee != null && !auditors().contains(assignee)) {
      throw new NearjoinException(ErrorCode.NOT_FOUND, "No auditor is named '" + assignee + "'.");
    }
    return assignee;
  }

  private List<String> auditors() throws IOException {
    return credentials.holders().stream()
        .filter(it -> it.role() == Role.AUDITOR || it.role() == Role.ADMIN)
        .map(Credential::name)
        .distinct()
        .sorted()
        .toList();
  }
}
