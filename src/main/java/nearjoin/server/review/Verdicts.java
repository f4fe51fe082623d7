package nearjoin.server.review;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.dynatrace.hash4j.hashing.HashStream128;
import com.dynatrace.hash4j.hashing.Hashing;
import com.fasterxml.jackson.core.JsonProcessingException;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.common.json.Json;
import nearjoin.results.RecordTable;
import nearjoin.results.query.ClusterFilter;
import nearjoin.results.query.Clusters;
import nearjoin.results.query.ResultRecords;
import nearjoin.server.node.Control;
import nearjoin.server.node.PinnedResult;
import org.jspecify.annotations.Nullable;

/**
 * The verdicts that apply to one run. A verdict is filed under a hash of the record versions that
 * it is about. It therefore carries over to every run with just those versions, and lapses by
 * itself when one changes or its cluster grows. A cluster of two shares its pair's verdict.
 */
public final class Verdicts {
  private static final String KEY_PREFIX = "v1:";

  private final PinnedResult pinned;
  private final ResultRecords records;
  private final Control control;
  private final Map<String, String> logged;

  /** A verdict with the records that it is about, ascending. */
  record Applied(int[] records, Verdict verdict) {}

  /** What the run log holds. The first two records lead back from a verdict to its subject. */
  record Entry(Verdict verdict, int size, List<Anchor> anchors) {}

  record Anchor(String office, long sequence) {}

  public Verdicts(PinnedResult pinned, Control control) {
    this.pinned = pinned;
    this.control = control;
    records = pinned.result().records();
    logged = control.verdicts();
  }

  /** Logs a verdict on ascending records, or withdraws it if null. Returns once that is durable. */
  public void put(int[] subject, @Nullable Verdict verdict) throws InterruptedException {
    List<Anchor> anchors =
        Arrays.stream(subject, 0, 2)
            .mapToObj(record -> new Anchor(records.office(record), records.sequence(record)))
            .toList();
    control.putVerdict(
        key(subject),
        verdict == null
            ? null
            : new String(Json.bytes(new Entry(verdict, subject.length, anchors)), UTF_8));
  }

  @Nullable Verdict on(int... subject) {
    String entry = logged.isEmpty() ? null : logged.get(key(subject));
    return entry == null ? null : parse(entry).verdict();
  }

  /** Every verdict whose subject this run still has. */
  Stream<Applied> all() {
    return logged.entrySet().stream()
        .flatMap(
            filed -> {
              Entry entry = parse(filed.getValue());
              return subjectOf(entry)
                  .filter(subject -> key(subject).equals(filed.getKey()))
                  .map(subject -> new Applied(subject, entry.verdict()))
                  .stream();
            });
  }

  /** The clusters with no verdict on the whole. */
  ClusterFilter unreviewed() {
    List<int[]> judged = all().map(Applied::records).toList();
    return (result, segment, clusters) -> {
      for (int[] subject : judged) {
        if (result.ofRecord(subject[0]).place() == segment.place()) {
          int cluster = segment.clusters().of(subject[0] - segment.firstRecord());
          if (segment.clusters().size(cluster) == subject.length) {
            clusters.clear(cluster);
          }
        }
      }
    };
  }

  private Optional<int[]> subjectOf(Entry entry) {
    int[] pair =
        entry.anchors().stream().mapToInt(it -> records.find(it.office(), it.sequence())).toArray();
    if (pair[0] == RecordTable.ABSENT || pair[1] == RecordTable.ABSENT) {
      return Optional.empty();
    }
    if (entry.size() == pair.length) {
      return pinned.result().score(pair[0], pair[1]).map(_ -> pair);
    }
    Clusters clusters = pinned.result().clusters();
    return clusters.numberOf(pair[0]).stream()
        .filter(number -> clusters.size(number) == entry.size())
        .mapToObj(it -> clusters.get(it).records())
        .findAny();
  }

  /** The incarnation counts because sequence numbers can repeat after an accepted loss. */
  private String key(int[] subject) {
    HashStream128 hash = Hashing.xxh3_128().hashStream();
    for (int record : subject) {
      String office = records.office(record);
      hash.putString(office).putInt(incarnation(pinned, office)).putLong(records.sequence(record));
    }
    return KEY_PREFIX + HexFormat.of().formatHex(hash.get().toByteArray());
  }

  static int incarnation(PinnedResult pinned, String office) {
    return Objects.requireNonNull(pinned.report().cutoffs().get(office), office).incarnation();
  }

  private static Entry parse(String entry) {
    try {
      return Json.MAPPER.readValue(entry, Entry.class);
    } catch (JsonProcessingException _) {
      throw new NearjoinException(ErrorCode.DAMAGED, "A verdict in the run log cannot be read.");
    }
  }
}
