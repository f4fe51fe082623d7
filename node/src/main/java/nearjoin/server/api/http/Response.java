package nearjoin.server.api.http;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.io.OutputStream;
import java.util.HashMap;
import java.util.Map;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.json.Json;

/**
 * An answer, held in memory or streamed.
 *
 * @param length the body's size in bytes, or {@link #STREAMED}
 * @param heapBytes what the body takes while it is streamed, if that is much
 */
public record Response(
    int status, Map<String, String> headers, long length, long heapBytes, Body body) {
  public static final String JSON = "application/json";
  public static final String JSON_LINES = "application/jsonl";
  static final long STREAMED = -1;

  /** Writes a body. If it throws, the connection is cut, and the client sees that it was. */
  public interface Body {
    void writeTo(OutputStream out) throws IOException, InterruptedException;
  }

  public static Response json(Object value) {
    return bytes(JSON, Json.bytes(value));
  }

  public static Response bytes(String contentType, byte[] bytes) {
    return new Response(
        200, Map.of("Content-Type", contentType), bytes.length, 0, out -> out.write(bytes));
  }

  /**
   * What the body throws before its first byte is sent as an ordinary error. For an HTTP/1.0 client
   * it is run twice, first to learn its length. It is not run at all if no download slot is free.
   */
  public static Response stream(String contentType, Body body) {
    return new Response(200, Map.of("Content-Type", contentType), STREAMED, 0, body);
  }

  public static Response redirect(String path) {
    return json(Map.of("location", path)).withStatus(302).withHeader("Location", path);
  }

  public static Response error(ErrorCode code, String message) {
    return error(code, message, Json.object());
  }

  /** An error with more to say, such as which lines were saved. */
  public static Response error(ErrorCode code, String message, ObjectNode details) {
    return json(errorJson(code, message, details)).withStatus(statusOf(code));
  }

  static ObjectNode errorJson(ErrorCode code, String message, ObjectNode details) {
    details.putObject("error").put("code", code.name()).put("message", message);
    return details;
  }

  public Response withStatus(int newStatus) {
    return new Response(newStatus, headers, length, heapBytes, body);
  }

  public Response withHeap(long bytes) {
    return new Response(status, headers, length, bytes, body);
  }

  Response withBody(Body newBody) {
    return new Response(status, headers, length, heapBytes, newBody);
  }

  public Response withHeader(String name, String value) {
    Map<String, String> more = new HashMap<>(headers);
    more.put(name, value);
    return new Response(status, more, length, heapBytes, body);
  }

  static int statusOf(ErrorCode code) {
    return switch (code) {
      case BAD_INPUT -> 400;
      case NOT_ALLOWED -> 403;
      case NOT_FOUND -> 404;
      case SUPERSEDED -> 409;
      case CURSOR_EXPIRED -> 410;
      case OVER_LIMIT -> 413;
      case FENCING_TOKEN_REQUIRED -> 428;
      case UNREACHABLE, NOT_READY, NOT_LEADER -> 503;
      case DISK_FAILED -> 507;
      default -> 500;
    };
  }
}
