package nearjoin.cluster.verdicts.store;

import com.carrotsearch.hppc.IntIntHashMap;
import com.carrotsearch.hppc.IntObjectHashMap;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import nearjoin.cluster.verdicts.findings.Partners;
import nearjoin.cluster.verdicts.model.Standing;
import nearjoin.cluster.verdicts.store.SegmentVerdicts.State;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;
import nearjoin.results.RecordTable;
import nearjoin.results.query.Result;
import nearjoin.results.segment.LiveSegment;

/**
 * The parts of one cluster that were each judged as a whole cluster, before it grew. A pair in a
 * confirmed part gives a finding, unless a distinct or pending part has it too and does not lie
 * within the confirmed one. All numbers are the segment's own. It never changes.
 */
final class JudgedParts {
  static final JudgedParts NONE = new JudgedParts(List.of());

  /** The largest first. */
  private final List<Part> parts;

  private final IntObjectHashMap<State> states = new IntObjectHashMap<>(0);
  private final IntIntHashMap partners = new IntIntHashMap(0);
  private final Map<Part, List<Part>> overriders = new ConcurrentHashMap<>();

  /** Its records ascend. */
  record Part(int[] records, State state) {
    /** Empty if the verdict decides nothing. */
    static Optional<Part> of(int[] records, Standing standing) {
      if (standing.pending()) {
        return Optional.of(new Part(records, State.PENDING));
      }
      return switch (standing.finding()) {
        case DUPLICATE -> Optional.of(new Part(records, State.CONFIRMED));
        case DISTINCT -> Optional.of(new Part(records, State.CLEARED));
        case null, default -> Optional.empty();
      };
    }

    static Part read(ByteReader in) {
      return new Part(
          Arrays.stream(in.ascending()).mapToInt(Math::toIntExact).toArray(),
          State.valueOf(in.text()));
    }

    void write(ByteWriter out) {
      out.ascending(Arrays.stream(records).asLongStream().toArray()).text(state.name());
    }

    private boolean has(int record) {
      return Arrays.binarySearch(records, record) >= 0;
    }
  }

  /** It gives no record a state until it is {@link #decided}. */
  JudgedParts(List<Part> parts) {
    this.parts =
        parts.stream()
            .sorted(
                Comparator.comparingInt((Part it) -> -it.records.length)
                    .thenComparing(Part::records, Arrays::compare))
            .toList();
  }

  List<Part> all() {
    return parts;
  }

  JudgedParts with(int[] records, Standing standing) {
    return new JudgedParts(
        Stream.concat(
                parts.stream().filter(it -> !Arrays.equals(it.records, records)),
                Part.of(records, standing).stream())
            .toList());
  }

  boolean isDecided() {
    return !states.isEmpty();
  }

  /** Works out each record's state, given the pairs whose own verdicts are against a duplicate. */
  JudgedParts decided(Result result, LiveSegment segment, PairSet excepted) {
    JudgedParts decided = new JudgedParts(parts);
    parts.forEach(part -> decided.decide(part, result, segment.firstRecord(), excepted));
    return decided;
  }

  State stateOf(int record) {
    return states.getOrDefault(record, State.OPEN);
  }

  /** Each once. */
  IntStream records() {
    return Arrays.stream(states.keys().toArray());
  }

  /** The records of each distinct part that lies within no other part. */
  List<int[]> distinct() {
    return IntStream.range(0, parts.size())
        .filter(at -> parts.get(at).state == State.CLEARED)
        .filter(
            at ->
                parts.subList(0, at).stream()
                    .noneMatch(
                        larger -> Arrays.stream(parts.get(at).records).allMatch(larger::has)))
        .mapToObj(at -> parts.get(at).records)
        .toList();
  }

  /** Takes a confirmed record. */
  int partnerOf(int record) {
    return partners.get(record);
  }

  /** The largest part whose confirmation counts for a pair. */
  Optional<Part> confirming(int a, int b) {
    return parts.stream()
        .filter(it -> it.state == State.CONFIRMED && it.has(a) && it.has(b))
        .filter(it -> noneHas(overriding(it), a, b))
        .findFirst();
  }

  private void decide(Part part, Result result, int first, PairSet excepted) {
    for (int record : part.records) {
      if (part.state == State.PENDING
          ? stateOf(record) != State.CONFIRMED
          : stateOf(record) == State.OPEN) {
        states.put(record, part.state == State.PENDING ? State.PENDING : State.CLEARED);
      }
    }
    int[] unconfirmed =
        Arrays.stream(part.records).filter(it -> !partners.containsKey(it)).toArray();
    if (part.state != State.CONFIRMED || unconfirmed.length == 0) {
      return;
    }
    List<Part> overriding = overriding(part);
    // The search below would try every pair of a block in vain.
    if (overriding.stream().anyMatch(it -> Arrays.stream(part.records).allMatch(it::has))) {
      return;
    }
    Partners search =
        new Partners(
            result,
            Arrays.stream(part.records).map(it -> first + it).toArray(),
            (a, b) ->
                !excepted.has(a - first, b - first) && noneHas(overriding, a - first, b - first));
    for (int record : unconfirmed) {
      int partner = search.of(first + record);
      if (partner != RecordTable.ABSENT) {
        partners.put(record, partner - first);
        states.put(record, State.CONFIRMED);
      }
    }
  }

  private List<Part> overriding(Part confirmed) {
    return overriders.computeIfAbsent(
        confirmed,
        _ ->
            parts.stream()
                .filter(
                    it ->
                        it.state != State.CONFIRMED
                            && !Arrays.stream(it.records).allMatch(confirmed::has))
                .toList());
  }

  private static boolean noneHas(List<Part> parts, int a, int b) {
    return parts.stream().noneMatch(it -> it.has(a) && it.has(b));
  }
}
