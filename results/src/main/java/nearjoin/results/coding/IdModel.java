package nearjoin.results.coding;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import nearjoin.common.codec.MixingCoder;
import nearjoin.results.StoredIds;
import nearjoin.results.Vocabulary;
import org.jspecify.annotations.Nullable;

/**
 * Codes records' ids and kinds. Each byte of an id is first guessed to be that of the id before it,
 * and then that of a partner's id, which a copied record may have kept.
 */
public final class IdModel {
  public static final byte[] NO_ID = {};

  private static final int ABSENT = -1;

  /** The bytes of a stored UUID that have its six fixed bits. */
  private static final int VERSION_AT = 7;

  private static final int VARIANT_AT = 9;

  private final MixingCoder coder;
  private final WordModel words;
  private final @Nullable RandomRuns runs;
  private final Vocabulary kindNumbers = new Vocabulary();
  private final List<String> kinds = new ArrayList<>();
  private byte[] previous = NO_ID;
  private byte[] beforePrevious = NO_ID;
  private int lastKind;

  /**
   * @param skipsRandom whether what looks random goes unpredicted, which older releases cannot read
   */
  public IdModel(MixingCoder coder, boolean skipsRandom) {
    runs = skipsRandom ? new RandomRuns(coder) : null;
    this.coder = coder;
    words = new WordModel(coder);
  }

  /** Ids are in the form of {@link StoredIds}. A reader gives {@link #NO_ID} as the first. */
  public byte[] codeId(byte[] given, byte[] partner) {
    // Only an id that follows a UUID pays for the question.
    boolean isRandomUuid =
        runs != null
            && StoredIds.isUuid(previous)
            && coder
                .field(Fields.IS_RANDOM_UUID)
                .given(partner.length)
                .bit(isRandomUuid(given, partner));
    byte[] id = isRandomUuid ? codeRandomUuid(given) : codeBytes(given, partner);
    beforePrevious = previous;
    previous = id;
    return id;
  }

  /** In the letter case of the one before, and with no more of either guess than chance gives. */
  private boolean isRandomUuid(byte[] id, byte[] partner) {
    return StoredIds.isUuid(id)
        && id[0] == previous[0]
        && !areAlike(id, previous)
        && !areAlike(id, partner);
  }

  /** UUIDs that begin with a time share their first byte at least. */
  private static boolean areAlike(byte[] uuid, byte[] other) {
    if (other.length != uuid.length) {
      return false;
    }
    int equal = 0;
    for (int at = 1; at < uuid.length; at++) {
      equal += uuid[at] == other[at] ? 1 : 0;
    }
    return isVersionFour(uuid) ? equal > 2 : equal > 1 || uuid[1] == other[1];
  }

  private static boolean isVersionFour(byte[] uuid) {
    return (uuid[VERSION_AT] & 0xf0) == 0x40 && (uuid[VARIANT_AT] & 0xc0) == 0x80;
  }

  private byte[] codeRandomUuid(byte[] given) {
    byte[] id = coder.isWriter() ? given : previous.clone();
    ByteBuffer bytes = ByteBuffer.wrap(id);
    long high = bytes.getLong(1);
    long low = bytes.getLong(VARIANT_AT);
    if (coder
        .field(Fields.IS_VERSION_FOUR)
        .given(isVersionFour(previous) ? 1 : 0)
        .bit(isVersionFour(id))) {
      bytes.putLong(1, coder.raw(high >>> 16, 48) << 16 | 0x4000 | coder.raw(high, 12));
      bytes.putLong(VARIANT_AT, Long.MIN_VALUE | coder.raw(low, 62));
    } else {
      bytes.putLong(1, coder.raw(high, Long.SIZE)).putLong(VARIANT_AT, coder.raw(low, Long.SIZE));
    }
    return id;
  }

  private byte[] codeBytes(byte[] given, byte[] partner) {
    coder.field(Fields.ID_LENGTH).given(previous.length).given(partner.length, previous.length);
    boolean asLong = coder.bit(given.length == previous.length);
    int length =
        asLong
            ? previous.length
            : coder.field(Fields.COUNT).given(partner.length).count(given.length);
    byte[] id = coder.isWriter() ? given : new byte[length];
    RandomRuns.Run run = runs == null ? RandomRuns.Run.NONE : runs.code(id, previous, partner);
    // Two bits for each byte so far: whether it was the previous id's, and the partner's.
    long history = 1;
    int firstChange = 0;
    for (int at = 0; at < length; at++) {
      if (at >= run.from() && at < run.to()) {
        continue;
      }
      int guess = byteOf(previous, at);
      int partners = byteOf(partner, at);
      int truth = id[at] & 0xff;
      if ((history & 3) == 0 && at > 1 && StoredIds.isUuid(id)) {
        id[at] = (byte) coder.raw(truth, Byte.SIZE);
        continue;
      }
      int last = byteOf(id, at - 1);
      int agree = partners == ABSENT ? 2 : partners == guess ? 1 : 0;
      int steady = byteOf(beforePrevious, at) == guess ? 1 : 0;
      int found = ABSENT;
      if (guess != ABSENT) {
        coder.field(Fields.AS_PREVIOUS_ID).given(at, agree, history & 0xfff, steady);
        coder.given(at, guess, last, byteOf(previous, at - 1)).given(at, guess, firstChange);
        coder.given(agree, history & 0xff).given(at, guess, partners, history & 3);
        found = coder.bit(truth == guess) ? guess : ABSENT;
      }
      if (found == ABSENT && agree == 0) {
        coder.field(Fields.AS_PARTNERS_ID).given(at, history & 0xfff).given(at, partners, guess);
        coder.given(at, partners, last).given(at, partners - guess, firstChange);
        found = coder.given(history & 0xff).bit(truth == partners) ? partners : ABSENT;
      }
      if (found == ABSENT) {
        coder.field(Fields.ID_BYTE).given(at, length).given(at, guess, history & 3);
        coder.given(at, last, guess).given(at, guess, firstChange).given(at, partners);
        found = coder.given(at, last, byteOf(id, at - 2)).oneByte(truth);
      }
      id[at] = (byte) found;
      // A check digit, or a serial number that occurs twice, follows from the first change.
      firstChange =
          firstChange == 0 && found != guess ? at << 16 | guess << 8 | found : firstChange;
      history = history << 2 | (found == guess ? 1 : 0) | (found == partners ? 2 : 0);
    }
    return id;
  }

  /** The kind of the record whose id came last. A reader gives any as the first. */
  public String codeKind(String given, String partners) {
    int number = coder.isWriter() ? kindNumbers.numberOf(given) : 0;
    coder.field(Fields.KIND).given(lastKind).given(partners.hashCode()).given(byteOf(previous, 0));
    lastKind = coder.below(kinds.size() + 1, number);
    if (lastKind == kinds.size()) {
      kinds.add(words.code(given, ""));
    }
    return kinds.get(lastKind);
  }

  private static int byteOf(byte[] id, int at) {
    return at >= 0 && at < id.length ? id[at] & 0xff : ABSENT;
  }
}
