package nearjoin.join.signatures;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import nearjoin.faults.Folders;
import nearjoin.join.OpenRuns;
import nearjoin.join.signatures.messages.SignatureRoutes;
import nearjoin.net.transport.MemoryNetwork;
import nearjoin.records.store.RecordStore;
import nearjoin.simulation.InMemoryIfRoomy;
import nearjoin.simulation.QuietLogs;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Office c begins a new lineage while its published pairs cannot be verified again. */
class AfreshInterimTest {
  private static final List<String> OFFICES = List.of("a", "b", "c", "d", "e");
  private static final List<String> DEED = Registry.words("deed", 60);
  private static final List<String> LEASE = Registry.words("lease", 60);
  private static final List<String> NOTICE = Registry.words("notice", 60);

  enum Obstacle {
    PARTNER_DOWN,
    PARTNER_LEFT_AFTER_ITS_CUTOFF,
    PARTNER_IS_AFRESH_TOO_AND_LEFT,
    OWNER_DOWN
  }

  @TempDir(factory = InMemoryIfRoomy.class)
  Path folder;

  @RegisterExtension final QuietLogs logs = new QuietLogs(true);
  private SignatureRig rig;
  private Registry records;

  /** Office a owns the one cell, and e leads. */
  @BeforeEach
  void start() {
    rig = new SignatureRig(folder, OFFICES, 1, 1);
    rig.owners = List.of("a");
    records = rig.registry;
    records.randomDay(100, 500);
    for (int i = 0; i < 150; i++) {
      records.put(OFFICES.get(2 + i % 3), "copy" + i, NOTICE);
    }
    List.of("c", "d", "e").forEach(office -> records.put(office, "x", DEED));
    List.of("c", "d").forEach(office -> records.put(office, "y", LEASE));
  }

  @AfterEach
  void stop() {
    rig.close();
  }

  @ParameterizedTest
  @EnumSource
  void publishedPairsOutlastLostWork(Obstacle obstacle) {
    rig.runExactly();
    // Afresh, it names these records by later writes than the result does.
    List.of("x", "copy0").forEach(id -> records.rewrite("c", id));
    List<String> published = Registry.pairsOf(rig.runExactly().result());
    rig.restart("c", Folders::wipe);
    records.rewrite("c", "y");

    assertThat(interimDespite(obstacle)).containsExactlyInAnyOrderElementsOf(published);
  }

  @Test
  void theyOutlastARestoreOfTheVotersToACutoffThatTheOfficeHasDropped() {
    List<String> published = Registry.pairsOf(rig.runExactly().result());
    Optional<OpenRuns.Base> backup = rig.runs.base();
    for (int write = 0; write < 100; write++) {
      records.put("c", "draft", Registry.words(Registry.word("draft", write), 20));
    }
    rig.runExactly();
    rig.runExactly();
    RecordStore store = rig.stores.get("c");
    assertThat(store.retainFrom(store.position())).isTrue();

    rig.stopAttempt();
    rig.runs.rollBackTo(backup);

    assertThat(interimDespite(Obstacle.PARTNER_DOWN))
        .containsExactlyInAnyOrderElementsOf(published);
  }

  @ParameterizedTest
  @EnumSource
  void theyOutlastTheLossOfLaterWrites(Obstacle obstacle) {
    rig.runExactly();
    records.rewrite("c", "x");
    List<String> published = Registry.pairsOf(rig.runExactly().result());
    int surviving = records.writes("c");
    records.put("c", "lost", DEED);
    rig.acceptLoss("c", surviving);

    assertThat(interimDespite(obstacle)).containsExactlyInAnyOrderElementsOf(published);
  }

  @ParameterizedTest
  @EnumSource
  void aLostRecordLeavesNoPairToTheWriteThatTakesItsNumber(Obstacle obstacle) {
    List<String> published = Registry.pairsOf(rig.runExactly().result());
    rig.acceptLoss("c", records.writes("c") - 1);
    records.put("c", "y", Registry.words("other", 60));

    assertThat(interimDespite(obstacle))
        .containsExactlyInAnyOrderElementsOf(
            published.stream().filter(pair -> !pair.equals("c y, d y: 60/60")).toList());
  }

  @Test
  void aCorrectedRecordIsPairedAsOfTheNewestRunThatBothOfficesReached() {
    rig.runExactly();
    rig.restart("c", Folders::wipe);
    records.put("c", "x", DEED.subList(1, 60));
    records.put("c", "one more", NOTICE);

    assertThat(interimDespite(Obstacle.PARTNER_DOWN))
        .contains("c x, d x: 60/60", "c x, e x: 59/60", "c one more, e copy2: 60/60")
        .doesNotContain("c x, e x: 60/60");
  }

  @Test
  void anOfficeThatCannotSayWhatItKeptStaysAsOfTheBase() {
    long base = rig.runExactly().run().number();
    rig.restart("c", Folders::wipe);
    records.delete("c", "y");
    rig.stop("d");
    rig.network.intercept(
        (_, _, route) ->
            route.equals(SignatureRoutes.SUCCESSORS)
                ? MemoryNetwork.Verdict.LOSE_REQUEST
                : MemoryNetwork.Verdict.DELIVER);

    MemoryRuns.Offered offered = rig.awaitInterim(rig.begin(true), "c", "d");

    assertThat(offered.interim().behind()).containsEntry("c", base);
    assertThat(Registry.pairsOf(offered.result())).contains("c x, e x: 60/60", "c y, d y: 60/60");
    rig.requireSound(offered);
  }

  /** Also checks the complete run that follows. */
  private List<String> interimDespite(Obstacle obstacle) {
    String away = obstacle == Obstacle.OWNER_DOWN ? "a" : "d";
    if (obstacle == Obstacle.PARTNER_IS_AFRESH_TOO_AND_LEFT) {
      rig.restart("d", Folders::wipe);
      records.rewrite("d", "x");
    }
    switch (obstacle) {
      case PARTNER_DOWN, OWNER_DOWN -> rig.stop(away);
      case PARTNER_LEFT_AFTER_ITS_CUTOFF, PARTNER_IS_AFRESH_TOO_AND_LEFT ->
          rig.network.cut("a", "d");
    }
    long run = rig.begin(true);
    MemoryRuns.Offered offered = rig.awaitInterim(run, away);
    rig.requireSound(offered);
    rig.network.heal();
    List.copyOf(rig.away).forEach(rig::start);
    rig.awaitComplete(run);
    return Registry.pairsOf(offered.result());
  }
}
