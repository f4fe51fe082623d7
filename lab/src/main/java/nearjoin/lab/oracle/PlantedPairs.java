package nearjoin.lab.oracle;

import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.ToIntFunction;
import java.util.stream.Stream;
import nearjoin.lab.workload.RecordPlace;
import nearjoin.lab.workload.Workload;
import nearjoin.records.tokens.MatchSettings;
import nearjoin.records.tokens.Tokeniser;
import org.jspecify.annotations.Nullable;

/**
 * Checks that a run pairs every planted copy with its source. It holds a bit a record, so it works
 * on workloads that are far too large for the oracle.
 */
public final class PlantedPairs {
  private static final int MOST_NAMED = 20;
  private static final int SMALL_CLUSTER = 1_000;

  /**
   * What the check found.
   *
   * @param apart not published, and rightly: as they stand that day, they are below the threshold
   * @param missingPairs some of the {@code missing}
   */
  public record Report(long found, long apart, long missing, List<Pair> missingPairs) {
    /** A copy counts once under each rule. */
    public Report plus(Report other) {
      return new Report(
          found + other.found,
          apart + other.apart,
          missing + other.missing,
          Stream.concat(missingPairs.stream(), other.missingPairs.stream())
              .limit(MOST_NAMED)
              .toList());
    }
  }

  private final Workload workload;
  private final MatchSettings settings;
  private final List<String> offices;
  private final Map<String, Integer> officeNumbers = new HashMap<>();
  private final List<BitSet> pairedCopies = new ArrayList<>();

  public PlantedPairs(Workload workload, MatchSettings settings) {
    this.workload = workload;
    this.settings = settings;
    offices = workload.offices();
    for (String office : offices) {
      officeNumbers.put(office, pairedCopies.size());
      pairedCopies.add(new BitSet());
    }
  }

  /**
   * No planted pair is in a larger cluster, so the storm's billions of pairs need not be read. The
   * largest planted cluster has about a twentieth of the square root of the records.
   */
  public long largestCluster() {
    return SMALL_CLUSTER + (long) Math.sqrt((double) workload.spec().records()) / 4;
  }

  /** Of the workload's last day. */
  public Report check(PublishedPairs published) throws IOException, InterruptedException {
    published.forEach(this::note);
    var apart = new LongAdder();
    var missing = new ConcurrentLinkedQueue<Pair>();
    Cores.forEach(
        offices.size(),
        office ->
            workload
                .liveIndexes(office, workload.lastDay())
                .filter(index -> !pairedCopies.get(office).get(index))
                .mapToObj(index -> plantedPair(new RecordPlace(office, index)))
                .flatMap(Optional::stream)
                .forEach(
                    pair -> {
                      if (settings.threshold().isMetBy(pair.overlap(), pair.union())) {
                        missing.add(pair);
                      } else {
                        apart.increment();
                      }
                    }));
    return new Report(
        pairedCopies.stream().mapToLong(BitSet::cardinality).sum(),
        apart.sum(),
        missing.size(),
        missing.stream().limit(MOST_NAMED).toList());
  }

  private void note(Pair pair) {
    RecordPlace a = liveRecord(pair.officeA(), pair.idA());
    RecordPlace b = liveRecord(pair.officeB(), pair.idB());
    if (a != null && b != null) {
      noteIfCopy(a, b);
      noteIfCopy(b, a);
    }
  }

  private void noteIfCopy(RecordPlace copy, RecordPlace source) {
    if (source.equals(workload.sourceOf(copy))) {
      BitSet paired = pairedCopies.get(copy.office());
      synchronized (paired) {
        paired.set(copy.index());
      }
    }
  }

  /** Null for a record that the workload does not have. */
  private @Nullable RecordPlace liveRecord(String office, String id) {
    Integer number = officeNumbers.get(office);
    try {
      RecordPlace place = number == null ? null : new RecordPlace(number, Integer.parseInt(id));
      return place != null && place.index() >= 0 && isLive(place) ? place : null;
    } catch (NumberFormatException notGenerated) {
      return null;
    }
  }

  private Optional<Pair> plantedPair(RecordPlace copy) {
    RecordPlace source = workload.sourceOf(copy);
    if (source == null || !isLive(source)) {
      return Optional.empty();
    }
    Set<String> held = Set.copyOf(tokensOf(source));
    List<String> tokens = tokensOf(copy);
    int overlap = agree(source, copy) ? (int) tokens.stream().filter(held::contains).count() : 0;
    return Optional.of(
        new Pair(
            offices.get(source.office()),
            Workload.idOf(source.index()),
            offices.get(copy.office()),
            Workload.idOf(copy.index()),
            overlap,
            held.size() + tokens.size() - overlap,
            settings.rule()));
  }

  private boolean isLive(RecordPlace place) {
    return workload.isLive(place, workload.lastDay());
  }

  private List<String> tokensOf(RecordPlace place) {
    return new Tokeniser(settings.at(offices.get(place.office())).withSame(null))
        .tokenise(fieldsOf(place))
        .tokens();
  }

  private boolean agree(RecordPlace one, RecordPlace other) {
    var classes = new AgreementClasses(settings);
    ToIntFunction<RecordPlace> classOf =
        it -> classes.reader(offices.get(it.office())).applyAsInt(fieldsOf(it));
    int own = classOf.applyAsInt(one);
    return own != AgreementClasses.NONE && own == classOf.applyAsInt(other);
  }

  private byte[] fieldsOf(RecordPlace place) {
    return workload.record(place.office(), place.index(), workload.lastDay()).fieldsJson();
  }
}
