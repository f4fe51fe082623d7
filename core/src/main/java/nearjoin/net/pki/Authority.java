package nearjoin.net.pki;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyPair;
import java.security.PublicKey;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import nearjoin.common.disk.DiskErrors;
import nearjoin.common.disk.PrivateFiles;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;

/**
 * A cluster's authority: a folder with the two roots, and a copy of each node certificate issued,
 * by which an office's certificates can be found when they are to be revoked.
 */
public final class Authority {
  public static final String NODES_ROOT = "nodes-ca";
  public static final String HTTPS_ROOT = "https-ca";

  /** Apple's systems refuse a server certificate that lasts more than 825 days. */
  public static final int DEFAULT_DAYS = 730;

  private static final Duration ROOT_LIFE = Duration.ofDays(20 * 365);

  private final Path folder;
  private final Identity nodesRoot;

  private Authority(Path folder) {
    this.folder = folder;
    this.nodesRoot = Identity.read(KeyFiles.in(folder, NODES_ROOT));
  }

  public static Authority create(Path folder) {
    return create(folder, List.of());
  }

  /**
   * Makes both roots.
   *
   * @param domains DNS domains or networks that the HTTPS root covers from the start, so that its
   *     copies hold for the offices that enrol there later
   */
  public static Authority create(Path folder, List<String> domains) {
    KeyFiles nodes = KeyFiles.in(folder, NODES_ROOT);
    if (Files.exists(nodes.certificate())) {
      throw new NearjoinException(
          ErrorCode.BAD_INPUT,
          folder + " already holds an authority. A new one would lock out all of its nodes.");
    }
    Identity https = Issuer.limited(Issuer.httpsRoot(ROOT_LIFE), NameLimits.NO_HOST.with(domains));
    Issuer.write(https, KeyFiles.in(folder, HTTPS_ROOT));
    Issuer.write(Issuer.nodesRoot(ROOT_LIFE), nodes);
    return new Authority(folder);
  }

  public static Authority open(Path folder) {
    return new Authority(folder);
  }

  public Path folder() {
    return folder;
  }

  /** The certificate that nodes trust. */
  public Path nodesRoot() {
    return KeyFiles.in(folder, NODES_ROOT).certificate();
  }

  /** The certificate that clients and browsers trust, for the hosts issued so far. */
  public Path httpsRoot() {
    return KeyFiles.in(folder, HTTPS_ROOT).certificate();
  }

  /**
   * Writes new keys and their certificates into an office's folder.
   *
   * @param hosts the names or IP addresses of its API; without any it gets no HTTPS certificate
   * @return the node's certificate
   */
  public X509Certificate issue(String office, List<String> hosts, Duration life, Path to) {
    int generation = generation(office);
    if (!hosts.isEmpty()) {
      KeyPair keys = Issuer.newServerKeys();
      Issuer.write(
          Identity.of(certifyServer(hosts, keys.getPublic(), life), keys),
          KeyFiles.in(to, KeyFiles.HTTPS));
    }
    KeyPair keys = Issuer.newNodeKeys();
    X509Certificate node = certifyNode(office, generation, keys.getPublic(), life);
    Issuer.write(Identity.of(node, keys), KeyFiles.in(to, KeyFiles.NODE));
    return node;
  }

  /** For a key that the office made itself. */
  public X509Certificate certifyNode(String office, int generation, PublicKey key, Duration life) {
    X509Certificate node = Issuer.node(nodesRoot, office, generation, key, life);
    keep(issuedFile(Certificates.serial(node)), Issuer.pem(node));
    return node;
  }

  /** The office's {@link Revocations#generation}, as far as this folder knows. */
  public int generation(String office) {
    Path file = generationFile(office);
    try {
      return Files.exists(file) ? Integer.parseInt(Files.readString(file).strip()) : 0;
    } catch (IOException e) {
      throw DiskErrors.cannotRead(file, e);
    } catch (NumberFormatException e) {
      throw new NearjoinException(
          ErrorCode.DAMAGED, file + " is damaged. Delete it, and revoke the office again.", e);
    }
  }

  public void noteGeneration(String office, int generation) {
    keep(generationFile(office), generation + "\n");
  }

  /** The office of the certificate with this serial, if the folder has it. */
  public Optional<String> officeOf(String serial) {
    return Optional.of(issuedFile(serial))
        .filter(Files::isReadable)
        .map(file -> Certificates.office(Certificates.read(file)));
  }

  /** Replaces the keys and certificates in an office's folder with new ones for the same names. */
  public X509Certificate renew(Path officeFolder, Duration life) {
    Path node = KeyFiles.in(officeFolder, KeyFiles.NODE).certificate();
    Path https = KeyFiles.in(officeFolder, KeyFiles.HTTPS).certificate();
    Certificates.checkIssued(node, nodesRoot());
    // The API's certificate may be from the office's own provider, who then renews it.
    List<String> hosts =
        Files.exists(https) && isOwnServer(Certificates.read(https))
            ? Certificates.hosts(Certificates.read(https))
            : List.of();
    X509Certificate old = Certificates.read(node);
    String office = Certificates.office(old);
    if (Certificates.generation(old) > generation(office)) {
      noteGeneration(office, Certificates.generation(old));
    }
    return issue(office, hosts, life, officeFolder);
  }

  /** Every node certificate issued, by office and expiry. */
  public List<X509Certificate> issued() throws IOException {
    if (Files.notExists(issuedFolder())) {
      return List.of();
    }
    try (Stream<Path> files = Files.list(issuedFolder())) {
      return files
          .filter(file -> file.toString().endsWith(".pem"))
          .map(Certificates::read)
          .sorted(
              Comparator.comparing(Certificates::office)
                  .thenComparing(X509Certificate::getNotAfter))
          .toList();
    }
  }

  /**
   * Widens the root's limits if they lack a host. A root that an operator has deleted is made anew.
   */
  public synchronized X509Certificate certifyServer(
      List<String> hosts, PublicKey key, Duration life) {
    KeyFiles files = KeyFiles.in(folder, HTTPS_ROOT);
    if (Files.notExists(files.certificate()) && Files.notExists(files.key())) {
      Issuer.write(Issuer.httpsRoot(ROOT_LIFE), files);
    }
    Identity root = Identity.read(files);
    X509Certificate server = Issuer.server(root, hosts, key, life);
    NameLimits.of(root.certificate())
        .filter(limits -> !limits.permit(server))
        .ifPresent(limits -> Issuer.write(Issuer.limited(root, limits.with(hosts)), files));
    return server;
  }

  /** By its name, since the HTTPS root that signed it may have been deleted, to be made anew. */
  private static boolean isOwnServer(X509Certificate server) {
    return Certificates.office(server).equals(Issuer.SERVER_NAME);
  }

  /** The node that signs must be able to read what a command of root's leaves here. */
  private void keep(Path file, String content) {
    PrivateFiles.write(file, content, KeyFiles.in(folder, NODES_ROOT).key());
  }

  private Path issuedFile(String serial) {
    return issuedFolder().resolve(serial + ".pem");
  }

  private Path generationFile(String office) {
    return issuedFolder().resolve(office + ".generation");
  }

  private Path issuedFolder() {
    return folder.resolve("issued");
  }
}
