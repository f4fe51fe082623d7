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
  private final long after;
  private final Predicate<String> countsIfAbsent;
  private final TableComparison tables = new TableComparison();

  /** Null stands for a deletion. */
  private final Map<String, @Nullable ValidRecord> batch = new LinkedHashMap<>();

  private int batchBytes;
  private long changed;
  private String firstChanged = "";

  ReplacementCheck(OfficeClient office, boolean findsAllChanges) {
    this(office, findsAllChanges, 0, _ -> true);
  }

  /** Counts only changes to versions after a sequence number, and additions of such ids. */
  ReplacementCheck(OfficeClient office, long after, Predicate<String> wasDeleted) {
    this(office, true, after, wasDeleted);
  }

  private ReplacementCheck(
      OfficeClient office, boolean findsAllChanges, long after, Predicate<String> countsIfAbsent) {
    this.after = after;
    this.countsIfAbsent = countsIfAbsent;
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
    Answer answer = office.differences(batch, after, this::read);
    if (changed == 0 && !answer.changed.isEmpty()) {
      firstChanged = answer.changed.getFirst();
    }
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

  /** The answer has {@code records}, which differ, and {@code absent}, which are ids. */
  private Answer read(InputStream body) throws IOException {
    List<String> ids = new ArrayList<>();
    List<TableComparison.Replacement> replacements = new ArrayList<>();
    int absent = 0;
    try (JsonParser parser = JsonText.FACTORY.createParser(body)) {
      for (JsonToken token = parser.nextToken(); token != null; token = parser.nextToken()) {
        if (token == JsonToken.START_OBJECT && parser.getParsingContext().getNestingDepth() > 1) {
          ValidRecord held = ValidRecord.parse(JsonText.ofValue(parser).getBytes(UTF_8));
          ids.add(held.id());
          ValidRecord next = batch.get(held.id());
          if (next != null) {
            replacements.add(tables.compare(held, next));
          }
        } else if (token == JsonToken.VALUE_STRING && batch.get(parser.getText()) != null) {
          if (countsIfAbsent.test(parser.getText())) {
            ids.add(parser.getText());
          }
          absent++;
        }
      }
    }
    return new Answer(ids, replacements, absent);
  }
}
