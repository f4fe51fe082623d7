package nearjoin.server.review;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import nearjoin.cluster.log.Settings;
import nearjoin.config.access.Credential;
import nearjoin.config.access.Role;
import nearjoin.server.api.AuditedCluster;
import org.junit.jupiter.api.Test;

class EntitiesPageTest extends PageScenario {
  @Test
  void aLinkMergesTwoEntities_whoseAddressesOutlastTheirRun() throws Exception {
    cluster
        .nodes
        .control("a")
        .changeSettings(it -> new Settings(it.match(), null, 2, it.deadlineSeconds()));
    cluster.nodes.completeRun("a");
    filePairs("p");
    cluster.nodes.completeRun("a");
    String older = entityOf("d", "007");
    String younger = entityOf("a", "p");
    signInAt(cluster.secret, "cluster=" + numberOf("p"));
    browser.click("#its-entity");
    browser.awaitText("#entity h2", younger);
    assertThat(browser.texts("#entity .record")).containsExactly("a p", "b p");
    String address = browser.address();

    go("view=compare&one_office=a&one_id=p&other_office=d&other_id=007");
    browser.find("#link-note").sendKeys(AuditedCluster.HOSTILE_TEXT + "\n");
    browser.awaitText(".link", "takes effect in the next run");
    for (int night = 0; night < 3; night++) {
      cluster.nodes.completeRun("a");
    }
    assertThat(browser.complaints()).isEmpty();

    browser.open(address);
    browser.reload();
    browser.awaitText("#entity .notice", younger + " was merged");
    browser.awaitText("#entity h2", older);
    assertThat(browser.texts("#entity .record"))
        .hasSize(4)
        .contains("a " + AuditedCluster.HOSTILE_ID);
    browser.awaitText("#entity .link", AuditedCluster.HOSTILE_TEXT);

    browser.click("#entity .withdraw-link");
    browser.answer(true);
    browser.awaitText("#entity .link", "withdrawn");
    assertThat(cluster.get("links").path("items")).isEmpty();
    browser.reload();
    browser.awaitText("#entity .link", "withdrawn, from the next run on");
    assertThat(browser.texts(".withdraw-link")).isEmpty();
  }

  @Test
  void aLookUpLeadsToALinkedRecordsEntity_whoseAddressTellsOfASplit() throws Exception {
    cluster.nodes.completeRun("a");
    String toOwners = "links?office_a=d&id_a=alone&office_b=d&id_b=007";
    cluster.call(colleague, "PUT " + toOwners, "{}");
    cluster.nodes.completeRun("a");
    signInAt(cluster.secret, "find=alone");
    browser.awaitText("#clusters .notice", "is linked into an entity");
    browser.click("#clusters .its-entity");
    browser.awaitText("#entity .record", "d alone");

    cluster.call(colleague, "DELETE " + toOwners, "");
    cluster.call(colleague, "PUT links?office_a=d&id_a=alone&office_b=a&id_b=d1", "{}");
    cluster.nodes.completeRun("a");
    browser.revisit();
    browser.activate(".news a");
    browser.awaitText(
        "#entity .notice", "is not in the entity below. It is in " + entityOf("d", "alone"));

    browser.click("#lasting-link");
    browser.awaitText("#entities h2", "2 entities");
    assertThat(browser.address()).doesNotContain("run=", "digest=");
  }

  @Test
  void aConflictShowsItsPath_whoseStepsLeadToThePairsThatEndIt() throws Exception {
    cluster.nodes.completeRun("a");
    String entity = entityOf("a", "d1");
    cluster.call(
        colleague,
        "PUT verdicts?run=1&office_a=a&id_a=d1&office_b=b&id_b=d2",
        "{'finding':'distinct'}");
    cluster.nodes.completeRun("a");
    signInAt(cluster.secret, "view=entities&entities=conflicts");

    browser.awaitText("#entities h2", "1 entity");
    browser.awaitText(".conflict .path", "a d1— pair —c d3— pair —b d2");
    browser.click(".conflict .step");
    awaitPair("a d1", "c d3");
    browser.click("#pair-verdict input[value=distinct]");
    browser.click("#pair-verdict button.primary");
    browser.awaitText("#pair-verdict", "Saved");
    cluster.nodes.completeRun("a");

    go("entity=" + entity);
    browser.awaitText("#entity .heading", "2 records");
    assertThat(browser.texts(".conflict")).isEmpty();

    cluster.delete("b", "d2");
    cluster.nodes.completeRun("a");
    browser.click("#lasting-link");
    browser.awaitText("#entity .notice", "has ended");
    assertThat(browser.complaints()).isEmpty();
  }

  @Test
  void aLimitedAuditorLinksAnotherOfficesRecordToTheirOwn_ifAPairShowsIt() throws Exception {
    cluster.put("d", "d4", "deed", AuditedCluster.DEED + "Meier");
    filePairs("p");
    cluster.nodes.completeRun("a");
    String limited = cluster.add(Credential.of("lim", Role.AUDITOR, List.of("d"), null));
    signInAt(limited, "view=compare&one_office=a&one_id=d1&other_office=d&other_id=007");
    browser.click("#link");
    browser.awaitText(".link", "Linked by lim");

    go("view=entities&entities=links");
    browser.awaitText("main h2", "1 link");
    assertThat(browser.complaints()).isEmpty();

    go("view=compare&one_office=a&one_id=p&other_office=d&other_id=007");
    browser.awaitText(".comparison", "Ask an auditor of both offices");
    assertThat(browser.texts("#link")).isEmpty();
  }

  private String entityOf(String office, String id) throws Exception {
    return cluster.get("entities?office=" + office + "&id=" + id).at("/items/0/entity").asText();
  }
}
