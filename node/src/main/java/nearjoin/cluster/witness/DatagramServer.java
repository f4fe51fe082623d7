package nearjoin.cluster.witness;

import java.security.SecureRandom;
import java.time.Instant;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;
import java.util.function.ToIntFunction;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.net.transport.Datagrams;
import nearjoin.net.transport.Transport;

/**
 * A witness's end of its offices' {@link DatagramSession}s. A session ends when the roster changes,
 * as at a retirement or a revocation, so that the office must show its certificate again. It also
 * ends with that certificate, and when any process of the office checks in.
 */
final class DatagramServer {
  /** The witness. */
  interface Holder {
    WitnessReceipt hold(String office, WitnessReport report) throws InterruptedException;
  }

  private record Open(String office, DatagramSession session, long rosterVersion, Instant end) {}

  private final ToIntFunction<String> tags;
  private final Holder holder;
  private final LongSupplier rosterVersion;
  private final SecureRandom random = new SecureRandom();
  private final Map<String, Integer> ids = new HashMap<>();
  private final Map<Integer, Open> sessions = new ConcurrentHashMap<>();

  /** {@code tags} gives what an office's next report must follow. */
  DatagramServer(ToIntFunction<String> tags, Holder holder, LongSupplier rosterVersion) {
    this.tags = tags;
    this.holder = holder;
    this.rosterVersion = rosterVersion;
  }

  /** The transport serves members only. */
  void serve(Transport members, Datagrams datagrams) {
    if (datagrams.serve(DatagramSession.OPEN.phase(), this::answer)) {
      members.serve(
          DatagramSession.OPEN,
          (office, opening) ->
              open(office, opening, datagrams.certificateExpiry(office).orElse(Instant.MIN)));
    }
  }

  synchronized byte[] open(String office, byte[] opening, Instant end) {
    ByteReader in = new ByteReader(opening);
    WitnessReport first = WitnessReport.decode(in.bytes());
    WitnessReceipt usual = WitnessReceipt.decode(in.bytes());
    long version = rosterVersion.getAsLong();
    if (first.rosterVersion() != version) {
      throw new NearjoinException(ErrorCode.NOT_READY, "The two ends have different rosters.");
    }
    byte[] key = new byte[DatagramSession.KEY_BYTES];
    random.nextBytes(key);
    ids.putIfAbsent(office, ids.size());
    int id = ids.getOrDefault(office, 0);
    sessions.put(id, new Open(office, new DatagramSession(id, key, first, usual), version, end));
    return new ByteWriter().number(id).raw(key).toBytes();
  }

  /** The process that has the session may have been replaced at the office's address. */
  synchronized void noteCheckIn(String office) {
    Optional.ofNullable(ids.get(office)).ifPresent(sessions::remove);
  }

  Datagrams.Answer answer(byte[] datagram) throws InterruptedException {
    try {
      ByteReader in = new ByteReader(datagram);
      Open open = sessions.get(in.smallNumber());
      if (open != null
          && open.rosterVersion() == rosterVersion.getAsLong()
          && Instant.now().isBefore(open.end())) {
        Optional<WitnessReport> report = open.session().open(in, tags.applyAsInt(open.office()));
        if (report.isPresent()) {
          WitnessReceipt receipt = holder.hold(open.office(), report.get());
          return new Datagrams.Answer(open.office(), open.session().seal(report.get(), receipt));
        }
      }
    } catch (NearjoinException _) {
      // It is malformed, or the disk has failed. The call will say which.
    }
    if (datagram.length == 0) {
      // Or two nodes could be made to send this back and forth.
      throw ByteReader.malformed("an empty datagram");
    }
    return new Datagrams.Answer(null, DatagramSession.CALL_INSTEAD);
  }
}
