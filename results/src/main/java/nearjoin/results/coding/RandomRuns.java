package nearjoin.results.coding;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import nearjoin.common.codec.Hashes;
import nearjoin.common.codec.MixingCoder;

/**
 * Codes the part of a long id that looks random, such as a hash, as equally likely letters of an
 * alphabet. Predicting it bit by bit takes a hundred times as long, and saves nothing. Which part
 * that is, only the writer decides.
 */
final class RandomRuns {
  private static final int SHORTEST_ID = 32;
  private static final int SHORTEST_RUN = 16;
  private static final int REMEMBERED = 1 << 12;
  private static final String DIGITS = "0123456789";
  private static final String LOWER = "abcdefghijklmnopqrstuvwxyz";
  private static final String UPPER = "ABCDEFGHIJKLMNOPQRSTUVWXYZ";

  /** From small to large. They are sent by their places. */
  private static final List<Alphabet> ALPHABETS =
      Stream.of(
              DIGITS,
              DIGITS + "abcdef",
              DIGITS + "ABCDEF",
              UPPER + "234567",
              DIGITS + LOWER,
              DIGITS + UPPER,
              DIGITS + LOWER + UPPER,
              DIGITS + LOWER + UPPER + "-_",
              DIGITS + LOWER + UPPER + "+/")
          .map(Alphabet::new)
          .toList();

  /** The alphabet's number counts from 1. */
  record Run(int alphabet, int from, int to) {
    static final Run NONE = new Run(0, -1, -1);
  }

  private static final class Alphabet {
    final byte[] letters;
    final int[] numbers = new int[256];

    Alphabet(String text) {
      letters = text.getBytes(US_ASCII);
      Arrays.setAll(numbers, text::indexOf);
    }
  }

  private final MixingCoder coder;

  /** The writer's: the ends of recent runs. One that comes again can be predicted. */
  private long[] seen = {};

  private int lastAlphabet;

  RandomRuns(MixingCoder coder) {
    this.coder = coder;
  }

  /** Codes where the id's run lies, if it has one, and its letters. A reader's id gets them. */
  Run code(byte[] id, byte[] previous, byte[] partner) {
    if (id.length < SHORTEST_ID) {
      return Run.NONE;
    }
    Run given = coder.isWriter() ? find(id, previous, partner) : Run.NONE;
    coder.field(Fields.RUN_ALPHABET).given(lastAlphabet).given(id.length, partner.length);
    lastAlphabet = coder.below(ALPHABETS.size() + 1, given.alphabet());
    if (lastAlphabet == 0) {
      return Run.NONE;
    }
    int from =
        coder.field(Fields.RUN_START).given(0).given(id.length).below(id.length, given.from());
    int to =
        id.length
            - coder
                .field(Fields.AFTER_RUN)
                .given(0)
                .given(id.length)
                .below(id.length - from, id.length - given.to());
    Alphabet alphabet = ALPHABETS.get(lastAlphabet - 1);
    int size = alphabet.letters.length;
    for (int at = from, end; at < to; at = end) {
      int choices = 1;
      int value = 0;
      for (end = at; end < to && choices * size <= 1 << Character.SIZE; end++) {
        choices *= size;
        value = value * size + alphabet.numbers[id[end] & 0xff];
      }
      value = coder.uniform(choices, value);
      for (int place = end - 1; place >= at && !coder.isWriter(); place--, value /= size) {
        id[place] = alphabet.letters[value % size];
      }
    }
    return new Run(lastAlphabet, from, to);
  }

  private Run find(byte[] id, byte[] previous, byte[] partner) {
    int known = Math.max(sharedStart(id, previous), sharedStart(id, partner));
    for (int number = 1; number <= ALPHABETS.size(); number++) {
      Run whole = longest(id, number);
      Run run = new Run(number, Math.max(known, whole.from()), whole.to());
      if (whole.to() - whole.from() >= SHORTEST_ID && run.to() - run.from() >= SHORTEST_RUN) {
        return looksRandom(id, run, previous, partner) && isNew(id, run) ? run : Run.NONE;
      }
    }
    return Run.NONE;
  }

  private static int sharedStart(byte[] id, byte[] other) {
    int mismatch = Arrays.mismatch(id, other);
    return mismatch < 0 ? id.length : mismatch;
  }

  private static Run longest(byte[] id, int alphabet) {
    int[] numbers = ALPHABETS.get(alphabet - 1).numbers;
    Run best = Run.NONE;
    for (int from = 0, to; from < id.length; from = to + 1) {
      to = from;
      while (to < id.length && numbers[id[to] & 0xff] >= 0) {
        to++;
      }
      best = to - from > best.to() - best.from() ? new Run(alphabet, from, to) : best;
    }
    return best;
  }

  /** It is unlike the other ids, and has about as many different letters as chance would give. */
  private static boolean looksRandom(byte[] id, Run run, byte[] previous, byte[] partner) {
    Alphabet alphabet = ALPHABETS.get(run.alphabet() - 1);
    long used = 0;
    int guessed = 0;
    for (int at = run.from(); at < run.to(); at++) {
      used |= 1L << alphabet.numbers[id[at] & 0xff];
      guessed += at < previous.length && previous[at] == id[at] ? 1 : 0;
      guessed += at < partner.length && partner[at] == id[at] ? 1 : 0;
    }
    int length = run.to() - run.from();
    double size = alphabet.letters.length;
    double byChance = 2 * length / size;
    return guessed <= 2 + byChance + 3 * Math.sqrt(byChance)
        && Long.bitCount(used) >= 0.75 * size * -Math.expm1(-length / size);
  }

  private boolean isNew(byte[] id, Run run) {
    seen = seen.length == 0 ? new long[REMEMBERED] : seen;
    long end = Hashes.mix(ByteBuffer.wrap(id).getLong(run.to() - SHORTEST_RUN));
    int slot = (int) end & (REMEMBERED - 1);
    boolean isNew = seen[slot] != end;
    seen[slot] = end;
    return isNew;
  }
}
