package nearjoin.cluster.witness;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Optional;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;
import nearjoin.net.transport.Route;
import nearjoin.records.store.BranchPosition;
import org.bouncycastle.crypto.InvalidCipherTextException;
import org.bouncycastle.crypto.engines.AESEngine;
import org.bouncycastle.crypto.modes.CCMBlockCipher;
import org.bouncycastle.crypto.modes.CCMModeCipher;
import org.bouncycastle.crypto.params.AEADParameters;
import org.bouncycastle.crypto.params.KeyParameter;

/**
 * What an office and a witness have agreed on in a call, so that a datagram need not repeat it: a
 * key, and all of a report but its sequence number and hash. Each end has its own copy.
 *
 * <pre>
 * opening   a report that the witness holds, and its receipt; the answer is the id, and the key (16)
 * report    id   how far the sequence number has risen   the running hash (8), encrypted   tag (8)
 *           With touches, 0 and their count come before the rise, which may then be 0 too
 * receipt   encrypted, and nothing if it is the one of the opening   tag (8)
 * "call"    no bytes. It is not authenticated, since all it can do is cause a call
 * </pre>
 *
 * What a report follows is not sent, but the tag covers it, and a receipt's covers the hash too.
 * The sequence number and the touches are the nonce, and each end takes only rising ones, so a
 * datagram that is replayed changes nothing.
 *
 * <p>The cipher is AES-CCM with the short tag of RFC 6655. A process that is resumed from a
 * snapshot of its memory uses a nonce again, which under GCM would let an eavesdropper forge any
 * datagram.
 */
final class DatagramSession {
  static final Route OPEN = new Route(143, "positions");
  static final int KEY_BYTES = 16;
  static final byte[] CALL_INSTEAD = new byte[0];

  private static final int TAG_BITS = 64;
  private static final int NONCE_BYTES = 12;
  private static final long MOST_TOUCHES = Integer.MAX_VALUE / 2;
  private static final int REPORT = 0;
  private static final int RECEIPT = 1;

  private enum Mode {
    SEAL,
    OPEN
  }

  private final int id;
  private final KeyParameter key;
  private final WitnessReport first;
  private final WitnessReceipt usual;
  private BranchPosition last;

  DatagramSession(int id, byte[] key, WitnessReport first, WitnessReceipt usual) {
    this.id = id;
    this.key = new KeyParameter(key);
    this.first = first;
    this.usual = usual;
    last = first.position();
  }

  WitnessReceipt usual() {
    return usual;
  }

  /** Whether the reports agree in all that a datagram leaves out. */
  boolean fits(WitnessReport report) {
    return report.rosterVersion() == first.rosterVersion()
        && report.position().branch() == first.position().branch()
        && report.position().incarnation() == first.position().incarnation();
  }

  /** Empty unless it fits, and is later than all before. */
  synchronized Optional<byte[]> seal(WitnessReport report) {
    BranchPosition position = report.position();
    if (!fits(report) || !isNext(position)) {
      return Optional.empty();
    }
    ByteWriter out = new ByteWriter().number(id);
    if (position.touches() > 0) {
      out.number(0).number(position.touches());
    }
    out.number(position.sequence() - last.sequence());
    last = position;
    byte[] hash = new ByteWriter().fixed(position.position().runningHash(), Long.BYTES).toBytes();
    return crypt(Mode.SEAL, REPORT, position, report.follows(), hash)
        .map(encrypted -> out.raw(encrypted).toBytes());
  }

  /** Reads on after the id. Empty unless it is genuine, new, and follows that tag. */
  synchronized Optional<WitnessReport> open(ByteReader in, int follows) {
    long rise = in.number();
    long touches = rise == 0 ? in.number() : 0;
    long sequence = last.sequence() + (rise == 0 ? in.number() : rise);
    BranchPosition claimed = positionOf(sequence, 0, touches);
    Optional<byte[]> hash =
        isNext(claimed)
            ? crypt(Mode.OPEN, REPORT, claimed, follows, in.raw(in.remaining()))
            : Optional.empty();
    if (hash.isEmpty()) {
      return Optional.empty();
    }
    last = positionOf(sequence, new ByteReader(hash.get()).fixed(Long.BYTES), touches);
    return Optional.of(new WitnessReport(last, follows, first.rosterVersion()));
  }

  private boolean isNext(BranchPosition position) {
    return BranchPosition.ORDER.compare(position, last) > 0
        && position.touches() >= 0
        && position.touches() <= MOST_TOUCHES;
  }

  private BranchPosition positionOf(long sequence, long hash, long touches) {
    return BranchPosition.of(last.incarnation(), sequence, hash, last.branch())
        .withTouches(touches);
  }

  byte[] seal(WitnessReport report, WitnessReceipt receipt) {
    byte[] content = receipt.equals(usual) ? new byte[0] : receipt.encode();
    return crypt(Mode.SEAL, RECEIPT, report, content).orElseThrow();
  }

  /** Empty unless it is the genuine answer to this report. */
  Optional<WitnessReceipt> open(WitnessReport report, byte[] encrypted) {
    return crypt(Mode.OPEN, RECEIPT, report, encrypted)
        .map(content -> content.length == 0 ? usual : WitnessReceipt.decode(content));
  }

  static boolean asksForACall(byte[] answer) {
    return Arrays.equals(answer, CALL_INSTEAD);
  }

  private Optional<byte[]> crypt(Mode mode, int kind, WitnessReport report, byte[] input) {
    // A process that is resumed from a snapshot of its memory has the key, and reuses the numbers.
    long covered = report.position().position().runningHash() ^ report.follows();
    return crypt(mode, kind, report.position(), covered, input);
  }

  private Optional<byte[]> crypt(
      Mode mode, int kind, BranchPosition at, long covered, byte[] input) {
    if (mode == Mode.OPEN && input.length < TAG_BITS / Byte.SIZE) {
      return Optional.empty();
    }
    byte[] nonce =
        ByteBuffer.allocate(NONCE_BYTES)
            .putInt(2 * (int) at.touches() + kind)
            .putLong(at.sequence())
            .array();
    byte[] associated = ByteBuffer.allocate(Long.BYTES).putLong(covered).array();
    CCMModeCipher cipher = CCMBlockCipher.newInstance(AESEngine.newInstance());
    cipher.init(mode == Mode.SEAL, new AEADParameters(key, TAG_BITS, nonce, associated));
    byte[] output = new byte[cipher.getOutputSize(input.length)];
    try {
      cipher.doFinal(output, cipher.processBytes(input, 0, input.length, output, 0));
      return Optional.of(output);
    } catch (InvalidCipherTextException _) {
      return Optional.empty();
    }
  }
}
