package nearjoin.simulation;

import static nearjoin.simulation.Rig.OFFICES;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.faults.Folders;
import nearjoin.net.transport.ForwardingTransport;
import nearjoin.net.transport.Route;
import nearjoin.net.transport.Transport;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftConfigurationProto;
import org.apache.ratis.proto.RaftProtos.RaftPeerProto;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Power cuts in the moments of a voter's replacement that random faults almost never hit. */
class ReplacementStoriesTest {
  private static final String LEAVING = "ash";
  private static final String JOINING = Rig.PLAIN_OFFICE;

  @RegisterExtension final QuietLogs logs = new QuietLogs(true);

  private boolean powerIsOff;

  /** The best log is then that of a voter which, by that very entry, cannot stand for election. */
  @ParameterizedTest
  @ValueSource(strings = {JOINING, LEAVING})
  void theEntryThatAddsOrRemovesAVoterSurvivesOnThatVoterAlone(String holder) throws Exception {
    try (Rig rig = new Rig(1)) {
      CompletableFuture<String> sender = new CompletableFuture<>();
      rig.cluster.tamper(inner -> new CutAtChange(inner, holder, rig.cluster, sender));
      rig.cluster.startAll();
      rig.night(100, 10).requireComplete();

      CompletableFuture<Void> restarted =
          sender.thenAcceptAsync(leader -> restartWithoutLogOf(leader, rig));
      rig.clients.insist(
          "replace a voter",
          () -> {
            rig.cluster.service().replaceVoter(LEAVING, JOINING);
            return JOINING;
          });
      assertThat(sender).isCompleted();
      restarted.join();
      rig.clients.finish();
      assertThat(rig.violations()).isEmpty();
    }
  }

  @Test
  void allPowerFailsAtEachStepOfAReplacement() throws Exception {
    try (Rig rig = new Rig(1)) {
      Set<List<Integer>> steps = ConcurrentHashMap.newKeySet();
      Queue<CompletableFuture<Void>> restarts = new ConcurrentLinkedQueue<>();
      Consumer<List<List<Integer>>> cutOnce =
          delivered -> {
            if (steps.addAll(delivered)) {
              restarts.add(cutAllPower(rig));
            }
          };
      rig.cluster.tamper(inner -> new AfterNewVoters(inner, cutOnce));
      rig.cluster.startAll();
      rig.night(100, 10).requireComplete();

      rig.clients.insist(
          "replace a voter",
          () -> {
            rig.cluster.service().replaceVoter(LEAVING, JOINING);
            return JOINING;
          });
      restarts.forEach(CompletableFuture::join);
      assertThat(steps).contains(List.of(3, 4), List.of(0, 4), List.of(4, 3));
      rig.clients.finish();
      assertThat(rig.violations()).isEmpty();
    }
  }

  /**
   * Waits for the last restart, so that no node is struck as it boots. A step that another sender
   * delivers as the power fails shares that cut: its node cannot exit while the sender waits.
   */
  private synchronized CompletableFuture<Void> cutAllPower(Rig rig) {
    if (powerIsOff) {
      return CompletableFuture.completedFuture(null);
    }
    powerIsOff = true;
    OFFICES.forEach(rig.cluster::crash);
    return CompletableFuture.runAsync(() -> restartAll(rig), Thread::startVirtualThread);
  }

  private void restartAll(Rig rig) {
    OFFICES.forEach(rig.cluster::awaitExit);
    synchronized (this) {
      OFFICES.forEach(rig.cluster::start);
      powerIsOff = false;
    }
  }

  /**
   * Tells the old and new number of voters in each delivered list, before the leader hears of it.
   */
  private record AfterNewVoters(Transport inner, Consumer<List<List<Integer>>> listener)
      implements ForwardingTransport {
    @Override
    public byte[] call(String peer, Route route, byte[] request, Duration patience)
        throws InterruptedException {
      byte[] answer = inner.call(peer, route, request, patience);
      try {
        if (route.id() == Steps.APPEND_ROUTE) {
          listener.accept(
              AppendEntriesRequestProto.parseFrom(request).getEntriesList().stream()
                  .map(LogEntryProto::getConfigurationEntry)
                  .filter(voters -> voters.getOldPeersCount() + voters.getPeersCount() > 3)
                  .map(voters -> List.of(voters.getOldPeersCount(), voters.getPeersCount()))
                  .toList());
        }
        return answer;
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }

  private static void restartWithoutLogOf(String leader, Rig rig) {
    rig.restart(leader, () -> Folders.wipe(rig.cluster.dataFolder(leader).resolve("run-log")));
    OFFICES.stream()
        .filter(office -> !office.equals(leader))
        .forEach(office -> rig.restart(office, () -> {}));
  }

  /** Lets only the holder have the entry that changes its seat, and then cuts all power, once. */
  private record CutAtChange(
      Transport inner, String holder, SimulatedCluster cluster, CompletableFuture<String> sender)
      implements Transport {
    @Override
    public String self() {
      return inner.self();
    }

    @Override
    public void serve(Route route, Handler handler) {
      inner.serve(route, handler);
    }

    @Override
    public byte[] call(String peer, Route route, byte[] request, Duration patience)
        throws InterruptedException {
      try {
        return !sender.isDone() && route.id() == Steps.APPEND_ROUTE && changesSeat(request)
            ? deliverToHolderOnly(peer, route, request, patience)
            : inner.call(peer, route, request, patience);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }

    private byte[] deliverToHolderOnly(String peer, Route route, byte[] request, Duration patience)
        throws IOException, InterruptedException {
      if (!peer.equals(holder)) {
        throw new NearjoinException(ErrorCode.UNREACHABLE, peer + " is not to have this entry.");
      }
      byte[] answer = inner.call(peer, route, request, patience);
      if (AppendEntriesReplyProto.parseFrom(answer).getServerReply().getSuccess()) {
        OFFICES.forEach(cluster::crash);
        sender.complete(self());
      }
      return answer;
    }

    private boolean changesSeat(byte[] request) throws IOException {
      return AppendEntriesRequestProto.parseFrom(request).getEntriesList().stream()
          .anyMatch(entry -> changesSeat(entry.getConfigurationEntry()));
    }

    private boolean changesSeat(RaftConfigurationProto change) {
      return change.getOldPeersCount() > 0
          && namesHolder(change.getOldPeersList()) != namesHolder(change.getPeersList());
    }

    private boolean namesHolder(List<RaftPeerProto> voters) {
      return voters.stream().anyMatch(voter -> voter.getId().toStringUtf8().equals(holder));
    }
  }
}
