package nearjoin.verdicts.legacy;

import com.dynatrace.hash4j.hashing.HashStream128;
import com.dynatrace.hash4j.hashing.Hashing;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import nearjoin.cluster.log.Entry;
import nearjoin.cluster.log.LogState;
import nearjoin.cluster.log.RunLog;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.common.json.Json;
import nearjoin.results.RecordTable;
import nearjoin.results.query.Result;
import nearjoin.verdicts.model.RunSubjects;
import nearjoin.verdicts.model.Verdict;
import nearjoin.verdicts.model.VerdictEvent;
import nearjoin.verdicts.store.VerdictStore;

/**
 * Turns the verdicts that releases up to 0.3.0 kept in the run log's state into events. One entry
 * adds some events and removes their originals, so a crash loses and repeats nothing. An original
 * names versions and no ids. It therefore stays until some kept run has its subject.
 */
public record VerdictImporter(VerdictStore store) {

  /** The first two records lead back from a verdict to its subject. */
  record Original(Verdict verdict, int size, List<Anchor> anchors) {
    /** Records ascend by office. */
    boolean mayHaveARecordOf(String office) {
      return anchors.stream().anyMatch(it -> it.office().equals(office))
          || (size > anchors.size() && anchors.getLast().office().compareTo(office) < 0);
    }
  }

  record Anchor(String office, long sequence) {}

  public void importInto(RunSubjects run) throws InterruptedException {
    if (run.result().hasRules()) {
      return;
    }
    List<byte[]> events = new ArrayList<>();
    List<String> keys = new ArrayList<>();
    int bytes = 0;
    for (Map.Entry<String, String> filed :
        store.context().log().read(LogState::verdicts).entrySet()) {
      Optional<byte[]> event =
          parse(filed.getValue()).flatMap(it -> event(run, filed.getKey(), it));
      if (event.isPresent()) {
        events.add(event.get());
        keys.add(filed.getKey());
        bytes += event.get().length + filed.getKey().length();
      }
      if (bytes >= VerdictStore.MOST_BATCH_BYTES) {
        save(run, events, keys);
        bytes = 0;
      }
    }
    save(run, events, keys);
  }

  /** The originals that no kept run has had so far, by key. */
  Map<String, Original> waiting() {
    Map<String, Original> all = new TreeMap<>();
    store
        .context()
        .log()
        .read(LogState::verdicts)
        .forEach((key, json) -> parse(json).ifPresent(it -> all.put(key, it)));
    return all;
  }

  void blankNote(String key) throws InterruptedException {
    RunLog log = store.context().log();
    String json = log.read(LogState::verdicts).get(key);
    if (json != null) {
      try {
        JsonNode original = Json.MAPPER.readTree(json);
        original.withObjectProperty("verdict").put("note", "");
        log.submit(new Entry.PutVerdict(key, original.toString()));
      } catch (JsonProcessingException e) {
        throw new UncheckedIOException(e);
      }
    }
  }

  private void save(RunSubjects run, List<byte[]> events, List<String> keys)
      throws InterruptedException {
    if (!events.isEmpty()
        && !store.submit(
            new Entry.AppendVerdicts(
                store.view().serial(),
                run.report().run(),
                List.copyOf(events),
                List.copyOf(keys),
                null))) {
      throw new NearjoinException(
          ErrorCode.NOT_READY, "A verdict was given while it was imported.");
    }
    events.clear();
    keys.clear();
  }

  private static Optional<byte[]> event(RunSubjects run, String key, Original original) {
    Verdict verdict = original.verdict();
    return records(run.result(), original)
        .filter(records -> key(run, records).equals(key))
        .map(
            records ->
                VerdictEvent.on(
                        run.occurrence(records),
                        VerdictEvent.Kind.IMPORTED,
                        verdict.by(),
                        verdict.at(),
                        verdict)
                    .encode());
  }

  private static Optional<int[]> records(Result result, Original original) {
    int[] pair =
        original.anchors().stream()
            .mapToInt(it -> result.records().find(it.office(), it.sequence()))
            .toArray();
    if (pair[0] == RecordTable.ABSENT || pair[1] == RecordTable.ABSENT) {
      return Optional.empty();
    } else if (original.size() == pair.length) {
      return result.score(pair[0], pair[1]).map(_ -> pair);
    }
    return result.clusters().numberOf(pair[0]).stream()
        .mapToObj(it -> result.clusters().get(it).records())
        .findAny();
  }

  private static String key(RunSubjects run, int[] records) {
    HashStream128 hash = Hashing.xxh3_128().hashStream();
    for (int record : records) {
      String office = run.result().records().office(record);
      hash.putString(office)
          .putInt(run.incarnation(office))
          .putLong(run.result().records().sequence(record));
    }
    return "v1:" + HexFormat.of().formatHex(hash.get().toByteArray());
  }

  /** What cannot be read stays where it is. */
  private static Optional<Original> parse(String json) {
    try {
      return Optional.of(Json.MAPPER.readValue(json, Original.class));
    } catch (JsonProcessingException _) {
      return Optional.empty();
    }
  }
}
