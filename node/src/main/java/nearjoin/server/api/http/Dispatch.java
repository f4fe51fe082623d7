package nearjoin.server.api.http;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Supplier;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.config.access.Credential;
import nearjoin.config.access.Credentials;
import nearjoin.server.trail.TrailEntry;

/** Takes a request from its route, through its credential, to its handler. */
final class Dispatch {
  private static final String BEARER = "Bearer ";

  private final List<Route> routes;
  private final Optional<NearjoinException> whyNoRecords;
  private final Supplier<Optional<NearjoinException>> hungDisk;
  private final Credentials credentials;
  private final Consumer<TrailEntry> trail;
  private final ClusterChanges clusterChanges;
  private final List<ReceiptIssuer> issuers;

  /** A look at whether a credential still holds. */
  private interface Check {
    Optional<String> whyEnded() throws IOException, InterruptedException;
  }

  Dispatch(Router router, Credentials credentials) {
    this.routes = router.routes();
    whyNoRecords = router.whyNoRecords();
    hungDisk = router.hungDisk();
    this.trail = router.trail();
    this.clusterChanges = router.changes();
    this.credentials = credentials;
    issuers = router.issuers();
  }

  Response answer(Exchange exchange) throws IOException, InterruptedException {
    List<String> segments = exchange.segments();
    Set<String> otherMethods = new TreeSet<>();
    for (Route route : routes) {
      Optional<Map<String, String>> variables = route.match(segments);
      if (variables.isPresent() && route.methodsServed().contains(exchange.method())) {
        return call(route, variables.get(), exchange);
      }
      variables.ifPresent(_ -> otherMethods.addAll(route.methodsServed()));
    }
    if (otherMethods.isEmpty()) {
      if (whyNoRecords.isPresent() && String.join("/", segments).startsWith("/v1/offices/")) {
        return Response.error(
            whyNoRecords.get().code(), String.valueOf(whyNoRecords.get().getMessage()));
      }
      return Response.error(ErrorCode.NOT_FOUND, "No such path. /openapi.yaml lists them all.");
    }
    String allowed = String.join(", ", otherMethods);
    return Response.error(ErrorCode.BAD_INPUT, "This path takes " + allowed + ".")
        .withStatus(405)
        .withHeader("Allow", allowed);
  }

  private Response call(Route route, Map<String, String> variables, Exchange exchange)
      throws IOException, InterruptedException {
    Response response =
        route.access().needsCredential()
            ? callWithCredential(route, variables, exchange)
            : callWithoutCredential(route, variables, exchange);
    if (response.length() == Response.STREAMED && !exchange.wantsOnlyHeaders()) {
      exchange.admitDownload(response.heapBytes());
    }
    return response;
  }

  private Response callWithoutCredential(
      Route route, Map<String, String> variables, Exchange exchange)
      throws IOException, InterruptedException {
    exchange.endTurn();
    return route
        .handler()
        .handle(new Request(exchange, variables, null, new CallTrail(trail, exchange)));
  }

  /** An unknown secret makes this node ask the voters, and strangers must hold up nobody. */
  private Optional<Credential> holderOf(String secret, Exchange exchange)
      throws IOException, InterruptedException {
    if (credentials.knownHolderOf(secret).isEmpty()) {
      exchange.endTurn();
    }
    return credentials.holderOf(secret);
  }

  private Response callWithCredential(Route route, Map<String, String> variables, Exchange exchange)
      throws IOException, InterruptedException {
    String secret = secretOf(exchange).orElse("");
    Credential caller = secret.isEmpty() ? null : holderOf(secret, exchange).orElse(null);
    if (caller == null) {
      return unauthenticated(
          "This node does not know the credential. Send 'Authorization: Bearer SECRET'.");
    }
    Permit permit = new Permit(credentials, secret, caller);
    CallTrail notes = new CallTrail(trail, exchange);
    // A stranger's call is not noted, or anyone could fill the trail's disks.
    return notes.notingRefusal(permit, () -> callAs(permit, route, variables, exchange, notes));
  }

  private Response callAs(
      Permit permit, Route route, Map<String, String> variables, Exchange exchange, CallTrail notes)
      throws IOException, InterruptedException {
    Optional<String> ended = permit.whyEnded();
    if (ended.isPresent()) {
      return unauthenticated(ended.get());
    }
    Credential caller = permit.holder();
    boolean changes = !route.method().equals("GET") && route.access() != Access.CHECK_RECORDS;
    boolean writes = changes && route.access() == Access.WRITE_RECORDS;
    if (writes) {
      exchange.admitWrite();
    } else {
      exchange.admit(RequestSlots.Kind.CALLS);
    }
    if (!route.access().admits(caller, variables.get("office"))) {
      return forbidden(caller, route, variables.getOrDefault("office", ""));
    }
    Optional<NearjoinException> hung = hungDisk.get();
    if (changes && hung.isPresent()) {
      throw hung.get();
    }
    Request request = new Request(exchange, variables, permit, notes);
    route.requireKnown(exchange.query().keySet());
    Router.Handler handler;
    if (changes && !writes) {
      Router.Handler fenced =
          change ->
              guarded(permit, route, clusterChanges.serve(route, change, exchange.segments()));
      // A copy of the credentials may have missed a revocation, and so authorises no change.
      handler = route.needsQuorum() ? unless(permit::confirm, fenced) : fenced;
    } else {
      handler = call -> guarded(permit, route, route.handler().handle(call));
    }
    Router.Handler receipted = withReceipts(handler);
    if (route.touchesRecords()) {
      return unless(permit::refresh, receipted).handle(request);
    } else if (writes || !route.notesChanges()) {
      return receipted.handle(request);
    }
    JsonNode asked = route.notesBody() ? route.notedOf(request.peekJson()) : null;
    return notes.notingChange(caller.name(), asked, () -> receipted.handle(request));
  }

  private Router.Handler withReceipts(Router.Handler handler) {
    return request -> {
      for (String presented : request.header(ReceiptIssuer.HEADER).orElse("").split(",", -1)) {
        String[] parts = presented.strip().split("=", 2);
        for (ReceiptIssuer issuer : issuers) {
          if (parts.length == 2 && parts[0].equals(issuer.scope())) {
            issuer.check(parts[1], request);
          }
        }
      }
      Response answer = handler.handle(request);
      return issuers.stream()
          .flatMap(issuer -> issuer.issue(request).map(it -> issuer.scope() + "=" + it).stream())
          .reduce((one, other) -> one + "," + other)
          .map(all -> answer.withHeader(ReceiptIssuer.HEADER, all))
          .orElse(answer);
    };
  }

  /** The credential may have ended while the call waited. A change that was made is still told. */
  private static Response guarded(Permit permit, Route route, Response answer) {
    if (!route.onlyShows() && answer.length() != Response.STREAMED) {
      return answer;
    }
    permit.require();
    return permit.guard(answer);
  }

  private static Router.Handler unless(Check check, Router.Handler handler) {
    return request -> {
      Optional<String> ended = check.whyEnded();
      return ended.isPresent() ? unauthenticated(ended.get()) : handler.handle(request);
    };
  }

  static Optional<String> secretOf(Exchange exchange) {
    return exchange
        .header("Authorization")
        .filter(header -> header.regionMatches(true, 0, BEARER, 0, BEARER.length()))
        .map(header -> header.substring(BEARER.length()).strip());
  }

  private static Response unauthenticated(String message) {
    return Response.error(ErrorCode.NOT_ALLOWED, message)
        .withStatus(401)
        .withHeader("WWW-Authenticate", "Bearer");
  }

  private static Response forbidden(Credential caller, Route route, String office) {
    return Response.error(
        ErrorCode.NOT_ALLOWED,
        "The credential %s (%s%s) may not %s %s."
            .formatted(
                caller.name(),
                caller.role().label(),
                caller.office() == null ? "" : " for " + caller.office(),
                route.method(),
                route.path().replace("{office}", office)));
  }
}
