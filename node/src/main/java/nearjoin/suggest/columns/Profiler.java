package nearjoin.suggest.columns;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import nearjoin.records.store.Position;
import nearjoin.records.tokens.Fields;

/** Profiles one office's columns. It is shown every record, and looks closely at an even sample. */
public final class Profiler {
  private static final int SAMPLE = 3000;

  /** Bounds the heap, and the answer. Columns that turn up later are not looked at. */
  private static final int MOST_COLUMNS = 150;

  private final Position position;
  private final long stride;
  private final Map<String, ColumnCounter> columns = new LinkedHashMap<>();
  private final List<ColumnCounter> inOrder = new ArrayList<>();
  private long seen;
  private int sampled;

  public Profiler(Position position) {
    this.position = position;
    stride = Math.max(1, Math.ceilDiv(position.records(), SAMPLE));
  }

  public void add(byte[] fields) {
    boolean inSample = seen++ % stride == 0;
    ColumnCounter before = null;
    for (Map.Entry<String, List<String>> field : Fields.valuesByField(fields).entrySet()) {
      // A map names columns in any letter case.
      String key = field.getKey().toLowerCase(Locale.ROOT);
      ColumnCounter column = columns.get(key);
      if (column == null && inSample && columns.size() < MOST_COLUMNS && !key.isBlank()) {
        column = new ColumnCounter(field.getKey(), SAMPLE);
        columns.put(key, column);
        // Records leave out their empty cells, so a column may turn up late.
        inOrder.add(inOrder.indexOf(before) + 1, column);
      }
      if (column != null) {
        field.getValue().forEach(column::addCode);
        if (inSample) {
          column.add(sampled, String.join(", ", field.getValue()));
        }
        before = column;
      }
    }
    sampled += inSample ? 1 : 0;
  }

  public OfficeProfile finish() {
    return new OfficeProfile(
        position, inOrder.stream().map(it -> it.profile(sampled, inOrder)).toList());
  }
}
