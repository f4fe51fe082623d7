package nearjoin.client.ingest;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import nearjoin.client.OfficeClient;
import nearjoin.records.tokens.ValidRecord;
import org.jspecify.annotations.Nullable;

/** Asks an office, before anything is sent, which of its records a load would replace. */
final class ReplacementCheck implements ChangeSink {
  private static final int BATCH_IDS = 1_000;
  private static final int BATCH_BYTES = 4 << 20;

  /** Once so many ids of the file are found in the office, more would tell nothing new. */
  private static final int ENOUGH_HELD = 2_000;

  private final OfficeClient office;
  private final boolean findsAllChanges;
  private final TableComparison tables = new TableComparison();
  private final Set<String> changed = new LinkedHashSet<>();

  /** Null stands for a deletion. */
  private final Map<String, @Nullable ValidRecord> batch = new LinkedHashMap<>();

  private int batchBytes;
  private long held;

  ReplacementCheck(OfficeClient office, boolean findsAllChanges) {
    this.office = office;
    this.findsAllChanges = findsAllChanges;
  }

  @Override
  public void put(ValidRecord record) throws InterruptedException {
    batchBytes += record.fields().length;
    add(record.id(), record);
  }

  @Override
  public void delete(String id) throws InterruptedException {
    add(id, null);
  }

  /** The ids whose records the load would add, replace or delete, if all were asked for. */
  Set<String> changed() {
    return changed;
  }

  TableComparison tables() {
    return tables;
  }

  void finish() throws InterruptedException {
    if (batch.isEmpty()) {
      return;
    }
    OfficeClient.Differences found = office.differences(batch);
    Set<String> absent = new HashSet<>(found.absent());
    Map<String, JsonNode> differing = new HashMap<>();
    found.records().forEach(record -> differing.put(record.path(ValidRecord.ID).asText(), record));
    batch.forEach(
        (id, record) -> {
          if (record != null && !absent.contains(id)) {
            held++;
            if (differing.containsKey(id)) {
              tables.add(Objects.requireNonNull(differing.get(id)), record);
            }
          }
          // Of an id that the files name twice, only the last mention counts.
          changed.remove(id);
          if (findsAllChanges
              && (differing.containsKey(id) || (record != null && absent.contains(id)))) {
            changed.add(id);
          }
        });
    batch.clear();
    batchBytes = 0;
  }

  private void add(String id, @Nullable ValidRecord record) throws InterruptedException {
    if (findsAllChanges || (record != null && held < ENOUGH_HELD)) {
      batch.put(id, record);
      if (batch.size() == BATCH_IDS || batchBytes > BATCH_BYTES) {
        finish();
      }
    }
  }
}
