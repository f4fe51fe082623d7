package nearjoin.records.sources;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import nearjoin.common.disk.FileFormat;
import nearjoin.records.store.Position;
import nearjoin.records.store.RecordStore;
import nearjoin.records.store.Snapshot;
import nearjoin.records.tokens.ColumnReader;
import nearjoin.records.tokens.ColumnReader.State;
import nearjoin.records.tokens.MatchSettings;
import nearjoin.records.tokens.NamedColumn;

/**
 * Counts what an office's live records have in each column that the rules name. It keeps three bits
 * for each version and column, and so reads only what was written since its last saved count.
 */
final class ColumnCensus {
  static final FileFormat FORMAT = new FileFormat("column-census", 1);

  /** The versions in each state, by column, as {@link SequenceSet#toPages} gives them. */
  record Saved(
      @JsonProperty("definition") String definition,
      @JsonProperty("position") Position position,
      @JsonProperty("columns") List<Map<State, Map<Long, byte[]>>> columns) {}

  /** One column's live versions. */
  static final class Column {
    private final Map<State, SequenceSet> versions = new EnumMap<>(State.class);

    private Column() {
      List.of(State.EMPTY, State.UNREADABLE, State.READ)
          .forEach(it -> versions.put(it, new SequenceSet()));
    }

    /** Of those that were written after this sequence number. */
    ColumnCount after(long sequence) {
      long unreadable = in(State.UNREADABLE).sizeAfter(sequence);
      long filled = in(State.READ).sizeAfter(sequence) + unreadable;
      return new ColumnCount(filled + in(State.EMPTY).sizeAfter(sequence), filled, unreadable);
    }

    private SequenceSet in(State state) {
      return Objects.requireNonNull(versions.get(state));
    }
  }

  private final JsonFile<Saved> file;
  private final RecordStore store;

  ColumnCensus(JsonFile<Saved> file, RecordStore store) {
    this.file = file;
    this.store = store;
  }

  /**
   * @param save false unless no earlier position will be asked for, which would cost a whole pass
   */
  Map<NamedColumn, Column> at(Position position, MatchSettings settings, boolean save) {
    ColumnReader reader = new ColumnReader(settings);
    Map<NamedColumn, Column> byName = new LinkedHashMap<>();
    reader.columns().forEach(it -> byName.put(it, new Column()));
    if (byName.isEmpty()) {
      return byName;
    }
    List<Column> columns = List.copyOf(byName.values());
    Optional<Saved> last =
        file.read()
            .filter(it -> it.definition.equals(reader.definition()))
            .filter(it -> TokenCensus.precedes(store, it.position, position));
    long counted = last.map(it -> it.position.sequence()).orElse(0L);
    Snapshot records = store.at(position);
    last.ifPresent(it -> restore(it, records.diedAfter(counted), columns));
    records.partsAfter(counted).parallelStream().forEach(it -> count(it, settings, columns));
    if (save && (last.isEmpty() || position.sequence() > counted)) {
      file.tryToWrite(new Saved(reader.definition(), position, pagesOf(columns)));
    }
    return byName;
  }

  private static void restore(Saved saved, long[] dead, List<Column> columns) {
    for (int at = 0; at < columns.size(); at++) {
      for (Map.Entry<State, Map<Long, byte[]>> pages : saved.columns.get(at).entrySet()) {
        SequenceSet versions = columns.get(at).in(pages.getKey());
        pages.getValue().forEach(versions::putPage);
        for (long sequence : dead) {
          versions.remove(sequence);
        }
      }
    }
  }

  private static void count(Snapshot.Part part, MatchSettings settings, List<Column> columns) {
    ColumnReader reader = new ColumnReader(settings);
    part.scan(
        _ -> true,
        version -> {
          List<State> states = reader.read(version.fields());
          synchronized (columns) {
            for (int at = 0; at < states.size(); at++) {
              if (states.get(at) != State.NOT_WANTED) {
                columns.get(at).in(states.get(at)).add(version.sequence());
              }
            }
          }
        });
  }

  private static List<Map<State, Map<Long, byte[]>>> pagesOf(List<Column> columns) {
    List<Map<State, Map<Long, byte[]>>> all = new ArrayList<>();
    for (Column column : columns) {
      Map<State, Map<Long, byte[]>> pages = new EnumMap<>(State.class);
      column.versions.forEach((state, versions) -> pages.put(state, versions.toPages()));
      all.add(pages);
    }
    return all;
  }
}
