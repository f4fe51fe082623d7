package nearjoin.client.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import nearjoin.client.OfficeClient;
import nearjoin.records.tokens.ValidRecord;
import org.jspecify.annotations.Nullable;

/** Asks an office, before anything is sent, which of its records a file would replace. */
final class ReplacementCheck implements ChangeSink {
  private static final int BATCH_IDS = 1_000;
  private static final int BATCH_BYTES = 4 << 20;

  /** Once so many ids of the file are found in the office, more would tell nothing new. */
  private static final int ENOUGH_HELD = 2_000;

  /**
   * What is kept of the office's answer, whose records may be far larger than the file's.
   *
   * @param changed the ids whose records would be added, replaced or deleted
   * @param absent how many of the file's records the office lacks
   */
  private record Answer(
      List<String> changed, List<TableComparison.Replacement> replacements, int absent) {}

  private final OfficeClient office;
  private final boolean findsAllChanges;
  private final Map<String, Long> scope;
  private final Predicate<String> wasDeleted;
  private final TableComparison tables = new TableComparison();

  /** Null stands for a deletion. */
  private final Map<String, @Nullable ValidRecord> batch = new LinkedHashMap<>();

  private int batchBytes;
  private long changed;
  private long absentRecords;
  private boolean hasNews;
  private String firstChanged = "";

  ReplacementCheck(OfficeClient office, boolean findsAllChanges) {
    this(office, findsAllChanges, Map.of(), _ -> true);
  }

  /** Counts only changes to the versions in scope, and additions or deletions of such ids. */
  ReplacementCheck(OfficeClient office, Map<String, Long> scope, Predicate<String> wasDeleted) {
    this(office, true, scope, wasDeleted);
  }

  private ReplacementCheck(
      OfficeClient office,
      boolean findsAllChanges,
      Map<String, Long> scope,
      Predicate<String> wasDeleted) {
    this.scope = scope;
    this.wasDeleted = wasDeleted;
    this.office = office;
    this.findsAllChanges = findsAllChanges;
  }

  @Override
  public void put(ValidRecord record) throws InterruptedException {
    if (findsAllChanges || tables.held() < ENOUGH_HELD) {
      batchBytes += record.fields().length;
      add(record.id(), record);
    }
  }

  @Override
  public void delete(String id) throws InterruptedException {
    if (findsAllChanges) {
      add(id, null);
    }
  }

  /** How many records the file would add, replace or delete, if all were asked for. */
  long changed() {
    return changed;
  }

  long absentRecords() {
    return absentRecords;
  }

  /** Whether the file really changes a version in scope, or has an id that was never held. */
  boolean hasNews() {
    return hasNews;
  }

  String firstChanged() {
    return firstChanged;
  }

  TableComparison tables() {
    return tables;
  }

  void finish() throws InterruptedException {
    if (batch.isEmpty()) {
      return;
    }
    Answer answer = office.differences(batch, scope, this::read);
    if (changed == 0 && !answer.changed.isEmpty()) {
      firstChanged = answer.changed.getFirst();
    }
    absentRecords += answer.absent;
    changed += answer.changed.size();
    long records = batch.values().stream().filter(record -> record != null).count();
    tables.add(records - answer.absent, answer.replacements);
    batch.clear();
    batchBytes = 0;
  }

  private void add(String id, @Nullable ValidRecord record) throws InterruptedException {
    batch.put(id, record);
    if (batch.size() == BATCH_IDS || batchBytes > BATCH_BYTES) {
      finish();
    }
  }

  /**
   * The answer has {@code records}, which differ, {@code absent}, which are ids, and perhaps the
   * count {@code never_held}.
   */
  private Answer read(InputStream body) throws IOException {
    List<String> ids = new ArrayList<>();
    List<TableComparison.Replacement> replacements = new ArrayList<>();
    int absent = 0;
    try (JsonParser parser = JsonText.FACTORY.createParser(body)) {
      for (JsonToken token = parser.nextToken(); token != null; token = parser.nextToken()) {
        if (token == JsonToken.START_OBJECT && parser.getParsingContext().getNestingDepth() > 1) {
          ValidRecord held = ValidRecord.parse(JsonText.ofValue(parser).getBytes(UTF_8));
          ValidRecord next = batch.get(held.id());
          if (next != null || wasDeleted.test(held.id())) {
            ids.add(held.id());
          }
          hasNews |= next == null || (!hasNews && Novelty.differsBeyondOptions(held, next));
          if (next != null) {
            replacements.add(tables.compare(held, next));
          }
        } else if (token == JsonToken.VALUE_STRING && batch.get(parser.getText()) != null) {
          if (wasDeleted.test(parser.getText())) {
            ids.add(parser.getText());
          }
          absent++;
        } else if (token == JsonToken.VALUE_NUMBER_INT) {
          hasNews |= parser.getLongValue() > 0;
        }
      }
    }
    return new Answer(ids, replacements, absent);
  }
}
