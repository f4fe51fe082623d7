package nearjoin.server.api.results;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import java.nio.file.Path;
import java.util.List;
import nearjoin.client.ClusterClient;
import nearjoin.client.Target;
import nearjoin.common.json.Json;
import nearjoin.config.NodeConfig;
import nearjoin.lab.local.LocalCluster;
import nearjoin.lab.local.LocalPlan;
import nearjoin.records.tokens.RuleBook;
import nearjoin.server.api.Api;
import nearjoin.server.api.http.ApiServer;
import nearjoin.server.node.Founder;
import nearjoin.server.node.Node;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What generated clients send for fields that were not set changes nothing. */
class UnsetFieldsTest {
  private static final String BLANK_RULE =
      "{'name':'half','threshold':'0.5','where':{},'except':{},'same':[],'none':[],'roles':[],'fields':[],'values':null}";

  @TempDir static Path folder;
  private static Node node;
  private static ApiServer server;
  private static ClusterClient client;
  private JsonNode before;

  @BeforeAll
  static void start() throws Exception {
    LocalCluster cluster = LocalCluster.create(folder, LocalPlan.of(1));
    NodeConfig config = NodeConfig.read(cluster.configFile("office-0000"));
    node = Node.start(config);
    server = Api.serve(node, config);
    Founder.found(node);
    client = ClusterClient.of(folder);
  }

  @AfterAll
  static void stop() {
    client.close();
    server.close();
    node.close();
  }

  @BeforeEach
  void setEverything() throws Exception {
    before =
        change(
            "{'fields':['owner'],'witnesses':0,'keep_runs':7,'nightly':{'time':'02:30','zone':'UTC'}}");
    send("PUT", "rules", "{'rules':[]}");
  }

  @Test
  void inSettings() throws Exception {
    for (String blanks :
        List.of(
            "'nightly':null,'witnesses':null,'threshold':null,'fields':null",
            "'fields':[],'not_told':[],'reset':[],'nightly':{}")) {
      assertThat(change("{'keep_runs':14," + blanks + "}"))
          .isEqualTo(before.<ObjectNode>deepCopy().put("keep_runs", 14));
    }
  }

  @Test
  void aProgramThatMeansToClearByNullIsToldHow() throws Exception {
    for (String body : List.of("{'nightly':null}", "{'witnesses':null}", "{'fields':[]}")) {
      assertThatThrownBy(() -> change(body)).hasMessageContaining("reset");
    }
    assertThat(change("{}")).isEqualTo(before);
  }

  @Test
  void aNullInAListIsRefusedByItsField() {
    assertThatThrownBy(() -> change("{'fields':[null]}"))
        .hasMessageContaining("'fields' has a null");
    assertThatThrownBy(() -> send("PUT", "rules", "{'rules':[{'name':'a','same':[null]}]}"))
        .hasMessageContaining("'rules' has a null");
  }

  @Test
  void aResetClearsJustWhatItNames() throws Exception {
    ObjectNode expected = before.deepCopy();

    assertThat(change("{'reset':['nightly']}")).isEqualTo(expected.putNull("nightly"));
    expected.putNull("witnesses").putArray("fields");
    assertThat(change("{'reset':['witnesses','fields'],'fields':[]}")).isEqualTo(expected);
    for (String body :
        List.of(
            "{'reset':['keep_runs']}",
            "{'reset':'nightly'}",
            "{'reset':['fields'],'fields':['a']}")) {
      assertThatThrownBy(() -> change(body)).hasMessageContaining("reset");
    }
  }

  @Test
  void inARule() throws Exception {
    assertThat(send("PUT", "rules", "{'columns':[],'rules':[" + BLANK_RULE + "]}"))
        .isEqualTo(json("{'rules':[{'name':'half','threshold':'0.5'}]}"));
    assertThatThrownBy(
            () ->
                send(
                    "PUT",
                    "rules",
                    "{'rules':[],'columns':[{'offices':['*'],'roles':{'name':['owner']}}]}"))
        .hasMessageContaining("no 'rules'");
    assertThat(client.runs().rules().rules()).hasSize(1);
  }

  @Test
  void aFilesRuleStillCountsAllFieldsByAnEmptyList() throws Exception {
    RuleBook book = RuleBook.parse(json("[{'name':'all','fields':[]}]"));

    assertThat(client.runs().replaceRules(book).rules().getFirst().fields()).isEmpty();
  }

  /** Clients send a field's default as if it had been set. */
  @Test
  void noBodyWhoseFieldsMeanMoreWhenGivenStatesDefaults() throws Exception {
    JsonNode paths =
        new YAMLMapper().readTree(Api.class.getResource("openapi.yaml").openStream()).path("paths");

    assertThat(List.of("/v1/credentials/{name}", "/v1/credentials/{name}/renewal"))
        .flatMap(path -> paths.get(path).findValues("requestBody"))
        .isNotEmpty()
        .noneMatch(body -> body.findValue("default") != null);
  }

  private static JsonNode change(String body) throws Exception {
    return send("PATCH", "settings", body);
  }

  private static JsonNode send(String method, String path, String body) throws Exception {
    return client.voters().send(method, Target.of(path), json(body));
  }

  private static JsonNode json(String text) throws Exception {
    return Json.MAPPER.readTree(text.replace('\'', '"'));
  }
}
