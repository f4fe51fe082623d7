package nearjoin.server.review;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import nearjoin.config.access.Credential;
import nearjoin.config.access.Role;
import nearjoin.server.node.TestCluster;
import org.junit.jupiter.api.Test;

/** A filter or a figure holds for what is shown, or the page says that it does not. */
class FilterScopeTest extends PageScenario {
  @Test
  void aLimitedAuditorWhoFiltersIsNotMisled() throws Exception {
    cluster.runUnder(
        "[{'name': 'deeds', 'where': {'kind': ['deed']}}, {'name': 'owners', 'where': {'kind': ['owner']}}]");
    cluster.call(colleague, "POST verdicts?run=1", "{'finding':'duplicate'}");
    String limited = cluster.add(Credential.of("lea", Role.AUDITOR, List.of("a"), null));
    signInAt(limited, "run=1&rule=deeds&office=b&verdict=duplicate");
    browser.awaitText("#clusters h2", "1 cluster");
    assertThat(browser.texts("#bulk")).isEmpty();
    browser.awaitText("#pair-verdict .inherited", "duplicate, as its cluster");

    theFindingsAreThoseOfTheirExport();
    browser.awaitText(".offer", "New pairsThose of your offices, whatever your filters");
    browser.activate("#tab-charts");
    browser.awaitText(".charts .heading", "a bar opens only yours");
    aLookUpEndsTheFilters();
  }

  private void theFindingsAreThoseOfTheirExport() throws Exception {
    browser.activate("#tab-findings");
    browser.awaitText("#findings h2", "2 findings · under all rules");
    browser.activate("#tab-exports");
    browser.click(".offer:last-of-type button:last-child");
    Path file = downloads.resolve("nearjoin-run-1-findings-within-a-confirmed.jsonl");
    TestCluster.await("the file arrives", () -> Files.exists(file) && Files.size(file) > 0);
    assertThat(Files.readAllLines(file)).hasSize(2);
  }

  private void aLookUpEndsTheFilters() throws Exception {
    browser.activate("#tab-clusters");
    browser.find("#find").sendKeys("d1\n");
    browser.awaitText("#clusters h2", "1 record");
    assertThat(browser.valueOf("#rule")).isEmpty();
  }
}
