package nearjoin.cluster.log.ratis;

import static nearjoin.cluster.log.Call.Nothing.NOTHING;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import nearjoin.cluster.log.Call;
import nearjoin.cluster.log.Retry;
import nearjoin.cluster.log.ratis.RaftRoutes.Probed;
import nearjoin.cluster.log.ratis.RaftRoutes.Suspect;
import nearjoin.common.concurrent.Parallel;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.config.Timing;
import nearjoin.net.transport.Transport;

/**
 * Replaces a dead leader as soon as a request needs it, where Raft would wait for its timeout. The
 * voter with the request has all the others call the leader. If they are a majority and none
 * reaches it, the one with the longest log stands at once.
 *
 * <p>Raft is safe whenever anyone stands, so a mistake here costs only an election.
 */
final class EarlyElection {
  private final Transport transport;
  private final RatisServer server;
  private final Timing timing;
  private final BooleanSupplier fit;
  private final AtomicBoolean inquiring = new AtomicBoolean();

  /**
   * @param fit whether this voter has caught up, and nothing else keeps it from voting
   */
  EarlyElection(Transport transport, RatisServer server, Timing timing, BooleanSupplier fit) {
    this.transport = transport;
    this.server = server;
    this.timing = timing;
    this.fit = fit;
    RaftRoutes.PROBE.serve(transport, (_, suspect) -> probe(suspect));
    RaftRoutes.STAND.serve(transport, (_, suspect) -> stand(suspect));
  }

  /** Makes a request of the leader, and gives it up once another leads. */
  <T> T ask(String leader, Retry.Request<T> request) throws InterruptedException {
    if (leader.equals(transport.self())) {
      return request.make();
    }
    FutureTask<T> answer = new FutureTask<>(request::make);
    Thread.startVirtualThread(answer);
    try {
      for (int pauses = 1; server.leader().orElse(leader).equals(leader) || pauses == 1; pauses++) {
        try {
          return answer.get(timing.pause().toNanos(), TimeUnit.NANOSECONDS);
        } catch (TimeoutException _) {
          if (timing.pause().multipliedBy(pauses).compareTo(timing.slowLeader()) >= 0) {
            suspect(leader);
          }
        }
      }
      throw new NearjoinException(ErrorCode.NOT_LEADER, leader + " has lost the lead.");
    } catch (ExecutionException e) {
      NearjoinException failure = Parallel.explain(e);
      if (failure.code() == ErrorCode.UNREACHABLE || failure.code() == ErrorCode.NOT_LEADER) {
        suspect(leader);
      }
      throw failure;
    } finally {
      answer.cancel(true);
    }
  }

  private void suspect(String leader) {
    if (inquiring.compareAndSet(false, true)) {
      Thread.startVirtualThread(
          () -> {
            try {
              inquire(new Suspect(leader, server.status(false).term()));
              Thread.sleep(timing.slowLeader());
            } catch (NearjoinException | IllegalStateException | InterruptedException _) {
              // Raft's own timeout still runs, unless the log has been closed.
            } finally {
              inquiring.set(false);
            }
          });
    }
  }

  /** Voters that inquire at once choose the same candidate, so they split no vote. */
  private void inquire(Suspect suspect) throws InterruptedException {
    List<String> voters = server.voters();
    Map<String, Probed> answers =
        Parallel.askEachUntilAnswered(
                voters.stream().filter(it -> !it.equals(suspect.leader())).toList(),
                timing.slowLeader(),
                voter -> RaftRoutes.PROBE.ask(transport, voter, suspect, timing.briefPatience()))
            .answers();
    List<Map.Entry<String, Probed>> able =
        answers.entrySet().stream().filter(it -> it.getValue().mayStand()).toList();
    if (2 * able.size() > voters.size() && answers.values().stream().noneMatch(Probed::hasLeader)) {
      String best =
          able.stream()
              .max(Comparator.comparing(it -> it.getValue().last()))
              .orElseThrow()
              .getKey();
      RaftRoutes.STAND.ask(transport, best, suspect, timing.briefPatience());
    }
  }

  private Probed probe(Suspect suspect) throws InterruptedException {
    boolean reached = leads(suspect.leader());
    PeerLogStatus own = server.status(false);
    return new Probed(
        reached || own.term() > suspect.term(),
        fit.getAsBoolean() && !own.inReconfiguration(),
        own.last());
  }

  private boolean leads(String leader) throws InterruptedException {
    try {
      return RaftRoutes.STATUS.ask(transport, leader, NOTHING, timing.silentLeader()).leads();
    } catch (NearjoinException e) {
      // Any other failure shows that it runs, and leaves open whether it leads.
      return e.code() != ErrorCode.UNREACHABLE;
    }
  }

  private Call.Nothing stand(Suspect suspect) {
    if (fit.getAsBoolean()) {
      server.standAgainst(suspect.leader(), suspect.term());
    }
    return NOTHING;
  }
}
