package nearjoin.cluster.witness;

import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;
import nearjoin.common.error.NearjoinException;
import nearjoin.net.transport.Datagrams;
import nearjoin.net.transport.Transport;
import org.jspecify.annotations.Nullable;

/**
 * Takes a report to a witness in a datagram, for a third of a call's bytes. Whatever a datagram
 * cannot do, a call does: the first report, one that gets no answer, and all where UDP is blocked.
 */
final class DatagramCarrier implements WitnessReport.Carrier {
  /** The office turns to its spare witness long before. */
  private static final Duration LEAST_WAIT = Duration.ofMillis(250);

  private static final Duration LONGEST_ROUND_TRIP = Duration.ofSeconds(1);
  private static final int ROUND_TRIPS_TO_WAIT = 2;
  private static final int FAILURES_BEFORE_A_REST = 2;
  private static final Duration REST = Duration.ofMinutes(10);

  private final Transport transport;
  private final Datagrams datagrams;
  private final Duration patience;
  private final WitnessReport.Carrier calls;
  private final Map<String, Way> ways = new ConcurrentHashMap<>();

  /** Without a receipt, the witness asks for a call. */
  private record Answer(Optional<WitnessReceipt> receipt) {}

  /** The way to one witness, which has one report under way at a time. */
  private static final class Way {
    volatile @Nullable DatagramSession session;
    volatile boolean opening;
    volatile Duration roundTrip = Duration.ZERO;
    private int failures;
    private long restEndNanos = System.nanoTime();

    synchronized void noteOutcome(boolean worked) {
      failures = worked ? 0 : failures + 1;
      if (failures >= FAILURES_BEFORE_A_REST) {
        restEndNanos = System.nanoTime() + REST.toNanos();
        session = null;
      }
    }

    synchronized boolean rests() {
      return restEndNanos - System.nanoTime() > 0;
    }
  }

  DatagramCarrier(
      Transport transport, Datagrams datagrams, Duration patience, WitnessReport.Carrier calls) {
    this.transport = transport;
    this.datagrams = datagrams;
    this.patience = patience;
    this.calls = calls;
  }

  @Override
  public WitnessReceipt carry(String witness, WitnessReport report) throws InterruptedException {
    Way way = ways.computeIfAbsent(witness, _ -> new Way());
    DatagramSession session = way.session;
    Optional<byte[]> datagram = session == null ? Optional.empty() : session.seal(report);
    boolean silent = false;
    if (session != null && datagram.isPresent()) {
      Optional<Answer> answer =
          datagrams.exchange(
              witness,
              WitnessReport.ROUTE.phase(),
              datagram.get(),
              LEAST_WAIT.plus(way.roundTrip.multipliedBy(ROUND_TRIPS_TO_WAIT)),
              bytes -> read(session, report, bytes));
      Optional<WitnessReceipt> receipt = answer.flatMap(Answer::receipt);
      if (receipt.isPresent()) {
        way.noteOutcome(true);
        way.session = receipt.get().equals(session.usual()) ? session : null;
        return receipt.get();
      }
      silent = answer.isEmpty();
      way.session = silent ? session : null;
    }
    WitnessReceipt receipt = calls.carry(witness, report);
    if (silent) {
      way.noteOutcome(false);
    }
    if (receipt instanceof WitnessReceipt.Held) {
      openIfDue(witness, way, report, receipt);
    }
    return receipt;
  }

  /** Empty for a stray packet. */
  private static Optional<Answer> read(
      DatagramSession session, WitnessReport report, byte[] bytes) {
    return DatagramSession.asksForACall(bytes)
        ? Optional.of(new Answer(Optional.empty()))
        : session.open(report, bytes).map(receipt -> new Answer(Optional.of(receipt)));
  }

  /** In the background, since a write is waiting. */
  private void openIfDue(String witness, Way way, WitnessReport report, WitnessReceipt receipt) {
    DatagramSession session = way.session;
    if ((session == null || !session.fits(report)) && !way.opening && !way.rests()) {
      way.opening = true;
      Thread.startVirtualThread(() -> open(witness, way, report, receipt));
    }
  }

  private void open(String witness, Way way, WitnessReport report, WitnessReceipt receipt) {
    byte[] opening = new ByteWriter().bytes(report.encode()).bytes(receipt.encode()).toBytes();
    long startNanos = System.nanoTime();
    try {
      ByteReader in =
          new ByteReader(transport.call(witness, DatagramSession.OPEN, opening, patience));
      way.roundTrip =
          Duration.ofNanos(Math.min(System.nanoTime() - startNanos, LONGEST_ROUND_TRIP.toNanos()));
      way.session =
          new DatagramSession(in.smallNumber(), in.raw(DatagramSession.KEY_BYTES), report, receipt);
    } catch (NearjoinException | InterruptedException _) {
      way.noteOutcome(false);
    } finally {
      way.opening = false;
    }
  }
}
