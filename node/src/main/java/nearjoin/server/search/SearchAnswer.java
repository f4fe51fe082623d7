package nearjoin.server.search;

import java.util.List;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;

/**
 * An office's answer. Its bytes are the kind's name, and then the places.
 *
 * @param places in the list of {@link SearchRequest#withMatched}
 */
public record SearchAnswer(Kind kind, List<Integer> places) {
  public enum Kind {
    /** The office does not know which of its records the result has. */
    NEEDS_MATCHED,
    /** It has the list, and will answer the next question once it has read those records. */
    READING,
    /** The versions at these places were replaced, so it needs their ids. */
    NEEDS_IDS,
    /** These have the words, and no others do. */
    ALL,
    /** These are the first that have them. */
    FIRST
  }

  byte[] encode() {
    ByteWriter out = new ByteWriter().text(kind.name());
    return out.list(places, place -> out.number(place)).toBytes();
  }

  static SearchAnswer decode(byte[] bytes) {
    ByteReader in = new ByteReader(bytes);
    return new SearchAnswer(Kind.valueOf(in.text()), in.list(in::smallNumber));
  }
}
