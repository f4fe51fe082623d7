package nearjoin.cluster.log.ratis;

import static nearjoin.server.node.TestCluster.await;
import static nearjoin.server.node.TestCluster.persistently;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Set;
import nearjoin.cluster.log.ControlCodec;
import nearjoin.cluster.log.Entry;
import nearjoin.cluster.log.LogState;
import nearjoin.cluster.log.Reconciliation;
import nearjoin.cluster.log.Release;
import nearjoin.cluster.log.RunLog;
import nearjoin.cluster.log.StateDigest;
import nearjoin.common.error.NearjoinException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A voter is made to differ by an entry that only it applies. */
class AgreementTest extends RealVoters {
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
  void aFollowerThatDiffersStopsAndCatchesUpOnAnEmptyDisk() throws Exception {
    String odd = othersThan(settledLeader()).getFirst();
    spoil(odd);

    assertStops(odd);
    assertThat(revokedAt(othersThan(odd).getFirst())).containsExactly("2");

    stop(odd);
    start(odd, "empty");
    assertThat(revokedAt(odd)).containsExactly("2");
    assertAllAgree();
  }

  @Test
  void aLeaderThatDiffersStopsItsFollowersAndOverwritesNothing() throws Exception {
    String odd = settledLeader();
    spoil(odd);

    for (String follower : othersThan(odd)) {
      assertStops(follower);
      assertThat(logs.get(follower).<Set<String>>read(state -> state.roster().revoked()))
          .containsExactly("2");
    }

    stopAll();
    VOTERS.forEach(voter -> start(voter, voter.equals(odd) ? "empty" : voter));
    assertThat(revokedAt(odd)).containsExactly("2");
    assertAllAgree();
  }

  @Test
  void theAdoptionsInTheLastReleasesLogsStillApply() {
    LogState donor = new LogState();
    donor.apply(new Entry.Revoke("2"));
    LogState odd = new LogState();
    odd.apply(new Entry.Revoke("1"));
    Reconciliation.Donor named = new Reconciliation.Donor("a", 7);

    odd.apply(new Entry.Reconcile(null));
    odd.apply(new Entry.Reconcile(named));
    Entry.Restore.partsOf(ControlCodec.encode(donor), 0)
        .forEach(part -> odd.apply(new Entry.Adopt(named, part)));

    assertThat(odd.roster().revoked()).containsExactly("2");
    assertThat(odd.reconciliation().isUnderWay()).isFalse();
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
  }

  private void assertStops(String voter) {
    assertThatThrownBy(() -> logs.get(voter).readConfirmed(LogState::roster))
        .isInstanceOf(NearjoinException.class);
    assertThat(logs.get(voter).obstacle())
        .hasValueSatisfying(why -> assertThat(why).contains("differs from the leader's"));
    assertThat(logs.get(voter).alive()).isFalse();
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
    for (RunLog log : logs.values()) {
      log.awaitApplied(logs.get(voter).applied());
    }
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
