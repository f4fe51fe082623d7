package nearjoin.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.CountedKeys;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.history.RunFacts;
import nearjoin.history.Violation;
import nearjoin.join.postings.messages.JoinRoutes;
import nearjoin.join.postings.order.FrequencyTable;
import nearjoin.join.postings.order.Layout;
import nearjoin.join.postings.order.SettingsCode;
import nearjoin.join.postings.order.TokenOrder;
import nearjoin.net.transport.ForwardingTransport;
import nearjoin.net.transport.Route;
import nearjoin.net.transport.Transport;
import nearjoin.records.tokens.MatchSettings;
import nearjoin.simulation.Mutant.Cut;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/**
 * Each test runs one fault twice. The real program keeps its promises, if need be by failing the
 * run. A copy without one safeguard breaks them, and the checker must say so.
 */
class CheckerBitesTest {
  private static final String KEPT = "broken promises: []";
  private static final String FORCE = "java.nio.channels.FileChannel.force";
  private static final String STALE_OFFICE = Rig.OFFICES.getLast();

  @RegisterExtension final QuietLogs logs = new QuietLogs(true);

  @Test
  void withoutTheLedgerLostCandidatesPassForACompleteRun() throws Exception {
    Cut lostCandidates =
        new Cut(
            "nearjoin.join.postings.verify.Share",
            "nearjoin.join.postings.messages.Candidates$Builder.addPair");
    Cut ledger = Cut.everywhere("nearjoin.join.postings.CompletenessCheck.requireBalanced");

    assertThat(new Mutant(lostCandidates).run(OneNight.class)).contains("ledger disagrees", KEPT);
    assertThat(new Mutant(lostCandidates, ledger).run(OneNight.class))
        .contains("is complete", "WRONG_RESULT");
  }

  @Test
  void withoutTheDigestAnOfficeOnAStaleOrderLosesPairs() throws Exception {
    Cut digest = Cut.everywhere("nearjoin.join.postings.order.TokenOrder.requireDigest");

    assertThat(new StaleOrder().call()).contains("failed", "token order", KEPT);
    assertThat(new Mutant(digest).run(StaleOrder.class)).contains("is complete", "WRONG_RESULT");
  }

  @Test
  void withoutFsyncAPowerCutLosesAcknowledgedWrites() throws Exception {
    Cut log = new Cut("nearjoin.records.store.LogWriter", FORCE);
    Cut mark = new Cut("nearjoin.records.store.HighWaterMark", FORCE);

    assertThat(new PowerCut().call()).contains(KEPT);
    assertThat(new Mutant(log, mark).run(PowerCut.class)).contains("LOST_WRITE");
    assertThatThrownBy(() -> new Mutant(log).run(PowerCut.class))
        .hasMessageContaining("was acknowledged");
  }

  static final class OneNight implements Callable<String> {
    @Override
    public String call() throws IOException, InterruptedException {
      try (Rig rig = new Rig(1)) {
        rig.cluster.startAll();
        RunFacts run = rig.night(400, 0);
        rig.clients.readFromEveryVoter();
        return run.outline() + verdict(rig);
      }
    }
  }

  /**
   * One office is handed an order in which other tokens are the common ones. Its tables have the
   * shape of the right ones, so that its answers decode, and only the digest can tell.
   */
  static final class StaleOrder implements Callable<String> {
    @Override
    public String call() throws IOException, InterruptedException {
      try (Rig rig = new Rig(1)) {
        rig.cluster.tamper(node -> new OrderSwap(node, StaleOrder::withOtherTokens));
        rig.cluster.startAll();
        rig.writeDay(400, 0);
        RunFacts run = rig.clients.night(Map.of(), Simulation.PACE.patience());
        rig.clients.readFromEveryVoter();
        return run.outline() + verdict(rig);
      }
    }

    private static byte[] withOtherTokens(byte[] order) {
      ByteReader in = new ByteReader(order);
      MatchSettings settings = SettingsCode.read(in);
      Layout layout = Layout.read(in);
      List<FrequencyTable> tables =
          Stream.generate(() -> FrequencyTable.read(in))
              .limit(layout.shards())
              .map(StaleOrder::withOtherTokens)
              .toList();
      return TokenOrder.of(settings, layout, tables).bytes();
    }

    private static FrequencyTable withOtherTokens(FrequencyTable table) {
      var listed =
          new CountedKeys.Reader(table.listed(), Integer.MAX_VALUE, CountedKeys.ONE_CONTEXT);
      var moved = new CountedKeys.Writer(CountedKeys.ONE_CONTEXT);
      for (int slot = 0; listed.next(); slot++) {
        moved.add(slot, listed.count());
      }
      return new FrequencyTable(
          moved.finish(), table.stems(), table.singleWords(), table.singleIdentifiers());
    }
  }

  /**
   * The clean loss of all that is unsynced, which only the checker can notice: the store would see
   * a torn one, and the voters one of writes that they were told of.
   */
  static final class PowerCut implements Callable<String> {
    @Override
    public String call() throws IOException, InterruptedException {
      try (Rig rig = new Rig(1)) {
        rig.cluster.useWitnesses(0);
        rig.cluster.tamper(WithoutPositionReports::new);
        rig.cluster.startAll();
        rig.writeDay(400, 0);
        Rig.OFFICES.forEach(office -> rig.cluster.disk(office).keepNothingUnsynced());
        Rig.OFFICES.forEach(rig.cluster::crash);
        Rig.OFFICES.forEach(office -> rig.restart(office, () -> {}));
        rig.clients.finish();
        return verdict(rig);
      }
    }
  }

  private static String verdict(Rig rig) {
    return "; broken promises: " + rig.violations().stream().map(Violation::kind).toList();
  }

  private record WithoutPositionReports(Transport inner) implements ForwardingTransport {
    @Override
    public byte[] call(String peer, Route route, byte[] request, Duration patience)
        throws InterruptedException {
      if (route.phase().equals("positions")) {
        throw new NearjoinException(ErrorCode.UNREACHABLE, "The report was lost.");
      }
      return inner.call(peer, route, request, patience);
    }
  }

  /** Changes the token order that one office receives. */
  private record OrderSwap(Transport inner, UnaryOperator<byte[]> swap)
      implements ForwardingTransport {
    @Override
    public byte[] call(String peer, Route route, byte[] request, Duration patience)
        throws InterruptedException {
      byte[] answer = inner.call(peer, route, request, patience);
      return route.equals(JoinRoutes.ORDER) && self().equals(STALE_OFFICE)
          ? swap.apply(answer)
          : answer;
    }
  }
}
