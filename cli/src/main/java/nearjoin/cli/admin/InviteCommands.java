package nearjoin.cli.admin;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.time.Duration;
import java.util.Map;
import nearjoin.cli.command.ClusterCall;
import nearjoin.cli.text.Terminal;
import nearjoin.client.ClusterClient;
import nearjoin.client.Target;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** An admin's part in offices' certificates, when a voter holds the authority. */
final class InviteCommands {
  private InviteCommands() {}

  @Command(
      name = "invite",
      description = {
        "Print a token with which one office or hub can run `nearjoin enrol`, once.",
        "With --address and --api, the office joins the cluster when it enrols."
      },
      footer =
          """

        A token lasts 30 days at most, and a later one for that office replaces it. It ends if
        the office is retired, revoked or moved, or if the authority moves. Only founders and
        voters can enrol without a quorum.\
        """)
  static final class Invite extends ClusterCall {
    @Parameters(paramLabel = "OFFICE", description = "Its name.")
    String office;

    @Mixin PlaceOptions place;

    @Option(
        names = "--expires",
        paramLabel = "TIME",
        description = "How long the token lasts. Default: 3d.")
    @Nullable Duration expires;

    @Override
    public void execute(Terminal terminal, ClusterClient client) throws InterruptedException {
      ObjectNode body =
          place.toJson().put("lifetime_seconds", expires == null ? null : expires.toSeconds());

      JsonNode answer =
          client.voters().send("POST", Target.of("members", office, "invitation"), body);
      json.print(terminal, answer, () -> terminal.line(answer.path("token").asText()));
      terminal.progress(
          "Hand the token to %s by a private channel. It works once, until %s."
              .formatted(office, answer.path("expires_at").asText()));
    }
  }

  @Command(
      name = "renew",
      description =
          "Have an office renew its certificates now. It does so by itself 90 days before they expire.")
  static final class Renew extends ClusterCall {
    @Parameters(paramLabel = "OFFICE", description = "The office. Its node must be up.")
    String office;

    @Override
    public void execute(Terminal terminal, ClusterClient client) throws InterruptedException {
      JsonNode answer =
          client
              .office(office)
              .connection()
              .send("POST", Target.of("offices", office, "renew-certificates"), Map.of());
      json.print(
          terminal,
          answer,
          () ->
              terminal.line(
                  "The certificates of %s last until %s."
                      .formatted(office, answer.path("expires_at").asText())));
    }
  }
}
