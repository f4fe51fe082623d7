package nearjoin.server.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import nearjoin.cluster.log.RunLog;
import nearjoin.common.json.Json;
import nearjoin.server.node.SideBySide;
import nearjoin.server.node.TestCluster;
import nearjoin.verdicts.StoredWords;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Random verdicts under rules whose clusters overlap, over nights of edits and changes of rules.
 * Every reader must tell the same of two records. Takes {@code -Dverdict.seeds} and {@code
 * -Dfirst.seed}.
 */
@SideBySide
class SeveralRulesModelTest {
  private static final List<String> OFFICES = List.of("a", "b", "c", "d");
  private static final List<String> RULES = List.of("x", "y", "z");
  private static final List<String> FINDINGS =
      List.of("duplicate", "duplicate", "distinct", "unsure");
  private static final int RECORDS = 12;

  /** By {@code office/id}, the value that each rule needs to agree. */
  private final Map<String, List<Integer>> records = new TreeMap<>();

  private final List<String> story = new ArrayList<>();
  private List<String> rules = RULES;
  private AuditedCluster cluster;
  private Random random;
  private long run;

  static LongStream seeds() {
    return VerdictModelTest.seeds();
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void allReadersAgree(long seed, @TempDir Path folder) throws Exception {
    random = new Random(seed);
    try (AuditedCluster started = new AuditedCluster(folder, false)) {
      cluster = started;
      for (int record = 0; record < RECORDS; record++) {
        put(record);
      }
      for (int night = 0; night < 8; night++) {
        completeRun();
        checkEntities(check());
        for (int left = 4; left > 0; left--) {
          judgeOne();
          var _ = check();
        }
        change();
      }
    } catch (AssertionError e) {
      throw new AssertionError("Seed " + seed + ", after:\n" + String.join("\n", story), e);
    }
  }

  private void change() throws Exception {
    for (int left = random.nextInt(3); left > 0; left--) {
      put(random.nextInt(RECORDS));
    }
    if (random.nextInt(3) == 0) {
      String absent = pick(RULES);
      rules =
          random.nextBoolean() ? RULES : RULES.stream().filter(it -> !it.equals(absent)).toList();
    }
  }

  private void judgeOne() throws Exception {
    JsonNode row = pick(cluster.get("clusters?limit=100").path("items").valueStream().toList());
    String subject =
        random.nextInt(3) > 0 ? "cluster=" + row.path("cluster") : query(pick(pairs()));
    String finding = pick(FINDINGS);
    String call =
        switch (random.nextInt(8)) {
          case 0 -> "DELETE verdicts?" + subject;
          case 1 -> "POST verdicts?max_size=3&rule=" + pick(rules);
          default -> "PUT verdicts?" + subject;
        };
    Map<List<String>, String> before = verdicts();
    HttpResponse<String> answer =
        cluster.send(cluster.secret, call + "&run=" + run, "{'finding':'" + finding + "'}");
    story.add(
        "%s %s: %d, of %s".formatted(call, finding, answer.statusCode(), row.path("offices")));
    assertThat(answer.statusCode()).isIn(200, 409);
    if (call.startsWith("POST") || answer.statusCode() == 409) {
      before.values().removeIf(it -> !it.equals("distinct"));
      assertThat(verdicts()).as("nobody has looked at these").containsAllEntriesOf(before);
    }
  }

  /** Returns each pair's verdict. */
  private Map<List<String>, String> check() throws Exception {
    Map<List<String>, String> verdicts = verdicts();
    Set<String> confirmed = recordsWith(verdicts, "duplicate");
    JsonNode findings = cluster.get("findings?limit=100").path("items");
    assertThat(findings.valueStream().map(it -> name(it, "")))
        .containsExactlyInAnyOrderElementsOf(confirmed);
    findings.forEach(
        it ->
            assertThat(verdicts)
                .containsEntry(sorted(name(it, ""), name(it, "other_")), "duplicate"));

    Set<String> waiting = recordsWith(verdicts, "");
    waiting.addAll(recordsWith(verdicts, "unsure"));
    waiting.removeAll(confirmed);
    JsonNode progress = cluster.get("progress");
    assertThat(sum(progress, "confirmed")).isEqualTo(confirmed.size());
    assertThat(sum(progress, "open")).isLessThanOrEqualTo(waiting.size());
    for (JsonNode row : cluster.get("clusters?verdict=none&limit=100&members=50").path("items")) {
      List<String> members = row.path("members").valueStream().map(it -> name(it, "")).toList();
      assertThat(verdicts.entrySet())
          .as("%s has a pair to judge", members)
          .anyMatch(it -> it.getValue().isEmpty() && members.containsAll(it.getKey()));
    }

    for (JsonNode fixed : cluster.get("findings?state=fixed&limit=100").path("items")) {
      assertThat(verdicts).doesNotContainKey(sorted(name(fixed, ""), name(fixed, "other_")));
    }
    return verdicts;
  }

  private void checkEntities(Map<List<String>, String> verdicts) throws Exception {
    Map<String, Set<String>> expected = new HashMap<>();
    verdicts.forEach(
        (pair, verdict) -> {
          if (!verdict.equals("distinct")) {
            Set<String> group = new TreeSet<>(pair);
            pair.forEach(it -> group.addAll(expected.getOrDefault(it, Set.of())));
            group.forEach(it -> expected.put(it, group));
          }
        });
    Map<String, Set<String>> found = new HashMap<>();
    for (JsonNode row : export("entities")) {
      found.computeIfAbsent(row.path("entity").asText(), _ -> new TreeSet<>()).add(name(row, ""));
    }
    assertThat(found.values()).containsExactlyInAnyOrderElementsOf(Set.copyOf(expected.values()));
  }

  /** A cluster in conflict is pending, while a rule that has the distinct one shows that. */
  private Map<List<String>, String> verdicts() throws Exception {
    Map<List<String>, Set<String>> byPair = new HashMap<>();
    for (JsonNode row : export("worklist")) {
      List<String> pair =
          sorted(
              row.path("office_a").asText() + "/" + row.path("id_a").asText(),
              row.path("office_b").asText() + "/" + row.path("id_b").asText());
      byPair.computeIfAbsent(pair, _ -> new TreeSet<>()).add(row.path("verdict").asText());
    }
    assertThat(byPair.keySet()).containsExactlyInAnyOrderElementsOf(pairs());
    Map<List<String>, String> verdicts = new HashMap<>();
    byPair.forEach(
        (pair, said) -> {
          if (said.size() > 1) {
            said.remove("conflict");
          }
          assertThat(said).as("%s", pair).hasSize(1).doesNotContain("pending");
          verdicts.put(pair, said.iterator().next());
        });
    return verdicts;
  }

  private List<JsonNode> export(String content) throws Exception {
    HttpResponse<String> file = cluster.export("format=jsonl&content=" + content);
    assertThat(file.statusCode()).as(file.body()).isEqualTo(200);
    return Json.MAPPER.readerFor(JsonNode.class).<JsonNode>readValues(file.body()).readAll();
  }

  private List<List<String>> pairs() {
    List<List<String>> pairs = new ArrayList<>();
    records.forEach(
        (a, own) ->
            records.forEach(
                (b, other) -> {
                  if (a.charAt(0) < b.charAt(0)
                      && rules.stream()
                          .map(RULES::indexOf)
                          .anyMatch(at -> own.get(at).equals(other.get(at)))) {
                    pairs.add(List.of(a, b));
                  }
                }));
    return pairs;
  }

  private void completeRun() throws Exception {
    cluster.runUnder(
        rules.stream()
            .map("{'name':'%1$s','same':['%1$s'],'fields':['name']}"::formatted)
            .collect(Collectors.joining(",", "[", "]")));
    run = cluster.get("summary").path("run").asLong();
    story.add("run " + run + " under " + rules);
    RunLog log = StoredWords.logOf(cluster.nodes.control("a").verdicts());
    TestCluster.await(
        "the verdicts are carried",
        () ->
            log.read(
                it ->
                    it.verdictLog().head().serial() == 0
                        || it.verdictLog().head().carriedRun() == run));
  }

  /** Records mostly agree with two or three others, and not with the same under each rule. */
  private void put(int record) throws InterruptedException {
    String name = OFFICES.get(record % OFFICES.size()) + "/r" + record;
    List<Integer> values = RULES.stream().map(_ -> (record + random.nextInt(3)) / 3).toList();
    story.add("put " + name + " " + values);
    records.put(name, values);
    ObjectNode json = Json.object().put("id", "r" + record).put("name", "Ada Roe");
    RULES.forEach(it -> json.put(it, "value" + values.get(RULES.indexOf(it))));
    cluster.put(name.substring(0, 1), Json.bytes(json));
  }

  private <T> T pick(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }

  private static Set<String> recordsWith(Map<List<String>, String> verdicts, String finding) {
    return verdicts.entrySet().stream()
        .filter(it -> it.getValue().equals(finding))
        .flatMap(it -> it.getKey().stream())
        .collect(Collectors.toCollection(HashSet::new));
  }

  private static int sum(JsonNode progress, String count) {
    return progress.findValues(count).stream().mapToInt(JsonNode::asInt).sum();
  }

  private static String query(List<String> pair) {
    String[] a = pair.getFirst().split("/", 2);
    String[] b = pair.getLast().split("/", 2);
    return "office_a=%s&id_a=%s&office_b=%s&id_b=%s".formatted(a[0], a[1], b[0], b[1]);
  }

  private static List<String> sorted(String one, String other) {
    return Stream.of(one, other).sorted().toList();
  }

  private static String name(JsonNode row, String prefix) {
    return row.path(prefix + "office").asText() + "/" + row.path(prefix + "id").asText();
  }
}
