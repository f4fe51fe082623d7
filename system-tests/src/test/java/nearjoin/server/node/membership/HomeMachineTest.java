package nearjoin.server.node.membership;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import nearjoin.server.node.TestCluster;
import nearjoin.server.node.context.NodeContext;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HomeMachineTest {
  private static final NetworkCards BOTH =
      new NetworkCards(List.of("aa", "bb"), Set.of("aa", "bb"));

  private NodeContext office;

  @BeforeEach
  void runOnce(@TempDir Path folder) throws Exception {
    try (TestCluster cluster = new TestCluster(folder, 1, 1).up()) {
      office = cluster.parts("a");
    }
    new HomeMachine(office, false, () -> BOTH).confirm();
  }

  @Test
  void aCardWithoutALinkIsStillTheMachinesOwn() {
    assertThat(isHome(new NetworkCards(List.of("bb"), Set.of("bb")))).isTrue();
    assertThat(isHome(new NetworkCards(List.of(), Set.of("aa", "bb")))).isTrue();
    assertThat(isHome(new NetworkCards(List.of("00", "aa"), Set.of("00", "aa")))).isTrue();
  }

  @Test
  void aCloneIsNotAtHomeThoughItKeepsABridgeOrStartsWithoutALink() {
    assertThat(isHome(new NetworkCards(List.of("cc", "bb"), Set.of("cc", "bb")))).isFalse();
    assertThat(isHome(new NetworkCards(List.of(), Set.of("cc", "dd")))).isFalse();
  }

  @Test
  void theMirrorRemembersTheHomeWhenTheDataDiskIsNew() throws IOException {
    Files.delete(office.data().resolve("home"));
    Files.delete(office.rosterFile());

    assertThat(isHome(BOTH)).isTrue();
    assertThat(isHome(new NetworkCards(List.of("cc"), Set.of("cc")))).isFalse();
  }

  @Test
  void aFolderFromBeforeHomesWereNotedIsAtHomeWhereItFirstStarts() throws IOException {
    Files.delete(office.data().resolve("home"));
    Files.delete(office.mirror().resolve("home"));

    assertThat(isHome(BOTH)).isTrue();
    assertThat(isHome(new NetworkCards(List.of("cc"), Set.of("cc")))).isFalse();
  }

  private boolean isHome(NetworkCards cards) {
    return new HomeMachine(office, false, () -> cards).isHere();
  }
}
