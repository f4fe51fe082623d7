package nearjoin.lab.bench;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Keeps what each night cost, and prints it as a row of a Markdown table. */
final class NightLog {
  private static final List<String> PARTS = List.of("store", "work", "results", "run-log");

  /**
   * @param bytes by the outside count
   * @param disk bytes for each live record, by part of the nodes' folders; mirrors equal the stores
   */
  record Night(
      int number, String kind, String event, JsonNode run, long bytes, Map<String, Double> disk) {
    double bytesPerRecord() {
      return (double) bytes / run.path("records").asLong();
    }

    double diskPerRecord() {
      return disk.values().stream().mapToDouble(Double::doubleValue).sum();
    }

    String mode() {
      return run.path("notes").path("mode").asText();
    }
  }

  private final Operator operator;
  private final List<Night> nights = new ArrayList<>();

  NightLog(Operator operator) {
    this.operator = operator;
    System.out.println(
        "| Night | Day | Event | Records | Pairs | New | Gone | Outside | Own | Seconds | "
            + String.join(" | ", PARTS)
            + " | Mode | Shards rebuilt | Offices afresh |");
  }

  void add(int number, String kind, String event, JsonNode run, long bytes) throws IOException {
    Night night =
        new Night(number, kind, event, run, bytes, disk(operator, run.path("records").asLong()));
    nights.add(night);
    List<Object> cells = new ArrayList<>(List.of(number, kind, event));
    List.of("records", "pairs", "new_pairs", "gone_pairs").forEach(f -> cells.add(run.path(f)));
    cells.addAll(List.of(bytes, run.path("bytes_moved"), run.path("seconds")));
    night.disk().values().forEach(each -> cells.add("%.1f".formatted(each)));
    cells.add(night.mode());
    List.of("shards_rebuilt", "offices_afresh")
        .forEach(note -> cells.add(run.path("notes").path(note).asText()));
    System.out.println(
        "| " + String.join(" | ", cells.stream().map(Object::toString).toList()) + " |");
  }

  /** The complete nights. */
  List<Night> nights() {
    return List.copyOf(nights);
  }

  static Map<String, Double> disk(Operator operator, long records) throws IOException {
    Map<String, Double> disk = new LinkedHashMap<>();
    for (String part : PARTS) {
      long bytes = 0;
      for (String office : operator.members()) {
        bytes += Usage.sizeOf(operator.folder(office, part));
      }
      disk.put(part, (double) bytes / records);
    }
    return disk;
  }
}
