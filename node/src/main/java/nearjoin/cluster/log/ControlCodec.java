package nearjoin.cluster.log;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.exc.StreamConstraintsException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.json.JsonMapper;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.InflaterInputStream;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;

/**
 * The form of log entries, snapshots and control messages: a version byte, then JSON in a zlib
 * stream, which ends in a checksum.
 */
public final class ControlCodec {
  private static final int VERSION = 1;

  // A report or a roster of 10,000 offices takes under half of each limit.
  static final int MAX_JSON_BYTES = 8 << 20;
  private static final int MAX_JSON_TOKENS = 500_000;
  private static final int MAX_STRING_CHARACTERS = 2 << 20;

  private static final ObjectMapper MAPPER =
      mapper(
          StreamReadConstraints.builder()
              .maxDocumentLength(MAX_JSON_BYTES)
              .maxTokenCount(MAX_JSON_TOKENS)
              .maxStringLength(MAX_STRING_CHARACTERS)
              .build());

  private ControlCodec() {}

  public static byte[] encode(Object value) {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    bytes.write(VERSION);
    try (OutputStream json = new DeflaterOutputStream(bytes)) {
      MAPPER.writeValue(json, value);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return bytes.toByteArray();
  }

  /** Stops at limits that a small heap can hold, however far the bytes would inflate. */
  public static <T> T decode(byte[] bytes, Class<T> type) {
    return decode(MAPPER, bytes, type);
  }

  /** Without those limits: a snapshot is as large as the state that a voter held in memory. */
  public static LogState decodeSnapshot(byte[] bytes) {
    return decode(mapper(StreamReadConstraints.defaults()), bytes, LogState.class);
  }

  /** Replaces each of the state's fields by that of a snapshot which is known to decode. */
  static void overwrite(LogState state, byte[] snapshot) {
    try (InputStream json =
        new InflaterInputStream(new ByteArrayInputStream(snapshot, 1, snapshot.length - 1))) {
      mapper(StreamReadConstraints.defaults()).readerForUpdating(state).readValue(json);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static <T> T decode(ObjectMapper mapper, byte[] bytes, Class<T> type) {
    int version = new ByteReader(bytes).oneByte();
    if (version != VERSION) {
      throw new NearjoinException(
          ErrorCode.UNSUPPORTED_VERSION,
          "Expected version %d of the control format, found %d.".formatted(VERSION, version));
    }
    try (InputStream json =
        new InflaterInputStream(new ByteArrayInputStream(bytes, 1, bytes.length - 1))) {
      return mapper.readValue(json, type);
    } catch (IOException e) {
      if (e instanceof StreamConstraintsException
          || e.getCause() instanceof StreamConstraintsException) {
        throw new NearjoinException(
            ErrorCode.OVER_LIMIT,
            "This " + type.getSimpleName() + " is too large for a control message.",
            e);
      }
      throw new NearjoinException(ErrorCode.DAMAGED, "Malformed " + type.getSimpleName() + ".", e);
    }
  }

  private static ObjectMapper mapper(StreamReadConstraints limits) {
    return JsonMapper.builder(JsonFactory.builder().streamReadConstraints(limits).build())
        // Reading on to the end of the stream is what checks its checksum.
        .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
        // A later release may add a field that an earlier one can do without; see Release.
        .disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
        .registerSubtypes(Entry.class.getPermittedSubclasses())
        .defaultPropertyInclusion(
            JsonInclude.Value.construct(JsonInclude.Include.NON_NULL, JsonInclude.Include.ALWAYS))
        .build();
  }
}
