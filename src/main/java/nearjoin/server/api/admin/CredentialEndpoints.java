package nearjoin.server.api.admin;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import nearjoin.common.json.Json;
import nearjoin.config.access.Credential;
import nearjoin.config.access.HashedCredential;
import nearjoin.config.access.Role;
import nearjoin.server.api.http.Access;
import nearjoin.server.api.http.Request;
import nearjoin.server.api.http.Response;
import nearjoin.server.api.http.Router;
import nearjoin.server.node.credentials.ClusterCredentials;
import org.jspecify.annotations.Nullable;

/** Adding, listing and revoking the cluster's credentials. A secret itself is never sent here. */
public final class CredentialEndpoints {
  private static final String PATH = "/v1/credentials";
  private static final Duration DEFAULT_LIFETIME = Duration.ofDays(365);
  private static final Duration LONGEST_LIFETIME = Duration.ofDays(3650);

  private record Addition(
      String role, String sha256, @Nullable List<String> offices, @Nullable Long lifetimeSeconds) {}

  private final ClusterCredentials credentials;

  public CredentialEndpoints(ClusterCredentials credentials) {
    this.credentials = credentials;
  }

  public void addTo(Router router) {
    router.get("/v1/me", Access.ANY_ROLE, request -> Response.json(json(request.caller())));
    router.get(PATH, Access.ADMIN, _ -> list());
    router.put(PATH + "/{name}", Access.ADMIN, this::add);
    router.delete(
        PATH + "/{name}",
        Access.ADMIN,
        request -> changed(credentials.revoke(request.path("name"))));
  }

  private Response list() throws InterruptedException {
    return Response.json(
        Map.of("credentials", credentials.list().stream().map(CredentialEndpoints::json).toList()));
  }

  private Response add(Request request) throws IOException, InterruptedException {
    Addition addition = request.json(Addition.class);
    long seconds =
        Objects.requireNonNullElse(addition.lifetimeSeconds, DEFAULT_LIFETIME.toSeconds());
    if (seconds < 1 || seconds > LONGEST_LIFETIME.toSeconds()) {
      throw Request.badInput(
          "A credential lasts from a second to " + LONGEST_LIFETIME.toDays() + " days.");
    } else if (!addition.sha256.matches("[0-9a-f]{64}")) {
      throw Request.badInput("'sha256' is the secret's hash, as 64 small hexadecimal digits.");
    }
    Credential credential =
        Credential.of(
            request.path("name"),
            Request.choice("role", addition.role, Role.values()),
            Objects.requireNonNullElse(addition.offices, List.of()),
            Instant.now().plusSeconds(seconds).truncatedTo(ChronoUnit.SECONDS).toEpochMilli());
    return changed(credentials.add(new HashedCredential(credential, addition.sha256)));
  }

  private static Response changed(List<String> notTold) {
    return Response.json(Map.of("not_told", notTold));
  }

  private static ObjectNode json(Credential credential) {
    return Json.object()
        .put("name", credential.name())
        .put("role", credential.role().label())
        .putPOJO("offices", credential.scope())
        .putPOJO("expires_at", credential.expiry().orElse(null));
  }
}
