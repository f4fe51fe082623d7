package nearjoin.join.signatures.messages;

import java.util.List;
import java.util.stream.Stream;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;

/**
 * The hubs over which a head may spread its cell: those of its own site.
 *
 * @param hubs those that may be given segments. Empty if the head is no hub
 * @param leaving those that may still hold some, and are to give them up
 * @param width how many may share a first join, for the bytes that this costs. Below 2, a cell that
 *     is whole stays so
 */
public record Slicing(List<String> hubs, List<String> leaving, int width) {
  public static final Slicing NONE = new Slicing(List.of(), List.of(), 0);

  /**
   * A head comes first, and always takes segments, so that its cell works without any other hub.
   */
  public Slicing headedBy(String head) {
    return new Slicing(
        Stream.concat(Stream.of(head), hubs.stream()).distinct().toList(), leaving, width);
  }

  public void write(ByteWriter out) {
    out.list(hubs, out::text).list(leaving, out::text).number(width);
  }

  public static Slicing read(ByteReader in) {
    return new Slicing(in.list(in::text), in.list(in::text), in.smallNumber());
  }
}
