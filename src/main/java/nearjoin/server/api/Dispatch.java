package nearjoin.server.api;

import java.io.IOException;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import nearjoin.common.error.ErrorCode;
import nearjoin.config.access.Credential;
import nearjoin.config.access.CredentialFile;

/** Takes a request from its route, through its credential, to its handler. */
final class Dispatch {
  private static final String BEARER = "Bearer ";

  private final List<Route> routes;
  private final CredentialFile credentials;

  Dispatch(Router router, CredentialFile credentials) {
    this.routes = router.routes();
    this.credentials = credentials;
  }

  Response answer(Exchange exchange) throws IOException, InterruptedException {
    List<String> segments = exchange.segments();
    Set<String> otherMethods = new TreeSet<>();
    for (Route route : routes) {
      Optional<Map<String, String>> variables = route.match(segments);
      if (variables.isPresent() && route.method().equals(exchange.method())) {
        return call(route, variables.get(), exchange);
      }
      variables.ifPresent(_ -> otherMethods.add(route.method()));
    }
    if (otherMethods.isEmpty()) {
      return Response.error(ErrorCode.NOT_FOUND, "No such path. /openapi.yaml lists them all.");
    }
    String allowed = String.join(", ", otherMethods);
    return Response.error(ErrorCode.BAD_INPUT, "This path takes " + allowed + ".")
        .withStatus(405)
        .withHeader("Allow", allowed);
  }

  private Response call(Route route, Map<String, String> variables, Exchange exchange)
      throws IOException, InterruptedException {
    Credential caller = null;
    if (route.access().needsCredential()) {
      caller = callerOf(exchange).orElse(null);
      if (caller == null) {
        return unknownCredential();
      }
      boolean writes = route.access() == Access.WRITE_RECORDS && !route.method().equals("GET");
      exchange.admit(writes ? RequestSlots.Kind.WRITES : RequestSlots.Kind.CALLS);
      if (!route.access().admits(caller, variables.get("office"))) {
        return forbidden(caller, route, variables.getOrDefault("office", ""));
      }
      route.requireKnown(exchange.query().keySet());
    }
    Response response = route.handler().handle(new Request(exchange, variables, caller));
    if (response.length() == Response.STREAMED) {
      exchange.admit(RequestSlots.Kind.DOWNLOADS);
    }
    return response;
  }

  private Optional<Credential> callerOf(Exchange exchange) throws IOException {
    String header = exchange.header("Authorization").orElse("");
    return header.regionMatches(true, 0, BEARER, 0, BEARER.length())
        ? credentials.holderOf(header.substring(BEARER.length()).strip())
        : Optional.empty();
  }

  private static Response unknownCredential() {
    return Response.error(
            ErrorCode.NOT_ALLOWED,
            "This node does not know the credential. Send 'Authorization: Bearer SECRET'.")
        .withStatus(401)
        .withHeader("WWW-Authenticate", "Bearer");
  }

  private static Response forbidden(Credential caller, Route route, String office) {
    return Response.error(
        ErrorCode.NOT_ALLOWED,
        "The credential %s (%s%s) may not %s %s."
            .formatted(
                caller.name(),
                caller.role().name().toLowerCase(Locale.ROOT),
                caller.office() == null ? "" : " for " + caller.office(),
                route.method(),
                route.path().replace("{office}", office)));
  }
}
