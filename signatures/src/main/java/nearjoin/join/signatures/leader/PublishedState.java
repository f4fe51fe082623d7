package nearjoin.join.signatures.leader;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;
import nearjoin.join.shared.Packing;

/**
 * What a published run leaves for the next, under one rule.
 *
 * @param settings a digest of those under which it was made
 * @param cuts the {@link CutStatement#hash} under which it has each office's records
 * @param findings for each cell, the mark up to which it holds the owner's findings
 */
record PublishedState(long settings, Map<String, Long> cuts, List<Long> findings) {
  private static final int VERSION = 1;

  static byte[] encode(List<PublishedState> states) {
    ByteWriter out = new ByteWriter();
    for (PublishedState state : states) {
      out.number(state.settings)
          .list(state.findings, out::number)
          .list(state.cuts.keySet(), out::text);
      state.cuts.values().forEach(hash -> out.fixed(hash, Long.BYTES));
    }
    return new ByteWriter().oneByte(VERSION).raw(Packing.pack(true, out)).toBytes();
  }

  /** Empty for another release's, from which nothing then carries over. */
  static List<PublishedState> decode(byte[] bytes) {
    if (bytes.length == 0 || bytes[0] != VERSION) {
      return List.of();
    }
    ByteReader in = Packing.unpack(true, Arrays.copyOfRange(bytes, 1, bytes.length));
    List<PublishedState> states = new ArrayList<>();
    while (in.remaining() > 0) {
      long settings = in.number();
      List<Long> findings = in.list(in::number);
      Map<String, Long> cuts = new TreeMap<>();
      in.list(in::text).forEach(office -> cuts.put(office, in.fixed(Long.BYTES)));
      states.add(new PublishedState(settings, cuts, findings));
    }
    return states;
  }
}
