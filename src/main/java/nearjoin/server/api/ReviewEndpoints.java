package nearjoin.server.api;

import java.io.IOException;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Map;
import java.util.Objects;
import nearjoin.cluster.verdicts.Verdict;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.json.Json;
import nearjoin.server.node.Control;
import nearjoin.server.node.PinnedResult;
import nearjoin.server.review.Comparison;
import nearjoin.server.review.Export;
import nearjoin.server.review.PageFile;
import nearjoin.server.review.PairListing;
import nearjoin.server.review.RunReview;
import nearjoin.server.review.Verdicts;
import org.jspecify.annotations.Nullable;

/** The auditors' page, and the calls that it needs besides reading results. */
final class ReviewEndpoints {
  private final ResultQuery.Results results;
  private final Control control;
  private final Downloads downloads = new Downloads(System::nanoTime);

  private record Given(Verdict.Finding finding, @Nullable String note) {}

  private enum Content {
    PAIRS,
    VERDICTS
  }

  ReviewEndpoints(ResultQuery.Results results, Control control) {
    this.results = results;
    this.control = control;
  }

  void addTo(Router router) {
    router.get("/", Access.PUBLIC, _ -> Response.redirect("/review"));
    router.get("/review", Access.PUBLIC, _ -> pageFile(PageFile.INDEX));
    router.get("/review/{file}", Access.PUBLIC, request -> pageFile(request.path("file")));
    router.get("/v1/comparison", Access.READ_RESULTS, this::compare).takes(ResultQuery.PAIR);
    router
        .put(
            "/v1/verdicts",
            Access.READ_RESULTS,
            request -> judge(request, request.json(Given.class)))
        .takes(ResultQuery.PAIR)
        .takes("cluster");
    router
        .delete("/v1/verdicts", Access.READ_RESULTS, request -> judge(request, null))
        .takes(ResultQuery.PAIR)
        .takes("cluster");
    router
        .post("/v1/exports", Access.READ_RESULTS, this::offerExport)
        .takes(ResultQuery.LISTING)
        .takes(ResultQuery.SELECTION)
        .takes("content");
    router.get(
        "/v1/exports/{ticket}", Access.TICKET, request -> downloads.take(request.path("ticket")));
  }

  private static Response pageFile(String name) throws IOException {
    return PageFile.named(name)
        .map(file -> Response.bytes(file.mediaType(), file.content()))
        .orElseGet(() -> Response.error(ErrorCode.NOT_FOUND, "The page has no such file."))
        .withHeader("Content-Security-Policy", PageFile.CONTENT_SECURITY_POLICY)
        .withHeader("Referrer-Policy", "no-referrer");
  }

  private Response compare(Request request) throws InterruptedException {
    ResultQuery query = new ResultQuery(request, results);
    return Response.json(Comparison.of(query.pin(), control, query.pairName()));
  }

  /** The run must be named: by the time that a verdict arrives, the latest may be another. */
  private Response judge(Request request, @Nullable Given given) throws InterruptedException {
    ResultQuery query = new ResultQuery(request, results);
    query.required("run");
    RunReview review = new RunReview(query.pin(), control);
    int[] subject =
        request
            .number("cluster")
            .map(review::recordsOfCluster)
            .orElseGet(() -> review.recordsOfPair(query.pairName()));
    Verdict verdict =
        given == null
            ? null
            : new Verdict(
                given.finding(),
                Objects.requireNonNullElse(given.note(), ""),
                request.caller().name(),
                Instant.now().truncatedTo(ChronoUnit.SECONDS),
                review.run(),
                null);
    review.verdicts().put(subject, verdict, Verdicts.ANY, request.caller().name());
    return Response.json(Json.object().putPOJO("verdict", verdict));
  }

  private Response offerExport(Request request) throws InterruptedException {
    ResultQuery query = new ResultQuery(request, results);
    PinnedResult pinned = query.pin();
    Export export = new Export(pinned, query.format());
    PairListing listing = query.listing(pinned);
    boolean pairs =
        query.choice("content", Content.values()).orElse(Content.PAIRS) == Content.PAIRS;
    Response.Body body =
        pairs
            ? out -> export.writePairs(listing, out)
            : out -> export.writeVerdicts(new Verdicts(pinned, control), out);
    String fileName = export.fileName(pairs ? "pairs" : "verdicts");
    Response file =
        Response.stream(query.format().mediaType(), body)
            .withHeader("Content-Disposition", "attachment; filename=\"" + fileName + "\"");
    return Response.json(Map.of("url", "/v1/exports/" + downloads.offer(file)));
  }
}
