package nearjoin.records.tokens;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.util.Arrays;
import java.util.HexFormat;
import nearjoin.records.spelling.WordSpelling;
import org.jspecify.annotations.Nullable;

/**
 * Gives what {@link RecordParser} gives for an ordinary record, several times as fast. Such a
 * record is already in its stored form but for its id, its spaces and some escapes, so all else is
 * checked and copied without being decoded.
 *
 * <p>JSON that is wrong or unusual is left to the parser. Each step takes the place where something
 * begins, and returns the place after it or {@link #UNUSUAL}.
 */
final class RecordCompactor {
  private static final int UNUSUAL = Integer.MAX_VALUE;
  private static final long ID_NAME = '"' | 'i' << 8 | 'd' << 16 | '"' << 24;
  private static final long MIXER = 0x9E3779B97F4A7C15L;
  private static final int MOST_PROBES = 32;

  private final byte[] json;
  private final int start;
  private final int end;

  /** Open addressing. Two names of one object with the same hash may be one name twice. */
  private final int[] nameHashes;

  private byte[] fields = {};
  private int written;

  /** All before this place is in {@link #fields}, or is left out. */
  private int copied;

  private int valueBytes;
  private long bitsOfStrings;
  private @Nullable String id;

  private RecordCompactor(byte[] json, int start, int end) {
    this.json = json;
    this.start = start;
    this.end = end;
    copied = start;
    nameHashes = new int[Integer.highestOneBit(Math.clamp((end - start) / 3, 16, 1 << 14))];
  }

  /** Null if the parser must decide. {@code expectedId} is the id that it is written under. */
  static @Nullable ValidRecord compact(byte[] json, int from, int to, @Nullable String expectedId) {
    RecordCompactor record = new RecordCompactor(json, from, to);
    if (!record.readAll()) {
      return null;
    }
    String id = record.id == null ? expectedId : record.id;
    return id == null || (expectedId != null && !id.equals(expectedId))
        ? null
        : new ValidRecord(id, record.finish(), record.valueBytes);
  }

  /** Negative if the parser must count them. */
  static int valueBytes(byte[] fields) {
    RecordCompactor record = new RecordCompactor(fields, 0, fields.length);
    return record.readAll() && record.id == null ? record.valueBytes : -1;
  }

  private boolean readAll() {
    int first = spaces(start);
    return byteAt(first) == '{' && spaces(object(first, 1)) == end && isUtf8();
  }

  private boolean isUtf8() {
    return (bitsOfStrings & JsonBytes.TOP_BITS) == 0
        || UTF_8
            .newDecoder()
            .decode(
                ByteBuffer.wrap(json, start, end - start), CharBuffer.allocate(end - start), true)
            .isUnderflow();
  }

  private int object(int opening, int depth) {
    int at = spaces(opening + 1);
    if (byteAt(at) == '}') {
      return at + 1;
    }
    while (byteAt(at) == '"') {
      int afterName = name(at, opening);
      boolean isId =
          depth == 1 && afterName == at + 4 && (int) JsonBytes.eightAt(json, at) == ID_NAME;
      at =
          isId
              ? takeId(at, afterName)
              : spaces(value(spaces(after(':', spaces(afterName))), depth));
      if (byteAt(at) != ',') {
        return after('}', at);
      }
      at = spaces(at + 1);
    }
    return UNUSUAL;
  }

  private int array(int opening, int depth) {
    int at = spaces(opening + 1);
    if (byteAt(at) != ']') {
      at = spaces(value(at, depth));
      while (byteAt(at) == ',') {
        at = spaces(value(spaces(at + 1), depth));
      }
    }
    return after(']', at);
  }

  private int value(int at, int depth) {
    return byteAt(at) == '"' ? string(at) : otherValue(at, depth);
  }

  private int otherValue(int at, int depth) {
    return switch (byteAt(at)) {
      case '{' -> depth < ValidRecord.MAX_DEPTH ? object(at, depth + 1) : UNUSUAL;
      case '[' -> depth < ValidRecord.MAX_DEPTH ? array(at, depth + 1) : UNUSUAL;
      case 'n' -> literal("null", at);
      case 't' -> counted(at, literal("true", at));
      case 'f' -> counted(at, literal("false", at));
      default -> counted(at, exponent(fraction(integer(at))));
    };
  }

  private int name(int quote, int object) {
    long hash = object * MIXER;
    for (int at = quote + 1; at < end; at += Long.BYTES) {
      long eight = JsonBytes.eightAt(json, at);
      long stops = JsonBytes.stopsOfString(eight);
      bitsOfStrings |= eight;
      hash = (Long.rotateLeft(hash, 29) ^ (eight & (stops ^ (stops - 1)))) * MIXER;
      if (stops != 0) {
        int stop = at + JsonBytes.firstOf(stops);
        boolean fits = stop - quote - 1 <= ValidRecord.MAX_NAME_CHARS;
        return fits && isNew((int) (hash >>> 32) | 1) ? after('"', stop) : UNUSUAL;
      }
    }
    return UNUSUAL;
  }

  private boolean isNew(int nameHash) {
    for (int probe = 0; probe < MOST_PROBES; probe++) {
      int slot = ((nameHash >>> 18) + probe) & (nameHashes.length - 1);
      if (nameHashes[slot] == 0) {
        nameHashes[slot] = nameHash;
        return true;
      } else if (nameHashes[slot] == nameHash) {
        break;
      }
    }
    return false;
  }

  /** Leaves the member out, with one of the commas beside it. */
  private int takeId(int member, int afterName) {
    int first = endOfSpaces(after(':', endOfSpaces(afterName)));
    int quotes = byteAt(first) == '"' ? 1 : 0;
    int last = quotes == 1 ? after('"', nextStop(first + 1)) : integer(first);
    if (last == UNUSUAL) {
      return UNUSUAL;
    }
    id = new String(json, first + quotes, last - first - 2 * quotes, UTF_8);
    int next = endOfSpaces(last);
    boolean moreFollows = byteAt(next) == ',';
    leaveOut(member, moreFollows ? next + 1 : next);
    if (!moreFollows && fields[written - 1] == ',') {
      written--;
    }
    return next;
  }

  private int string(int quote) {
    int stop = nextStop(quote + 1);
    while (byteAt(stop) == '\\') {
      stop = nextStop(escape(stop));
    }
    return after('"', counted(quote + 1, stop));
  }

  private int nextStop(int from) {
    for (int at = from; at < end; at += Long.BYTES) {
      long eight = JsonBytes.eightAt(json, at);
      long stops = JsonBytes.stopsOfString(eight);
      bitsOfStrings |= eight;
      if (stops != 0) {
        return at + JsonBytes.firstOf(stops);
      }
    }
    return UNUSUAL;
  }

  private int escape(int at) {
    return switch (byteAt(at + 1)) {
      case '"', '\\', 'b', 'f', 'n', 'r', 't' -> {
        valueBytes--;
        yield at + 2;
      }
      case '/' -> replace(at, at + 2, '/');
      case 'u' -> unicodeEscape(at, at + 6);
      default -> UNUSUAL;
    };
  }

  private int unicodeEscape(int from, int to) {
    char meant = 0;
    for (int at = from + 2; at < to; at++) {
      if (!HexFormat.isHexDigit(byteAt(at))) {
        return UNUSUAL;
      }
      meant = (char) (meant << 4 | HexFormat.fromHexDigit(json[at]));
    }
    boolean staysEscaped = meant < ' ' || meant == '"' || meant == '\\';
    return staysEscaped || Character.isSurrogate(meant) ? UNUSUAL : replace(from, to, meant);
  }

  private int replace(int from, int to, char meant) {
    byte[] utf8 = String.valueOf(meant).getBytes(UTF_8);
    leaveOut(from, to - utf8.length);
    System.arraycopy(utf8, 0, fields, written, utf8.length);
    written += utf8.length;
    copied = to;
    valueBytes -= to - from - utf8.length;
    return to;
  }

  private int integer(int from) {
    int at = byteAt(from) == '-' ? from + 1 : from;
    return byteAt(at) == '0' ? at + 1 : digits(at);
  }

  private int fraction(int at) {
    return byteAt(at) == '.' ? digits(at + 1) : at;
  }

  private int exponent(int at) {
    if (byteAt(at) != 'e' && byteAt(at) != 'E') {
      return at;
    }
    return digits(byteAt(at + 1) == '+' || byteAt(at + 1) == '-' ? at + 2 : at + 1);
  }

  private int digits(int from) {
    int at = from;
    while (WordSpelling.isDigit(byteAt(at))) {
      at++;
    }
    return at == from ? UNUSUAL : at;
  }

  private int literal(String word, int from) {
    int at = from;
    for (int letter = 0; letter < word.length(); letter++) {
      at = after(word.charAt(letter), at);
    }
    return at;
  }

  private int counted(int from, int to) {
    valueBytes += to - from;
    return to;
  }

  private int spaces(int at) {
    return byteAt(at) > ' ' ? at : leaveOutSpaces(at);
  }

  private int leaveOutSpaces(int from) {
    int to = endOfSpaces(from);
    if (to > from) {
      leaveOut(from, to);
    }
    return to;
  }

  private int endOfSpaces(int from) {
    int at = from;
    while (byteAt(at) == ' ' || byteAt(at) == '\t' || byteAt(at) == '\r' || byteAt(at) == '\n') {
      at++;
    }
    return at;
  }

  private int after(char expected, int at) {
    return byteAt(at) == expected ? at + 1 : UNUSUAL;
  }

  /** No step takes a 0, so each passes {@link #UNUSUAL} on. */
  private int byteAt(int at) {
    return at < end ? json[at] : 0;
  }

  private void leaveOut(int from, int to) {
    if (fields.length == 0) {
      // The right size, if this is the id and nothing else will be left out.
      fields = new byte[end - start - (to - from)];
    }
    System.arraycopy(json, copied, fields, written, from - copied);
    written += from - copied;
    copied = to;
  }

  private byte[] finish() {
    leaveOut(end, end);
    return written == fields.length ? fields : Arrays.copyOf(fields, written);
  }
}
