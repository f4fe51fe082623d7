package nearjoin.server.review;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.nio.file.Path;
import java.util.List;
import nearjoin.common.json.Json;
import nearjoin.config.access.Credential;
import nearjoin.config.access.Role;
import nearjoin.server.api.AuditedCluster;
import nearjoin.server.node.TestCluster;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/** Real nodes with no run yet, a browser for the auditor Ada, and her colleague Bo. */
abstract class PageScenario {
  private static final int FIELDS_OF_A_DEED = 45;

  AuditedCluster cluster;
  Browser browser;
  String colleague;
  Path downloads;

  @BeforeEach
  void start(@TempDir Path folder) throws Exception {
    downloads = folder;
    browser = new Browser(downloads);
    cluster = new AuditedCluster(folder, false);
    colleague = cluster.add(new Credential("bo", Role.AUDITOR, null));
  }

  @AfterEach
  void stop() {
    try (AuditedCluster _ = cluster;
        Browser _ = browser) {}
  }

  /**
   * Files one deed at each office. It is longer than the window, so the form stays in one place.
   */
  void file(String id, String kind, String... offices) throws InterruptedException {
    ObjectNode deed = Json.object().put("id", id).put("kind", kind);
    for (int field = 0; field < FIELDS_OF_A_DEED; field++) {
      deed.put("clause_" + field, "%sx%d %sy%d".formatted(kind, field, id.charAt(0), field));
    }
    for (String office : offices) {
      cluster.put(office, Json.bytes(deed));
    }
  }

  /** Pairs of a and b of the kind {@code sale}, each named by one letter. */
  void filePairs(String ids) throws InterruptedException {
    for (String id : letters(ids)) {
      file(id, "sale", "a", "b");
    }
  }

  static List<String> letters(String text) {
    return text.chars().mapToObj(Character::toString).toList();
  }

  void signInAt(String secret, String address) throws Exception {
    go("credential=" + secret + "&" + address);
    browser.awaitText("#user", cluster.call(secret, "GET me", "").path("name").asText());
  }

  void go(String address) {
    browser.open(cluster.url + "/review#" + address);
  }

  void awaitPair(String one, String other) throws Exception {
    TestCluster.await(
        one + " is beside " + other, () -> browser.texts("thead th").equals(List.of(one, other)));
  }

  void awaitPair(String id) throws Exception {
    awaitPair("a " + id, "b " + id);
  }

  /** The subject of verdicts on the pair of a and b with this id, in the first run. */
  static String pair(String id) {
    return "verdicts?run=1&office_a=a&office_b=b&id_a=%s&id_b=%s".formatted(id, id);
  }

  int numberOf(String id) throws Exception {
    return cluster.get("lookup?id=" + id).at("/items/0/cluster").asInt();
  }

  List<String> history(String subject) throws Exception {
    return cluster.get(subject).path("history").findValuesAsText("finding");
  }

  /** Opens the dialog, and chooses something such as {@code finding:distinct}. */
  void chooseForAll(String action) throws Exception {
    TestCluster.await("no dialog is left", () -> browser.texts("dialog").isEmpty());
    browser.activate("#bulk");
    browser.click("#bulk-action option[value='" + action + "']");
  }

  int total(String filters) throws Exception {
    return cluster.get("clusters?" + filters).path("total").asInt();
  }
}
