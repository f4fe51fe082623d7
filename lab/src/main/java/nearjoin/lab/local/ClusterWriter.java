package nearjoin.lab.local;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import nearjoin.common.disk.PrivateFiles;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.config.BootstrapConfig;
import nearjoin.config.ClusterAccess;
import nearjoin.config.ConfigFile;
import nearjoin.config.NodeConfig;
import nearjoin.config.access.Credential;
import nearjoin.config.access.CredentialFile;
import nearjoin.config.access.Role;
import nearjoin.config.access.Terms;
import nearjoin.net.pki.Authority;
import nearjoin.net.pki.KeyFiles;
import nearjoin.net.transport.Address;
import nearjoin.net.transport.Link;
import org.jspecify.annotations.Nullable;

/** Writes a local cluster's folder: certificates, credentials and configuration. */
final class ClusterWriter {
  private static final Duration CERTIFICATE_LIFE = Duration.ofDays(Authority.DEFAULT_DAYS);

  private final FolderLayout layout;
  private final Authority authority;

  ClusterWriter(FolderLayout layout) {
    this.layout = layout;
    this.authority = Authority.open(layout.authority());
  }

  /** Checks all that it can before it writes anything. */
  static void create(FolderLayout layout, LocalPlan plan) throws IOException {
    requireAbsent(layout.config());
    plan.names().forEach(office -> requireNoData(layout, office));
    Manifest manifest = plan.manifest();
    BootstrapConfig founding =
        BootstrapConfig.of(
                plan.matchSettings(), manifest.nodes().stream().map(manifest::member).toList())
            .with(plan.protocol())
            .withWitnesses(plan.witnesses());
    BootstrapConfig.checkWitnesses(plan.witnesses(), founding.members().size());

    Authority.create(layout.authority());
    founding.write(layout.founding());
    Files.createFile(layout.unfounded());
    Terms terms =
        Terms.of(Role.ADMIN, Terms.DEFAULT_LIFETIME, new Terms.Change(plan.plainWrites(), null));
    Credential admin = new Credential("admin", Role.ADMIN, null).with(terms);
    PrivateFiles.write(layout.token(), CredentialFile.add(layout.credentials(), admin) + "\n");
    ClusterWriter writer = new ClusterWriter(layout);
    manifest.nodes().parallelStream()
        .forEach(node -> writer.writeNode(manifest, node, plan.linkOf(node)));
    writer.writeLists(
        manifest,
        manifest.nodes().stream().filter(LocalNode::voter).map(LocalNode::office).toList());
  }

  static void requireNoData(FolderLayout layout, String office) {
    Stream.of(layout.data(office), layout.mirror(office)).forEach(ClusterWriter::requireAbsent);
  }

  void writeNode(Manifest manifest, LocalNode node, @Nullable Link link) {
    Path folder = layout.nodeConfig(node.office());
    List<String> hosts = node.isOnLoopback() ? List.of() : List.of(node.host());
    authority.issue(node.office(), hosts, CERTIFICATE_LIFE, folder);
    String listenHost = node.isOnLoopback() ? node.host() : "0.0.0.0";
    new NodeConfig(
            node.office(),
            layout.data(node.office()),
            layout.mirror(node.office()),
            layout.founding(),
            new Address(listenHost, manifest.ports().peer(node.place())),
            authority.nodesRoot(),
            null,
            KeyFiles.in(folder, KeyFiles.NODE),
            new Address(listenHost, manifest.ports().api(node.place())),
            node.isOnLoopback() ? null : KeyFiles.in(folder, KeyFiles.HTTPS),
            layout.credentials(),
            null,
            link,
            manifest.timeouts(),
            node.hub())
        .write(folder.resolve(NodeConfig.FILE_NAME));
  }

  /** The manifest goes last: a folder that has one is complete. */
  void writeLists(Manifest manifest, List<String> voters) {
    writeAccess(manifest, voters);
    ConfigFile.write(layout.manifest(), manifest);
  }

  /** The manifest's voters are those of the founding, and may have been replaced. */
  void writeAccess(Manifest manifest, List<String> voters) {
    SortedMap<String, URI> apis = new TreeMap<>();
    SortedMap<String, URI> hubs = new TreeMap<>();
    manifest
        .nodes()
        .forEach(
            node -> (node.hub() ? hubs : apis).put(node.office(), manifest.member(node).api()));
    List<String> listed =
        voters.stream().filter(it -> apis.containsKey(it) || hubs.containsKey(it)).toList();
    boolean plainHttp = manifest.nodes().stream().allMatch(LocalNode::isOnLoopback);
    new ClusterAccess(apis, listed, layout.token(), plainHttp ? null : authority.httpsRoot(), hubs)
        .write(layout.root());
  }

  private static void requireAbsent(Path path) {
    if (Files.exists(path)) {
      throw new NearjoinException(
          ErrorCode.BAD_INPUT, path + " is in the way. Remove it, or choose another folder.");
    }
  }
}
