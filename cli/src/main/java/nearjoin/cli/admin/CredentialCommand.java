package nearjoin.cli.admin;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Collectors;
import nearjoin.cli.command.ClusterCall;
import nearjoin.cli.command.ClusterOptions;
import nearjoin.cli.command.JsonOption;
import nearjoin.cli.command.Subcommand;
import nearjoin.cli.text.Table;
import nearjoin.cli.text.Terminal;
import nearjoin.client.ClusterClient;
import nearjoin.client.Connection;
import nearjoin.client.Target;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.common.json.Json;
import nearjoin.config.access.Credential;
import nearjoin.config.access.CredentialFile;
import nearjoin.config.access.HashedCredential;
import nearjoin.config.access.Renewal;
import nearjoin.config.access.Role;
import nearjoin.config.access.Terms;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The cluster's credentials, or those in one node's file. */
@Command(
    name = "credential",
    description =
        "Add, list, change, renew or revoke credentials: the cluster's, or those in a node's FILE.",
    subcommands = {
      CredentialCommand.Add.class,
      CredentialCommand.ListAll.class,
      CredentialCommand.Change.class,
      CredentialCommand.Renew.class,
      CredentialCommand.RenewOwn.class,
      CredentialCommand.Confirm.class,
      CredentialCommand.Revoke.class
    })
public final class CredentialCommand {
  private static final String REPEAT = " To tell them now, repeat this command.";

  private CredentialCommand() {}

  /** The arguments that name a credential. */
  abstract static class OnName extends Subcommand {
    @Parameters(
        arity = "1..2",
        paramLabel = "[FILE] NAME",
        hideParamSyntax = true,
        description = "Who holds it. With FILE, only that file of credentials is changed.")
    List<String> words;

    @Mixin ClusterOptions cluster;
    @Mixin JsonOption json;

    String name() {
      return words.getLast();
    }

    Optional<Path> file() {
      return words.size() == 2 ? Optional.of(Path.of(words.getFirst())) : Optional.empty();
    }

    Target target() {
      return Target.of("credentials", name());
    }

    JsonNode send(String method, Target target, Object body)
        throws IOException, InterruptedException {
      try (ClusterClient client = cluster.client()) {
        return client.voters().send(method, target, body);
      }
    }

    void printSecret(Terminal terminal, String secret) {
      json.print(terminal, Map.of("name", name(), "secret", secret), () -> terminal.line(secret));
    }

    /**
     * @param done what the cluster has done all the same
     */
    static void requireAllTold(JsonNode answer, String done, String advice) {
      List<String> notTold = answer.path("not_told").valueStream().map(JsonNode::asText).toList();
      if (!notTold.isEmpty()) {
        throw new NearjoinException(
            ErrorCode.UNREACHABLE,
            "%s, but these offices could not be told: %s. Each learns of it when it next checks with the voters.%s"
                .formatted(done, String.join(", ", notTold), advice));
      }
    }
  }

  /** What a credential may do within its role. */
  static final class TermOptions {
    @Option(
        names = "--plain-writes",
        negatable = true,
        description = "Let it replace and delete records without a fencing token. Default: no.")
    @Nullable Boolean plainWrites;

    @Option(
        names = "--self-renewal",
        negatable = true,
        description =
            "Let a writer renew it, as sync does. Default: yes, until an admin gives --expires.")
    @Nullable Boolean renewsItself;

    Terms.Change change() {
      return new Terms.Change(plainWrites, renewsItself);
    }

    ObjectNode addTo(ObjectNode body) {
      Optional.ofNullable(plainWrites).ifPresent(it -> body.put("plain_writes", it));
      Optional.ofNullable(renewsItself).ifPresent(it -> body.put("renews_itself", it));
      return body;
    }
  }

  @Command(name = "add", description = "Make a credential and print its secret, once.")
  static final class Add extends OnName {
    @Option(
        names = "--role",
        required = true,
        description = "writer, clerk, checker, monitor, auditor or admin.")
    Role role;

    @Option(
        names = "--office",
        split = ",",
        paramLabel = "OFFICE",
        description =
            "A writer's, clerk's or checker's office, or those to which an auditor is limited.")
    List<String> offices = List.of();

    @Option(
        names = "--expires",
        paramLabel = "TIME",
        description = "Such as 90d. Default: 365d; in a FILE, never.")
    @Nullable Duration lifetime;

    @Mixin TermOptions terms;

    @Override
    public void execute(Terminal terminal) throws IOException, InterruptedException {
      if (file().isPresent()) {
        printSecret(terminal, addToFile(file().get()));
      } else {
        addToCluster(terminal);
      }
    }

    private String addToFile(Path file) throws IOException {
      Long expiry = lifetime == null ? null : Instant.now().plus(lifetime).toEpochMilli();
      Duration renewed = Objects.requireNonNullElse(lifetime, Terms.DEFAULT_LIFETIME);
      return CredentialFile.add(
          file,
          Credential.of(name(), role, offices, expiry)
              .with(Terms.of(role, renewed, terms.change()))
              .withLifetimeStated());
    }

    private void addToCluster(Terminal terminal) throws IOException, InterruptedException {
      String secret = HashedCredential.newSecret();
      ObjectNode body = newSecretBody(secret, lifetime).put("role", role.label());
      // An office that was not told asks the voters when it is first shown the secret.
      JsonNode answer;
      try (ClusterClient client = cluster.client()) {
        Connection voters = client.voters();
        answer =
            NewSecret.send(
                terminal,
                () -> printSecret(terminal, secret),
                () -> voters.send("PUT", target(), terms.addTo(body.putPOJO("offices", offices))));
      }
      if (terms.plainWrites == null
          && answer.at("/credential/plain_writes").asBoolean(role.writesRecords())) {
        terminal.progress(
            "Not every node has this release yet, so %s has plain writes until the upgrade ends."
                .formatted(name()));
      }
    }
  }

  @Command(name = "change", description = "Change a credential's terms. Its secret stays.")
  static final class Change extends OnName {
    @Mixin TermOptions terms;

    @Override
    public void execute(Terminal terminal) throws IOException, InterruptedException {
      ObjectNode body = terms.addTo(Json.object());
      if (body.isEmpty()) {
        throw new NearjoinException(
            ErrorCode.BAD_INPUT, "Give --[no-]plain-writes or --[no-]self-renewal.");
      } else if (file().isPresent()) {
        CredentialFile.change(file().get(), name(), terms.change());
      } else {
        requireAllTold(send("PATCH", target(), body), name() + " is changed", REPEAT);
      }
      json.print(
          terminal, Map.of("changed", name()), () -> terminal.line("Changed " + name() + "."));
    }
  }

  @Command(
      name = "renew",
      description = "Give a credential a new secret and expiry, and print the secret, once.")
  static final class Renew extends OnName {
    @Option(
        names = "--expires",
        paramLabel = "TIME",
        description =
            "Such as 90d. Default: as long as its last secret was made for. One from before 0.6.0 may need this.")
    @Nullable Duration lifetime;

    @Option(
        names = "--overlap",
        paramLabel = "TIME",
        description =
            "How long earlier secrets still work, but not past their expiry. Default: 60d.")
    @Nullable Duration overlap;

    @Override
    public void execute(Terminal terminal) throws IOException, InterruptedException {
      String secret = HashedCredential.newSecret();
      if (file().isPresent()) {
        Renewal renewal =
            Renewal.of(HashedCredential.hash(secret), Instant.now(), lifetime, overlap);
        CredentialFile.renew(file().get(), name(), renewal);
        printSecret(terminal, secret);
        return;
      }
      ObjectNode body =
          newSecretBody(secret, lifetime)
              .put("overlap_seconds", overlap == null ? null : overlap.toSeconds());
      try (ClusterClient client = cluster.client()) {
        Connection voters = client.voters();
        JsonNode answer =
            NewSecret.send(
                terminal,
                () -> printSecret(terminal, secret),
                () -> renewThrough(voters, secret, body));
        if (overlap != null) {
          terminal.flush();
          requireAllTold(answer, "The new secret works and the overlap is set", "");
        }
      }
    }

    private JsonNode renewThrough(Connection voters, String secret, ObjectNode body)
        throws InterruptedException {
      Target renewal = Target.of("credentials", name(), "renewal");
      try {
        return voters.send("POST", renewal, body);
      } catch (NearjoinException refusal) {
        if (refusal.code() != ErrorCode.NOT_ALLOWED) {
          throw refusal;
        }
        try {
          // An attempt whose answer was lost may have ended the caller's own secret.
          return voters.showing(secret).send("POST", renewal, body);
        } catch (NearjoinException e) {
          throw e.code() == ErrorCode.NOT_ALLOWED ? refusal : e;
        }
      }
    }
  }

  @Command(
      name = "renew-own",
      description =
          "As a writer, renew the secret in --credential-file if it is due, as sync does.",
      footer =
          """

        It is due 60 days before its end, or at half of a shorter life.\
        """)
  static final class RenewOwn extends Subcommand {
    @Option(names = "--now", description = "Even if it is not due.")
    boolean now;

    @Mixin ClusterOptions cluster;
    @Mixin JsonOption json;

    @Override
    public void execute(Terminal terminal) throws IOException, InterruptedException {
      try (ClusterClient client = cluster.client()) {
        Optional<Instant> end =
            cluster
                .renewer(client)
                .orElseThrow(
                    () ->
                        new NearjoinException(
                            ErrorCode.BAD_INPUT, "Name the secret's file by --credential-file."))
                .renew(now);
        json.print(
            terminal,
            Json.object().putPOJO("expires_at", end.orElse(null)),
            () ->
                terminal.line(
                    end.map(at -> "It expires at " + at + ".").orElse("It never expires.")));
      }
    }
  }

  @Command(
      name = "confirm",
      description = "Let credentials work again that a restore of an old backup has set aside.")
  static final class Confirm extends ClusterCall {
    @Parameters(arity = "1..*", paramLabel = "NAME", description = "Those that were never revoked.")
    List<String> names;

    @Override
    public void execute(Terminal terminal, ClusterClient client) throws InterruptedException {
      for (String name : names) {
        client.voters().send("POST", Target.of("credentials", name, "confirmation"), Map.of());
      }
      json.print(
          terminal,
          Map.of("confirmed", names),
          () -> terminal.line("Confirmed " + String.join(", ", names) + "."));
    }
  }

  /** Takes the API's list of credentials. */
  static void remindOfUnconfirmed(JsonNode list, Terminal terminal) {
    List<String> names = list.path("unconfirmed").findValuesAsText("name");
    if (!names.isEmpty()) {
      terminal.flush();
      terminal.progress(
          "The backup's credentials may have been revoked since, so these do not work. Revoke any that were, and give the others to: nearjoin credential confirm "
              + String.join(" ", names));
    }
  }

  private static ObjectNode newSecretBody(String secret, @Nullable Duration lifetime) {
    return Json.object()
        .put("sha256", HashedCredential.hash(secret))
        .put("lifetime_seconds", lifetime == null ? null : lifetime.toSeconds());
  }

  @Command(name = "list", description = "List the credentials. Secrets cannot be shown again.")
  static final class ListAll extends Subcommand {
    @Parameters(arity = "0..1", paramLabel = "FILE", description = "A node's file of credentials.")
    @Nullable Path file;

    @Mixin ClusterOptions cluster;
    @Mixin JsonOption json;

    @Override
    public void execute(Terminal terminal) throws IOException, InterruptedException {
      Table table = new Table("NAME", "ROLE", "OFFICES", "EXPIRES", "PLAIN WRITES");
      if (file != null) {
        List<Credential> held = CredentialFile.list(file);
        for (Credential it : held) {
          table.row(
              it.name(),
              it.role().label(),
              String.join(",", it.scope()),
              it.expiry().map(Instant::toString).orElse("never"),
              it.writesPlainly(false) ? "yes" : "");
        }
        json.print(terminal, Map.of("credentials", held), () -> table.print(terminal));
        return;
      }
      try (ClusterClient client = cluster.client()) {
        JsonNode answer = client.voters().get(Target.of("credentials"));
        for (JsonNode it : answer.path("credentials")) {
          table.row(
              it.path("name").asText(),
              it.path("role").asText(),
              it.path("offices")
                  .valueStream()
                  .map(JsonNode::asText)
                  .collect(Collectors.joining(",")),
              it.path("expires_at").asText(),
              it.path("plain_writes").asBoolean() ? "yes" : "");
        }
        json.print(terminal, answer, () -> table.print(terminal));
        remindOfUnconfirmed(answer, terminal);
      }
    }
  }

  @Command(
      name = "revoke",
      description =
          "Remove a credential. It exits 5 and names any node that has yet to hear of that.")
  static final class Revoke extends OnName {
    @Override
    public void execute(Terminal terminal) throws IOException, InterruptedException {
      if (file().isPresent()) {
        CredentialFile.revoke(file().get(), name());
      } else {
        revokeInCluster();
      }
      json.print(
          terminal, Map.of("revoked", name()), () -> terminal.line("Revoked " + name() + "."));
    }

    private void revokeInCluster() throws IOException, InterruptedException {
      try (ClusterClient client = cluster.client()) {
        boolean known =
            client.voters().get(Target.of("credentials")).findValuesAsText("name").contains(name());
        JsonNode answer = client.voters().send("DELETE", target(), Map.of());
        requireAllTold(answer, "The cluster no longer has " + name(), REPEAT);
        if (!known) {
          throw new NearjoinException(
              ErrorCode.NOT_FOUND,
              "The cluster has no credential named %s, and every office knows that. For one in a node's file, name the FILE."
                  .formatted(name()));
        }
      }
    }
  }
}
