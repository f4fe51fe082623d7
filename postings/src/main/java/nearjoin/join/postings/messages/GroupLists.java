package nearjoin.join.postings.messages;

import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;
import nearjoin.common.codec.RangeDecoder;
import nearjoin.common.codec.RangeEncoder;

/**
 * Groups of names in a {@link GapCode}. From cluster version 5 on they end a message, whose plain
 * list of groups is then empty.
 */
public final class GroupLists {
  private GroupLists() {}

  public static ByteWriter append(List<long[]> groups, ByteWriter out) {
    if (groups.isEmpty()) {
      return out;
    }
    RangeEncoder names = new RangeEncoder();
    GapCode code = new GapCode(Long.SIZE, true);
    groups.forEach(group -> Arrays.stream(group).forEach(name -> code.write(names, name)));
    return out.list(groups, it -> out.number(it.length)).bytes(names.finish());
  }

  /** The plain ones, unless the message goes on. */
  public static List<long[]> readOr(List<long[]> plain, ByteReader in) {
    if (in.remaining() == 0) {
      return plain;
    }
    List<Integer> sizes = in.list(in::smallNumber);
    RangeDecoder names = new RangeDecoder(in.bytes());
    GapCode code = new GapCode(Long.SIZE, true);
    return sizes.stream()
        .map(size -> LongStream.generate(() -> code.read(names)).limit(size).toArray())
        .toList();
  }
}
