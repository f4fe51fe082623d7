package nearjoin.cluster.witness;

import static nearjoin.common.disk.Failures.assertFails;
import static nearjoin.server.node.TestCluster.await;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalInt;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;
import nearjoin.common.error.ErrorCode;
import nearjoin.net.transport.TlsNodes;
import nearjoin.net.transport.Transport;
import nearjoin.net.transport.UdpDatagrams;
import nearjoin.records.store.BranchPosition;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DatagramsTest {
  private static final int FOLLOWS = 41;
  private static final WitnessReceipt HELD = new WitnessReceipt.Held(OptionalInt.of(5));

  private final List<WitnessReport> held = new CopyOnWriteArrayList<>();
  private final AtomicLong rosterVersion = new AtomicLong(7);
  private final AtomicInteger tag = new AtomicInteger(FOLLOWS);
  private final AtomicInteger calls = new AtomicInteger();
  private final DatagramServer server =
      new DatagramServer(
          _ -> tag.get(),
          (_, report) -> {
            held.add(report);
            return HELD;
          },
          rosterVersion::get);

  @Test
  void aReportAndItsReceiptTakeUnderThirtyBytes() throws Exception {
    DatagramSession office = open();
    WitnessReport report = report(2_000_000);
    byte[] datagram = office.seal(report).orElseThrow();

    byte[] answer = server.answer(datagram).bytes();

    assertThat(held).containsExactly(report);
    assertThat(office.open(report, answer)).contains(HELD);
    assertThat(datagram.length + answer.length).isLessThan(30);
  }

  @Test
  void savesOfTheSameTextGoByDatagramToo() throws Exception {
    DatagramSession office = open();
    List<WitnessReport> reports = List.of(touched(1, 1), touched(1, 300), report(2), touched(4, 1));
    for (WitnessReport report : reports) {
      byte[] datagram = office.seal(report).orElseThrow();
      assertThat(office.open(report, server.answer(datagram).bytes())).contains(HELD);
      assertThat(server.answer(datagram).bytes()).as("replayed").isEmpty();
      assertThat(WitnessReport.decode(report.encode())).isEqualTo(report);
    }
    assertThat(held).isEqualTo(reports);
    assertThat(office.seal(touched(2, 5))).isEmpty();
    assertThat(open().seal(touched(1, 1)).orElseThrow())
        .hasSize(open().seal(report(2)).orElseThrow().length + 2);
  }

  @Test
  void aForgedOrReplayedReportChangesNothing() throws Exception {
    DatagramSession stranger = open();
    DatagramSession office = open();
    byte[] datagram = office.seal(report(2)).orElseThrow();
    List<byte[]> forged = new ArrayList<>(List.of(stranger.seal(report(2)).orElseThrow()));
    for (int bit = 0; bit < datagram.length * Byte.SIZE; bit++) {
      forged.add(flipped(datagram, bit));
      forged.add(Arrays.copyOf(datagram, Math.max(1, bit / Byte.SIZE)));
    }

    for (byte[] bytes : forged) {
      assertThat(server.answer(bytes).bytes()).isEmpty();
    }
    assertFails(ErrorCode.DAMAGED, "empty", () -> server.answer(new byte[0]));
    assertThat(held).isEmpty();

    assertThat(server.answer(datagram).peer()).isEqualTo("north");
    assertThat(server.answer(datagram).bytes()).isEmpty();
    assertThat(held).hasSize(1);
  }

  @Test
  void aForgedOrReplayedReceiptConfirmsNothing() throws Exception {
    DatagramSession office = open();
    byte[] datagram = office.seal(report(2)).orElseThrow();
    byte[] receipt = server.answer(datagram).bytes();

    assertThat(office.seal(report(2))).as("the same position again").isEmpty();
    assertThat(office.open(report(3), receipt)).isEmpty();
    WitnessReport fork = new WitnessReport(BranchPosition.of(1, 2, 99, 77), FOLLOWS, 7);
    assertThat(office.open(fork, receipt)).as("another write under that number").isEmpty();
    assertThat(office.open(report(2), datagram)).isEmpty();
    for (int bit = 0; bit < receipt.length * Byte.SIZE; bit++) {
      assertThat(office.open(report(2), flipped(receipt, bit))).isEmpty();
    }
  }

  @Test
  void aDatagramIsNotTakenOnceTheRegisterOrTheRosterHasChanged() throws Exception {
    DatagramSession office = open();
    tag.incrementAndGet();
    assertThat(server.answer(office.seal(report(2)).orElseThrow()).bytes()).isEmpty();

    tag.set(FOLLOWS);
    rosterVersion.incrementAndGet();
    assertThat(server.answer(office.seal(report(3)).orElseThrow()).bytes()).isEmpty();
    assertThat(held).isEmpty();
  }

  @Test
  void norOnceTheOfficesCertificateHasExpired() throws Exception {
    DatagramSession office = openUntil(Instant.now().minusSeconds(1));

    assertThat(server.answer(office.seal(report(2)).orElseThrow()).bytes()).isEmpty();
    assertThat(held).isEmpty();
  }

  @Test
  void norOnceAProcessOfTheOfficeHasCheckedIn() throws Exception {
    DatagramSession office = open();
    server.noteCheckIn("south");
    assertThat(server.answer(office.seal(report(2)).orElseThrow()).bytes()).isNotEmpty();

    server.noteCheckIn("north");

    assertThat(server.answer(office.seal(report(3)).orElseThrow()).bytes()).isEmpty();
    assertThat(held).containsExactly(report(2));
  }

  @Test
  void onRealSocketsDatagramsTakeOverFromCallsAndCallsFromThem(@TempDir Path folder)
      throws Exception {
    try (TlsNodes nodes = new TlsNodes(folder)) {
      Transport witness = nodes.transportOf("witness");
      witness.serve(
          WitnessReport.ROUTE,
          (_, _) -> {
            calls.incrementAndGet();
            return HELD.encode();
          });
      server.serve(witness, witness.datagrams().orElseThrow());
      WitnessReport.Carrier carrier =
          WitnessReport.Carrier.over(nodes.transportOf("north"), Duration.ofMinutes(1), () -> {});
      AtomicLong sequence = new AtomicLong();

      await(
          "a report goes without a call",
          () -> {
            int before = calls.get();
            assertThat(carrier.carry("witness", report(sequence.incrementAndGet())))
                .isEqualTo(HELD);
            return calls.get() == before;
          });
      assertThat(held.getLast()).isEqualTo(report(sequence.get()));

      ((UdpDatagrams) witness.datagrams().orElseThrow()).close();
      int before = calls.get();
      for (int write = 0; write < 5; write++) {
        assertThat(carrier.carry("witness", report(sequence.incrementAndGet()))).isEqualTo(HELD);
      }
      assertThat(calls).hasValue(before + 5);
    }
  }

  private DatagramSession open() {
    return openUntil(Instant.MAX);
  }

  private DatagramSession openUntil(Instant expiry) {
    WitnessReport first = report(1);
    byte[] opening = new ByteWriter().bytes(first.encode()).bytes(HELD.encode()).toBytes();
    ByteReader in = new ByteReader(server.open("north", opening, expiry));
    return new DatagramSession(in.smallNumber(), in.raw(DatagramSession.KEY_BYTES), first, HELD);
  }

  private static WitnessReport report(long sequence) {
    return new WitnessReport(BranchPosition.of(1, sequence, -31 * sequence, 77), FOLLOWS, 7);
  }

  private static WitnessReport touched(long sequence, long touches) {
    return new WitnessReport(report(sequence).position().withTouches(touches), FOLLOWS, 7);
  }

  private static byte[] flipped(byte[] bytes, int bit) {
    byte[] copy = bytes.clone();
    copy[bit / Byte.SIZE] ^= (byte) (1 << (bit % Byte.SIZE));
    return copy;
  }
}
