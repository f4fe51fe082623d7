package nearjoin.server.review;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import nearjoin.server.api.AuditedCluster;
import nearjoin.server.node.Control;
import nearjoin.server.node.TestCluster;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.openqa.selenium.Keys;
import org.openqa.selenium.WebElement;

/** An auditor's morning, in a real browser against real nodes. */
class ReviewPageTest {
  private AuditedCluster cluster;
  private Browser browser;
  private Path downloads;

  @Test
  void anAuditorReviewsARun(@TempDir Path folder) throws Exception {
    downloads = Files.createDirectory(folder.resolve("downloads"));
    try (Browser opened = new Browser(downloads);
        AuditedCluster started = new AuditedCluster(folder)) {
      browser = opened;
      cluster = started;
      signsInWithAnAuditorsCredentialOnly();
      comparesAPairAndGivesAVerdict();
      findsARecordWhoseTextStaysText();
      filtersChartsAndExports();
      staysOnHerRunAndIsToldOfNewerOnes();
      seesFieldsSideBySideInAnyLetterCase();
      keepsThePairOnShowWhenSheLooksItUp();
      assertThat(browser.complaints()).isEmpty();
    }
  }

  private void signsInWithAnAuditorsCredentialOnly() throws Exception {
    browser.open(cluster.url + "/review#credential=" + cluster.writerSecret);
    browser.awaitText(".sign-in", "not an auditor's");
    assertThat(browser.address()).doesNotContain(cluster.writerSecret);

    browser.find("input[type=password]").sendKeys(cluster.secret, Keys.ENTER);
    browser.awaitText("#clusters", "2 clusters");
    assertThat(browser.texts("#user .id")).containsExactly("ada");
    assertThat(browser.texts(".fact"))
        .contains("Run1", "Threshold0.8", "Offices4a, b, c, d", "Pairs4");
  }

  private void comparesAPairAndGivesAVerdict() throws Exception {
    browser.find("#cluster-verdict > input").sendKeys("half a thought");
    browser.click(".partners .row:nth-of-type(2)");
    browser.awaitText("#fraction", "12 / 14 = 0.8571");
    assertThat(browser.find("#cluster-verdict > input").getDomProperty("value"))
        .isEqualTo("half a thought");
    assertThat(browser.texts("td mark")).containsExactly("Meier", "Meyer");

    browser.click("#cluster-verdict input[value=unsure]");
    browser.click("#cluster-save");
    browser.awaitText("#cluster-verdict", "Saved by ada");
    browser.click("#pair-verdict input[value=distinct]");
    browser.find("#pair-verdict > input").sendKeys("<i>cousins</i>", Keys.ENTER);
    browser.awaitText(".partners .badge", "distinct");
    browser.reload();
    browser.awaitText("#pair-verdict", "Saved by ada");
    assertThat(browser.find("#pair-verdict > input").getDomProperty("value"))
        .isEqualTo("<i>cousins</i>");

    browser.click("#pair-withdraw");
    TestCluster.await("the badge goes", () -> browser.texts(".partners .badge").isEmpty());
  }

  private void findsARecordWhoseTextStaysText() throws Exception {
    browser.find("#find").sendKeys(AuditedCluster.HOSTILE_ID, Keys.ENTER);
    browser.awaitText("thead", AuditedCluster.HOSTILE_ID);
    assertThat(browser.texts("tbody td")).contains(AuditedCluster.HOSTILE_TEXT);
    assertThat(browser.texts("main img, main b")).isEmpty();
  }

  private void filtersChartsAndExports() throws Exception {
    browser.click("#kind option[value=deed]");
    browser.awaitText("#clusters h2", "1 cluster");
    browser.click("nav a[href*=charts]");
    browser.awaitText(".charts", "The last nights");
    assertThat(browser.texts(".charts .card:nth-child(2) .bars > span"))
        .containsExactly("a", "3", "b", "2", "c", "2", "d", "1");

    browser.click("nav a[href*=exports]");
    browser.click(".offer:nth-of-type(2) button");
    Path file = downloads.resolve("nearjoin-run-1-pairs-deed.csv");
    TestCluster.await("the file arrives", () -> Files.exists(file) && Files.size(file) > 0);
    assertThat(Files.readAllLines(file)).hasSize(1 + 3);
  }

  private void staysOnHerRunAndIsToldOfNewerOnes() throws Exception {
    cluster.put("c", "d3", "deed", "Corrected beyond recognition");
    cluster.nodes.completeRun("a");
    browser.click("nav a[href*=clusters]");
    browser.awaitText("thead", "d3");

    cluster.nodes.stop("c");
    long waiting = cluster.nodes.startRun("a", Duration.ofMinutes(5));
    Control control = cluster.nodes.control("a");
    TestCluster.await(
        "the run waits",
        () ->
            String.valueOf(control.watchRun(waiting, Duration.ZERO).progress())
                .contains("office=c"));
    browser.reload();
    browser.awaitText(".news", "Run 2 is newer");
    browser.awaitText(".news", "Run 3 is waiting for c");
    browser.awaitText(".comparison .notice", "c is down or cut off");
    assertThat(browser.texts("tbody td")).contains(AuditedCluster.DEED + "Meier");

    browser.click(".news a[href*=run]");
    browser.awaitText(".fact", "Run2");
    TestCluster.await("no run is newer", () -> browser.texts(".news a[href*=run]").isEmpty());
    control.cancelRun(waiting);
    cluster.nodes.awaitEnd("a", waiting);
    browser.reload();
    browser.awaitText(".news", "run 3 failed");
    assertThat(browser.texts(".fact")).contains("Run2", "Since run 10 new, 2 gone");
  }

  private void seesFieldsSideBySideInAnyLetterCase() throws Exception {
    cluster.nodes.start("c");
    cluster.put("a", "{\"id\":\"e1\",\"Owner\":\"Ada Byron\"}".getBytes(UTF_8));
    cluster.put("b", "{\"id\":\"e2\",\"owner\":\"Byron\",\"OWNER\":\"Ada\"}".getBytes(UTF_8));
    cluster.nodes.completeRun("a");

    browser.open(cluster.url);
    browser.find("#find").sendKeys("e1", Keys.ENTER);
    browser.awaitText("tbody", "OWNER");
    assertThat(browser.texts("tbody tr")).containsExactly("Owner≠Ada ByronByron", "OWNERAda");
  }

  private void keepsThePairOnShowWhenSheLooksItUp() throws Exception {
    // The new pair's cluster is listed first, so it opens by itself.
    browser.open(cluster.url);
    browser.awaitText("tbody", "OWNER");
    WebElement card = browser.find("#cluster > .card");
    WebElement note = browser.find("#pair-verdict > input");

    browser.find("#find").sendKeys("e1", Keys.ENTER);
    note.sendKeys("typed meanwhile");
    TestCluster.await("the look-up is shown", () -> !card.equals(browser.find("#cluster > .card")));
    assertThat(browser.focused()).isEqualTo(note);
    assertThat(note.getDomProperty("value")).isEqualTo("typed meanwhile");
  }
}
