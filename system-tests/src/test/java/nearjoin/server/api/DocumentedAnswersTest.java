package nearjoin.server.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The OpenAPI document has every field that the auditors' calls answer with. */
class DocumentedAnswersTest {
  private static final String PAIR = "office_a=a&id_a=d1&office_b=b&id_b=d2";
  private static final List<String> READS =
      List.of(
          "summary?",
          "clusters?members=2&",
          "clusters/1?",
          "partners?office=a&id=d1&",
          "lookup?id=d1&",
          "comparison?" + PAIR + "&",
          "verdicts?" + PAIR + "&",
          "findings?");

  private JsonNode document;

  @Test
  void itHasJsonLinesAndTheFieldsThatABodyNeeds() throws Exception {
    document = new YAMLMapper().readTree(Api.class.getResourceAsStream("openapi.yaml"));
    JsonNode paths = document.path("paths");

    assertThat(paths.findParents("text/csv"))
        .isNotEmpty()
        .allMatch(it -> it.has("application/jsonl"));
    // Generated clients would encode or parse the lines as one value.
    assertThat(paths.findValues("application/jsonl"))
        .allMatch(it -> it.at("/schema/type").asText().equals("string") && it.has("x-itemSchema"));
    assertThat(paths.findValues("requestBody")).noneMatch(it -> it.toString().contains("jsonl"));
    Map.of(
            "digests",
            "ids",
            "differences",
            "digests",
            "loads",
            "digest",
            "sources/{source}",
            "replaces",
            "sources/{source}/log",
            "bytes")
        .forEach(
            (call, field) ->
                assertThat(
                        paths
                            .path("/v1/offices/{office}/" + call)
                            .findPath("requestBody")
                            .findPath("schema")
                            .path("required"))
                    .as(call)
                    .extracting(JsonNode::asText)
                    .contains(field));
  }

  @Test
  void ofACompleteRunAndOfAnInterimResult(@TempDir Path folder) throws Exception {
    try (InputStream in = Api.class.getResourceAsStream("openapi.yaml");
        AuditedCluster cluster = new AuditedCluster(folder)) {
      document = new YAMLMapper().readTree(in);
      cluster.runUnder("[{'name': 'all', 'except': {'kind': ['parcel']}}]");
      check(cluster, "PUT verdicts?run=2&" + PAIR, "{'finding': 'duplicate'}");
      check(cluster, "GET runs/latest", "");
      check(cluster, "GET progress", "");
      check(cluster, "POST search", "{'words': 'Mill'}");
      check(cluster, "PUT links?" + PAIR, "{}");
      for (String read : List.of("entities", "changes?run=1", "links")) {
        check(cluster, "GET " + read, "");
      }
      for (String read : READS) {
        check(cluster, "GET " + read + "run=2", "");
      }

      cluster.awaitInterimWithout("d", 4);
      check(cluster, "GET interim", "");
      String interim = cluster.get("interim").at("/interim/id").asText();
      for (String read : READS) {
        check(cluster, "GET " + read + "interim=" + interim, "");
      }
    }
  }

  private void check(AuditedCluster cluster, String call, String body) throws Exception {
    String[] parts = call.split("[ ?]", -1);
    JsonNode schema =
        document
            .path("paths")
            .path("/v1/" + parts[1].replace("/1", "/{cluster}"))
            .path(parts[0].toLowerCase(Locale.ROOT))
            .at("/responses/200/content/application~1json/schema");
    assertThat(undocumented(cluster.call(cluster.secret, call, body), List.of(schema)))
        .as(call)
        .isEmpty();
  }

  private Stream<String> undocumented(JsonNode value, List<JsonNode> schemas) {
    return value.isArray()
        ? value.valueStream().flatMap(item -> undocumented(item, within(schemas, "/items")))
        : value.propertyStream().flatMap(field -> undocumented(field, schemas));
  }

  private Stream<String> undocumented(Map.Entry<String, JsonNode> field, List<JsonNode> schemas) {
    List<JsonNode> named = within(schemas, "/properties/" + field.getKey());
    List<JsonNode> own = named.isEmpty() ? within(schemas, "/additionalProperties") : named;
    return own.isEmpty()
        ? Stream.of(field.getKey())
        : undocumented(field.getValue(), own).map(inner -> field.getKey() + "." + inner);
  }

  private List<JsonNode> within(List<JsonNode> schemas, String pointer) {
    return schemas.stream()
        .flatMap(this::partsOf)
        .map(part -> part.at(pointer))
        .filter(found -> !found.isMissingNode())
        .toList();
  }

  private Stream<JsonNode> partsOf(JsonNode schema) {
    return schema.has("$ref")
        ? partsOf(document.at(schema.get("$ref").asText().substring(1)))
        : Stream.concat(
            Stream.of(schema), schema.path("allOf").valueStream().flatMap(this::partsOf));
  }
}
