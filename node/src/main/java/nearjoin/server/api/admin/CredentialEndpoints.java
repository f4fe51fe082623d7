package nearjoin.server.api.admin;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.common.json.Json;
import nearjoin.config.access.Credential;
import nearjoin.config.access.HashedCredential;
import nearjoin.config.access.Renewal;
import nearjoin.config.access.Role;
import nearjoin.config.access.Terms;
import nearjoin.server.api.http.Access;
import nearjoin.server.api.http.Request;
import nearjoin.server.api.http.Response;
import nearjoin.server.api.http.Router;
import nearjoin.server.node.credentials.ClusterCredentials;
import org.jspecify.annotations.Nullable;

/** The cluster's credentials. Only the hash of a new secret is sent here, never the secret. */
public final class CredentialEndpoints {
  private static final String PATH = "/v1/credentials";

  /** Ten years have up to three leap days. */
  private static final Duration LONGEST_LIFETIME = Duration.ofDays(3653);

  private static final Predicate<String> IS_HASH =
      Pattern.compile("[0-9a-f]{64}").asMatchPredicate();

  private record Addition(
      String role,
      String sha256,
      @Nullable List<String> offices,
      @Nullable Long lifetimeSeconds,
      @Nullable Boolean plainWrites,
      @Nullable Boolean renewsItself) {}

  private record NextSecret(
      String sha256, @Nullable Long lifetimeSeconds, @Nullable Long overlapSeconds) {}

  private record OwnNextSecret(String sha256) {}

  private final ClusterCredentials credentials;

  public CredentialEndpoints(ClusterCredentials credentials) {
    this.credentials = credentials;
  }

  public void addTo(Router router) {
    router.get("/v1/me", Access.ANY_ROLE, this::me);
    router
        .post("/v1/me/renewal", Access.ANY_ROLE, this::renewOwn)
        .forwarded()
        .notingIf("sha256", IS_HASH);
    router.get(PATH, Access.ADMIN, _ -> list());
    router
        .put(PATH + "/{name}", Access.ADMIN, this::add)
        .noting(Addition.class)
        .notingIf("sha256", IS_HASH);
    router.patch(PATH + "/{name}", Access.ADMIN, this::change).noting(Terms.Change.class);
    router
        .post(PATH + "/{name}/renewal", Access.ADMIN, this::renew)
        .noting(NextSecret.class)
        .notingIf("sha256", IS_HASH);
    router.post(PATH + "/{name}/confirmation", Access.ADMIN, this::confirm);
    router.delete(
        PATH + "/{name}",
        Access.ADMIN,
        request -> Response.json(Map.of("not_told", credentials.revoke(request.path("name")))));
  }

  /** The wait is by this node's clock, which also decides the expiry. */
  private Response me(Request request) {
    boolean logged = request.permit().loggedHash().isPresent();
    Optional<Instant> due = request.caller().renewalDue().filter(_ -> logged);
    return Response.json(
        json(request.caller())
            .put("renews_itself", logged && request.caller().mayRenewItself())
            .put(
                "renew_in_seconds",
                due.map(at -> Math.max(0, Instant.now().until(at).toSeconds())).orElse(null)));
  }

  private Response list() throws InterruptedException {
    return Response.json(
        Map.of(
            "credentials",
            credentials.list().stream().map(this::json).toList(),
            "unconfirmed",
            credentials.unconfirmed().stream().map(it -> json(it.credential())).toList()));
  }

  private Response confirm(Request request) throws InterruptedException {
    String name = request.path("name");
    return changed(name, credentials.confirm(name));
  }

  private Response add(Request request) throws IOException, InterruptedException {
    Addition addition = request.json(Addition.class);
    Duration lifetime =
        Objects.requireNonNullElse(lifetime(addition.lifetimeSeconds), Terms.DEFAULT_LIFETIME);
    Role role = Request.choice("role", addition.role, Role.values());
    // An expiry that was asked for is final, unless renewal was asked for too.
    Boolean renewsItself =
        (addition.renewsItself == null && addition.lifetimeSeconds != null && role == Role.WRITER)
            ? Boolean.FALSE
            : addition.renewsItself;
    Terms terms = Terms.of(role, lifetime, new Terms.Change(addition.plainWrites, renewsItself));
    Credential credential =
        Credential.of(
            request.path("name"),
            role,
            Objects.requireNonNullElse(addition.offices, List.of()),
            now().plus(lifetime).toEpochMilli());
    String hash = hash(addition.sha256);
    // An upgrade may take days, and must not keep an admin from replacing a stolen credential. So
    // the defaults wait for its end, as the answer shows. Terms that are asked for are refused.
    boolean needsTerms =
        Boolean.FALSE.equals(addition.plainWrites) || addition.renewsItself != null;
    Credential added =
        needsTerms || credentials.holdsTerms()
            ? credential.with(credentials.isUpgrading() ? terms.withoutGrant() : terms)
            : credential;
    return changed(added.name(), credentials.add(new HashedCredential(added, hash)));
  }

  private Response change(Request request) throws IOException, InterruptedException {
    String name = request.path("name");
    return changed(name, credentials.change(name, request.json(Terms.Change.class)));
  }

  private Response renew(Request request) throws IOException, InterruptedException {
    NextSecret next = request.json(NextSecret.class);
    Duration overlap = next.overlapSeconds == null ? null : Duration.ofSeconds(next.overlapSeconds);
    if (overlap != null && (overlap.isNegative() || overlap.compareTo(LONGEST_LIFETIME) > 0)) {
      throw Request.badInput("An overlap lasts from 0 to " + LONGEST_LIFETIME.toDays() + " days.");
    }
    String name = request.path("name");
    Renewal renewal = Renewal.of(hash(next.sha256), now(), lifetime(next.lifetimeSeconds), overlap);
    List<String> notTold = credentials.renew(name, renewal);
    // An expiry that an admin gives is final. Nobody else has the new secret yet.
    if (next.lifetimeSeconds != null && credentials.named(name).mayRenewItself()) {
      notTold = credentials.change(name, new Terms.Change(null, false));
    }
    return changed(name, notTold);
  }

  private Response renewOwn(Request request) throws IOException, InterruptedException {
    Credential caller = request.caller();
    Optional<String> shown = request.permit().loggedHash();
    if (caller.role() != Role.WRITER || shown.isEmpty()) {
      throw new NearjoinException(
          ErrorCode.NOT_ALLOWED,
          "Only a writer renews its own credential, and not one in a node's file. Ask an admin.");
    }
    String next = hash(request.json(OwnNextSecret.class).sha256);
    credentials.renewOwn(caller.name(), shown.get(), next);
    return Response.json(Map.of("renewed", caller.name()));
  }

  private static @Nullable Duration lifetime(@Nullable Long seconds) {
    if (seconds != null && (seconds < 1 || seconds > LONGEST_LIFETIME.toSeconds())) {
      throw Request.badInput(
          "A credential lasts from a second to " + LONGEST_LIFETIME.toDays() + " days.");
    }
    return seconds == null ? null : Duration.ofSeconds(seconds);
  }

  private static String hash(String sha256) {
    if (!IS_HASH.test(sha256)) {
      throw Request.badInput("'sha256' is the secret's hash, as 64 small hexadecimal digits.");
    }
    return sha256;
  }

  private static Instant now() {
    return Instant.now().truncatedTo(ChronoUnit.SECONDS);
  }

  private Response changed(String name, List<String> notTold) {
    return Response.json(Map.of("credential", json(credentials.named(name)), "not_told", notTold));
  }

  private ObjectNode json(Credential credential) {
    return Json.object()
        .put("name", credential.name())
        .put("role", credential.role().label())
        .putPOJO("offices", credential.scope())
        .putPOJO("expires_at", credential.expiry().orElse(null))
        .put("plain_writes", credential.writesPlainly(credentials.isUpgrading()))
        .put("renews_itself", credential.mayRenewItself());
  }
}
