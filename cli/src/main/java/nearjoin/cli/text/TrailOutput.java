package nearjoin.cli.text;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.JsonNode;
import java.io.Closeable;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.common.json.Json;

/**
 * Takes entries of the audit trail in any order, and prints them by time. They wait in a temporary
 * file, since each export of a worklist adds megabytes of ids.
 */
public final class TrailOutput implements Closeable {
  private static final int NAMED_RECORDS = 4;
  private static final int ROWS_UNDER_A_HEADER = 10_000;
  private static final String NO_ANSWER = "begun; it may have taken effect";

  private record Place(Instant at, long offset, int length) {}

  private final boolean asJson;
  private final RandomAccessFile file;
  private final List<Place> places = new ArrayList<>();
  private long end;

  public TrailOutput(boolean asJson) throws IOException {
    this.asJson = asJson;
    Path path = Files.createTempFile("nearjoin-trail-", ".json");
    file = new RandomAccessFile(path.toFile(), "rw");
    // It lasts for as long as it is open, so nothing is left if the command is killed.
    Files.delete(path);
  }

  public synchronized void add(JsonNode entry) {
    byte[] bytes = Json.bytes(asJson ? entry : cells(entry));
    try {
      file.write(bytes);
    } catch (IOException e) {
      throw new NearjoinException(
          ErrorCode.DISK_FAILED,
          "The temporary folder cannot hold the trail: " + e.getMessage(),
          e);
    }
    places.add(new Place(Instant.parse(entry.path("at").asText()), end, bytes.length));
    end += bytes.length;
  }

  public synchronized void print(Terminal terminal, Collection<String> notAsked)
      throws IOException {
    places.sort(Comparator.comparing(Place::at));
    if (asJson) {
      printJson(terminal, notAsked);
    } else {
      printTables(terminal);
    }
  }

  @Override
  public void close() throws IOException {
    file.close();
  }

  private void printJson(Terminal terminal, Collection<String> notAsked) throws IOException {
    try (JsonGenerator json = Json.MAPPER.createGenerator(terminal.out())) {
      json.writeStartObject();
      json.writeArrayFieldStart("entries");
      for (Place place : places) {
        json.writeRawValue(new String(read(place), UTF_8));
      }
      json.writeEndArray();
      json.writeObjectField("not_asked", notAsked);
      json.writeEndObject();
      json.writeRaw('\n');
    }
  }

  private void printTables(Terminal terminal) throws IOException {
    int next = 0;
    do {
      Table table = new Table("TIME", "NODE", "BY", "FROM", "WHAT");
      for (int last = Math.min(places.size(), next + ROWS_UNDER_A_HEADER); next < last; next++) {
        table.row(Json.MAPPER.readValue(read(places.get(next)), Object[].class));
      }
      table.print(terminal);
    } while (next < places.size());
  }

  private byte[] read(Place place) throws IOException {
    byte[] bytes = new byte[place.length()];
    file.seek(place.offset());
    file.readFully(bytes);
    return bytes;
  }

  private static List<String> cells(JsonNode entry) {
    return List.of(
        entry.path("at").asText(),
        entry.path("node").asText(),
        entry.path("by").asText(),
        entry.path("from").asText(),
        what(entry));
  }

  private static String what(JsonNode entry) {
    if (entry.has("missing_since")) {
      return "GAP: entries since " + entry.path("missing_since").asText() + " may be missing";
    } else if (entry.has("read")
        && entry.path("call").asText().matches("POST /v1/offices/[^/]+/checks.*")) {
      return "checked, and saw "
          + (entry.path("read").isEmpty() ? "no partner" : records(entry.path("read")));
    } else if (entry.has("read") && entry.path("call").asText().startsWith("POST /v1/search")) {
      return "searched, and found "
          + (entry.path("read").isEmpty() ? "nothing" : records(entry.path("read")));
    }
    return entry.has("read")
        ? "read " + records(entry.path("read"))
        : "%s %s (%s)"
            .formatted(
                entry.path("call").asText(),
                entry.path("body"),
                entry.path("status").asText(NO_ANSWER));
  }

  private static String records(JsonNode idsByOffice) {
    List<String> names = new ArrayList<>();
    idsByOffice.forEachEntry(
        (home, ids) -> {
          if (ids.isEmpty()) {
            names.add("all records of " + home);
          }
          ids.forEach(each -> names.add(home + " " + each.asText()));
        });
    int others = names.size() - NAMED_RECORDS;
    return String.join(", ", names.subList(0, Math.min(NAMED_RECORDS, names.size())))
        + (others > 0 ? " and " + Units.count(others) + " more" : "");
  }
}
