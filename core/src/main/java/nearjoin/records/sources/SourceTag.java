package nearjoin.records.sources;

import com.dynatrace.hash4j.hashing.Hashing;
import java.util.HexFormat;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import nearjoin.common.json.Json;

/**
 * What stands for a version's source in the record log: 40 bits of the source's name, then 24 of
 * its origin. The origin tells databases apart that have one URL, as {@code localhost} is on two
 * machines. In text the two are {@code deeds-3fa2c1d09b47@5c01e9}.
 */
public final class SourceTag {
  private static final long ORIGIN_BITS = 0xff_ffff;
  private static final Pattern WITH_ORIGIN = Pattern.compile("(.+)@([0-9a-f]{6})");

  private SourceTag() {}

  /** For a name with or without an origin. It is negative, so never the tag for no source. */
  public static long of(String source) {
    Matcher parts = WITH_ORIGIN.matcher(source);
    return parts.matches()
        ? of(parts.group(1)) | HexFormat.fromHexDigitsToLong(parts.group(2))
        : withoutOrigin(Hashing.xxh3_64().hashCharsToLong(source) | Long.MIN_VALUE);
  }

  public static long withoutOrigin(long tag) {
    return tag & ~ORIGIN_BITS;
  }

  /** The name with the origin of one of its tags. */
  public static String text(String name, long tag) {
    return name + "@" + HexFormat.of().toHexDigits(tag & ORIGIN_BITS, 6);
  }

  /** The name with the origin that these facts about a database give. */
  public static String text(String name, List<String> origin) {
    return text(name, Hashing.xxh3_64().hashBytesToLong(Json.bytes(origin)));
  }
}
