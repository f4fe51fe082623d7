package nearjoin.server.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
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
import nearjoin.cluster.log.Settings;
import nearjoin.records.tokens.MatchSettings;
import nearjoin.records.tokens.Rule;
import nearjoin.records.tokens.Threshold;
import nearjoin.server.api.VerdictModel.Night;
import nearjoin.server.api.VerdictModel.Text;
import nearjoin.server.node.SideBySide;
import nearjoin.server.node.TestCluster;
import nearjoin.verdicts.StoredWords;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Holds the API to a {@link VerdictModel} over random nights. Takes {@code -Dverdict.seeds} and
 * {@code -Dfirst.seed}.
 */
@SideBySide
class VerdictModelTest {
  private static final int NIGHTS = 14;
  private static final int DEEDS = 7;
  private static final List<String> OFFICES = List.of("a", "b", "c");
  private static final List<String> FINDINGS =
      List.of("duplicate", "duplicate", "distinct", "unsure");

  private final VerdictModel model = new VerdictModel();
  private final Map<String, Text> texts = new TreeMap<>();
  private final Map<String, Text> originals = new TreeMap<>();

  /** The records on which something was said since the last complete run was checked. */
  private final Set<String> judged = new HashSet<>();

  private final List<String> story = new ArrayList<>();
  private AuditedCluster cluster;
  private Random random;
  private boolean withRemark;
  private int percent = 80;
  private int lastChange = Integer.MAX_VALUE;

  /** A result, and how a request names it. */
  private record Shown(String source, Night night) {}

  static LongStream seeds() {
    return LongStream.range(0, Long.getLong("verdict.seeds", 2))
        .map(it -> it + Long.getLong("first.seed", 1));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void verdictsAndFindingsAreTheModels(long seed, @TempDir Path folder) throws Exception {
    random = new Random(seed);
    try (AuditedCluster started = new AuditedCluster(folder, false)) {
      cluster = started;
      fill();
      play();
    } catch (AssertionError e) {
      throw new AssertionError("Seed " + seed + ", after:\n" + String.join("\n", story), e);
    }
  }

  private void play() throws Exception {
    Shown last = completeRun();

    for (int night = 0; night < NIGHTS; night++) {
      judgeSome(last);
      check(last);
      Map<String, List<String>> confirmed = model.confirmed(last.night());
      TestCluster.await(
          "the digests are stored",
          () -> StoredWords.areAllRecorded(cluster.nodes.control("a").verdicts()));

      judged.clear();
      boolean erased = random.nextInt(6) == 0 && eraseOne();
      changeRecords();
      changeSettings();
      if (random.nextInt(7) == 0) {
        judgeAnInterimResult();
      }
      Shown now = completeRun();
      check(now);
      checkFormerFindings(now, confirmed);
      if (!erased && last.night().withRemark() == withRemark && random.nextBoolean()) {
        // An auditor's page is still on the run before.
        judgeSome(last);
        check(last);
        check(now);
      }
      last = now;
    }
  }

  /** The first deed has more copies than a verdict's event names. */
  private void fill() throws Exception {
    List.of("a/d1", "b/d2", "c/d3", "a/" + AuditedCluster.HOSTILE_ID, "d/007")
        .forEach(it -> cluster.delete(office(it), id(it)));
    for (int deed = 0; deed < DEEDS; deed++) {
      for (int copy = 0, copies = deed == 0 ? 19 : 2 + random.nextInt(3); copy < copies; copy++) {
        String name = OFFICES.get(copy % OFFICES.size()) + "/" + deed + "-" + copy;
        originals.put(name, new Text(deed, random.nextInt(4) / 3, 0));
        put(name, originals.get(name));
      }
    }
    apply(List.of());
  }

  private void changeRecords() throws Exception {
    for (int left = random.nextInt(7); left > 0; left--) {
      String name = pick(List.copyOf(originals.keySet()));
      // Half of all records are in the large cluster, which should not change every night.
      name = name.contains("/0-") ? pick(List.copyOf(originals.keySet())) : name;
      Text old = texts.getOrDefault(name, originals.get(name));
      switch (random.nextInt(9)) {
        case 0 -> put(name, old);
        case 1, 2 -> put(name, new Text(old.deed(), old.variant(), 1 - old.remark()));
        case 3 -> put(name, new Text(old.deed(), 1 - old.variant(), old.remark()));
        case 4 -> put(name, new Text(DEEDS + story.size(), 0, 0));
        case 5 -> delete(name);
        case 6 -> {
          String copy = pick(OFFICES) + "/" + old.deed() + "-new" + story.size();
          originals.put(copy, old);
          put(copy, old);
        }
        default -> {
          for (String other : originals.keySet()) {
            if (!originals.get(other).equals(texts.get(other)) && random.nextBoolean()) {
              put(other, originals.get(other));
            }
          }
        }
      }
    }
  }

  private boolean eraseOne() throws Exception {
    String name = pick(List.copyOf(texts.keySet()));
    story.add("erase " + name);
    texts.remove(name);
    originals.remove(name);

    TestCluster.await(
        "the erasure is complete",
        () -> cluster.nodes.control("a").eraser().erase(office(name), id(name), "root").complete());
    return true;
  }

  private void changeSettings() throws Exception {
    List<Rule> rules = cluster.nodes.control("a").settings().match().rules();
    // A change of the last night is often taken back.
    lastChange = lastChange < 2 && random.nextBoolean() ? lastChange : random.nextInt(9);
    switch (lastChange) {
      case 0 -> withRemark = !withRemark;
      case 1 -> percent = percent == 80 ? 95 : 80;
      case 2, 3 -> rules = pick(List.of(List.of(), List.of(rule("one")), List.of(rule("two"))));
      default -> percent = random.nextBoolean() ? 80 : percent;
    }
    apply(rules);
  }

  private void apply(List<Rule> rules) throws Exception {
    MatchSettings match =
        new MatchSettings(
                Threshold.parse("0." + percent), "words", withRemark ? List.of() : List.of("text"))
            .withRules(rules);
    story.add(
        "settings " + percent + " " + match.fields() + rules.stream().map(Rule::name).toList());
    cluster
        .nodes
        .control("a")
        .changeSettings(old -> new Settings(match, null, 2, old.deadlineSeconds()));
  }

  /** Its run is then cancelled, and some records change before the next. */
  private void judgeAnInterimResult() throws Exception {
    cluster.nodes.stop("d");
    long run = cluster.nodes.startRun("a", Duration.ofMinutes(5));
    TestCluster.await(
        "an interim result lacks only d",
        () -> {
          JsonNode interim = cluster.get("interim").path("interim");
          return interim.path("run").asLong() == run
              && interim.path("lacking_offices").size() == 1
              && interim.path("lacking_cells").isEmpty();
        });
    cluster.nodes.control("a").cancelRun(run);
    Shown shown =
        new Shown("interim=" + cluster.get("interim").at("/interim/id").asText(), tonight(run));
    story.add(shown.source());
    check(shown);
    judgeSome(shown);
    check(shown);
    changeRecords();
    cluster.nodes.up();
  }

  private Shown completeRun() throws Exception {
    long run = cluster.nodes.completeRun("a").run();
    Shown shown = new Shown("run=" + run, tonight(run));
    story.add(shown.source());

    return shown;
  }

  private void judgeSome(Shown shown) throws Exception {
    Night night = shown.night();
    for (int left = random.nextInt(6); left > 0 && !night.clusters().isEmpty(); left--) {
      Set<String> whole = pick(night.clusters());
      String first = pick(List.copyOf(whole));
      Set<String> subject =
          random.nextInt(3) > 0 ? whole : new TreeSet<>(Set.of(first, pick(night.partners(first))));
      String finding = pick(FINDINGS);
      String note = "note" + story.size();
      String body = "{'finding':'%s','note':'%s'}".formatted(finding, note);
      // The model knows nothing of pending verdicts, so it writes only where none is.
      check(shown);
      if (random.nextInt(10) == 0) {
        List<Set<String>> open =
            night.clusters().stream()
                .filter(it -> model.finding(it, night).isEmpty())
                .filter(it -> !model.hasAPairAgainst(it, finding, night))
                .toList();
        assertThat(call("POST verdicts?" + shown.source(), body).path("saved").asInt())
            .isEqualTo(open.size());
        open.forEach(it -> say(it, shown, finding, note));
      } else if (random.nextBoolean() || model.finding(subject, night).isEmpty()) {
        call("PUT " + address(subject, shown), body);
        say(subject, shown, finding, note);
      } else {
        call("DELETE " + address(subject, shown), "");
        say(subject, shown, "", "");
      }
    }
  }

  private void say(Set<String> subject, Shown shown, String finding, String note) {
    story.add("%s on %s: %s %s".formatted(shown.source(), subject, finding, note));
    model.say(subject, shown.night(), finding, note);
    judged.addAll(subject);
  }

  /** Whatever is not pending must be right at once, and nothing may stay pending. */
  private void check(Shown shown) throws Exception {
    Night night = shown.night();
    TestCluster.await(
        "nothing is pending",
        () -> {
          Map<Set<String>, JsonNode> states = clusters(shown);
          assertThat(states.keySet()).containsExactlyInAnyOrderElementsOf(night.clusters());
          for (Set<String> pair : model.judgedPairs(night)) {
            states.putIfAbsent(pair, cluster.get(address(pair, shown)));
          }
          boolean settled =
              states.values().stream()
                  .noneMatch(
                      it ->
                          it.path("pending").asBoolean()
                              || it.path("judged_earlier").has("pending"));
          states.values().removeIf(it -> it.path("pending").asBoolean());
          states.forEach(
              (subject, state) ->
                  assertThat(
                          (state.at("/verdict/finding").asText()
                                  + " "
                                  + state.at("/verdict/note").asText())
                              .strip())
                      .as("%s in %s", subject, shown.source())
                      .isEqualTo(model.shown(subject, night)));
          return settled;
        });
    Map<String, List<String>> expected = model.confirmed(night);
    Map<String, String> confirmed = findings("confirmed", shown);
    assertThat(confirmed.keySet()).as(shown.source()).isEqualTo(expected.keySet());
    confirmed.forEach((name, other) -> assertThat(expected.get(name)).contains(other));
    assertThat(cluster.get("clusters?verdict=none&" + shown.source()).path("total").asLong())
        .isEqualTo(
            night.clusters().stream().filter(it -> model.finding(it, night).isEmpty()).count());
  }

  private void checkFormerFindings(Shown shown, Map<String, List<String>> wereConfirmed)
      throws Exception {
    Night now = shown.night();
    Map<String, String> fixed = findings("fixed", shown);
    Map<String, String> unpaired = findings("unpaired", shown);
    Map<String, String> reopened = findings("reopened", shown);
    Set<String> confirmed = model.confirmed(now).keySet();
    assertThat(findings("pending", shown)).isEmpty();
    reopened.forEach((name, other) -> assertThat(now.partners(name)).contains(other));
    assertThat(
            Stream.of(fixed.keySet(), unpaired.keySet(), reopened.keySet(), confirmed)
                .flatMap(Set::stream))
        .doesNotHaveDuplicates();
    assertThat(reopened.keySet())
        .as("a pair that was judged earlier waits for nobody")
        .noneMatch(it -> model.isDecided(it, reopened.get(it), now));
    assertThat(fixed.keySet()).allMatch(it -> model.mayBeFixed(it, now), "may be fixed");
    for (String name : model.withOneConfirmationAndNoOtherWord()) {
      if (now.partners(name).isEmpty()) {
        assertThat(model.isFixedByItsOneWord(name, now) ? fixed : unpaired).containsKey(name);
      }
    }
    wereConfirmed.forEach(
        (name, partners) -> {
          if (judged.contains(name) || confirmed.contains(name)) {
            return;
          } else if (partners.stream().noneMatch(it -> now.match(name, it))) {
            if (now.partners(name).isEmpty()) {
              assertThat(fixed.containsKey(name) || unpaired.containsKey(name)).as(name).isTrue();
            }
            return;
          }
          // An earlier verdict that returns to a pair overrules it as a later one does.
          if (partners.stream()
              .anyMatch(it -> now.match(name, it) && model.effective(name, it, now).isEmpty())) {
            assertThat(fixed).as("%s still matches", name).doesNotContainKey(name);
          }
          if (model.isUntouched(now.cluster(name), now)
              && partners.stream()
                  .anyMatch(
                      it ->
                          now.match(name, it)
                              && model.isUntouched(Set.of(name, it), now)
                              && !model.isDecided(name, it, now))) {
            assertThat(reopened.containsKey(name))
                .as("%s is reopened", name)
                .isEqualTo(!model.isUnsureAgain(name, now));
          }
        });
  }

  private Map<Set<String>, JsonNode> clusters(Shown shown) throws Exception {
    Map<Set<String>, JsonNode> rows = new HashMap<>();
    for (JsonNode row :
        cluster.get("clusters?limit=100&members=50&" + shown.source()).path("items")) {
      rows.put(
          row.path("members").valueStream().map(it -> name(it, "")).collect(Collectors.toSet()),
          row);
    }
    return rows;
  }

  /** Each record, with the one that it duplicates. */
  private Map<String, String> findings(String state, Shown shown) throws Exception {
    return cluster
        .get("findings?limit=100&state=" + state + "&" + shown.source())
        .path("items")
        .valueStream()
        .collect(Collectors.toMap(it -> name(it, ""), it -> name(it, "other_")));
  }

  private String address(Set<String> subject, Shown shown) throws Exception {
    List<String> names = List.copyOf(subject);
    return "verdicts?"
        + shown.source()
        + (names.size() > 2
            ? "&cluster=" + clusters(shown).get(subject).path("cluster")
            : "&office_a=%s&id_a=%s&office_b=%s&id_b=%s"
                .formatted(
                    office(names.getFirst()),
                    id(names.getFirst()),
                    office(names.getLast()),
                    id(names.getLast())));
  }

  private JsonNode call(String call, String body) throws Exception {
    return cluster.call(cluster.secret, call, body);
  }

  /** The words come in another order each time, so that every write makes a new version. */
  private void put(String name, Text text) throws InterruptedException {
    story.add("put " + name + " " + text);
    texts.put(name, text);
    List<String> words = new ArrayList<>(new TreeSet<>(text.tokens(false)));
    Collections.shuffle(words, random);
    String json =
        "{\"id\":\"%s\",\"text\":\"%s\",\"remark\":\"remark%d\"}"
            .formatted(id(name), String.join(" ", words), text.remark());
    cluster.put(office(name), json.getBytes(UTF_8));
  }

  private void delete(String name) {
    story.add("delete " + name);
    texts.remove(name);
    cluster.delete(office(name), id(name));
  }

  private Night tonight(long run) {
    return new Night(Map.copyOf(texts), withRemark, percent, run);
  }

  private <T> T pick(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }

  private static Rule rule(String name) {
    return new Rule(name, Map.of(), Map.of(), null, null, null, null);
  }

  private static String name(JsonNode row, String prefix) {
    return row.path(prefix + "office").asText() + "/" + row.path(prefix + "id").asText();
  }

  private static String office(String name) {
    return name.substring(0, 1);
  }

  private static String id(String name) {
    return name.substring(2);
  }
}
