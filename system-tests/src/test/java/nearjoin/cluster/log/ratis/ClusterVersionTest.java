package nearjoin.cluster.log.ratis;

import static nearjoin.server.node.TestCluster.persistently;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import nearjoin.cluster.log.Entry;
import nearjoin.cluster.log.Release;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import org.junit.jupiter.api.Test;

/** No entry needs a later version yet, so some voters are told that a revocation does. */
class ClusterVersionTest extends RealVoters {
  private static final Release LATER = new Release("later", Release.THIS.version() + 1);
  private static final Entry NEW_KIND = new Entry.Revoke("7");

  private final Set<String> upgraded = ConcurrentHashMap.newKeySet();

  @Override
  int sinceVersion(String voter, Entry entry) {
    return upgraded.contains(voter) && entry instanceof Entry.Revoke
        ? LATER.version()
        : entry.sinceVersion();
  }

  @Test
  void anEntryOfALaterVersionWaitsForEveryMember() throws Exception {
    found(List.of("a", "b", "c"));
    String leader = settledLeader();
    String sender = othersThan(leader).getFirst();
    String last = othersThan(leader).getLast();

    // A leader of the older release does not know that the entry must wait.
    upgrade(sender);
    assertRefused(sender);
    upgrade(leader);
    assertRefused(sender);
    assertRefused(leader);
    assertThat(revokedAt(last)).isEmpty();

    upgrade(last);
    assertThat(revokedAt(sender)).isEmpty();
    submit(sender, NEW_KIND);
    assertThat(revokedAt(last)).containsExactly("7");
  }

  private void upgrade(String voter) throws Exception {
    upgraded.add(voter);
    submit(voter, new Entry.NoteRelease(voter, LATER));
  }

  private void assertRefused(String voter) {
    assertThatThrownBy(() -> logs.get(voter).submit(NEW_KIND))
        .isInstanceOfSatisfying(
            NearjoinException.class,
            refusal -> assertThat(refusal.code()).isEqualTo(ErrorCode.UNSUPPORTED_VERSION));
  }

  private void submit(String voter, Entry entry) throws Exception {
    persistently(
        () -> {
          logs.get(voter).submit(entry);
          return null;
        });
  }

  private Set<String> revokedAt(String voter) throws Exception {
    return persistently(() -> logs.get(voter).readConfirmed(state -> state.roster().revoked()));
  }
}
