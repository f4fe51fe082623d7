package nearjoin.cli;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import nearjoin.config.NodeConfig;
import nearjoin.config.Timing;
import nearjoin.lab.local.LocalCluster;
import nearjoin.lab.local.LocalPlan;
import nearjoin.server.api.Api;
import nearjoin.server.api.http.ApiServer;
import nearjoin.server.node.Founder;
import nearjoin.server.node.Node;

/** A local cluster's real nodes and APIs, in this JVM. Office 0 is its one voter. */
public final class InProcessCluster implements AutoCloseable {
  public static final String NORTH = "office-0000";
  public static final String SOUTH = "office-0001";

  private final Path folder;
  private final List<Node> nodes = new ArrayList<>();
  private final List<ApiServer> servers = new ArrayList<>();

  public InProcessCluster(Path folder) throws Exception {
    this(folder, Timing.DEFAULT);
  }

  InProcessCluster(Path folder, Timing timing) throws Exception {
    this.folder = folder;
    LocalCluster cluster = LocalCluster.create(folder, LocalPlan.of(2).timeouts(timing));
    for (String office : cluster.offices()) {
      NodeConfig config = NodeConfig.read(cluster.configFile(office));
      nodes.add(Node.start(config));
      servers.add(Api.serve(nodes.getLast(), config));
    }
    Founder.found(nodes.getFirst());
    for (Node node : nodes) {
      node.requireWritable();
    }
  }

  public Node node(String office) {
    return nodes.stream().filter(node -> node.office().equals(office)).findFirst().orElseThrow();
  }

  /** Runs a command as the admin. */
  public Cli.Outcome run(Object... arguments) {
    List<Object> words = new ArrayList<>(List.of(arguments));
    words.add(words.contains("--") ? words.indexOf("--") : words.size(), "--cluster=" + folder);
    return Cli.run(words.toArray());
  }

  /** Makes a credential in the cluster, and returns the option that shows it. */
  public String credential(String name, String... options) throws IOException {
    Object[] command =
        Stream.concat(Stream.of("credential", "add", name), Stream.of(options)).toArray();
    return "--credential-file="
        + Files.writeString(folder.resolve(name + ".secret"), run(command).succeeded().out());
  }

  @Override
  public void close() {
    servers.forEach(ApiServer::close);
    nodes.forEach(Node::close);
  }
}
