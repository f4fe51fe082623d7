package nearjoin.cli.admin;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import nearjoin.cli.command.ClusterCall;
import nearjoin.cli.text.Terminal;
import nearjoin.cli.text.Units;
import nearjoin.client.ClusterClient;
import nearjoin.client.Connection;
import nearjoin.client.Target;
import nearjoin.cluster.log.WebhookSecret;
import nearjoin.common.json.Json;
import nearjoin.net.pki.Certificates;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The address that is told of each run. */
@Command(
    name = "webhook",
    description = "Show, set or remove the address that is told of each run.",
    subcommands = {WebhookCommand.SetAddress.class, WebhookCommand.Remove.class})
public final class WebhookCommand extends ClusterCall {
  @Override
  public void execute(Terminal terminal, ClusterClient client) throws InterruptedException {
    JsonNode status = client.voters().get(Target.of("webhook"));
    json.print(terminal, status, () -> print(terminal, status));
  }

  private static void print(Terminal terminal, JsonNode status) {
    if (!status.hasNonNull("url")) {
      terminal.line("No webhook is set.");
      return;
    }
    terminal.line(
        "%s, with %s waiting."
            .formatted(
                status.path("url").asText(),
                Units.count(status.path("waiting").size(), "message")));
    if (status.hasNonNull("problem")) {
      terminal.line(status.path("problem").asText());
    }
  }

  @Command(name = "set", description = "Set the address, and print a new secret, once.")
  static final class SetAddress extends ClusterCall {
    @Parameters(
        paramLabel = "URL",
        description = "Where the leader posts. Every voter must reach it.")
    String url;

    @Option(
        names = "--secret-file",
        paramLabel = "FILE",
        description = "Sign with the secret in FILE, and print none.")
    @Nullable Path secretFile;

    @Option(
        names = "--receiver-ca",
        paramLabel = "FILE",
        description =
            "The authority to trust for the URL. Default: those that the voters' Java trusts.")
    @Nullable Path authority;

    @Override
    public void execute(Terminal terminal, ClusterClient client)
        throws IOException, InterruptedException {
      WebhookSecret secret =
          secretFile == null
              ? WebhookSecret.random()
              : new WebhookSecret(Files.readString(secretFile).strip());
      ObjectNode setting = Json.object().put("url", url).put("secret", secret.text());
      if (authority != null) {
        setting.put("ca", Certificates.pem(Certificates.readAll(authority)));
      }
      Connection voters = client.voters();
      if (secretFile == null) {
        var _ =
            NewSecret.send(
                terminal,
                () ->
                    json.print(
                        terminal,
                        setting.retain("url", "secret"),
                        () -> terminal.line(secret.text())),
                () -> voters.send("PUT", Target.of("webhook"), setting));
      } else {
        JsonNode answer = voters.send("PUT", Target.of("webhook"), setting);
        json.print(terminal, answer, () -> terminal.line("The webhook is set."));
      }
    }
  }

  @Command(name = "remove", description = "Send no more, and drop the messages that wait.")
  static final class Remove extends ClusterCall {
    @Override
    public void execute(Terminal terminal, ClusterClient client) throws InterruptedException {
      JsonNode answer = client.voters().send("DELETE", Target.of("webhook"), new byte[0]);
      json.print(terminal, answer, () -> terminal.line("The webhook is removed."));
    }
  }
}
