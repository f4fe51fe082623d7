package nearjoin.server.node.status;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

class StalledLinksTest {
  @Test
  void theOfficeIsSuspectedWhicheverEndCalled() {
    Map<String, String> problems =
        among(8, Map.of("hub-1", Set.of("a", "b"), "a", Set.of("hub-2")));

    assertThat(problems).containsOnlyKeys("a", "b");
    assertThat(problems.get("a")).contains("link to hub-1, hub-2 takes", "tcp_mtu_probing=1");
  }

  @Test
  void aHubThatStallsWithMostMembersIsSuspectedInTheirPlace() {
    Map<String, String> problems = among(8, Map.of("hub-1", Set.of("a", "b", "c", "d", "e")));

    assertThat(problems).containsOnlyKeys("hub-1");
    assertThat(problems.get("hub-1")).contains("a, b, c and others");
  }

  private static Map<String, String> among(int members, Map<String, Set<String>> stalled) {
    return StalledLinks.problems(stalled, members, it -> it.startsWith("hub"));
  }
}
