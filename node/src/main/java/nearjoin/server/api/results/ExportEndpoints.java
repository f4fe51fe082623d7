package nearjoin.server.api.results;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URLEncoder;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.config.access.Role;
import nearjoin.results.query.PairFormat;
import nearjoin.server.api.http.Access;
import nearjoin.server.api.http.CompressedBody;
import nearjoin.server.api.http.Downloads;
import nearjoin.server.api.http.Request;
import nearjoin.server.api.http.Response;
import nearjoin.server.api.http.Route;
import nearjoin.server.api.http.Router;
import nearjoin.server.node.voter.PinnedResult;
import nearjoin.server.review.Entities;
import nearjoin.server.review.Export;
import nearjoin.server.review.Review;
import nearjoin.server.review.Worklist;
import nearjoin.server.review.WorklistFields;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVParser;
import org.apache.commons.csv.CSVRecord;

/** Files for spreadsheets: streamed at once, or behind a link that a browser can follow. */
public final class ExportEndpoints {
  private static final CSVFormat NAMES =
      CSVFormat.RFC4180.builder().setIgnoreSurroundingSpaces(true).get();

  private enum Content {
    PAIRS,
    GONE,
    WORKLIST,
    VERDICTS,
    FINDINGS,
    ENTITIES
  }

  private final Reviews reviews;
  private final Downloads downloads = new Downloads(System::nanoTime);

  public ExportEndpoints(Reviews reviews) {
    this.reviews = reviews;
  }

  public void addTo(Router router) {
    Router.Handler offer =
        request ->
            Response.json(
                Map.of(
                    "url",
                    "/v1/exports/" + downloads.offer(request.permit().guard(file(request)))));
    for (Route route :
        List.of(
            router.get(
                "/v1/exports",
                Access.READ_FINDINGS,
                request -> CompressedBody.gzipIfAccepted(request, file(request))),
            router.post("/v1/exports", Access.READ_FINDINGS, offer).withoutChange())) {
      route
          .takes(Reviews.SOURCE)
          .takes(ResultQuery.LISTING)
          .takes("content", "fields", "state", "conflict");
    }
    router.get(
        "/v1/exports/{ticket}",
        Access.TICKET,
        request ->
            CompressedBody.gzipIfAccepted(
                request, downloads.take(request.path("ticket"), request::admitDownload)));
  }

  private Response file(Request request) throws InterruptedException {
    Content content = request.choice("content", Content.values()).orElse(Content.PAIRS);
    if (request.caller().role() == Role.CLERK && content != Content.FINDINGS) {
      throw new NearjoinException(ErrorCode.NOT_ALLOWED, "A clerk exports only findings.");
    }
    if (request.caller().role() == Role.CLERK) {
      // They would tell a clerk of verdicts and assignments that are no findings.
      request.refuse(List.of("show", "verdict", "assignee"), "a clerk's export");
    }
    request.refuse(
        meaninglessFor(content), "an export of " + content.name().toLowerCase(Locale.ROOT));
    Review review = reviews.open(request);
    Export export = export(content, review, request);
    String name = URLEncoder.encode(export.fileName(), UTF_8);
    Response file =
        Reviews.labelled(
            Response.stream(export.format().mediaType(), export::writeTo)
                .withHeap(export.heapBytes())
                .withHeader(
                    "Content-Disposition",
                    "attachment; filename=\"" + name + "\"; filename*=UTF-8''" + name),
            review);
    return content == Content.ENTITIES
        ? file.withHeader("Nearjoin-Cursor", Entities.of(review).cursor().toString())
        : file;
  }

  private Export export(Content content, Review review, Request request)
      throws InterruptedException {
    ResultQuery query = new ResultQuery(request);
    return switch (content) {
      case PAIRS -> Export.ofPairs(review, query.format(), query.listing(reviews, review));
      case GONE -> {
        Optional<PinnedResult> base = reviews.baseOf(review);
        yield Export.ofGone(review, base, query.format(), query.gone(base, review));
      }
      case VERDICTS -> Export.ofVerdicts(review, query.format(), query.selection(review));
      case FINDINGS ->
          Export.ofFindings(
              query.findings(review),
              query.findingState(),
              query.format(),
              query.selection(review));
      case ENTITIES ->
          Export.ofEntities(
              Entities.of(review),
              request.query("format").isPresent() ? query.format() : PairFormat.GUARDED,
              EntityEndpoints.filter(request),
              query.selection(review));
      case WORKLIST -> {
        if (request.query("only").equals(Optional.of("gone"))) {
          throw Request.badInput(
              "Pairs that are gone have no cluster or verdict, so they make no worklist.");
        }
        WorklistFields fields =
            new WorklistFields(
                review, names(request.query("fields").orElse("")), request::noteRead);
        Worklist worklist = new Worklist(review, query.listing(reviews, review), fields);
        // The check lists the pairs too.
        request.admitDownload(worklist.listing().heapBytes());
        yield Export.ofWorklist(review, query.format(), worklist.checked());
      }
    };
  }

  private static List<String> meaninglessFor(Content content) {
    return switch (content) {
      case PAIRS -> List.of("fields", "state", "conflict");
      case GONE, VERDICTS -> List.of("only", "cluster", "fields", "state", "conflict");
      case WORKLIST -> List.of("state", "conflict");
      case FINDINGS -> List.of("only", "cluster", "fields", "conflict");
      case ENTITIES -> List.of("only", "cluster", "fields", "state");
    };
  }

  /** A line of CSV, so that a name can hold a comma. */
  private static List<String> names(String line) {
    try (CSVParser parser = CSVParser.parse(line, NAMES)) {
      return parser.stream()
          .flatMap(CSVRecord::stream)
          .filter(name -> !name.isEmpty())
          .distinct()
          .toList();
    } catch (IOException | UncheckedIOException e) {
      throw Request.badInput(
          "'fields' has names with commas between them; a quote in it is not closed.");
    }
  }
}
