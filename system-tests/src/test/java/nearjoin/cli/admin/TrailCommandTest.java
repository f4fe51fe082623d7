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
  void aNewOrRetiredMemberIsMissedWhicheverNodeIsAsked(@TempDir Path folder, @TempDir Path other)
      throws Exception {
    try (InProcessCluster cluster = new InProcessCluster(folder)) {
      // A local cluster that never starts lends its free ports.
      LocalCluster spare = LocalCluster.create(other, LocalPlan.of(1));
      Path founding = NodeConfig.read(spare.configFile(NORTH)).founding();
      BootstrapConfig.Member place = BootstrapConfig.read(founding).members().getFirst();
      String url = "--url=" + ClusterAccess.read(folder).nodes().get(SOUTH);
      String boss = cluster.credential("boss", "--role=admin");
      Control voter = cluster.node(NORTH).control();
      voter.putMember(
          new Member("gone", place.address().toString(), place.api().toString(), false, false));
      Cli.Outcome joined = Cli.run("trail", url, boss);
      assertThat(joined.err()).contains("lacks the trails of gone.");
      assertThat(joined.exitCode()).isEqualTo(ExitCode.UNAVAILABLE);
      var _ = voter.retire("gone");

      Cli.Outcome trail = Cli.run("trail", url, boss);

      assertThat(trail.err()).contains("gone, retired within --since");
      assertThat(trail.exitCode()).isEqualTo(ExitCode.UNAVAILABLE);
    }
  }
}
