package nearjoin.server.api;

import java.io.IOException;
import java.util.HexFormat;
import java.util.Map;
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
    return Response.stream(
        Response.JSON_LINES,
        out -> {
          for (Map.Entry<String, String> asked : digests.entrySet()) {
            Version held = store.get(asked.getKey()).orElse(null);
            if (held != null
                && !HexFormat.of()
                    .toHexDigits(Fields.digest(held.fields()))
                    .equals(asked.getValue())) {
              out.write(new ValidRecord(held.id(), held.fields()).toJson());
              out.write('\n');
            }
          }
        });
  }
}
