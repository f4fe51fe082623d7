package nearjoin.server.api;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** The API's routes. In a path such as {@code /v1/runs/{run}}, braces stand for one segment. */
public final class Router {
  /** Answers one route. A {@link NearjoinException} becomes a JSON error with its code. */
  public interface Handler {
    Response handle(Request request) throws IOException, InterruptedException;
  }

  /** A method and path, with who may call it. */
  public record Route(String method, String path, Access access, Handler handler) {
    /** The values of the path's variables, if the segments fit it. */
    Optional<Map<String, String>> match(List<String> segments) {
      String[] pattern = path.split("/", -1);
      if (pattern.length != segments.size()) {
        return Optional.empty();
      }
      Map<String, String> variables = new HashMap<>();
      for (int i = 0; i < pattern.length; i++) {
        if (pattern[i].startsWith("{") && !segments.get(i).isEmpty()) {
          variables.put(pattern[i].substring(1, pattern[i].length() - 1), segments.get(i));
        } else if (!pattern[i].equals(segments.get(i))) {
          return Optional.empty();
        }
      }
      return Optional.of(variables);
    }
  }

  private final List<Route> routes = new ArrayList<>();

  public void get(String path, Access access, Handler handler) {
    routes.add(new Route("GET", path, access, handler));
  }

  public void post(String path, Access access, Handler handler) {
    routes.add(new Route("POST", path, access, handler));
  }

  public void put(String path, Access access, Handler handler) {
    routes.add(new Route("PUT", path, access, handler));
  }

  public void patch(String path, Access access, Handler handler) {
    routes.add(new Route("PATCH", path, access, handler));
  }

  public void delete(String path, Access access, Handler handler) {
    routes.add(new Route("DELETE", path, access, handler));
  }

  /** In the order of registration, which is the order of matching. */
  public List<Route> routes() {
    return List.copyOf(routes);
  }
}
