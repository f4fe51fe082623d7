package nearjoin.records.tokens;

import java.util.Arrays;

/**
 * Steps through a stored record's members without decoding them. It stops before one that is
 * nested, or not compact, and leaves the {@link #rest} to the parser.
 */
final class FlatMembers {
  private final byte[] json;

  /** The brace or comma before the next member. */
  private int before;

  /** The name lies from here to {@link #nameTo}, without its quotes. So does the value. */
  int nameFrom;

  int nameTo;
  int valueFrom;
  int valueTo;

  /** Whether the value is ASCII, with no escape or sign of markup. */
  boolean plain;

  FlatMembers(byte[] json) {
    this.json = json;
  }

  /** A null is an empty value. */
  boolean next() {
    if (byteAt(before + 1) != '"') {
      return false;
    }
    nameFrom = before + 2;
    nameTo = JsonBytes.stopOfString(json, nameFrom);
    if (byteAt(nameTo) != '"' || byteAt(nameTo + 1) != ':') {
      return false;
    }
    int end = byteAt(nameTo + 2) == '"' ? readString(nameTo + 3) : readLiteral(nameTo + 2);
    if (byteAt(end) != ',' && byteAt(end) != '}') {
      return false;
    }
    before = end;
    return true;
  }

  /** The last member as it is written, with the brace or comma after it. */
  byte[] member() {
    return Arrays.copyOfRange(json, nameFrom - 1, before + 1);
  }

  boolean hasRest() {
    return before != json.length - 1 || json[before] != '}';
  }

  /** A JSON object of the members that are left. */
  byte[] rest() {
    if (before == 0) {
      return json;
    }
    byte[] rest = Arrays.copyOfRange(json, before, json.length);
    rest[0] = '{';
    return rest;
  }

  private int readString(int from) {
    int stop = JsonBytes.stopOfPlainText(json, from);
    plain = byteAt(stop) == '"';
    while (stop < json.length && json[stop] != '"') {
      stop = JsonBytes.stopOfString(json, stop + (json[stop] == '\\' ? 2 : 1));
    }
    valueFrom = from;
    valueTo = stop;
    return stop + 1;
  }

  private int readLiteral(int from) {
    int end = from;
    while (isInLiteral(byteAt(end))) {
      end++;
    }
    plain = true;
    valueFrom = from;
    valueTo = byteAt(from) == 'n' ? from : end;
    return end > from ? end : json.length;
  }

  private static boolean isInLiteral(int c) {
    return (c >= '-' && c <= '9') || (c >= 'a' && c <= 'z') || c == 'E' || c == '+';
  }

  private int byteAt(int at) {
    return at < json.length ? json[at] : 0;
  }
}
