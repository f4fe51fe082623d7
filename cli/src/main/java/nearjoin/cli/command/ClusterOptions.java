package nearjoin.cli.command;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import nearjoin.client.ClusterClient;
import nearjoin.client.CredentialRenewer;
import nearjoin.client.Patience;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.config.ClusterAccess;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** How a command reaches a cluster: a local cluster's folder, or the addresses of nodes. */
public final class ClusterOptions {
  @Spec(Spec.Target.MIXEE)
  CommandSpec spec;

  @Option(names = "--cluster", paramLabel = "DIR", description = "The folder with cluster.json.")
  @Nullable Path folder;

  @Option(
      names = "--url",
      paramLabel = "URL",
      split = ",",
      defaultValue = "${env:NEARJOIN_URL}",
      description = "Instead of --cluster: nodes' API addresses, tried in turn. Or NEARJOIN_URL.")
  @Nullable List<URI> urls;

  @Option(
      names = "--credential-file",
      paramLabel = "FILE",
      defaultValue = "${env:NEARJOIN_CREDENTIAL_FILE}",
      description = "Holds the secret to show. Or NEARJOIN_CREDENTIAL_FILE.")
  @Nullable Path credentialFile;

  @Option(
      names = "--ca",
      paramLabel = "FILE",
      defaultValue = "${env:NEARJOIN_CA}",
      description = "The PEM certificate of the authority to trust for HTTPS. Or NEARJOIN_CA.")
  @Nullable Path authority;

  @Option(
      names = "--patience",
      paramLabel = "TIME",
      description = "How long to keep trying nodes that do not answer. Default: 60s.")
  Duration patience = Patience.DEFAULT.total();

  /** The cluster's processes, if the folder is one that {@code cluster up} made. */
  public Optional<LocalNodes> local() throws IOException {
    return folder == null ? Optional.empty() : LabExtension.localNodes(folder);
  }

  /** Empty unless the secret is in a file that can be read again, as a pipe cannot. */
  public Optional<CredentialRenewer> renewer(ClusterClient client) {
    return Optional.ofNullable(credentialFile)
        .filter(Files::isRegularFile)
        .map(file -> new CredentialRenewer(client, file));
  }

  /** For a writer that runs unattended: keeps its credential from expiring, until it is closed. */
  public CredentialRenewer.Running renewing(ClusterClient client) throws InterruptedException {
    Optional<CredentialRenewer> renewer = renewer(client);
    return renewer.isPresent()
        ? renewer.get().keepRenewing(RootCommand.terminalOf(spec)::progress)
        : () -> {};
  }

  public ClusterClient client() throws IOException {
    Consumer<String> warnings = RootCommand.terminalOf(spec)::progress;
    Patience waiting = new Patience(Patience.DEFAULT.silence(), patience, warnings);
    String secret = credentialFile == null ? null : Files.readString(credentialFile).strip();
    if (folder != null && !spec.commandLine().getParseResult().hasMatchedOption("--url")) {
      ClusterAccess access = ClusterAccess.read(folder);
      if (authority != null) {
        access =
            new ClusterAccess(
                access.offices(), access.voters(), access.tokenFile(), authority, access.hubs());
      }
      return ClusterClient.of(access, secret == null ? access.readToken() : secret, waiting)
          .keepingReceiptsBeside(
              credentialFile == null ? access.tokenFile() : credentialFile, warnings);
    }
    if (folder != null || urls == null || secret == null || credentialFile == null) {
      throw new NearjoinException(
          ErrorCode.BAD_INPUT,
          "Name the cluster either by --cluster DIR, or by --url and --credential-file.");
    }
    return new ClusterClient(Map.of(), urls, secret, authority, waiting)
        .keepingReceiptsBeside(credentialFile, warnings);
  }
}
