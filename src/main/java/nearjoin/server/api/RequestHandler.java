package nearjoin.server.api;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpHandler;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.System.Logger.Level;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.Semaphore;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.config.access.Credential;
import nearjoin.config.access.CredentialFile;

/** Takes a request from its route, through its credential and handler, to its answer. */
final class RequestHandler implements HttpHandler {
  private static final System.Logger LOG = System.getLogger(RequestHandler.class.getName());
  private static final String BEARER = "Bearer ";
  static final int MAX_OPEN_REQUESTS = 64;

  private final List<Router.Route> routes;
  private final CredentialFile credentials;
  private final Lobby lobby;
  private final Semaphore slots = new Semaphore(MAX_OPEN_REQUESTS);

  /** Only a request that has shown a credential or a ticket gets time, and one of the slots. */
  private final class Pass implements AutoCloseable {
    private final HttpExchange exchange;
    private boolean hasSlot;

    private Pass(HttpExchange exchange) {
      this.exchange = exchange;
    }

    void grant() throws IOException {
      lobby.admit();
      exchange.getResponseHeaders().remove("Connection");
      hasSlot = slots.tryAcquire();
      if (!hasSlot) {
        throw busy(MAX_OPEN_REQUESTS + " requests");
      }
    }

    @Override
    public void close() {
      if (hasSlot) {
        slots.release();
      }
    }
  }

  RequestHandler(Router router, CredentialFile credentials, Lobby lobby) {
    this.lobby = lobby;
    this.routes = router.routes();
    this.credentials = credentials;
  }

  @Override
  public void handle(HttpExchange exchange) throws IOException {
    // A stranger may not keep its connection. Admission takes this back.
    exchange.getResponseHeaders().set("Connection", "close");
    try (Pass pass = new Pass(exchange)) {
      ResponseStream.send(exchange, answer(exchange, pass));
    } catch (IOException | InterruptedException | RuntimeException | Error e) {
      if (exchange.getResponseCode() != -1) {
        // Closing the exchange would end the body as if it were whole. On an Exception, but not
        // on an Error, the JDK's server cuts the connection instead.
        boolean clientLeft = e instanceof IOException || e instanceof UncheckedIOException;
        LOG.log(clientLeft ? Level.DEBUG : Level.WARNING, "An answer broke off", e);
        throw new IOException(e);
      }
      send(exchange, failure(e));
    }
  }

  static NearjoinException busy(String limit) {
    return new NearjoinException(
        ErrorCode.NOT_READY, "This node is serving its limit of " + limit + ". Try again.");
  }

  private Response answer(HttpExchange exchange, Pass pass)
      throws IOException, InterruptedException {
    List<String> segments = UrlParts.segments(exchange.getRequestURI());
    Set<String> otherMethods = new TreeSet<>();
    for (Router.Route route : routes) {
      Optional<Map<String, String>> variables = route.match(segments);
      if (variables.isPresent() && route.method().equals(exchange.getRequestMethod())) {
        return call(route, variables.get(), exchange, pass);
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

  private Response call(
      Router.Route route, Map<String, String> variables, HttpExchange exchange, Pass pass)
      throws IOException, InterruptedException {
    if (route.access() == Access.PUBLIC || route.access() == Access.TICKET) {
      Response response = route.handler().handle(new Request(exchange, variables, null));
      if (route.access() == Access.TICKET && response.status() == 200) {
        pass.grant();
      }
      return response;
    }
    Credential caller = callerOf(exchange).orElse(null);
    if (caller == null) {
      return Response.error(
              ErrorCode.NOT_ALLOWED,
              "This node does not know the credential. Send 'Authorization: Bearer SECRET'.")
          .withStatus(401)
          .withHeader("WWW-Authenticate", "Bearer");
    }
    pass.grant();
    if (!route.access().admits(caller, variables.get("office"))) {
      return Response.error(
          ErrorCode.NOT_ALLOWED,
          "The credential %s (%s%s) may not %s %s."
              .formatted(
                  caller.name(),
                  caller.role().name().toLowerCase(Locale.ROOT),
                  caller.office() == null ? "" : " for " + caller.office(),
                  route.method(),
                  route.path().replace("{office}", variables.getOrDefault("office", ""))));
    }
    return route.handler().handle(new Request(exchange, variables, caller));
  }

  private Optional<Credential> callerOf(HttpExchange exchange) throws IOException {
    String header = exchange.getRequestHeaders().getFirst("Authorization");
    return header != null && header.regionMatches(true, 0, BEARER, 0, BEARER.length())
        ? credentials.holderOf(header.substring(BEARER.length()).strip())
        : Optional.empty();
  }

  private static Response failure(Throwable cause) {
    return switch (cause) {
      case NearjoinException known ->
          Response.error(known.code(), String.valueOf(known.getMessage()));
      case InterruptedException _ -> Response.error(ErrorCode.NOT_READY, "This node is stopping.");
      case IOException broken -> {
        LOG.log(Level.WARNING, "A request broke off: " + broken);
        yield Response.error(ErrorCode.INTERNAL, "The request broke off. The node's log says why.");
      }
      default -> {
        LOG.log(Level.ERROR, "A request failed", cause);
        yield Response.error(ErrorCode.INTERNAL, "The request failed. The node's log says why.");
      }
    };
  }

  private static void send(HttpExchange exchange, Response error) throws IOException {
    try {
      ResponseStream.send(exchange, error);
    } catch (InterruptedException e) {
      throw new IOException(e);
    }
  }
}
