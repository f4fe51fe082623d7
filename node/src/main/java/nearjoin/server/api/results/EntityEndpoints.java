package nearjoin.server.api.results;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import nearjoin.entities.Serial;
import nearjoin.server.api.http.Access;
import nearjoin.server.api.http.Request;
import nearjoin.server.api.http.Response;
import nearjoin.server.api.http.Router;
import nearjoin.server.node.Control;
import nearjoin.server.review.Entities;
import nearjoin.server.review.EntityLinks;
import nearjoin.server.review.Review;
import nearjoin.server.review.Window;
import org.jspecify.annotations.Nullable;

/** Entities, the feed of their changes, and auditors' links. */
public final class EntityEndpoints {
  private static final String LINKS = "/v1/links";
  private static final List<String> ENDS = List.of("office_a", "id_a", "office_b", "id_b");
  private static final long MOST_ITEMS = 10_000;
  private static final long USUAL_CHANGES = 1000;

  private record Note(@Nullable String note) {}

  private final Reviews reviews;
  private final Control control;

  public EntityEndpoints(Reviews reviews, Control control) {
    this.control = control;
    this.reviews = reviews;
  }

  public void addTo(Router router) {
    router
        .get("/v1/entities", Access.READ_RESULTS, this::list)
        .takes(Reviews.SOURCE)
        .takes(ResultQuery.WINDOW)
        .takes("office", "id", "conflict", "min_size");
    router
        .get("/v1/entities/{entity}", Access.READ_RESULTS, this::show)
        .takes(Reviews.SOURCE)
        .takes(ResultQuery.WINDOW);
    router.get("/v1/changes", Access.READ_RESULTS, this::changes).takes("run", "after", "limit");
    router
        .get(LINKS, Access.READ_RESULTS, this::links)
        .takes(ResultQuery.WINDOW)
        .takes("office", "id");
    // Unlike a verdict, a link has no history. Its note stays out, since no erasure reaches the
    // trail.
    router.put(LINKS, Access.READ_RESULTS, this::link).takes(ENDS);
    router.delete(LINKS, Access.READ_RESULTS, this::withdraw).takes(ENDS).takes("revision");
    router.post(
        "/v1/entity-losses", Access.ADMIN, _ -> Response.json(control.entities().acceptLoss()));
  }

  static Entities.Filter filter(Request request) {
    return new Entities.Filter(
        office(request),
        request.query("id"),
        request.flag("conflict"),
        request.number("min_size").orElse(0L));
  }

  private Response list(Request request) throws InterruptedException {
    Review review = reviews.open(request);
    return Reviews.labelled(
        Response.json(Entities.of(review).list(filter(request), window(request))), review);
  }

  private Response show(Request request) throws InterruptedException {
    Serial id = Serial.parse(request.path("entity"), "An entity's id");
    Review review = reviews.open(request);
    return Reviews.labelled(Response.json(Entities.of(review).show(id, window(request))), review);
  }

  private Response changes(Request request) throws InterruptedException {
    Optional<String> after = request.query("after");
    long limit = request.number("limit", MOST_ITEMS).orElse(USUAL_CHANGES);
    return Response.json(
        Entities.changes(reviews.open(request), request.query("run").isEmpty(), after, limit));
  }

  private Response links(Request request) throws InterruptedException {
    return Response.json(
        new EntityLinks(reviews.open(request))
            .list(office(request), request.query("id"), window(request)));
  }

  private Response link(Request request) throws IOException, InterruptedException {
    String note = Objects.requireNonNullElse(request.json(Note.class).note, "");
    Review review = reviews.open(request);
    return Response.json(
        new EntityLinks(review)
            .put(new ResultQuery(request).pairName(), note, reviews.shownIn(review)));
  }

  private Response withdraw(Request request) throws InterruptedException {
    return Response.json(
        Map.of(
            "withdrawn",
            new EntityLinks(reviews.open(request))
                .withdraw(new ResultQuery(request).pairName(), request.number("revision"))));
  }

  private static Optional<String> office(Request request) {
    return request
        .query("id")
        .map(_ -> request.required("office"))
        .or(() -> request.query("office"));
  }

  private static Window window(Request request) {
    return new ResultQuery(request).window(MOST_ITEMS);
  }
}
