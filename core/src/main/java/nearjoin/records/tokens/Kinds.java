package nearjoin.records.tokens;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.HexFormat;
import java.util.function.Predicate;
import nearjoin.common.codec.Hashes;

/** The values of the field {@code kind}, as results hold them and filters compare them. */
public final class Kinds {
  private static final int LONGEST = 64;
  private static final int CODE_POINTS_OF_A_LONGER_ONE = 23;

  private Kinds() {}

  /** A long kind becomes its start and a hash. Shortening that again changes nothing. */
  public static String shortened(String kind) {
    if (kind.length() <= LONGEST) {
      return kind;
    }
    long hash = Hashes.digest(LetterCase.fold(kind).getBytes(UTF_8));
    return kind.substring(0, kind.offsetByCodePoints(0, CODE_POINTS_OF_A_LONGER_ONE))
        + "…"
        + HexFormat.of().toHexDigits(hash);
  }

  /** What all spellings of a kind share, whatever their letter case. */
  public static String key(String kind) {
    return LetterCase.fold(shortened(kind));
  }

  public static Predicate<String> spellingsOf(String kind) {
    String wanted = key(kind);
    return other -> key(other).equals(wanted);
  }
}
