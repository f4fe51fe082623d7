package nearjoin.join.signatures.owner;

import com.carrotsearch.hppc.IntObjectHashMap;
import com.carrotsearch.hppc.LongLongHashMap;
import java.util.Arrays;
import java.util.Collection;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;
import nearjoin.join.signatures.messages.Assignment;
import nearjoin.join.signatures.signature.SignatureId;

/** Every office's chain, and so the lifetime of every signature: the runs in which it is alive. */
final class Sources {
  /** In a map that may be doubling, and in the arrays that sort its keys. */
  static final long DEATH_BYTES = 80;

  private static final long SOURCE_BYTES = 512;

  private final Map<String, Source> byOffice = new TreeMap<>();
  private final IntObjectHashMap<Source> byNumber = new IntObjectHashMap<>();
  private final LongLongHashMap deaths = new LongLongHashMap();
  private int nextNumber;

  long heapBytes() {
    return DEATH_BYTES * deaths.size() + SOURCE_BYTES * byOffice.size();
  }

  Collection<Source> all() {
    return byOffice.values();
  }

  Optional<Source> of(String office) {
    return Optional.ofNullable(byOffice.get(office));
  }

  Source numbered(int number) {
    return byNumber.get(number);
  }

  /** Replaces any source of this office. */
  Source begin(String office, long lineage) {
    of(office).ifPresent(this::remove);
    return add(new Source(office, nextNumber++, lineage));
  }

  void remove(Source source) {
    byOffice.remove(source.office);
    byNumber.remove(source.number);
  }

  /** See {@link WholeRuns}. Returns whether anything is new. */
  boolean noteWholeRuns(Assignment assignment) {
    boolean changed = false;
    for (Source source : all()) {
      changed |=
          source.wholeRuns.note(
              assignment.offices().getOrDefault(source.office, Assignment.Owed.UNKNOWN),
              source.head);
    }
    return changed;
  }

  void noteDeath(long id, long run) {
    deaths.put(id, run);
  }

  long bornIn(long id) {
    return numbered(SignatureId.office(id)).bornIn(SignatureId.place(id));
  }

  long diedIn(long id) {
    return deaths.getOrDefault(id, Long.MAX_VALUE);
  }

  /** False may mean only that an office has had nothing to send since an amendment. */
  boolean areUnderOneOrder(long a, long b) {
    return numbered(SignatureId.office(a)).order == numbered(SignatureId.office(b)).order
        && !deaths.containsKey(a)
        && !deaths.containsKey(b);
  }

  boolean isOfRemovedSource(long id) {
    return !byNumber.containsKey(SignatureId.office(id));
  }

  /** Forgets the signatures that died by a published run, and returns them, ascending. */
  long[] takeDeadBy(long baseRun) {
    LongMaps.removeKeys(deaths, this::isOfRemovedSource);
    long[] dead =
        Arrays.stream(deaths.keys().toArray())
            .filter(id -> diedIn(id) <= baseRun)
            .sorted()
            .toArray();
    Arrays.stream(dead).forEach(deaths::remove);
    all().forEach(source -> source.rebase(baseRun));
    return dead;
  }

  void write(ByteWriter out) {
    out.number(nextNumber).list(all(), source -> source.write(out));
    LongMaps.write(deaths, out);
  }

  void read(ByteReader in) {
    readChains(in);
    readDeaths(in);
  }

  void readChains(ByteReader in) {
    nextNumber = in.smallNumber();
    in.list(() -> Source.read(in)).forEach(this::add);
  }

  void readDeaths(ByteReader in) {
    LongMaps.read(in, deaths);
  }

  /** Apart from the rest, whose bytes an upgrade takes over as they are. */
  void writeOrders(ByteWriter out) {
    out.list(
        all(), source -> source.wholeRuns.write(out.number(source.number).number(source.order)));
  }

  void readOrders(ByteReader in) {
    for (int left = in.count(); left > 0; left--) {
      Source source = numbered(in.smallNumber());
      source.order = in.number();
      source.wholeRuns.read(in);
    }
  }

  private Source add(Source source) {
    byOffice.put(source.office, source);
    byNumber.put(source.number, source);
    return source;
  }
}
