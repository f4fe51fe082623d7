package nearjoin.cluster.log.ratis;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static nearjoin.server.node.TestCluster.persistently;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import nearjoin.cluster.log.Entry;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.net.transport.ForwardingTransport;
import nearjoin.net.transport.MemoryNetwork.Verdict;
import nearjoin.net.transport.Route;
import nearjoin.net.transport.Transport;
import nearjoin.server.node.SideBySide;
import nearjoin.server.node.TestCluster;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The second half of a replacement: an even number of voters, of which one is being removed. */
@SideBySide
class RemovalTest extends RealVoters {
  /** The leader that sent the removal, which has not been committed. */
  private record Sent(String leader, String leaving, LogEntryProto entry) {}

  private final Set<String> holders = ConcurrentHashMap.newKeySet();
  private final CompletableFuture<Sent> sent = new CompletableFuture<>();
  private int holderCount;

  /** The two that stay need the leaving voter's vote, even if its log is longer than theirs. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void theLeaderDiesForGoodOnceTheRemovalHasReached(int receivers) throws Exception {
    Sent removal = beginRemoval(receivers, "a", "b", "c", "d");
    // The leaving voter's patience with the leader ends first.
    Thread.sleep(TestCluster.TIMING.election().multipliedBy(4));
    assertThat(logs.get(removal.leaving()).alive()).isTrue();
    network.intercept((_, _, _) -> Verdict.DELIVER);

    for (String voter : othersThan(removal.leader())) {
      if (!voter.equals(removal.leaving())) {
        assertThat(verdictsAt(voter)).containsOnlyKeys("kept");
      }
    }
  }

  /** A leader sends an entry before it has synced it. */
  @Test
  void thePowerFailsWhenOnlyTheFormerSoleVoterHasItsRemoval() throws Exception {
    Sent removal = beginRemoval(1, "a", "b");
    stopAll();
    cutLogBefore(removal.entry(), removal.leader());
    network.intercept((_, _, _) -> Verdict.DELIVER);
    List.of("a", "b").forEach(voter -> start(voter, voter));

    assertThat(verdictsAt(removal.leader())).containsOnlyKeys("kept");
  }

  /** Returns with the leader down, and with no vote getting through. */
  private Sent beginRemoval(int receivers, String... names) throws Exception {
    holderCount = receivers;
    found(List.of(names));
    persistently(
        () -> {
          logs.get(settledLeader()).submit(new Entry.PutVerdict("kept", "same"));
          return null;
        });
    while (!sent.isDone()) {
      String leader = awaitLeader();
      Set<String> staying = new HashSet<>(List.of(names));
      staying.remove(othersThan(leader).getFirst());
      assertThatThrownBy(() -> logs.get(leader).setVoters(staying))
          .isInstanceOf(NearjoinException.class);
    }
    return sent.join();
  }

  private void cutLogBefore(LogEntryProto entry, String voter) throws IOException {
    ByteArrayOutputStream stored = new ByteArrayOutputStream();
    entry.writeDelimitedTo(stored);
    for (Path file : files(voter)) {
      if (file.toString().contains("log_inprogress")) {
        String content = Files.readString(file, ISO_8859_1);
        int start = content.indexOf(stored.toString(ISO_8859_1));
        Files.writeString(file, start < 0 ? content : content.substring(0, start), ISO_8859_1);
      }
    }
  }

  @Override
  Transport connect(String voter) {
    return new Rationing(super.connect(voter));
  }

  /** Lets the leaving voter have the removal, then so many others, and loses their answers. */
  private final class Rationing implements ForwardingTransport {
    private final Transport inner;

    Rationing(Transport inner) {
      this.inner = inner;
    }

    @Override
    public Transport inner() {
      return inner;
    }

    @Override
    public byte[] call(String peer, Route route, byte[] request, Duration patience)
        throws InterruptedException {
      try {
        Optional<LogEntryProto> removal =
            route.equals(RaftRoutes.APPEND) && !sent.isDone()
                ? AppendEntriesRequestProto.parseFrom(request).getEntriesList().stream()
                    .filter(entry -> entry.getConfigurationEntry().getOldPeersCount() > 0)
                    .findAny()
                : Optional.empty();
        if (removal.isEmpty()) {
          return inner.call(peer, route, request, patience);
        }
        List<String> receivers = othersThan(self()).subList(0, holderCount);
        if (receivers.contains(peer)
            && AppendEntriesReplyProto.parseFrom(inner.call(peer, route, request, patience))
                .getServerReply()
                .getSuccess()) {
          holders.add(peer);
        }
        if (holders.containsAll(receivers)) {
          strike(new Sent(self(), receivers.getFirst(), removal.get()));
        }
        throw new NearjoinException(ErrorCode.UNREACHABLE, peer + " is not to be heard.");
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }

  private synchronized void strike(Sent removal) {
    if (!sent.isDone()) {
      network.intercept((_, _, _) -> Verdict.LOSE_REQUEST);
      network.down(removal.leader());
      sent.complete(removal);
    }
  }
}
