package nearjoin.server.api.records;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import nearjoin.common.json.Json;
import nearjoin.records.store.RecordStore;
import nearjoin.records.store.Version;
import nearjoin.records.tokens.Fields;
import nearjoin.records.tokens.ValidRecord;
import nearjoin.server.api.http.Request;
import nearjoin.server.api.http.Response;
import org.jspecify.annotations.Nullable;

/** Shows a client which records its writes would replace, before it sends them. */
final class HeldVersions {
  private static final int MAX_QUESTION_BYTES = 2 << 20;

  /**
   * What a client would write.
   *
   * @param digests by id
   * @param after if given, only versions with higher sequence numbers are of interest
   */
  private record Question(Map<String, String> digests, @Nullable Long after) {}

  private HeldVersions() {}

  static Response differingFrom(Request request, RecordStore store) throws IOException {
    Question question = request.json(Question.class, MAX_QUESTION_BYTES);
    return Response.stream(Response.JSON, out -> write(question, store, request, out));
  }

  /** Records are read twice, since all of them together may not fit the heap. */
  private static void write(Question question, RecordStore store, Request request, OutputStream out)
      throws IOException {
    List<String> absent = new ArrayList<>();
    List<String> differing = new ArrayList<>();
    long after = Objects.requireNonNullElse(question.after, 0L);
    question.digests.forEach(
        (id, digest) -> {
          Version held = store.get(id).orElse(null);
          if (held == null) {
            absent.add(id);
          } else if (held.sequence() > after
              && !HexFormat.of().toHexDigits(Fields.digest(held.fields())).equals(digest)) {
            differing.add(id);
          }
        });
    if (!differing.isEmpty()) {
      request.noteRead(Map.of(request.path("office"), differing));
    }
    JsonGenerator json = Json.MAPPER.createGenerator(out);
    json.writeStartObject();
    json.writeArrayFieldStart("records");
    for (String id : differing) {
      Version held = store.get(id).orElse(null);
      if (held == null) {
        absent.add(id);
      } else {
        json.writeRawValue(new String(new ValidRecord(held.id(), held.fields()).toJson(), UTF_8));
      }
    }
    json.writeEndArray();
    json.writeObjectField("absent", absent);
    json.writeEndObject();
    json.flush();
  }
}
