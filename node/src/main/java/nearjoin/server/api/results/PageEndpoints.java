package nearjoin.server.api.results;

import java.io.IOException;
import nearjoin.common.error.ErrorCode;
import nearjoin.server.api.http.Access;
import nearjoin.server.api.http.Response;
import nearjoin.server.api.http.Router;
import nearjoin.server.review.PageFile;

/** The review page's own files. */
public final class PageEndpoints {
  private PageEndpoints() {}

  public static void addTo(Router router) {
    router.get("/", Access.PUBLIC, _ -> Response.redirect("/review"));
    router.get("/review", Access.PUBLIC, _ -> file(PageFile.INDEX));
    router.get("/review/{file}", Access.PUBLIC, request -> file(request.path("file")));
  }

  private static Response file(String name) throws IOException {
    return PageFile.named(name)
        .map(file -> Response.bytes(file.mediaType(), file.content()))
        .orElseGet(() -> Response.error(ErrorCode.NOT_FOUND, "The page has no such file."))
        .withHeader("Content-Security-Policy", PageFile.CONTENT_SECURITY_POLICY)
        .withHeader("Referrer-Policy", "no-referrer")
        // Two dozen modules would otherwise cost as many TLS handshakes.
        .withHeader("Connection", "keep-alive");
  }
}
