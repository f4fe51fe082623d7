package nearjoin.client.ingest.guards;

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
import nearjoin.client.ingest.guards.ReplacementCheck.Change.Kind;
import nearjoin.records.rows.ChangeSink;
import nearjoin.records.rows.JsonText;
import nearjoin.records.tokens.ValidRecord;
import org.jspecify.annotations.Nullable;

/** Asks an office, before anything is sent, which of its records a file would replace. */
public final class ReplacementCheck implements ChangeSink {
  private static final int BATCH_IDS = 1_000;
  private static final int BATCH_BYTES = 4 << 20;

  /** Once so many ids of the file are found in the office, more would tell nothing new. */
  private static final int ENOUGH_HELD = 2_000;

  /** A record that the file would add, replace or delete. */
  public record Change(String id, Kind kind) {
    enum Kind {
      ADDITION,
      REPLACEMENT,
      DELETION
    }

    public boolean adds() {
      return kind == Kind.ADDITION;
    }
  }

  /** What is kept of the office's answer, whose records may be far larger than the file's. */
  private record Answer(List<Change> changes, List<TableComparison.Replacement> replacements) {}

  private final OfficeClient office;
  private final boolean findsAllChanges;
  private final Map<String, Long> scope;
  private final Predicate<Change> filter;
  private final TableComparison tables = new TableComparison();

  /** Null stands for a deletion. */
  private final Map<String, @Nullable ValidRecord> batch = new LinkedHashMap<>();

  private int batchBytes;
  private long changed;
  private String firstChanged = "";

  public ReplacementCheck(OfficeClient office, boolean findsAllChanges) {
    this(office, findsAllChanges, Map.of(), _ -> true);
  }

  /** Counts only the changes that the office reports in that scope, and that the filter picks. */
  public ReplacementCheck(OfficeClient office, Map<String, Long> scope, Predicate<Change> filter) {
    this(office, true, scope, filter);
  }

  private ReplacementCheck(
      OfficeClient office,
      boolean findsAllChanges,
      Map<String, Long> scope,
      Predicate<Change> filter) {
    this.scope = scope;
    this.filter = filter;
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
  public long changed() {
    return changed;
  }

  public String firstChanged() {
    return firstChanged;
  }

  public TableComparison tables() {
    return tables;
  }

  public void finish() throws InterruptedException {
    if (batch.isEmpty()) {
      return;
    }
    List<Answer> parts = office.differences(batch, scope, this::read);
    Answer answer =
        new Answer(
            parts.stream().flatMap(part -> part.changes.stream()).toList(),
            parts.stream().flatMap(part -> part.replacements.stream()).toList());
    List<Change> counted = answer.changes.stream().filter(filter).toList();
    if (changed == 0 && !counted.isEmpty()) {
      firstChanged = counted.getFirst().id;
    }
    changed += counted.size();
    long records = batch.values().stream().filter(record -> record != null).count();
    long added = answer.changes.stream().filter(change -> change.kind == Kind.ADDITION).count();
    tables.add(records - added, answer.replacements);
    batch.clear();
    batchBytes = 0;
  }

  private void add(String id, @Nullable ValidRecord record) throws InterruptedException {
    batch.put(id, record);
    if (batch.size() == BATCH_IDS || batchBytes > BATCH_BYTES) {
      finish();
    }
  }

  /** The answer has {@code records}, which differ, and {@code absent} ids. */
  private Answer read(InputStream body) throws IOException {
    List<Change> changes = new ArrayList<>();
    List<TableComparison.Replacement> replacements = new ArrayList<>();
    try (JsonParser parser = JsonText.FACTORY.createParser(body)) {
      for (JsonToken token = parser.nextToken(); token != null; token = parser.nextToken()) {
        if (token == JsonToken.START_OBJECT && parser.getParsingContext().getNestingDepth() > 1) {
          ValidRecord held = ValidRecord.parse(JsonText.ofValue(parser).getBytes(UTF_8));
          ValidRecord next = batch.get(held.id());
          if (next == null) {
            changes.add(new Change(held.id(), Kind.DELETION));
          } else {
            changes.add(new Change(held.id(), Kind.REPLACEMENT));
            replacements.add(tables.compare(held, next));
          }
        } else if (token == JsonToken.VALUE_STRING) {
          ValidRecord added = batch.get(parser.getText());
          if (added != null) {
            changes.add(new Change(added.id(), Kind.ADDITION));
          }
        }
      }
    }
    return new Answer(changes, replacements);
  }
}
