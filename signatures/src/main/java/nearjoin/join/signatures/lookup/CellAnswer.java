package nearjoin.join.signatures.lookup;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Supplier;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;
import nearjoin.join.shared.Packing;

/**
 * A holder's answer to a {@link Probe}.
 *
 * @param newestRun the last that has a result, or of which the cell has any office whole
 * @param offices those that it has whole, unless they are the ones that the probe expects
 * @param ownChain the hash of the asker's chain, if it has any places here
 * @param ownPlaces the asker's own candidates, which it scores itself
 * @param partners by office
 * @param failures the offices that did not score their candidates, each with the reason
 * @param cut some candidates were left out
 */
record CellAnswer(
    long newestRun,
    Optional<Set<String>> offices,
    long ownChain,
    long[] ownPlaces,
    Map<String, List<Scored>> partners,
    Map<String, String> failures,
    boolean cut) {

  byte[] encode() {
    ByteWriter out = new ByteWriter().number(newestRun).flag(offices.isPresent());
    if (offices.isPresent()) {
      ByteWriter names = new ByteWriter();
      out.bytes(Packing.pack(true, names.list(new TreeSet<>(offices.get()), names::text)));
    }
    out.number(ownChain).ascending(ownPlaces);
    out.list(
        partners.entrySet(),
        office -> out.text(office.getKey()).list(office.getValue(), it -> it.write(out)));
    out.list(failures.entrySet(), it -> out.text(it.getKey()).text(it.getValue()));
    return out.flag(cut).toBytes();
  }

  static CellAnswer decode(byte[] answer) {
    ByteReader in = new ByteReader(answer);
    return new CellAnswer(
        in.number(),
        in.flag() ? Optional.of(names(Packing.unpack(true, in.bytes()))) : Optional.empty(),
        in.number(),
        in.ascending(),
        byOffice(in, () -> in.list(() -> Scored.read(in))),
        byOffice(in, in::text),
        in.flag());
  }

  private static Set<String> names(ByteReader in) {
    return Set.copyOf(in.list(in::text));
  }

  private static <T> Map<String, T> byOffice(ByteReader in, Supplier<T> value) {
    Map<String, T> values = new TreeMap<>();
    for (int left = in.count(); left > 0; left--) {
      values.put(in.text(), value.get());
    }
    return values;
  }
}
