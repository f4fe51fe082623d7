package nearjoin.config.enrolment;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import nearjoin.common.disk.PrivateFiles;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.config.BootstrapConfig;
import nearjoin.config.ConfigFile;
import nearjoin.config.NodeConfig;
import nearjoin.config.Timing;
import nearjoin.config.access.HashedCredential;
import nearjoin.net.pki.Authority;
import nearjoin.net.pki.Certificates;
import nearjoin.net.pki.KeyFiles;
import nearjoin.net.pki.KeyRequest;
import nearjoin.net.transport.Address;
import nearjoin.net.transport.Rate;
import org.jspecify.annotations.Nullable;

/** The folder of an office's keys and configuration, as enrolment fills it. */
public record OfficeFolder(Path folder) {
  private static final String PENDING = "enrolment.pending";
  private static final String DONE = "enrolment.done";
  private static final String CREDENTIALS = "credentials.json";
  private static final int HTTPS_PORT = 443;
  private static final int HTTP_PORT = 80;

  /** The keys that one token is to certify. */
  public record Keys(String tokenHash, KeyRequest node, KeyRequest https) {}

  /** What only the office can know of its machine. */
  public record Machine(Path data, Path mirror, @Nullable Rate rateCap) {}

  /** The token that has filled the folder. */
  private record Done(String tokenHash) {}

  /** The configuration, if this token has filled the folder already. */
  public Optional<NodeConfig> filledBy(EnrolmentToken token) {
    return Optional.of(folder.resolve(DONE))
        .filter(Files::exists)
        .map(file -> ConfigFile.read(file, Done.class))
        .filter(done -> done.tokenHash().equals(HashedCredential.hash(token.secret())))
        .map(_ -> NodeConfig.read(configFile()));
  }

  /**
   * New keys, or those of an earlier try with this token. They are saved before it is used, since
   * it works for no others afterwards.
   */
  public Keys keysFor(EnrolmentToken token) {
    if (Files.exists(configFile())
        && !NodeConfig.read(configFile()).office().equals(token.office())) {
      throw new NearjoinException(
          ErrorCode.BAD_INPUT,
          "The token is for %s, and %s is another office's."
              .formatted(token.office(), configFile()));
    }
    Path pending = folder.resolve(PENDING);
    String hash = HashedCredential.hash(token.secret());
    Keys keys = Files.exists(pending) ? ConfigFile.read(pending, Keys.class) : null;
    if (keys == null || !keys.tokenHash().equals(hash)) {
      keys = new Keys(hash, KeyRequest.forNode(), KeyRequest.forServer());
      ConfigFile.write(pending, keys);
    }
    return keys;
  }

  /** Writes keys and certificates. Of the configuration, it keeps what the folder has already. */
  public NodeConfig fill(String office, Keys keys, EnrolmentAnswer answer, Machine machine)
      throws IOException {

    NodeConfig config =
        Files.exists(configFile())
            ? NodeConfig.read(configFile())
            : configure(office, answer, machine);
    if (!Certificates.isIssued(Certificates.parse(answer.node()), config.authority())) {
      throw new NearjoinException(
          ErrorCode.BAD_INPUT,
          "%s belongs to another cluster. Move %s into an empty folder, and repeat the command for that."
              .formatted(configFile(), folder.resolve(PENDING)));
    }
    Path httpsRoot = KeyFiles.in(folder, Authority.HTTPS_ROOT).certificate();
    PrivateFiles.write(httpsRoot, answer.httpsCa());
    write(config.identity(), keys.node(), answer.node());
    KeyFiles https = config.https();
    if (https != null && answer.https() != null && !isFromElsewhere(https, httpsRoot)) {
      write(https, keys.https(), answer.https());
    }
    ConfigFile.write(folder.resolve(DONE), new Done(keys.tokenHash()));
    Files.delete(folder.resolve(PENDING));
    return config;
  }

  public Path configFile() {
    return folder.resolve(NodeConfig.FILE_NAME);
  }

  private NodeConfig configure(String office, EnrolmentAnswer answer, Machine machine) {
    Path authority = KeyFiles.in(folder, Authority.NODES_ROOT).certificate();
    Path founding = folder.resolve(BootstrapConfig.FILE_NAME);
    Path credentials = folder.resolve(CREDENTIALS);
    PrivateFiles.write(authority, answer.nodesCa());
    PrivateFiles.write(founding, answer.founding());
    PrivateFiles.write(credentials, answer.credentials());
    KeyFiles https = answer.https() == null ? null : KeyFiles.in(folder, KeyFiles.HTTPS);
    int port =
        answer.api().getPort() >= 0
            ? answer.api().getPort()
            : https == null ? HTTP_PORT : HTTPS_PORT;
    new NodeConfig(
            office,
            machine.data(),
            machine.mirror(),
            founding,
            listening(Address.parse(answer.address())),
            authority,
            null,
            KeyFiles.in(folder, KeyFiles.NODE),
            listening(new Address(answer.api().getHost(), port)),
            https,
            credentials,
            machine.rateCap(),
            null,
            Timing.DEFAULT,
            answer.hub())
        .write(configFile());
    return NodeConfig.read(configFile());
  }

  /** An office may have its API's certificate from a provider of its own. */
  private static boolean isFromElsewhere(KeyFiles https, Path httpsRoot) {
    return Files.exists(https.certificate())
        && !Certificates.isIssued(Certificates.read(https.certificate()), httpsRoot);
  }

  private static void write(KeyFiles files, KeyRequest key, String certificate) {
    files.write(key.key(), certificate);
  }

  /**
   * Behind a router, the address that others dial is not the machine's own. A machine may also map
   * its own name to loopback, so a name is never looked up.
   */
  private static Address listening(Address dialled) {
    return Address.namesLoopback(dialled.host()) ? dialled : new Address("0.0.0.0", dialled.port());
  }
}
