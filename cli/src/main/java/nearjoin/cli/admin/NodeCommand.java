package nearjoin.cli.admin;

import java.nio.file.Path;
import nearjoin.cli.command.ExitCode;
import nearjoin.cli.command.Failures;
import nearjoin.cli.command.Subcommand;
import nearjoin.cli.text.Terminal;
import nearjoin.common.disk.PrivateFiles;
import nearjoin.common.error.ErrorCode;
import nearjoin.config.NodeConfig;
import nearjoin.server.api.Api;
import nearjoin.server.api.http.ApiServer;
import nearjoin.server.enrolment.CertificateRenewer;
import nearjoin.server.node.Node;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** One office's node, in the foreground. A signal just ends it: a node must survive that anyway. */
@Command(
    name = "node",
    description = "Run the node of an office or hub, until it is stopped.",
    footer =
        """

        In node.json, relative paths start at its folder. "https" may be any PEM chain with a
        PKCS #8 key, and may be left out only on loopback. "rate_cap" holds in each direction,
        and covers neither the API nor traffic within a site. Once the cluster is founded, the
        founding file only tells a node where to find the voters.

        "timeouts" defaults to {"patience_ms": 30000, "election_ms": 10000}. A peer may stay
        silent for patience_ms, and a write waits a tenth of it for its witnesses. A leader
        that a request needs is replaced at once if its process has ended, or after half of
        election_ms if it is silent. Otherwise that takes one to four times election_ms, and a
        minute more in an idle cluster.

        The launcher looks for JDK 25 in JAVA_HOME, on the PATH and under /usr/lib/jvm. The
        heap grows to half of the memory, unless NEARJOIN_JAVA_OPTS has -Xmx. A node that runs
        out of heap exits.\
        """)
public final class NodeCommand extends Subcommand {
  private static final String LOG_FORMAT = "%1$tFT%1$tT.%1$tL%1$tz %4$s %5$s%6$s%n";

  @Option(names = "--config", required = true, paramLabel = "FILE", description = "Its node.json.")
  Path file;

  @Option(names = "--lean", description = "Give unused heap back at once, at some cost in time.")
  boolean lean;

  @Override
  public void execute(Terminal terminal) throws InterruptedException {
    System.getProperties().putIfAbsent("java.util.logging.SimpleFormatter.format", LOG_FORMAT);
    Thread.setDefaultUncaughtExceptionHandler(NodeCommand::onUncaught);
    NodeConfig config = NodeConfig.read(file);
    // Results, verdicts and working files all tell of records.
    PrivateFiles.protectFolder(config.data());
    try (Node node = Node.start(config);
        ApiServer _ = Api.serve(node, config);
        CertificateRenewer _ = new CertificateRenewer(node, config)) {

      System.getLogger(NodeCommand.class.getName())
          .log(
              System.Logger.Level.INFO,
              "%s listens for nodes on %s and for clients on %s."
                  .formatted(config.office(), config.listen(), config.http()));
      if (lean) {
        HeapTrimmer.run();
      } else {
        Thread.sleep(Long.MAX_VALUE);
      }
    }
  }

  /**
   * A class that could not be loaded, as in a shortage of descriptors, stays broken. The node would
   * live on without the threads that need it, so it ends, to be started again.
   */
  private static void onUncaught(Thread thread, Throwable failure) {
    try {
      System.err.print("Exception in thread \"" + thread.getName() + "\" ");
      failure.printStackTrace(System.err);
    } finally {
      if (failure instanceof LinkageError
          || (failure instanceof Error && Failures.isShortOfDescriptors(failure))) {
        Runtime.getRuntime().halt(ExitCode.of(ErrorCode.DISK_FAILED));
      }
    }
  }
}
