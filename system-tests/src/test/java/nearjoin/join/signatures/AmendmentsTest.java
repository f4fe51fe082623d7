package nearjoin.join.signatures;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import nearjoin.join.signatures.leader.ForcedAmendments;
import nearjoin.join.signatures.messages.AmendedRequest;
import nearjoin.join.signatures.messages.SignatureRoutes;
import nearjoin.net.transport.ForwardingTransport;
import nearjoin.net.transport.MemoryNetwork.Verdict;
import nearjoin.net.transport.Route;
import nearjoin.net.transport.Transport;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Amendments of the plan, case by case. {@link OverlappingRunsTest} has them under faults. */
class AmendmentsTest {
  private static final List<String> OFFICES = List.of("a", "b", "c");
  private static final List<String> FORM = Registry.words("form", 6);
  private static final List<String> CLAUSE = Registry.words("clause", 30);

  private SignatureRig rig;
  private int records;
  private long firstRunBytes;

  /** Office b has two records with the clause, of which one has a copy at c. */
  @BeforeEach
  void publishAFirstRun(@TempDir Path folder) {
    rig = new SignatureRig(folder, OFFICES, 1, 1);
    OFFICES.forEach(office -> add(office, 600, List.of()));
    rig.registry.put("b", "alone", deed("alone", CLAUSE));
    rig.registry.put("b", "copied", deed("copied", CLAUSE));
    rig.registry.put("c", "copied", deed("copied", CLAUSE));
    rig.runExactly();
    firstRunBytes = rig.bytes("signatures");
  }

  @AfterEach
  void stop() {
    rig.close();
  }

  @Test
  void aNewClauseIsMovedBeforeItsRecordsAreSignedAndRareWordsStay() {
    rig.bePatient();
    for (String office : OFFICES) {
      add(office, 20, CLAUSE);
      add(office, 4, Registry.words("family", 5));
      add(office, 20, List.of());
    }
    rig.registry.put("a", "alone", deed("alone", CLAUSE));

    MemoryRuns.Published night = rig.runExactly();

    assertThat(night.notes())
        .containsEntry("words_moved", "30")
        .containsEntry("mode", "changes only");
    assertThat(Integer.parseInt(night.notes().get("signatures")))
        .as("one for each record, and another for the three old ones with the clause")
        .isEqualTo(records + 4 + 3);
    assertThat(Registry.pairsOf(night.result())).hasSize(2);
  }

  @Test
  void aClauseThatWasMissedOneNightIsMovedOnTheNext() {
    rig.bePatient();
    OFFICES.forEach(office -> add(office, 10, CLAUSE));
    assertThat(rig.runExactly().notes()).doesNotContainKey("words_moved");
    OFFICES.forEach(office -> add(office, 30, CLAUSE));

    assertThat(rig.runExactly().notes()).containsEntry("words_moved", "30");
  }

  @Test
  void wordsThatAreNewToOneOfficeAndEverywhereInAnotherStay() {
    rig.bePatient();
    rig.add("d");
    add("d", 600, CLAUSE);
    rig.runExactly();
    add("a", 66, CLAUSE);

    assertThat(rig.runExactly().notes()).doesNotContainKey("words_moved");
  }

  @Test
  void anOfficeThatStaysOnTheOldOrderIsNamedAndNoRunIsComplete() {
    rig.transports =
        real ->
            new ForwardingTransport() {
              @Override
              public Transport inner() {
                return real;
              }

              @Override
              public byte[] call(String peer, Route route, byte[] request, Duration patience)
                  throws InterruptedException {
                boolean kept = peer.equals("b") && route.equals(SignatureRoutes.PREPARE);
                byte[] sent = kept ? AmendedRequest.decode(request).request().encode() : request;
                return real.call(peer, route, sent, patience);
              }
            };
    rig.restart(rig.leader(), _ -> {});
    rig.registry.put("a", "alone", deed("alone", CLAUSE));

    long run = beginAmended(CLAUSE);

    rig.requireSound(rig.awaitInterim(run, "b"));
    rig.await(
        "the reason",
        () -> rig.runs.standing.awaited().getOrDefault("b", "").contains("another order"));
    assertThat(rig.runs.published).hasSize(1);
    rig.transports = real -> real;
    rig.restart(rig.leader(), _ -> {});
    assertThat(Registry.pairsOf(rig.awaitComplete(run).result())).hasSize(2);
  }

  @Test
  void aPairThatIsVerifiedUnderTwoOrdersHasItsTrueScore() {
    // Only a word that lies within the old signature would be dropped.
    List<String> words = Registry.words("moved", 12);
    words.forEach(word -> rig.registry.put("b", word, deed(word, List.of(word))));
    rig.runExactly();
    rig.network.intercept(
        (_, callee, route) ->
            callee.equals("b") && route.equals(SignatureRoutes.PREPARE)
                ? Verdict.LOSE_REQUEST
                : Verdict.DELIVER);
    words.forEach(word -> rig.registry.put("a", word, deed(word, List.of(word))));

    long run = beginAmended(words);
    rig.requireSound(rig.awaitInterim(run, "b"));
    rig.network.intercept((_, _, _) -> Verdict.DELIVER);

    assertThat(Registry.pairsOf(rig.awaitComplete(run).result()))
        .containsAll(words.stream().map(it -> "a %s, b %s: 27/27".formatted(it, it)).toList());
  }

  @Test
  void anOfficeThatWasAwayIsInEachRunUnderThatRunsOrder() {
    List<String> later = Registry.words("later", 30);
    rig.stop("b");
    rig.registry.put("a", "first", deed("first", CLAUSE));
    rig.begin(false);
    rig.registry.put("a", "second", deed("second", later));
    rig.registry.put("a", "alone", deed("alone", CLAUSE));
    beginAmended(CLAUSE);
    rig.registry.put("c", "second", deed("second", later));
    long last = beginAmended(later);
    rig.registry.put("b", "first", deed("first", CLAUSE));
    rig.registry.put("b", "second", deed("second", later));
    rig.registry.rewrite("b", "alone");

    rig.start("b");

    rig.awaitPublished(last);
    rig.runs.published.forEach(rig::requireExact);
    assertThat(rig.runs.published.stream().map(it -> Registry.pairsOf(it.result()).size()))
        .containsExactly(1, 2, 4, 6);
  }

  @Test
  void aDamagedIndexIsBuiltAgainAndNothingIsResent() throws IOException {
    try (Stream<Path> files = Files.walk(rig.work("b"))) {
      List<Path> index =
          files.filter(it -> it.getFileName().toString().startsWith("words-")).toList();
      assertThat(index).hasSize(1);
      Files.write(index.getFirst(), new byte[(int) Files.size(index.getFirst())]);
    }
    rig.registry.put("a", "alone", deed("alone", CLAUSE));

    assertThat(Registry.pairsOf(rig.awaitComplete(beginAmended(CLAUSE)).result())).hasSize(2);
    assertThat(rig.bytes("signatures") - firstRunBytes).isLessThan(firstRunBytes / 20);
  }

  private long beginAmended(List<String> words) {
    return rig.begin(false, () -> ForcedAmendments.move(words, rig.runs));
  }

  private void add(String office, int count, List<String> clause) {
    for (int i = 0; i < count; i++) {
      String id = Registry.word("own", records++);
      rig.registry.put(office, id, deed(id, clause));
    }
  }

  private static List<String> deed(String name, List<String> clause) {
    return Stream.of(FORM, Registry.words(name + "x", 20), clause).flatMap(List::stream).toList();
  }
}
