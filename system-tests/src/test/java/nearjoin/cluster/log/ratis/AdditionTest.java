package nearjoin.cluster.log.ratis;

import static nearjoin.server.node.TestCluster.persistently;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import nearjoin.cluster.log.Entry;
import nearjoin.net.transport.ForwardingTransport;
import nearjoin.net.transport.Route;
import nearjoin.net.transport.Transport;
import org.junit.jupiter.api.Test;

/** The first half of a replacement, in which a voter is added. */
class AdditionTest extends RealVoters {
  private static final List<String> FOUNDERS = List.of("a", "b", "c");
  private static final String JOINING = "d";

  private final Set<String> broken = ConcurrentHashMap.newKeySet();

  /** In life, the sender fails when the entries that it is reading are purged under it. */
  @Test
  void aNewVoterCatchesUpThoughTheLeadersSenderToItFailedAtOnce() throws Exception {
    found(FOUNDERS);
    addTheVoter();
  }

  /** Ratis looks at a change that makes no progress only when nothing else is happening. */
  @Test
  void soItDoesWhileReadersKeepTheLeaderBusy() throws Exception {
    found(FOUNDERS);
    AtomicBoolean done = new AtomicBoolean();
    FutureTask<Void> reader =
        new FutureTask<>(
            () -> {
              while (!done.get()) {
                verdictsAt("a");
              }
              return null;
            });
    Thread.startVirtualThread(reader);
    try {
      addTheVoter();
    } finally {
      done.set(true);
    }
    reader.get();
  }

  private void addTheVoter() throws Exception {
    start(JOINING, JOINING);
    Set<String> all = new HashSet<>(FOUNDERS);
    all.add(JOINING);
    persistently(
        () -> {
          String leader = awaitLeader();
          logs.get(leader).submit(new Entry.PutVerdict("kept", "same"));
          logs.get(leader).setVoters(all);
          return null;
        });

    assertThat(verdictsAt(JOINING)).containsOnlyKeys("kept");
    assertThat(broken).containsExactly(JOINING);
  }

  @Override
  Transport connect(String voter) {
    return new BreaksOnce(super.connect(voter), broken);
  }

  private record BreaksOnce(Transport inner, Set<String> broken) implements ForwardingTransport {
    @Override
    public byte[] call(String peer, Route route, byte[] request, Duration patience)
        throws InterruptedException {
      if (peer.equals(JOINING) && route.equals(RaftRoutes.APPEND) && broken.add(peer)) {
        throw new IllegalStateException("The sender fails.");
      }
      return inner.call(peer, route, request, patience);
    }
  }
}
