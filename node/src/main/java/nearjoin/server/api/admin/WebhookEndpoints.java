package nearjoin.server.api.admin;

import java.io.IOException;
import java.net.URI;
import java.util.Map;
import java.util.Optional;
import nearjoin.cluster.log.WebhookReceiver;
import nearjoin.cluster.log.WebhookSecret;
import nearjoin.server.api.http.Access;
import nearjoin.server.api.http.Request;
import nearjoin.server.api.http.Response;
import nearjoin.server.api.http.Router;
import nearjoin.server.node.Control;
import org.jspecify.annotations.Nullable;

/**
 * The webhook. Its secret is made by the caller, so a repeat is harmless and no answer holds it.
 */
public final class WebhookEndpoints {
  private static final String PATH = "/v1/webhook";

  private record Setting(String url, String secret, @Nullable String ca) {}

  private final Control control;

  public WebhookEndpoints(Control control) {
    this.control = control;
  }

  public void addTo(Router router) {
    router.get(PATH, Access.ADMIN, _ -> Response.json(control.webhook().status()));
    router
        .put(PATH, Access.ADMIN, this::set)
        .notingPartOf("url", WebhookEndpoints::withoutPathOrQuery);
    router.delete(PATH, Access.ADMIN, _ -> remove());
  }

  /** A receiver's token is often in either, and a refused address may have one anywhere. */
  private static Optional<String> withoutPathOrQuery(String url) {
    return Optional.of(url)
        .filter(WebhookReceiver::isUsable)
        .map(URI::create)
        .map(it -> it.getScheme() + "://" + it.getRawAuthority());
  }

  private Response set(Request request) throws IOException, InterruptedException {
    Setting setting = request.json(Setting.class);
    control
        .webhook()
        .set(WebhookReceiver.of(setting.url, setting.ca), new WebhookSecret(setting.secret));
    return Response.json(Map.of("url", setting.url));
  }

  private Response remove() throws InterruptedException {
    control.webhook().remove();
    return Response.json(Map.of("removed", true));
  }
}
