package nearjoin.server.review;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class SearchPageTest extends PageScenario {
  @Test
  void aNameLeadsToItsCluster_andAnAbsentOfficeIsNamed() throws Exception {
    cluster.put("a", "o1", "owner", "Chinedu Okonkwo, 4 Mill Lane, see d1");
    cluster.put("c", "o2", "owner", "OKONKWO Chinedu, 4 Mill Lane, see d1");
    cluster.nodes.completeRun("a");
    signInAt(cluster.secret, "");

    find("okonkwo");
    browser.awaitText("#clusters h2", "2 records with “okonkwo”");
    awaitPair("a o1", "c o2");
    browser.click("#found-1");
    awaitPair("c o2", "a o1");
    assertThat(cluster.trail).filteredOn(it -> it.call().startsWith("POST /v1/search")).hasSize(1);

    find("d1");
    browser.awaitText("#clusters h2", "1 record with the id");
    browser.click("#find-in-text");
    browser.awaitText("#clusters h2", "3 records with “d1”");

    find("Okonk");
    browser.awaitText("#clusters .notice", "Only whole words");

    cluster.nodes.stop("b");
    find("Meyer");
    browser.awaitText("#clusters h2", "not found at the offices that answered");
    browser.awaitText("#clusters .notice", "could not be searched: b.");
    cluster.nodes.up();
    find("Meyer");
    browser.awaitText("#clusters h2", "1 record with “Meyer”");
    assertThat(browser.complaints()).isEmpty();
  }

  private void find(String text) throws Exception {
    browser.find("#find").clear();
    browser.find("#find").sendKeys(text + "\n");
  }
}
