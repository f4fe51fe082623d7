package nearjoin.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicInteger;
import nearjoin.history.Edit;
import nearjoin.history.OverlapClients;
import nearjoin.history.RunFacts;
import nearjoin.history.Violation;
import nearjoin.net.transport.MemoryNetwork;
import nearjoin.simulation.Mutant.Cut;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Like {@link CheckerBitesTest}, for the signature protocol's overlapping runs. */
class OverlapBitesTest {
  private static final String KEPT = "broken promises: []";
  private static final String LATE = Rig.OFFICES.getLast();
  private static final String SIGNATURES = "nearjoin.join.signatures.";
  private static final List<String> WORDS = List.of("OLD", "MILL", "BY", "THE", "FORD");
  private static final Duration DEADLINE = Duration.ofHours(1);

  @RegisterExtension final QuietLogs logs = new QuietLogs(true);

  @Test
  void withoutItsDeathARecordStaysInTheRunAfter() throws Exception {
    String account = SIGNATURES + "leader.OfficeAccount";
    Cut oneDeath = new Cut(account, SIGNATURES + "messages.GapList.contains");
    Cut allDeaths = new Cut(account, SIGNATURES + "messages.GapList.stream");

    assertThat(new DeathBeforeLateMatch().call()).contains("pairs: [1, 0]", KEPT);
    assertThat(new Mutant(oneDeath, allDeaths).run(DeathBeforeLateMatch.class))
        .contains("pairs: [1, 1]", "WRONG_RESULT");
  }

  @Test
  void anOwnerThatSavesNoCandidatesLosesPairsAndAnUnlabelledInterimResultHidesThem()
      throws Exception {
    Cut saving = Cut.everywhere(SIGNATURES + "verify.PairVerifier.write");
    Cut loading = Cut.everywhere(SIGNATURES + "verify.PairVerifier.read");
    Cut label = new Cut(SIGNATURES + "leader.Cells", "java.util.Map.putAll");

    assertThat(new RestartWhileCandidatesWait().call()).contains("pairs: [1]", KEPT);
    assertThat(new Mutant(saving, loading).run(RestartWhileCandidatesWait.class))
        .contains("pairs: [0]", "WRONG_RESULT");
    assertThat(new Mutant(label).run(RestartWhileCandidatesWait.class))
        .contains("pairs: [1]", "broken promises: [WRONG_INTERIM]");
  }

  static final class DeathBeforeLateMatch implements Callable<String> {
    @Override
    public String call() throws IOException, InterruptedException {
      try (Rig rig = new Rig(1)) {
        OverlapClients operator = startWithOnePair(rig);
        rig.cluster.crash(LATE);
        operator.askByHand(DEADLINE);
        operator.awaitResultWithout(Set.of(LATE));
        write(rig, Rig.PLAIN_OFFICE, new Edit(3, "deed", true, List.of()));
        operator.askByHand(DEADLINE);
        operator.awaitResultWithout(Set.of(LATE));
        rig.restart(LATE, () -> {});
        return verdict(rig, operator);
      }
    }
  }

  /** An office sends its signatures but gets no question about them, and then all restart. */
  static final class RestartWhileCandidatesWait implements Callable<String> {
    @Override
    public String call() throws IOException, InterruptedException {
      try (Rig rig = new Rig(1)) {
        OverlapClients operator = startWithOnePair(rig);
        AtomicInteger lost = new AtomicInteger();
        rig.cluster
            .network()
            .intercept(
                (_, callee, route) -> {
                  if (!callee.equals(LATE) || !route.phase().equals("verify")) {
                    return MemoryNetwork.Verdict.DELIVER;
                  }
                  lost.incrementAndGet();
                  return MemoryNetwork.Verdict.LOSE_REQUEST;
                });
        operator.askByHand(DEADLINE);
        // An owner saves its state once a question has failed. An interim result from before the
        // office's statement, or from a new leader that has yet to get it, would show nothing.
        rig.clients.insistOnValue(
            "read an interim result while the candidate waits",
            () -> {
              Thread.sleep(10);
              return rig.history.interims().stream()
                  .filter(it -> it.cutoffs().keySet().containsAll(Rig.OFFICES))
                  .filter(it -> it.lackingOwners().isEmpty() && lost.get() >= 3)
                  .findAny();
            });

        Rig.OFFICES.forEach(rig.cluster::crash);
        rig.cluster.network().intercept((_, _, _) -> MemoryNetwork.Verdict.DELIVER);
        Rig.OFFICES.forEach(office -> rig.restart(office, () -> {}));
        return verdict(rig, operator);
      }
    }
  }

  private static OverlapClients startWithOnePair(Rig rig) {
    rig.cluster.useSignatures(1);
    rig.cluster.startAll();
    write(rig, Rig.PLAIN_OFFICE, new Edit(1, "deed", false, WORDS));
    write(rig, LATE, new Edit(2, "copy", false, WORDS.subList(0, 4)));
    return rig.overlapClients();
  }

  private static void write(Rig rig, String office, Edit edit) {
    rig.clients.write(Map.of(office, List.of(edit)), Duration.ZERO).join();
  }

  private static String verdict(Rig rig, OverlapClients operator) throws InterruptedException {
    List<RunFacts> runs = operator.finish();
    runs.forEach(RunFacts::requireComplete);
    return "pairs: %s; broken promises: %s"
        .formatted(
            runs.stream().map(RunFacts::pairs).toList(),
            rig.violations().stream().map(Violation::kind).distinct().toList());
  }
}
