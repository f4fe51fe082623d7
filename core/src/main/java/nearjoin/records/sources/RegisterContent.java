package nearjoin.records.sources;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * What a {@link SourceRegister} keeps.
 *
 * @param logs by the source's name
 * @param machines by the source's name, the network cards of the machine that has its database
 */
@JsonIgnoreProperties("upgraded_at")
record RegisterContent(
    @JsonProperty("sources") List<Source> sources,
    @JsonProperty("loads") List<LoadedFiles> loads,
    @JsonProperty("logs") @JsonInclude(JsonInclude.Include.NON_EMPTY) Map<String, FollowedLog> logs,
    @JsonProperty("machines") @JsonInclude(JsonInclude.Include.NON_EMPTY)
        Map<String, List<String>> machines,
    @JsonIgnore SourceNotes notes) {
  static final RegisterContent EMPTY =
      new RegisterContent(List.of(), List.of(), Map.of(), Map.of(), SourceNotes.NONE);

  RegisterContent {
    logs = Objects.requireNonNullElse(logs, Map.of());
    machines = Objects.requireNonNullElse(machines, Map.of());
    notes = Objects.requireNonNullElse(notes, SourceNotes.NONE);
  }

  RegisterContent withLoads(List<LoadedFiles> others) {
    return new RegisterContent(sources, others, logs, machines, notes);
  }

  RegisterContent withMachines(Map<String, List<String>> others) {
    return new RegisterContent(sources, loads, logs, others, notes);
  }

  RegisterContent withNotes(SourceNotes others) {
    return new RegisterContent(sources, loads, logs, machines, others);
  }

  /** With what only the other has, but without the sources that either has dropped. */
  RegisterContent plus(RegisterContent other) {
    return withoutForgotten(other.notes).union(other.withoutForgotten(notes));
  }

  private RegisterContent withoutForgotten(SourceNotes elsewhere) {
    Map<String, FollowedLog> keptLogs = new TreeMap<>(logs);
    sources.stream().filter(elsewhere::hasForgotten).forEach(it -> keptLogs.remove(it.name()));
    List<Source> kept = sources.stream().filter(it -> !elsewhere.hasForgotten(it)).toList();
    return new RegisterContent(kept, loads, keptLogs, machines, notes);
  }

  private RegisterContent union(RegisterContent other) {
    Map<String, FollowedLog> allLogs = new TreeMap<>(other.logs);
    allLogs.putAll(logs);
    Map<String, List<String>> allMachines = new TreeMap<>(other.machines);
    allMachines.putAll(machines);
    return new RegisterContent(
        union(sources, other.sources, Source::name),
        union(loads, other.loads, LoadedFiles::digest),
        allLogs,
        allMachines,
        notes.plus(other.notes));
  }

  private static <T> List<T> union(List<T> first, List<T> second, Function<T, String> key) {
    Map<String, T> all = new LinkedHashMap<>();
    Stream.concat(first.stream(), second.stream())
        .forEach(it -> all.putIfAbsent(key.apply(it), it));
    return List.copyOf(all.values());
  }
}
