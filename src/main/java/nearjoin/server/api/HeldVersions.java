package nearjoin.server.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import nearjoin.common.json.Json;
import nearjoin.records.store.RecordStore;
import nearjoin.records.store.Version;
import nearjoin.records.tokens.Fields;
import nearjoin.records.tokens.ValidRecord;

/** Shows a client which records its writes would replace, before it sends them. */
final class HeldVersions {
  private static final int MAX_QUESTION_BYTES = 2 << 20;

  /** For each id, the digest of what the client would write. */
  private record Question(Map<String, String> digests) {}

  private HeldVersions() {}

  static Response differingFrom(Request request, RecordStore store) throws IOException {
    Map<String, String> digests = request.json(Question.class, MAX_QUESTION_BYTES).digests();
    return Response.stream(Response.JSON, out -> write(digests, store, out));
  }

  private static void write(Map<String, String> digests, RecordStore store, OutputStream out)
      throws IOException {
    JsonGenerator json = Json.MAPPER.createGenerator(out);
    List<String> absent = new ArrayList<>();
    json.writeStartObject();
    json.writeArrayFieldStart("records");
    for (Map.Entry<String, String> asked : digests.entrySet()) {
      Version held = store.get(asked.getKey()).orElse(null);
      if (held == null) {
        absent.add(asked.getKey());
      } else if (!HexFormat.of()
          .toHexDigits(Fields.digest(held.fields()))
          .equals(asked.getValue())) {
        json.writeRawValue(new String(new ValidRecord(held.id(), held.fields()).toJson(), UTF_8));
      }
    }
    json.writeEndArray();
    json.writeObjectField("absent", absent);
    json.writeEndObject();
    json.flush();
  }
}
