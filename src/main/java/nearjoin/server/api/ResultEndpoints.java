package nearjoin.server.api;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.github.luben.zstd.ZstdOutputStreamNoFinalizer;
import java.io.IOException;
import java.io.OutputStream;
import java.util.HexFormat;
import java.util.function.BiFunction;
import nearjoin.results.query.PairFormat;
import nearjoin.results.query.ResultSummary;
import nearjoin.server.node.Control;
import nearjoin.server.node.PinnedResult;
import nearjoin.server.review.PairListing;
import nearjoin.server.review.RunReview;

/** Reading a complete run's pairs and clusters. Each answer comes from one run, and names it. */
final class ResultEndpoints {
  private static final long MAX_ROWS = 10_000;
  private static final long MAX_PARTNERS = 100_000;
  private static final long MAX_KINDS = 200;
  private static final int ZSTD_LEVEL = 1;
  private static final int ZSTD_THREADS = 2;

  private enum Compression {
    ZSTD
  }

  private final ResultQuery.Results results;
  private final Control control;

  ResultEndpoints(ResultQuery.Results results, Control control) {
    this.results = results;
    this.control = control;
  }

  void addTo(Router router) {
    router
        .get("/v1/pairs", Access.READ_RESULTS, this::pairs)
        .takes(ResultQuery.LISTING)
        .takes(ResultQuery.SELECTION)
        .takes("compression");
    router.get("/v1/summary", Access.READ_RESULTS, this::summary).takes("run");
    list(
            router,
            "/v1/clusters",
            (review, query) ->
                review.clusters(
                    query.selection(),
                    query.choice("show", RunReview.Show.values()).orElse(RunReview.Show.ALL),
                    query.window(MAX_ROWS)))
        .takes(ResultQuery.SELECTION)
        .takes("show");
    list(
        router,
        "/v1/clusters/{cluster}",
        (review, query) ->
            review.cluster(query.request().pathNumber("cluster"), query.window(MAX_ROWS)));
    list(
            router,
            "/v1/partners",
            (review, query) ->
                review.partners(
                    query.required("office"), query.required("id"), query.window(MAX_PARTNERS)))
        .takes("office", "id");
    list(
            router,
            "/v1/lookup",
            (review, query) -> review.lookUp(query.required("id"), query.window(MAX_ROWS)))
        .takes("id");
  }

  private Route list(Router router, String path, BiFunction<RunReview, ResultQuery, Object> view) {
    return router
        .get(
            path,
            Access.READ_RESULTS,
            request -> {
              ResultQuery query = new ResultQuery(request, results);
              return Response.json(view.apply(new RunReview(query.pin(), control), query));
            })
        .takes(ResultQuery.WINDOW);
  }

  private Response pairs(Request request) throws InterruptedException {
    ResultQuery query = new ResultQuery(request, results);
    PairFormat format = query.format();
    PinnedResult pinned = query.pin();
    PairListing listing = query.listing(pinned);
    Response response =
        query.choice("compression", Compression.values()).isPresent()
            ? Response.stream("application/zstd", out -> writeCompressed(listing, format, out))
            : Response.stream(format.mediaType(), out -> listing.writeTo(out, format));
    return response.withHeader("Nearjoin-Run", Long.toString(pinned.report().run()));
  }

  private static void writeCompressed(PairListing listing, PairFormat format, OutputStream out)
      throws IOException {
    try (ZstdOutputStreamNoFinalizer zstd = new ZstdOutputStreamNoFinalizer(out, ZSTD_LEVEL)) {
      listing.writeTo(zstd.setWorkers(ZSTD_THREADS), format);
    }
  }

  private Response summary(Request request) throws InterruptedException {
    PinnedResult pinned = new ResultQuery(request, results).pin();
    ResultSummary summary = pinned.result().summary();
    ObjectNode json = RunJson.of(pinned.report());
    return Response.json(
        json.put("clusters", summary.clusters())
            .put("checksum", HexFormat.of().toHexDigits(summary.checksum()))
            .putPOJO("pairs_by_percent", summary.pairsByScore())
            .putPOJO("pairs_by_office", summary.pairsByOffice())
            .putPOJO(
                "kinds",
                pinned.result().records().kinds().stream().limit(MAX_KINDS).sorted().toList()));
  }
}
