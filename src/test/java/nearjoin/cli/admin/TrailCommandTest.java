package nearjoin.cli.admin;

import static nearjoin.cli.InProcessCluster.NORTH;
import static nearjoin.cli.InProcessCluster.SOUTH;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import nearjoin.cli.Cli;
import nearjoin.cli.InProcessCluster;
import nearjoin.cli.command.ExitCode;
import nearjoin.cluster.log.Member;
import nearjoin.config.BootstrapConfig;
import nearjoin.config.ClusterAccess;
import nearjoin.config.NodeConfig;
import nearjoin.lab.local.LocalCluster;
import nearjoin.lab.local.LocalPlan;
import nearjoin.server.node.Control;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TrailCommandTest {
  @Test
  void aRetiredMemberIsMissedWhicheverNodeIsAsked(@TempDir Path folder, @TempDir Path other)
      throws Exception {
    try (InProcessCluster cluster = new InProcessCluster(folder)) {
      // A local cluster that never starts lends its free ports.
      LocalCluster spare = LocalCluster.create(other, LocalPlan.of(1));
      Path founding = NodeConfig.read(spare.configFile(NORTH)).founding();
      BootstrapConfig.Member place = BootstrapConfig.read(founding).members().getFirst();
      Control voter = cluster.node(NORTH).control();
      voter.putMember(
          new Member("gone", place.address().toString(), place.api().toString(), false, false));
      var _ = voter.retire("gone");

      Cli.Outcome trail =
          Cli.run(
              "trail",
              "--url=" + ClusterAccess.read(folder).nodes().get(SOUTH),
              cluster.credential("boss", "--role=admin"));

      assertThat(trail.err()).contains("gone, retired within --since");
      assertThat(trail.exitCode()).isEqualTo(ExitCode.UNAVAILABLE);
    }
  }
}
