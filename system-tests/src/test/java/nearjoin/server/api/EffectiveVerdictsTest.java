package nearjoin.server.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import nearjoin.cluster.log.RunLog;
import nearjoin.common.json.Json;
import nearjoin.server.api.VerdictModel.Night;
import nearjoin.server.api.VerdictModel.Text;
import nearjoin.server.api.VerdictModel.Word;
import nearjoin.server.node.SideBySide;
import nearjoin.server.node.TestCluster;
import nearjoin.verdicts.StoredWords;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Holds every reader of a pair's verdict to the {@link VerdictModel}, while clusters grow, shrink
 * and are judged again. Takes {@code -Dverdict.seeds} and {@code -Dfirst.seed}.
 */
@SideBySide
class EffectiveVerdictsTest {
  private static final int NIGHTS = 12;
  private static final int DEEDS = 8;
  private static final int COPIES = 5;
  private static final List<String> FINDINGS = List.of("duplicate", "distinct", "unsure");

  private final VerdictModel model = new VerdictModel();
  private final Map<String, Text> texts = new TreeMap<>();
  private AuditedCluster cluster;
  private Random random;
  private Night night;
  private int notes;

  @ParameterizedTest
  @MethodSource("nearjoin.server.api.VerdictModelTest#seeds")
  void everyReaderGivesAPairTheModelsVerdict(long seed, @TempDir Path folder) throws Exception {
    random = new Random(seed);
    try (AuditedCluster started = new AuditedCluster(folder, false)) {
      cluster = started;
      List.of("a/d1", "b/d2", "d/007").forEach(this::delete);
      for (int deed = 0; deed < DEEDS; deed++) {
        for (int copy = 0; copy < 3; copy++) {
          change(deed, copy);
        }
      }
      for (int left = NIGHTS; left > 0; left--) {
        night = new Night(Map.copyOf(texts), false, 80, cluster.nodes.completeRun("a").run());
        RunLog log = StoredWords.logOf(cluster.nodes.control("a").verdicts());
        TestCluster.await(
            "the verdicts are carried",
            () ->
                log.read(
                    it ->
                        it.verdictLog().head().serial() == 0
                            || it.verdictLog().head().carriedRun() == night.run()));
        checkEntities();
        checkPairs();
        judge();
        checkPairs();
        TestCluster.await(
            "the digests are stored",
            () -> StoredWords.areAllRecorded(cluster.nodes.control("a").verdicts()));
        for (int deed = 0; deed < DEEDS; deed++) {
          change(deed, random.ints(2, 0, COPIES).max().orElseThrow());
        }
      }
    }
  }

  private void judge() throws Exception {
    for (JsonNode row : cluster.get("clusters?limit=100&members=50").path("items")) {
      Set<String> whole = names(row.path("members"));
      String address = "?run=" + night.run() + "&cluster=" + row.path("cluster");
      String first = pick(List.copyOf(whole));
      String second = pick(night.partners(first));
      switch (random.nextInt(8)) {
        case 0, 1, 2, 3 -> give(whole, address);
        case 4 -> give(Set.of(first, second), address(first, second));
        case 5 ->
            assertThat(
                    call("PUT assignments" + address, "{'assignee':'ada'}")
                        .path("assignee")
                        .asText())
                .isEqualTo("ada");
        default -> {}
      }
    }
    if (random.nextInt(3) == 0) {
      String finding = pick(FINDINGS);
      List<Set<String>> open =
          night.clusters().stream()
              .filter(
                  it ->
                      model.finding(it, night).isEmpty()
                          && !model.hasAPairAgainst(it, finding, night))
              .toList();
      assertThat(
              call("POST verdicts?run=" + night.run(), "{'finding':'" + finding + "'}")
                  .path("saved")
                  .asInt())
          .isEqualTo(open.size());
      open.forEach(it -> model.say(it, night, finding, ""));
    }
  }

  private void give(Set<String> subject, String address) throws Exception {
    String finding = pick(FINDINGS);
    // Without a note, it often repeats the standing verdict.
    String note = random.nextBoolean() ? "" : "note" + notes++;
    call("PUT verdicts" + address, "{'finding':'%s','note':'%s'}".formatted(finding, note));
    model.say(subject, night, finding, note);
  }

  private void checkPairs() throws Exception {
    List<JsonNode> worklist = export("worklist");
    assertThat(worklist.stream().map(it -> Set.of(name(it, "_a"), name(it, "_b"))))
        .containsExactlyInAnyOrderElementsOf(night.pairsAmong(night.texts().keySet()).toList());
    checkLists();
    for (JsonNode row : worklist) {
      String a = name(row, "_a");
      String b = name(row, "_b");
      List<String> shown = new ArrayList<>(List.of(row.path("verdict").asText()));
      if (random.nextInt(4) == 0) {
        shown.add(findingOf(cluster.get("verdicts" + address(a, b))));
        shown.add(findingOf(cluster.get("comparison" + address(a, b))));
        shown.add(
            findingOf(
                cluster
                    .get("partners?office=%s&id=%s".formatted(a.charAt(0), a.substring(2)))
                    .path("items")
                    .valueStream()
                    .filter(it -> name(it.path("record"), "").equals(b))
                    .findAny()
                    .orElseThrow()));
      }
      assertThat(shown).as("%s and %s in run %d", a, b, night.run()).containsOnly(finding(a, b));
    }
    assertThat(export("findings").stream().map(it -> name(it, "")))
        .containsExactlyInAnyOrderElementsOf(model.confirmed(night).keySet());
    assertThat(
            export("verdicts").stream()
                .filter(
                    it -> it.path("records").asInt() > 2 && !it.path("finding").asText().isEmpty())
                .map(
                    it ->
                        it.path("subject").asText()
                            + it.path("finding").asText()
                            + it.path("note").asText()))
        .containsExactlyInAnyOrderElementsOf(
            night.clusters().stream()
                .flatMap(
                    whole ->
                        model.onClusters(whole, night).stream()
                            .map(
                                it ->
                                    (it.texts().size() == whole.size() ? "cluster" : "part")
                                        + it.finding()
                                        + it.note()))
                .toList());
  }

  /** The filters by verdict, the line of each history that holds, and the former findings. */
  private void checkLists() throws Exception {
    for (String finding : List.of("", "duplicate", "distinct", "unsure")) {
      JsonNode rows =
          cluster
              .get(
                  "clusters?limit=100&members=50&verdict=" + (finding.isEmpty() ? "none" : finding))
              .path("items");
      assertThat(rows.valueStream().map(it -> names(it.path("members"))))
          .containsExactlyInAnyOrderElementsOf(
              night.clusters().stream()
                  .filter(it -> model.finding(it, night).equals(finding))
                  .toList());
      for (JsonNode row : rows) {
        assertThat(
                cluster
                    .get("verdicts?run=" + night.run() + "&cluster=" + row.path("cluster"))
                    .path("history")
                    .valueStream()
                    .filter(it -> it.path("holds").asBoolean())
                    .map(it -> it.at("/verdict/finding").asText(""))
                    .collect(Collectors.joining()))
            .isEqualTo(finding);
      }
    }
    for (JsonNode row : export("findings&state=reopened")) {
      String other = row.path("other_office").asText() + "/" + row.path("other_id").asText();
      assertThat(night.partners(name(row, ""))).contains(other);
      assertThat(finding(name(row, ""), other)).as("%s", row).isNotIn("duplicate", "distinct");
    }
    assertThat(export("findings&state=fixed"))
        .noneMatch(it -> model.confirmed(night).containsKey(name(it, "")));
  }

  private void checkEntities() throws Exception {
    Map<Set<String>, Boolean> expected = new HashMap<>();
    for (String name : texts.keySet()) {
      List<String> group = new ArrayList<>(List.of(name));
      for (int at = 0; at < group.size(); at++) {
        String from = group.get(at);
        night.partners(from).stream()
            .filter(it -> !group.contains(it) && !isDistinct(from, it))
            .forEach(group::add);
      }
      if (group.size() > 1) {
        expected.put(
            Set.copyOf(group),
            group.stream()
                .anyMatch(
                    a ->
                        night.partners(a).stream()
                            .anyMatch(b -> group.contains(b) && isDistinct(a, b))));
      }
    }
    Map<Set<String>, Boolean> found = new HashMap<>();
    cluster
        .get("entities?limit=100")
        .path("items")
        .forEach(it -> found.put(names(it.path("records")), it.path("conflict").asBoolean()));
    assertThat(found).as("run %d", night.run()).isEqualTo(expected);
  }

  private boolean isDistinct(String a, String b) {
    return finding(a, b).equals("distinct");
  }

  private String finding(String a, String b) {
    return model.effective(a, b, night).map(Word::finding).orElse("");
  }

  private void change(int deed, int copy) throws InterruptedException {
    String name = "%c/%d-%d".formatted('a' + copy % 4, deed, copy);
    Text old = texts.get(name);
    if (old != null && random.nextInt(3) > 0) {
      delete(name);
      return;
    }
    // In every other deed, the first two copies are mostly no pair.
    int usual = deed % 2 == 1 && copy < 2 ? 2 + copy : 0;
    Text text = new Text(deed, old == null || old.variant() != usual ? usual : 1, 0);
    texts.put(name, text);
    cluster.put(
        name.substring(0, 1), name.substring(2), "copy", String.join(" ", text.tokens(false)));
  }

  private void delete(String name) {
    texts.remove(name);
    cluster.delete(name.substring(0, 1), name.substring(2));
  }

  private List<JsonNode> export(String content) throws Exception {
    List<JsonNode> rows = new ArrayList<>();
    for (String line : cluster.export("format=jsonl&content=" + content).body().lines().toList()) {
      rows.add(Json.MAPPER.readTree(line));
    }
    return rows;
  }

  private JsonNode call(String call, String body) throws Exception {
    return cluster.call(cluster.secret, call, body);
  }

  private String address(String a, String b) {
    return "?run=%d&office_a=%s&id_a=%s&office_b=%s&id_b=%s"
        .formatted(night.run(), a.charAt(0), a.substring(2), b.charAt(0), b.substring(2));
  }

  private <T> T pick(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }

  private static String findingOf(JsonNode pair) {
    return pair.at("/verdict/finding").asText() + pair.at("/inherited/verdict/finding").asText();
  }

  private static Set<String> names(JsonNode records) {
    return records
        .valueStream()
        .map(it -> name(it, ""))
        .collect(Collectors.toCollection(TreeSet::new));
  }

  private static String name(JsonNode row, String suffix) {
    return row.path("office" + suffix).asText() + "/" + row.path("id" + suffix).asText();
  }
}
