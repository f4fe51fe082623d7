package nearjoin.server.api.results;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.github.luben.zstd.ZstdOutputStreamNoFinalizer;
import java.io.IOException;
import java.io.OutputStream;
import nearjoin.common.json.Json;
import nearjoin.results.query.PairFormat;
import nearjoin.server.api.http.Access;
import nearjoin.server.api.http.CompressedBody;
import nearjoin.server.api.http.PageMemory;
import nearjoin.server.api.http.Request;
import nearjoin.server.api.http.Response;
import nearjoin.server.api.http.Route;
import nearjoin.server.api.http.Router;
import nearjoin.server.review.ClusterDetail;
import nearjoin.server.review.ClusterList;
import nearjoin.server.review.ClusterRow;
import nearjoin.server.review.Comparison;
import nearjoin.server.review.PairListing;
import nearjoin.server.review.RecordSearch;
import nearjoin.server.review.Review;
import nearjoin.server.review.ReviewProgress;
import nearjoin.server.review.WordSearch;

/** Reading a run's pairs, clusters and findings. Each answer comes from one run, and names it. */
public final class ResultEndpoints {
  private static final long MAX_ROWS = 10_000;
  private static final long MAX_PARTNERS = 100_000;
  private static final long MAX_MEMBERS = 100;
  private static final int MEMBERS_AS_HEAVY_AS_A_ROW = 8;
  private static final int ZSTD_LEVEL = 1;
  private static final int ZSTD_THREADS = 2;

  private enum Compression {
    ZSTD
  }

  /** Makes what is sent as JSON. */
  private interface View {
    Object of(Review review, ResultQuery query) throws InterruptedException;
  }

  /** Who is asked for an id. A script that looks up thousands should not wait for every office. */
  private enum Ask {
    RESULT,
    OFFICES
  }

  private record Search(String words) {}

  private final Reviews reviews;
  private final PageMemory memory = new PageMemory(Runtime.getRuntime().maxMemory() / 4);

  /** Apart from the pages' own, since slow readers hold that. */
  private final PageMemory expansions = new PageMemory(Runtime.getRuntime().maxMemory() / 8);

  public ResultEndpoints(Reviews reviews) {
    this.reviews = reviews;
  }

  public void addTo(Router router) {
    router
        .get("/v1/pairs", Access.READ_RESULTS, this::pairs)
        .takes(Reviews.SOURCE)
        .takes(ResultQuery.LISTING)
        .takes("compression");
    router.get("/v1/interim", Access.READ_FINDINGS, _ -> newestResults());
    view(
        router,
        "/v1/summary",
        Access.READ_RESULTS,
        (review, _) -> SummaryJson.of(review, reviews.keptRuns()));
    view(router, "/v1/progress", Access.READ_RESULTS, (review, _) -> ReviewProgress.of(review));
    view(
            router,
            "/v1/comparison",
            Access.READ_FINDINGS,
            (review, query) ->
                Comparison.of(
                    reviews.shownIn(review),
                    reviews.comparableBaseOf(review),
                    query.pairName(),
                    query.request()::noteRead))
        .takes(ResultQuery.PAIR);
    view(
            router,
            "/v1/findings",
            Access.READ_FINDINGS,
            (review, query) ->
                query.findings(review).page(query.findingState(), query.window(MAX_ROWS)))
        .takes(ResultQuery.WINDOW)
        .takes("office", "state");
    list(router, "/v1/clusters", ResultEndpoints::clusters)
        .takes(ResultQuery.FILTERS)
        .takes("from", "members");
    list(router, "/v1/clusters/{cluster}", expanding(ResultEndpoints::cluster))
        .takes(ResultQuery.PAIR_FILTERS)
        .takes("member_office", "member_id");
    list(router, "/v1/partners", expanding(ResultEndpoints::partners))
        .takes("office", "id", "rule");
    list(router, "/v1/lookup", ResultEndpoints::lookUp).takes("id", "ask");
    router
        .post("/v1/search", Access.READ_RESULTS, this::search)
        .withoutChange()
        .withReport()
        .takes(Reviews.SOURCE)
        .takes(ResultQuery.WINDOW)
        .takes("office");
  }

  /** The words are in the body, since the trail keeps a query for good, also after an erasure. */
  private Response search(Request request) throws IOException, InterruptedException {
    String words = request.json(Search.class).words();
    return answer(
        request,
        (review, query) ->
            WordSearch.of(
                review,
                words,
                request.query("office"),
                query.window(WordSearch.MOST_ROWS),
                request::noteRead));
  }

  private static Object lookUp(Review review, ResultQuery query) throws InterruptedException {
    RecordSearch search = new RecordSearch(review);
    String id = query.request().required("id");
    return query.request().choice("ask", Ask.values()).orElse(Ask.RESULT) == Ask.OFFICES
        ? search.lookUpAtOffices(id, query.window(MAX_ROWS))
        : search.lookUp(id, query.window(MAX_ROWS));
  }

  /** For a view that goes through all of a cluster's members, however few it shows. */
  private View expanding(View view) {
    return (review, query) -> {
      long members = review.result().summary().largestCluster();
      try (PageMemory.Share _ = expansions.take(members / MEMBERS_AS_HEAVY_AS_A_ROW)) {
        return view.of(review, query);
      }
    };
  }

  private Response newestResults() throws InterruptedException {
    return Response.json(
        Json.object()
            .putPOJO("interim", reviews.newestInterim().orElse(null))
            .putPOJO("latest_run", reviews.latestRun().orElse(null)));
  }

  private Route list(Router router, String path, View view) {
    return view(router, path, Access.READ_RESULTS, view).takes(ResultQuery.WINDOW);
  }

  private Route view(Router router, String path, Access access, View view) {
    return router.get(path, access, request -> answer(request, view)).takes(Reviews.SOURCE);
  }

  private Response answer(Request request, View view) throws InterruptedException {
    Review review = reviews.open(request);
    // The view refuses numbers past its own limits.
    long rows =
        Math.min(MAX_PARTNERS, request.number("limit").orElse(0L))
            * (1 + Math.min(MAX_MEMBERS, request.number("members").orElse(0L)));
    PageMemory.Share share = memory.take(rows);
    request.atEnd(share::close);
    Object content = view.of(review, new ResultQuery(request));
    if (review.interim() != null) {
      content = Json.MAPPER.<ObjectNode>valueToTree(content).putPOJO("interim", review.interim());
    }
    Response answer = Response.json(content);
    share.keepOnly(answer.length());
    return Reviews.labelled(answer, review);
  }

  private static Object clusters(Review review, ResultQuery query) {
    Request request = query.request();
    return ClusterList.of(
        review,
        ClusterRow.page(
            review,
            query.selection(review),
            request.number("from").orElse(0L),
            query.window(MAX_ROWS),
            request.number("members", MAX_MEMBERS).orElse(0L).intValue()));
  }

  private static Object cluster(Review review, ResultQuery query) {
    Request request = query.request();
    return ClusterDetail.of(
        review,
        request.pathNumber("cluster"),
        query.selection(review),
        new ClusterDetail.MemberFilter(
            request.query("member_office"), request.query("member_id").orElse("")),
        query.window(MAX_ROWS));
  }

  private static Object partners(Review review, ResultQuery query) throws InterruptedException {
    Request request = query.request();
    return new RecordSearch(review)
        .partners(
            request.required("office"),
            request.required("id"),
            request.query("rule"),
            query.window(MAX_PARTNERS));
  }

  private Response pairs(Request request) throws InterruptedException {
    ResultQuery query = new ResultQuery(request);
    PairFormat format = query.format();
    Review review = reviews.open(request);
    PairListing listing = query.listing(reviews, review);
    Response.Body plain = out -> listing.writeTo(out, format);
    Response response =
        request.choice("compression", Compression.values()).isPresent()
            ? Response.stream("application/zstd", CompressedBody.of(plain, ResultEndpoints::zstd))
            : Response.stream(format.mediaType(), plain);
    return Reviews.labelled(response.withHeap(listing.heapBytes()), review);
  }

  private static OutputStream zstd(OutputStream out) throws IOException {
    return new ZstdOutputStreamNoFinalizer(out, ZSTD_LEVEL).setWorkers(ZSTD_THREADS);
  }
}
