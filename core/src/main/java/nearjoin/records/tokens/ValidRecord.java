package nearjoin.records.tokens;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.io.JsonStringEncoder;
import java.nio.ByteBuffer;
import java.util.Arrays;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import org.jspecify.annotations.Nullable;

/**
 * A record within the limits. The factories refuse anything else with {@code BAD_INPUT} or {@code
 * OVER_LIMIT}, in words that quote no value.
 */
public final class ValidRecord {
  public static final String ID = "id";

  /** The limit on a record as compact JSON, id included. */
  public static final int MAX_BYTES = 256 * 1024;

  public static final int MAX_ID_BYTES = 256;
  public static final int MAX_NAME_CHARS = 1000;
  public static final int MAX_DEPTH = 32;

  /** The limit before compacting: escapes can make a character six times as long. */
  public static final int MAX_INPUT_BYTES = 6 * MAX_BYTES;

  /** Each byte of an id may need an escape. */
  private static final int MOST_BYTES_FOR_ID = 2 * MAX_ID_BYTES + "\"id\":\"\",".length();

  private static final int UNCOUNTED = -1;

  private final String id;
  private final byte[] fields;
  private final int valueBytes;

  /** For {@link #fields} that are known to be in their stored form. */
  public ValidRecord(String id, byte[] fields) {
    this(id, fields, UNCOUNTED);
  }

  ValidRecord(String id, byte[] fields, int valueBytes) {
    this.id = checkId(id);
    this.fields = fields;
    this.valueBytes = valueBytes;
    if (fields.length > MAX_BYTES - MOST_BYTES_FOR_ID && toJson().length > MAX_BYTES) {
      throw tooLarge(toJson().length);
    }
  }

  public String id() {
    return id;
  }

  /**
   * A compact UTF-8 JSON object with every field but the id, in the order given and with numbers as
   * written. Spacing and escapes are canonical, so equal content has equal bytes.
   */
  public byte[] fields() {
    return fields;
  }

  /** See {@link Fields#valueBytes}. */
  public int valueBytes() {
    return valueBytes == UNCOUNTED ? Fields.valueBytes(fields) : valueBytes;
  }

  /** Parses one JSON object whose {@code id} is text or a whole number. */
  public static ValidRecord parse(byte[] json, int offset, int length) {
    return parse(json, offset, length, null);
  }

  public static ValidRecord parse(byte[] json) {
    return parse(json, 0, json.length);
  }

  /** Parses one JSON object as the record {@code id}. If it has an id too, the two must agree. */
  public static ValidRecord parse(String id, byte[] json) {
    return parse(json, 0, json.length, id);
  }

  /** Returns the id if it is fit to be one. */
  public static String checkId(String id) {
    if (id.isBlank()) {
      throw new NearjoinException(ErrorCode.BAD_INPUT, "The id is empty.");
    }
    if (hasControlOrLoneSurrogate(id)) {
      throw new NearjoinException(
          ErrorCode.BAD_INPUT, "The id has a line break, a control character or a lone surrogate.");
    }
    int size = id.getBytes(UTF_8).length;
    if (size > MAX_ID_BYTES) {
      throw new NearjoinException(
          ErrorCode.OVER_LIMIT,
          "The id has " + size + " bytes; the limit is " + MAX_ID_BYTES + ".");
    }
    return id;
  }

  /** The whole record as one line of JSON, with the id first and no line break. */
  public byte[] toJson() {
    byte[] opening = opening(id, fields);
    byte[] json = Arrays.copyOf(opening, opening.length + fields.length - 1);
    System.arraycopy(fields, 1, json, opening.length, fields.length - 1);
    return json;
  }

  private static byte[] opening(String id, byte[] fields) {
    StringBuilder opening = new StringBuilder("{\"" + ID + "\":\"");
    JsonStringEncoder.getInstance().quoteAsString(id, opening);
    return opening.append(fields.length > "{}".length() ? "\"," : "\"").toString().getBytes(UTF_8);
  }

  private static boolean hasControlOrLoneSurrogate(String id) {
    for (int at = 0; at < id.length(); at += Character.charCount(id.codePointAt(at))) {
      int type = Character.getType(id.codePointAt(at));
      if (type == Character.CONTROL || type == Character.SURROGATE) {
        return true;
      }
    }
    return false;
  }

  private static ValidRecord parse(byte[] json, int offset, int length, @Nullable String id) {
    if (length > MAX_INPUT_BYTES) {
      throw tooLarge(length);
    }
    ValidRecord usual = RecordCompactor.compact(json, offset, offset + length, id);
    return usual != null ? usual : RecordParser.parse(ByteBuffer.wrap(json, offset, length), id);
  }

  private static NearjoinException tooLarge(int size) {
    return new NearjoinException(
        ErrorCode.OVER_LIMIT, "The record has " + size + " bytes; the limit is " + MAX_BYTES + ".");
  }
}
