package nearjoin.lab.local;

import static nearjoin.common.disk.Failures.assertFails;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import nearjoin.common.error.ErrorCode;
import nearjoin.config.ClusterAccess;
import nearjoin.config.ConfigCheck;
import nearjoin.config.NodeConfig;
import nearjoin.net.transport.Link;
import nearjoin.net.transport.Rate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LocalPlanTest {
  @TempDir Path folder;

  @Test
  void aSmallClusterHasThreeVotersOrOneAndEveryOfficeIsFitToOwn() {
    assertThat(LocalPlan.of(2).manifest().nodes()).filteredOn(LocalNode::voter).hasSize(1);
    assertThat(LocalPlan.of(20).manifest().nodes())
        .allMatch(node -> node.ownerFit() && !node.lean())
        .filteredOn(LocalNode::voter)
        .hasSize(3);
  }

  @Test
  void aLargeClusterKeepsOwnersApartFromVotersAndSlowOfficesOutOfBoth() {
    Map<String, Link> slow = Map.of("office-0001", Link.parse("2mbit/600ms"));
    List<LocalNode> nodes = LocalPlan.of(300).officeLinks(slow).manifest().nodes();

    assertThat(nodes).filteredOn(LocalNode::ownerFit).hasSize(24).noneMatch(LocalNode::voter);
    assertThat(nodes)
        .filteredOn(LocalNode::lean)
        .hasSize(273)
        .allMatch(node -> node.heapMb() == 64)
        .anyMatch(node -> slow.containsKey(node.office()));
  }

  @Test
  void hubsAndTheirVotesAreDealtToTheSites() {
    List<LocalNode> nodes = LocalPlan.of(2).hubs(8).hubSites(2).voters(5).manifest().nodes();

    assertThat(nodes)
        .filteredOn(LocalNode::voter)
        .extracting(LocalNode::site)
        .containsExactly("head", "site-2", "head", "site-2", "head");
  }

  /** No other node has its audit trail. */
  @Test
  void aHubsMirrorOutlastsItsDataFolder() throws IOException {
    LocalCluster cluster = LocalCluster.create(folder, LocalPlan.of(2).hubs(1));
    NodeConfig hub = NodeConfig.read(cluster.configFile("hub-0000"));

    assertThat(hub.mirror().startsWith(hub.data())).isFalse();
  }

  @Test
  void oneOwnerThatIsNoVoterGetsTheHeadLinkWithTheOthersDelay() throws IOException {
    LocalPlan plan =
        LocalPlan.of(5).link(Link.parse("10mbit/40ms")).headLink(Rate.parse("100mbit"));
    LocalCluster cluster = LocalCluster.create(folder, plan);

    assertThat(cluster.offices().stream().map(o -> NodeConfig.read(cluster.configFile(o)).link()))
        .map(Link::toString)
        .containsExactly(
            "10mbit/40ms", "10mbit/40ms", "10mbit/40ms", "100mbit/40ms", "10mbit/40ms");
    assertThat(plan.manifest().nodes().get(3)).matches(node -> node.ownerFit() && !node.voter());
  }

  @Test
  void aSpreadClusterUsesHttpsAndWorksAfterAMove() throws IOException {
    LocalCluster.create(
        folder.resolve("made"), LocalPlan.of(3).hosts(List.of("a.invalid", "b.invalid")));
    Path moved = Files.move(folder.resolve("made"), folder.resolve("moved")).toRealPath();

    LocalCluster cluster = LocalCluster.open(moved);
    assertThat(cluster.officesOn("a.invalid")).containsExactly("office-0000", "office-0002");
    assertThat(ClusterAccess.read(moved).offices().get("office-0001"))
        .hasScheme("https")
        .hasHost("b.invalid");
    NodeConfig config = NodeConfig.read(cluster.configFile("office-0001"));
    assertThat(config.mirror()).isEqualTo(moved.resolve("mirror/office-0001"));
    assertThat(config.listen().port())
        .isBetween(cluster.ports().base(), cluster.ports().lastPeerPort());
    assertThat(config.http().port()).isGreaterThan(cluster.ports().lastPeerPort());
    assertThat(ConfigCheck.of(config).problems()).isEmpty();
  }

  @Test
  void unsafeNamesAreRefused() {
    for (String name : List.of("..", "a/b", "-rf", "_run", "a b", "a\n", "")) {
      assertFails(ErrorCode.BAD_INPUT, "1 to 64", () -> LocalPlan.of(List.of(name)));
    }
    assertFails(ErrorCode.BAD_INPUT, "the folder uses", () -> LocalPlan.of(List.of("Mirror")));
    assertFails(ErrorCode.BAD_INPUT, "Two offices", () -> LocalPlan.of(List.of("a", "A")));
  }

  @Test
  void aTakenPortOrSomebodysFilesAreRefusedBeforeAnythingIsWritten() throws IOException {
    try (ServerSocket taken = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      LocalPlan plan = LocalPlan.of(1).basePort(taken.getLocalPort());
      assertFails(
          ErrorCode.BAD_INPUT, "another --base-port", () -> LocalCluster.create(folder, plan));
    }
    Files.createDirectory(folder.resolve("office-0000"));
    assertFails(
        ErrorCode.BAD_INPUT, "in the way", () -> LocalCluster.create(folder, LocalPlan.of(1)));
    assertThat(folder.toFile().list()).containsExactly("office-0000");
  }
}
