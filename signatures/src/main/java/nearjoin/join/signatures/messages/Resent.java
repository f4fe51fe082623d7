package nearjoin.join.signatures.messages;

import java.util.Collections;
import java.util.SortedSet;
import java.util.TreeSet;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;

/**
 * The signatures that an owner has received since the base run, although that run had them.
 *
 * @param offices those that sent them
 * @param wasRebuilt whether the owner lacked the cell as the base run left it
 */
public record Resent(long signatures, SortedSet<String> offices, boolean wasRebuilt) {
  public static final Resent NONE = since(false);

  /** Nothing yet, under a new base run. */
  public static Resent since(boolean wasRebuilt) {
    return new Resent(0, Collections.emptySortedSet(), wasRebuilt);
  }

  /** The offices of a rebuilt cell are not listed, since all of them send it again. */
  public Resent and(String office, long more) {
    SortedSet<String> all = new TreeSet<>(offices);
    if (!wasRebuilt) {
      all.add(office);
    }
    return new Resent(signatures + more, all, wasRebuilt);
  }

  public void write(ByteWriter out) {
    out.number(signatures).list(offices, out::text).flag(wasRebuilt);
  }

  public static Resent read(ByteReader in) {
    return new Resent(in.number(), new TreeSet<>(in.list(in::text)), in.flag());
  }
}
