package nearjoin.verdicts.store;

import com.carrotsearch.hppc.IntIntHashMap;
import com.carrotsearch.hppc.IntObjectHashMap;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;
import nearjoin.results.RecordTable;
import nearjoin.results.query.Result;
import nearjoin.results.segment.LiveSegment;
import nearjoin.verdicts.model.Partners;
import nearjoin.verdicts.model.Precedence;
import nearjoin.verdicts.model.Precedence.Part;
import nearjoin.verdicts.model.Ruling;
import nearjoin.verdicts.store.SegmentVerdicts.State;

/**
 * The {@link Part}s of one cluster, and what their {@link Precedence} makes of each record. All
 * numbers are the segment's own. It never changes.
 */
final class JudgedParts {
  static final JudgedParts NONE = new JudgedParts(new Precedence(List.of()));

  private final Precedence precedence;
  private final IntObjectHashMap<State> states = new IntObjectHashMap<>(0);
  private final IntIntHashMap partners = new IntIntHashMap(0);

  /** It gives no record a state until it is {@link #decided}. */
  private JudgedParts(Precedence precedence) {
    this.precedence = precedence;
  }

  static JudgedParts read(ByteReader in) {
    return new JudgedParts(
        new Precedence(
            in.list(
                () ->
                    new Part(
                        Arrays.stream(in.ascending()).mapToInt(Math::toIntExact).toArray(),
                        in.list(() -> in.fixed(Long.BYTES)).stream().mapToLong(it -> it).toArray(),
                        Ruling.valueOf(in.text())))));
  }

  void write(ByteWriter out) {
    out.list(
        precedence.parts(),
        it ->
            out.ascending(Arrays.stream(it.records()).asLongStream().toArray())
                .list(
                    Arrays.stream(it.members()).boxed().toList(),
                    hash -> out.fixed(hash, Long.BYTES))
                .text(it.ruling().name()));
  }

  Precedence precedence() {
    return precedence;
  }

  JudgedParts with(Part part) {
    return new JudgedParts(
        new Precedence(
            Stream.concat(
                    precedence.parts().stream()
                        .filter(it -> !Arrays.equals(it.members(), part.members())),
                    Stream.of(part).filter(it -> it.ruling() != Ruling.NONE))
                .toList()));
  }

  boolean isDecided() {
    return !states.isEmpty();
  }

  /** Works out each record's state, given the pairs whose own verdicts are against a duplicate. */
  JudgedParts decided(Result result, LiveSegment segment, PairSet excepted) {
    JudgedParts decided = new JudgedParts(precedence);
    precedence.shown().stream()
        .filter(it -> it.ruling().decides())
        .forEach(part -> decided.decide(part, result, segment.firstRecord(), excepted));
    return decided;
  }

  State stateOf(int record) {
    return states.getOrDefault(record, State.OPEN);
  }

  /** Each once. */
  IntStream records() {
    return Arrays.stream(states.keys().toArray());
  }

  /** Takes a confirmed record. */
  int partnerOf(int record) {
    return partners.get(record);
  }

  private void decide(Part part, Result result, int first, PairSet excepted) {
    boolean pending = part.ruling().isPending();
    for (int record : part.records()) {
      if (pending ? stateOf(record) != State.CONFIRMED : stateOf(record) == State.OPEN) {
        states.put(record, pending ? State.PENDING : State.CLEARED);
      }
    }
    int[] unconfirmed =
        Arrays.stream(part.records()).filter(it -> !partners.containsKey(it)).toArray();
    if (part.ruling() != Ruling.DUPLICATE || unconfirmed.length == 0) {
      return;
    }
    Partners search =
        new Partners(
            result,
            Arrays.stream(part.records()).map(it -> first + it).toArray(),
            (a, b) ->
                !excepted.has(a - first, b - first)
                    && precedence.on(a - first, b - first, Ruling.NONE).ruling()
                        == Ruling.DUPLICATE);
    for (int record : unconfirmed) {
      int partner = search.of(first + record);
      if (partner != RecordTable.ABSENT) {
        partners.put(record, partner - first);
        states.put(record, State.CONFIRMED);
      }
    }
  }
}
