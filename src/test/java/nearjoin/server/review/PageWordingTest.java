package nearjoin.server.review;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import nearjoin.common.json.Json;
import nearjoin.config.access.Credential;
import nearjoin.config.access.Role;
import org.junit.jupiter.api.Test;

/** Marks and words that an auditor could take for something else. */
class PageWordingTest extends PageScenario {
  @Test
  void onlyAFieldThatDisagreesIsMarkedAmongThoseThatMustAgree() throws Exception {
    cluster.put("a", Json.bytes(Map.of("id", "p", "town", "ZÜRICH", "born", "1953")));
    cluster.put("b", Json.bytes(Map.of("id", "p", "town", "Zürich", "born", "1954")));
    cluster.runUnder("[{'name': 'r', 'same': ['town', 'born']}]");
    signInAt(
        cluster.add(new Credential("root", Role.ADMIN, null)),
        "view=compare&one_office=a&one_id=p&other_office=b&other_id=p");
    awaitPair("p");
    assertThat(browser.texts("tbody th"))
        .containsExactlyInAnyOrder("town (must agree)", "born (must agree)≠");
  }

  @Test
  void aSearchKeepsItsShape_andDoesNotTakeANameForAnId() throws Exception {
    file("e", "عقد", "a", "b");
    cluster.nodes.completeRun("a");
    signInAt(cluster.secret, "find=e");
    browser.awaitText("#found-0 bdi", "عقد");

    go("find=" + "w".repeat(190));
    browser.awaitText("#clusters .notice", "If you meant an id:");
    browser.awaitText("#clusters .notice", "only in records that are in a pair");
    assertThat(browser.isWiderThanItsWindow()).isFalse();
  }
}
