package nearjoin.cli.admin;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import nearjoin.cli.command.ExitCode;
import nearjoin.cli.command.JsonOption;
import nearjoin.cli.command.Subcommand;
import nearjoin.cli.text.Terminal;
import nearjoin.client.ClusterClient;
import nearjoin.client.Patience;
import nearjoin.client.Target;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.common.json.Json;
import nearjoin.config.ConfigCheck;
import nearjoin.config.NodeConfig;
import nearjoin.config.enrolment.EnrolmentAnswer;
import nearjoin.config.enrolment.EnrolmentRequest;
import nearjoin.config.enrolment.EnrolmentToken;
import nearjoin.config.enrolment.OfficeFolder;
import nearjoin.net.transport.Rate;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** An office's one step from a token to a folder from which its node can start. */
@Command(
    name = "enrol",
    description = "Make an office's keys and configuration, with a token from `office invite`.")
public final class EnrolCommand extends Subcommand {
  @Parameters(
      index = "0",
      paramLabel = "TOKEN_FILE",
      description = "Holds the token, or - for standard input.")
  Path tokenFile;

  @Parameters(
      index = "1",
      paramLabel = "FOLDER",
      description = "Where the files go. A node.json that is there stays.")
  Path folder;

  @Option(
      names = "--data",
      paramLabel = "FOLDER",
      description = "For the node's state. Default: ${DEFAULT-VALUE}.")
  Path data = Path.of("/var/lib/nearjoin");

  @Option(
      names = "--mirror",
      paramLabel = "FOLDER",
      description =
          "For second copies of the records and trail, on another disk. Default: ${DEFAULT-VALUE}.")
  Path mirror = Path.of("/srv/nearjoin-mirror");

  @Option(
      names = "--rate-cap",
      paramLabel = "RATE",
      description = "The most that its site may use of its link, such as 8mbit.")
  @Nullable String rateCap;

  @Mixin JsonOption json;

  @Override
  public void execute(Terminal terminal) throws IOException, InterruptedException {
    EnrolmentToken token =
        EnrolmentToken.parse(
            new String(
                tokenFile.toString().equals("-")
                    ? terminal.in().readAllBytes()
                    : Files.readAllBytes(tokenFile),
                UTF_8));
    OfficeFolder.Machine machine =
        new OfficeFolder.Machine(data, mirror, rateCap == null ? null : Rate.parse(rateCap));
    OfficeFolder office = new OfficeFolder(folder);
    Optional<NodeConfig> earlier = office.filledBy(token);
    NodeConfig config =
        earlier.isPresent() ? earlier.get() : enrol(terminal, token, office, machine);
    ConfigCheck check = ConfigCheck.of(config);
    json.print(
        terminal,
        check,
        () -> {
          ConfigCommand.print(terminal, check);
          terminal.line(
              "%s is enrolled%s. Its node starts from %s."
                  .formatted(
                      token.office(),
                      config.hub() ? " as a hub" : ", and runs wait for it",
                      office.configFile()));
        });
    if (!check.problems().isEmpty()) {
      exitWith(ExitCode.BAD_INPUT);
    }
  }

  private static NodeConfig enrol(
      Terminal terminal, EnrolmentToken token, OfficeFolder office, OfficeFolder.Machine machine)
      throws IOException, InterruptedException {
    OfficeFolder.Keys keys = office.keysFor(token);
    JsonNode answer;
    try (ClusterClient client =
        ClusterClient.of(
            token,
            new Patience(
                Patience.DEFAULT.silence(), Patience.DEFAULT.total(), terminal::progress))) {
      requireSupportedAuthority(client);
      answer =
          client
              .voters()
              .send(
                  "POST",
                  Target.of("members", token.office(), "enrolment"),
                  new EnrolmentRequest(keys.node().request(), keys.https().request()));
    }
    return office.fill(
        token.office(), keys, Json.MAPPER.treeToValue(answer, EnrolmentAnswer.class), machine);
  }

  /**
   * An authority from before revocations by key signs certificates that may count as revoked. No
   * call names its release, but the description of its API shows whether it knows them.
   */
  private static void requireSupportedAuthority(ClusterClient client) throws InterruptedException {
    if (!new String(client.voters().bytes(Target.description()), UTF_8).contains("key_sha256")) {
      throw new NearjoinException(
          ErrorCode.UNSUPPORTED_VERSION,
          "The authority's voter runs a release before 0.5.0. Upgrade it, and enrol again. The token is not used up.");
    }
  }
}
