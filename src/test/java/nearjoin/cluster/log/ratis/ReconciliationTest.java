package nearjoin.cluster.log.ratis;

import static nearjoin.server.node.TestCluster.await;
import static nearjoin.server.node.TestCluster.persistently;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import nearjoin.cluster.log.Entry;
import nearjoin.cluster.log.LogState;
import nearjoin.cluster.log.Release;
import nearjoin.cluster.log.StateDigest;
import nearjoin.cluster.log.ratis.Reconciler.Standing;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A voter is made to differ by an entry that only it applies. */
class ReconciliationTest extends RealVoters {
  private static final List<String> VOTERS = List.of("a", "b", "c");

  @BeforeEach
  void foundAndUpgrade() throws Exception {
    found(VOTERS);
    settledLeader();
    for (String voter : VOTERS) {
      submit(voter, new Entry.NoteRelease(voter, Release.THIS));
    }
  }

  @Test
  void aFollowerThatDiffersGivesNoAnswerOfItsOwn() throws Exception {
    String odd = othersThan(settledLeader()).getFirst();
    spoil(odd);

    assertThat(revokedAt(odd)).containsExactly("2");
    assertAllAgree();
  }

  @Test
  void aLeaderThatDiffersAdoptsTheOthersState() throws Exception {
    String odd = settledLeader();
    spoil(odd);

    assertThat(revokedAt(othersThan(odd).getFirst())).containsExactly("2");
    assertThat(revokedAt(odd)).containsExactly("2");
    assertAllAgree();
  }

  @Test
  void aStateOfSeveralEntriesIsAdoptedAndOutlastsRestarts() throws Exception {
    Random random = new Random(1);
    byte[] noise = new byte[6000];
    for (int key = 0; key < 100; key++) {
      random.nextBytes(noise);
      submit("a", new Entry.PutVerdict("key " + key, Base64.getEncoder().encodeToString(noise)));
    }
    String odd = othersThan(settledLeader()).getFirst();
    spoil(odd);
    assertThat(revokedAt(odd)).containsExactly("2");

    stopAll();
    VOTERS.forEach(voter -> start(voter, voter));

    assertAllAgree();
    assertThat(verdictsAt(odd)).hasSize(100);
  }

  @Test
  void votersThatAgreeAreLeftAlone() throws Exception {
    for (int serial = 0; serial < 300; serial++) {
      submit(VOTERS.get(serial % 3), new Entry.Revoke("" + serial));
    }
    String restarted = othersThan(settledLeader()).getFirst();
    stop(restarted);
    start(restarted, restarted);

    assertAllAgree();
    assertThat(logs.get("a").read(LogState::reconciliation).lastAdopted()).isZero();
  }

  @Test
  void theDonorHasMostVotersRevocationsAndOfThoseTheNewestResults() {
    Standing older = new Standing(1, 15, 84, 9);
    Standing newer = new Standing(1, 16, 91, 0);
    Standing unrevoked = new Standing(2, 99, 999, 99);

    assertThat(Reconciler.best(Map.of("a", older, "b", older, "c", newer), "a")).isEqualTo("c");
    assertThat(Reconciler.best(Map.of("a", unrevoked, "b", older, "c", newer), "a")).isEqualTo("c");
    assertThat(Reconciler.best(Map.of("a", older, "c", unrevoked), "a")).isEqualTo("a");
  }

  private void spoil(String voter) throws Exception {
    var _ =
        logs.get(voter)
            .read(
                state -> {
                  state.apply(new Entry.Revoke("1"));
                  return state;
                });
    submit(voter, new Entry.Revoke("2"));
  }

  private void assertAllAgree() throws Exception {
    for (String voter : VOTERS) {
      await(voter + " is ready", () -> logs.get(voter).obstacle().isEmpty());
    }
    long first = digestAt("a");
    assertThat(List.of(digestAt("b"), digestAt("c"))).containsOnly(first);
  }

  private long digestAt(String voter) throws Exception {
    return persistently(() -> logs.get(voter).readConfirmed(new StateDigest()::of));
  }

  private Set<String> revokedAt(String voter) throws Exception {
    return persistently(() -> logs.get(voter).readConfirmed(state -> state.roster().revoked()));
  }

  private void submit(String voter, Entry entry) throws Exception {
    persistently(
        () -> {
          logs.get(voter).submit(entry);
          return null;
        });
  }
}
