package nearjoin.join.postings;

import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;
import nearjoin.faults.Folders;
import nearjoin.join.Join;
import nearjoin.join.postings.messages.Generation;
import nearjoin.join.postings.messages.JoinRoutes;
import nearjoin.join.postings.messages.OfficeChecksums;
import nearjoin.join.postings.messages.Tuning;
import nearjoin.join.postings.order.Layout;
import nearjoin.net.transport.MemoryNetwork;
import nearjoin.records.tokens.MatchSettings;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The join against brute force, where what nodes remember no longer fits the run log. */
@Timeout(60)
class JoinRecoveryTest {
  private static final List<String> OFFICES = List.of("a", "b", "c", "d", "e");

  @TempDir Path folder;
  private JoinRig rig;
  private Sets sets;

  @BeforeEach
  void start() {
    rig =
        new JoinRig(folder, new Tuning(Duration.ofMillis(200), 25, Layout.FULL_HASH_BITS), OFFICES);
    sets = new Sets(rig, 3);
    sets.randomDay(600, 600);
  }

  @AfterEach
  void stop() {
    rig.close();
  }

  /** The night proposes the last copy as a pair, and a rebuilt shard as one of a group. */
  @Test
  void aNewLeaderResumesAfterAShardHasComeOutDifferently() throws InterruptedException {
    List<String> deed = IntStream.range(0, 60).mapToObj(word -> "deed" + word).toList();
    IntStream.range(0, 12).forEach(copy -> sets.put("a", "copy" + copy, deed));
    sets.put("b", "copy", deed);
    runExactly(OneRunJoin::run);
    sets.put("a", "another", deed);
    sets.put("a", "late", List.of("one", "more", "pair"));
    sets.put("b", "late", List.of("one", "more", "pair"));
    runExactly(
        (join, input, control) -> {
          join.run(input, control);
          for (String owner : List.of("b", "c", "d")) {
            rig.loseFiles(owner, "shard-");
          }
          return join.run(input, control);
        });
  }

  @Test
  void anOwnerThatRestartsBeforeTheJudgesFetchItsPairsRepeatsItsShardAlone()
      throws InterruptedException {
    AtomicBoolean restarted = new AtomicBoolean();
    Set<String> repeating = ConcurrentHashMap.newKeySet();
    rig.network.intercept(
        (from, to, route) -> {
          if (route.equals(JoinRoutes.CENSUS) && restarted.get()) {
            repeating.add(from);
          }
          if (route.equals(JoinRoutes.CANDIDATES) && to.equals("b")) {
            synchronized (restarted) {
              if (!restarted.getAndSet(true)) {
                rig.restart("b");
              }
            }
          }
          return MemoryNetwork.Verdict.DELIVER;
        });
    runExactly(OneRunJoin::run);
    assertThat(Integer.parseInt(rig.notes.get("shards"))).isGreaterThan(2);
    assertThat(repeating).containsExactly("b");

    sets.randomDay(40, 600);
    runExactly(OneRunJoin::run);
    assertThat(rig.notes)
        .containsEntry("mode", "changes only")
        .containsEntry("shards_rebuilt", "0");
  }

  @Test
  void anOwnerMayRestartAgainAndAgainWhileItWaitsForAnOffice() throws InterruptedException {
    AtomicBoolean waits = new AtomicBoolean();
    AtomicInteger calls = new AtomicInteger();
    rig.network.intercept(
        (from, to, route) -> {
          if (calls.get() < 10 && route.equals(JoinRoutes.CENSUS) && to.equals("e")) {
            waits.compareAndSet(false, from.equals("b"));
            return MemoryNetwork.Verdict.LOSE_REQUEST;
          }
          // Every other call gives the task again.
          if (waits.get()
              && route.equals(JoinRoutes.TASK)
              && to.equals("b")
              && calls.get() < 10
              && calls.getAndIncrement() % 2 == 0) {
            rig.restart("b");
          }
          return MemoryNetwork.Verdict.DELIVER;
        });
    runExactly(OneRunJoin::run);
    assertThat(calls).hasValue(10);
  }

  @Test
  void aRunNumberThatARolledBackLogUsesAgainSeesTheNewCutoffs() throws InterruptedException {
    runExactly(OneRunJoin::run);
    sets.randomDay(40, 600);
    sets.flush();
    rig.runAndRollBack(MatchSettings.DEFAULT);
    sets.put("a", "late", List.of("one", "more", "pair"));
    sets.put("b", "late", List.of("one", "more", "pair"));
    runExactly(OneRunJoin::run);
  }

  @Test
  void aTokenOrderThatNoNodeHasIsMadeAnew() throws InterruptedException {
    runExactly(OneRunJoin::run);
    rig.keptFiles.clear();
    OFFICES.forEach(office -> rig.loseFiles(office, "token-order"));
    sets.randomDay(40, 600);
    runExactly(OneRunJoin::run);
    assertThat(rig.notes.get("mode")).startsWith("from nothing");
  }

  @Test
  void officesThatLostTheirIndexesCostOneMorePassBetweenThem() throws InterruptedException {
    runExactly(OneRunJoin::run);
    List.of("c", "e").forEach(office -> rig.loseFiles(office, "manifest"));
    AtomicInteger refusals = new AtomicInteger(20);
    rig.network.intercept(
        (_, to, route) ->
            to.equals("e") && route.equals(JoinRoutes.CENSUS) && refusals.getAndDecrement() > 0
                ? MemoryNetwork.Verdict.LOSE_REQUEST
                : MemoryNetwork.Verdict.DELIVER);
    sets.randomDay(40, 600);
    runExactly(
        (join, input, control) -> {
          Join.Outcome outcome = join.run(input, control);
          assertThat(JoinCheckpoint.usable(outcome.checkpoint(), input.settings()).generation())
              .isEqualTo(Generation.of(input.run(), 1, Generation.NONE).number());
          return outcome;
        });
  }

  @Test
  void aNightOnStaleStateStartsFromNothingAndTheNextIsANightAgain() throws Exception {
    makeShardStatesANightOld(OneRunJoin::run);
    sets.put("a", "lonely", List.of("shares", "no", "token"));
    runExactly(
        (join, input, control) -> {
          Join.Outcome first = join.run(input, control);
          Join.Outcome resumed = join.run(input, control);
          assertThat(resumed.notes()).isEqualTo(first.notes());
          return resumed;
        });
    assertThat(rig.notes.get("mode")).startsWith("from nothing").contains("ledger disagrees");

    sets.randomDay(10, 600);
    runExactly(OneRunJoin::run);
    assertThat(rig.notes.get("mode")).isEqualTo("changes only");
  }

  /** Here the offices' answers show the mismatch, long before the ledger is drawn up. */
  @Test
  void theOnlyOwnerGivesUpAStateThatDoesNotFitTheAnswers() throws Exception {
    JoinRig.Leader oneOwner =
        (join, in, control) ->
            join.run(
                new RunInput(
                    in.run(),
                    in.settings(),
                    in.cutoffs(),
                    List.of("a"),
                    in.base(),
                    true,
                    true,
                    true),
                control);
    makeShardStatesANightOld(oneOwner);
    sets.randomDay(40, 600);
    runExactly(oneOwner);
    assertThat(rig.notes.get("shards_rebuilt")).isNotNull().isNotEqualTo("0");
  }

  @Test
  void aSecondUnbalancedPassFailsTheRun() throws InterruptedException {
    runExactly(OneRunJoin::run);
    AtomicInteger statements = new AtomicInteger();
    rig.tamper("c", JoinRoutes.STATEMENT, answer -> miscounted(answer, statements));
    sets.randomDay(40, 600);
    sets.flush();

    assertThatThrownBy(() -> rig.run(MatchSettings.DEFAULT))
        .hasMessageContaining("ledger disagrees");
    assertThat(statements).hasValue(2);
  }

  private static byte[] miscounted(byte[] answer, AtomicInteger calls) {
    calls.incrementAndGet();
    ByteReader in = new ByteReader(answer);
    ByteWriter out = new ByteWriter().raw(in.raw(Long.BYTES + Integer.BYTES));
    OfficeChecksums statement = OfficeChecksums.read(in);
    statement.postings().getFirst().add(1);
    statement.write(out);
    return out.toBytes();
  }

  /** Each owner's file is intact and has the right name, but lacks the last night's postings. */
  private void makeShardStatesANightOld(JoinRig.Leader leader)
      throws IOException, InterruptedException {
    runExactly(leader);
    Map<String, Path> old = shardStates(1);
    sets.randomDay(40, 600);
    runExactly(leader);
    for (Map.Entry<String, Path> state : shardStates(2).entrySet()) {
      Files.copy(old.get(state.getKey()), state.getValue(), StandardCopyOption.REPLACE_EXISTING);
    }
  }

  private Map<String, Path> shardStates(long run) throws IOException {
    String generation = "generation-" + Generation.of(run, 0, Generation.NONE).number();
    return Folders.walk(folder).stream()
        .filter(file -> file.toString().contains(generation + "/shard-"))
        .collect(toMap(file -> file.getFileName().toString().split("-", -1)[1], file -> file));
  }

  private void runExactly(JoinRig.Leader leader) throws InterruptedException {
    sets.flush();
    assertThat(Sets.pairsOf(rig.run(MatchSettings.DEFAULT, leader)))
        .isEqualTo(sets.bruteForce(MatchSettings.DEFAULT));
  }
}
