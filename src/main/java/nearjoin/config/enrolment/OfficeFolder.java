package nearjoin.config.enrolment;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import nearjoin.common.disk.PrivateFiles;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.config.BootstrapConfig;
import nearjoin.config.ConfigFile;
import nearjoin.config.NodeConfig;
import nearjoin.config.Timing;
import nearjoin.config.access.HashedCredential;
import nearjoin.net.pki.Authority;
import nearjoin.net.pki.KeyFiles;
import nearjoin.net.pki.KeyRequest;
import nearjoin.net.transport.Address;
import nearjoin.net.transport.Rate;
import org.jspecify.annotations.Nullable;

/** The folder of an office's keys and configuration, as enrolment fills it. */
public record OfficeFolder(Path folder) {
  private static final String PENDING = "enrolment.pending";
  private static final String CREDENTIALS = "credentials.json";
  private static final int HTTPS_PORT = 443;
  private static final int HTTP_PORT = 80;

  /** The keys that one token is to certify. */
  public record Keys(String tokenHash, KeyRequest node, KeyRequest https) {}

  /** What only the office can know of its machine. */
  public record Machine(Path data, Path mirror, @Nullable Rate rateCap) {}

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
    KeyFiles node = write(KeyFiles.NODE, keys.node(), answer.node());
    KeyFiles https =
        answer.https() == null ? null : write(KeyFiles.HTTPS, keys.https(), answer.https());
    Path authority = KeyFiles.in(folder, Authority.NODES_ROOT).certificate();
    PrivateFiles.write(authority, answer.nodesCa());
    PrivateFiles.write(KeyFiles.in(folder, Authority.HTTPS_ROOT).certificate(), answer.httpsCa());
    if (Files.notExists(configFile())) {
      Path founding = folder.resolve(BootstrapConfig.FILE_NAME);
      PrivateFiles.write(founding, answer.founding());
      PrivateFiles.write(folder.resolve(CREDENTIALS), answer.credentials());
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
              node,
              listening(new Address(answer.api().getHost(), port)),
              https,
              folder.resolve(CREDENTIALS),
              machine.rateCap(),
              null,
              Timing.DEFAULT)
          .write(configFile());
    }
    Files.delete(folder.resolve(PENDING));
    return NodeConfig.read(configFile());
  }

  public Path configFile() {
    return folder.resolve(NodeConfig.FILE_NAME);
  }

  private KeyFiles write(String stem, KeyRequest key, String certificate) {
    KeyFiles files = KeyFiles.in(folder, stem);
    PrivateFiles.write(files.key(), key.key());
    PrivateFiles.write(files.certificate(), certificate);
    return files;
  }

  /**
   * Behind a router, the address that others dial is not the machine's own. A machine may also map
   * its own name to loopback, so a name is never looked up.
   */
  private static Address listening(Address dialled) {
    return Address.namesLoopback(dialled.host()) ? dialled : new Address("0.0.0.0", dialled.port());
  }
}
