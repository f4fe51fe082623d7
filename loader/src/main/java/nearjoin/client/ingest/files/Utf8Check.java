package nearjoin.client.ingest.files;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.Charset;
import java.nio.charset.CharsetEncoder;
import java.util.BitSet;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import org.jspecify.annotations.Nullable;

/**
 * Keeps {@code --encoding} from garbling UTF-8. It decodes a file as UTF-8, and counts the runs of
 * characters beyond ASCII that are valid, and those that are not.
 */
final class Utf8Check {
  private static final int MAX_RUN_CHARS = 1_000;

  /**
   * Other encodings give valid UTF-8 by chance only for a few characters, and of two bytes each.
   */
  private static final int BEYOND_CHANCE = 8;

  private static final char FIRST_OF_THREE_BYTES = 0x800;

  private final Charset stated;
  private final BitSet characters = new BitSet();

  /** Of the stated encoding, if that has one byte for each character. */
  private final @Nullable CharsetEncoder alphabet;

  private final StringBuilder run = new StringBuilder();
  private long line = 1;
  private char previous;
  private long validRuns;
  private long invalidRuns;
  private long validLine;
  private long invalidLine;
  private boolean spellsInAlphabet;
  private boolean hasControls;

  private Utf8Check(Charset stated) {
    this.stated = stated;
    alphabet =
        stated.canEncode() && stated.newEncoder().maxBytesPerChar() == 1
            ? stated.newEncoder()
            : null;
  }

  /** Refuses a file of which only a part is UTF-8, since either encoding would garble the rest. */
  static boolean isUtf8(InputStream bytes, Charset stated) throws IOException {
    Utf8Check check = new Utf8Check(stated);
    TextFile text = new TextFile(bytes, UTF_8, true);
    char[] buffer = new char[1 << 16];
    for (int count = text.read(buffer); count >= 0; count = text.read(buffer)) {
      text.beginEntry();
      for (int at = 0; at < count; at++) {
        check.add(buffer[at]);
      }
    }
    check.endRun();
    return check.result();
  }

  private void add(char next) {
    if (next < 0x80) {
      endRun();
      hasControls |= next == 0 || next == 0x1B;
      line += next == '\r' || (next == '\n' && previous != '\r') ? 1 : 0;
    } else {
      if (run.length() > MAX_RUN_CHARS && !Character.isHighSurrogate(previous)) {
        endRun();
      }
      run.append(next);
      characters.set(next);
    }
    previous = next;
  }

  private void endRun() {
    if (run.isEmpty()) {
      return;
    }
    if (TextFile.hasUndecodedBytes(run.toString())) {
      invalidLine = invalidRuns++ == 0 ? line : invalidLine;
    } else {
      validLine = validRuns++ == 0 ? line : validLine;
      if (!spellsInAlphabet && alphabet != null && alphabet.canEncode(run)) {
        spellsInAlphabet = true;
        validLine = line;
      }
    }
    run.setLength(0);
  }

  private boolean result() {
    if (invalidRuns == 0) {
      if (validRuns > 0
          && !spellsInAlphabet
          && characters.cardinality() < BEYOND_CHANCE
          && characters.length() <= FIRST_OF_THREE_BYTES) {
        throw new NearjoinException(
            ErrorCode.BAD_INPUT,
            """
            Line %d may be UTF-8 or %s, and the file is too short to tell. If it is UTF-8, load it \
            without --encoding; if not, add --no-utf8."""
                .formatted(validLine, stated));
      }
      // UTF-16 and ISO-2022 can be valid UTF-8 too, but then are ASCII with zeros or escapes.
      return validRuns > 0 || !hasControls;
    }
    // A few runs of other encodings are valid by chance, but give letters of some other language.
    if (validRuns > invalidRuns || spellsInAlphabet) {
      throw new NearjoinException(
          ErrorCode.BAD_INPUT,
          """
          Line %d has UTF-8 text, but line %d has bytes that are not, so no one encoding fits. \
          Correct the lines that differ from the rest, or if line %1$d only looks like UTF-8, add --no-utf8."""
              .formatted(validLine, invalidLine));
    }
    return false;
  }
}
