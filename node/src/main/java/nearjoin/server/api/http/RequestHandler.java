package nearjoin.server.api.http;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.System.Logger.Level;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Optional;
import nearjoin.cluster.log.Retry;
import nearjoin.common.concurrent.SignOfLife;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.common.json.Json;
import org.eclipse.jetty.http.HttpHeader;
import org.eclipse.jetty.http.HttpStatus;
import org.eclipse.jetty.server.Handler;
import org.eclipse.jetty.server.handler.ErrorHandler;
import org.eclipse.jetty.util.Callback;

/** Sends each request's answer, or its failure as JSON. An answer that breaks off is cut. */
final class RequestHandler extends Handler.Abstract {
  private static final System.Logger LOG = System.getLogger(RequestHandler.class.getName());
  private static final String LEADER_WAIT = "Nearjoin-Leader-Wait-Ms";

  private final Dispatch dispatch;
  private final RequestSlots slots;
  private final StuckCalls stuck;
  private final OpenCalls calls = new OpenCalls();

  RequestHandler(Dispatch dispatch, RequestSlots slots, StuckCalls stuck) {
    this.stuck = stuck;
    this.slots = slots;
    this.dispatch = dispatch;
  }

  @Override
  public boolean handle(
      org.eclipse.jetty.server.Request request,
      org.eclipse.jetty.server.Response response,
      Callback done) {
    try (Exchange exchange = new Exchange(request, slots)) {
      calls
          .progressAskedBy(exchange)
          .ifPresent(
              bytes -> response.getHeaders().put(OpenCalls.ANSWER_HEADER, bytes.longValue()));
      calls.begin(exchange);
      try {
        answer(exchange, response);
        exchange.discardBody();
      } finally {
        calls.end(exchange);
      }
    } catch (IOException | InterruptedException | RuntimeException | Error e) {
      boolean clientLeft = e instanceof IOException || e instanceof UncheckedIOException;
      LOG.log(clientLeft ? Level.DEBUG : Level.WARNING, "An answer broke off", e);
      done.failed(new org.eclipse.jetty.server.Request.Handler.AbortException(e));
      return true;
    }
    done.succeeded();
    return true;
  }

  /** Answers what Jetty could not parse as HTTP. */
  static boolean refuseMalformed(
      org.eclipse.jetty.server.Request request,
      org.eclipse.jetty.server.Response response,
      Callback done) {
    int status = response.getStatus();
    boolean tooLong =
        status == HttpStatus.URI_TOO_LONG_414
            || status == HttpStatus.REQUEST_HEADER_FIELDS_TOO_LARGE_431;
    String message =
        "The request cannot be read: " + request.getAttribute(ErrorHandler.ERROR_MESSAGE) + ".";
    sendError(tooLong ? ErrorCode.OVER_LIMIT : ErrorCode.BAD_INPUT, message, response, done);
    return true;
  }

  private void answer(Exchange exchange, org.eclipse.jetty.server.Response response)
      throws IOException, InterruptedException {
    try {
      Scopes.call(
          SignOfLife.LISTENER,
          exchange::noteSignOfLife,
          () -> {
            Response answer = unlessStuck(exchange, response);
            ResponseStream.send(answer, exchange, response);
            return answer;
          });
    } catch (IOException | InterruptedException | RuntimeException | Error e) {
      if (exchange.isAbandoned() || response.isCommitted() || exchange.hasFallenSilent()) {
        throw e;
      }
      response.reset();
      ResponseStream.send(failure(e), exchange, response);
    }
  }

  private Response unlessStuck(Exchange exchange, org.eclipse.jetty.server.Response response)
      throws IOException, InterruptedException {
    stuck.begin(exchange, why -> refuseStuck(why, exchange, response));
    Response answer;
    try {
      answer = withinLeaderWait(exchange);
    } finally {
      stuck.end(exchange);
    }
    if (exchange.isAbandoned()) {
      throw new IOException("The call was refused while the disk hung.");
    }
    return answer;
  }

  private static void refuseStuck(
      NearjoinException why, Exchange exchange, org.eclipse.jetty.server.Response response) {
    exchange.abandon();
    response.setStatus(Response.statusOf(why.code()));
    response.getHeaders().put(HttpHeader.CONNECTION, "close");
    String message = why.getMessage() + " A change that this call asked for may still take effect.";
    sendError(why.code(), message, response, Callback.NOOP);
  }

  /** It does not wait for the client. */
  private static void sendError(
      ErrorCode code, String message, org.eclipse.jetty.server.Response response, Callback done) {
    response.getHeaders().put("Content-Type", Response.JSON);
    byte[] body = Json.bytes(Response.errorJson(code, message, Json.object()));
    response.write(true, ByteBuffer.wrap(body), done);
  }

  private Response withinLeaderWait(Exchange exchange) throws IOException, InterruptedException {
    Optional<String> millis = exchange.header(LEADER_WAIT);
    return millis.isEmpty()
        ? dispatch.answer(exchange)
        : Scopes.call(
            Retry.LEADER_WAIT,
            Duration.ofMillis(Request.parseNumber(LEADER_WAIT, millis.get())),
            () -> dispatch.answer(exchange));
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
}
