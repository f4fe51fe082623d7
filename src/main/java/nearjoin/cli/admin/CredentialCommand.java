package nearjoin.cli.admin;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import nearjoin.cli.command.ClusterOptions;
import nearjoin.cli.command.JsonOption;
import nearjoin.cli.command.Subcommand;
import nearjoin.cli.text.Table;
import nearjoin.cli.text.Terminal;
import nearjoin.client.ClusterClient;
import nearjoin.client.Target;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.common.json.Json;
import nearjoin.config.access.Credential;
import nearjoin.config.access.CredentialFile;
import nearjoin.config.access.HashedCredential;
import nearjoin.config.access.Role;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The cluster's credentials, or those in one node's file. */
@Command(
    name = "credential",
    description = "Add, list or revoke credentials: the cluster's, or those in a node's FILE.",
    subcommands = {
      CredentialCommand.Add.class,
      CredentialCommand.ListAll.class,
      CredentialCommand.Revoke.class
    })
public final class CredentialCommand {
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

    /** Returns the offices that could not be told. */
    List<String> change(ClusterClient client, String method, Object body)
        throws InterruptedException {
      JsonNode answer = client.voters().send(method, Target.of("credentials", name()), body);
      return answer.path("not_told").valueStream().map(JsonNode::asText).toList();
    }
  }

  @Command(name = "add", description = "Make a credential and print its secret, once.")
  static final class Add extends OnName {
    @Option(
        names = "--role",
        required = true,
        description = "writer, clerk, monitor, auditor or admin.")
    Role role;

    @Option(
        names = "--office",
        split = ",",
        paramLabel = "OFFICE",
        description = "A writer's or clerk's office, or those to which an auditor is limited.")
    List<String> offices = List.of();

    @Option(
        names = "--expires",
        paramLabel = "TIME",
        description = "Such as 90d. Default: 365d; in a FILE, never.")
    @Nullable Duration lifetime;

    @Override
    public void execute(Terminal terminal) throws IOException, InterruptedException {
      String secret = file().isPresent() ? addToFile(file().get()) : addToCluster();
      json.print(terminal, Map.of("name", name(), "secret", secret), () -> terminal.line(secret));
    }

    private String addToFile(Path file) throws IOException {
      Long expiry = lifetime == null ? null : Instant.now().plus(lifetime).toEpochMilli();
      return CredentialFile.add(file, Credential.of(name(), role, offices, expiry));
    }

    private String addToCluster() throws IOException, InterruptedException {
      String secret = HashedCredential.newSecret();
      ObjectNode body =
          Json.object()
              .put("role", role.label())
              .put("sha256", HashedCredential.hash(secret))
              .put("lifetime_seconds", lifetime == null ? null : lifetime.toSeconds())
              .putPOJO("offices", offices);
      try (ClusterClient client = cluster.client()) {
        // An office that was not told asks the voters when it is first shown the secret.
        change(client, "PUT", body);
      }
      return secret;
    }
  }

  @Command(name = "list", description = "List the credentials. Secrets cannot be shown again.")
  static final class ListAll extends Subcommand {
    @Parameters(arity = "0..1", paramLabel = "FILE", description = "A node's file of credentials.")
    @Nullable Path file;

    @Mixin ClusterOptions cluster;
    @Mixin JsonOption json;

    @Override
    public void execute(Terminal terminal) throws IOException, InterruptedException {
      Table table = new Table("NAME", "ROLE", "OFFICES", "EXPIRES");
      if (file != null) {
        List<Credential> held = CredentialFile.list(file);
        for (Credential it : held) {
          table.row(
              it.name(),
              it.role().label(),
              String.join(",", it.scope()),
              it.expiry().map(Instant::toString).orElse("never"));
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
              it.path("expires_at").asText());
        }
        json.print(terminal, answer, () -> table.print(terminal));
      }
    }
  }

  @Command(name = "revoke", description = "Remove a credential. Running nodes refuse it at once.")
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
        List<String> notTold = change(client, "DELETE", Map.of());
        if (!notTold.isEmpty()) {
          throw new NearjoinException(
              ErrorCode.UNREACHABLE,
              "The cluster no longer has %s, but these offices could not be told: %s. Each learns of it when it next checks with the voters. To tell them now, repeat this command."
                  .formatted(name(), String.join(", ", notTold)));
        } else if (!known) {
          throw new NearjoinException(
              ErrorCode.NOT_FOUND,
              "The cluster has no credential named %s, and every office knows that. For one in a node's file, name the FILE."
                  .formatted(name()));
        }
      }
    }
  }
}
