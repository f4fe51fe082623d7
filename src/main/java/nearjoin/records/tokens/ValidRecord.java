package nearjoin.records.tokens;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.io.JsonStringEncoder;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.charset.CharacterCodingException;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;

/**
 * A record within the limits. The factories refuse anything else with {@code BAD_INPUT} or {@code
 * OVER_LIMIT}, in words that quote no value.
 *
 * @param fields a compact UTF-8 JSON object with every field but the id, in the order given and
 *     with numbers as written. Spacing and escapes are canonical, so equal content has equal bytes
 */
public record ValidRecord(String id, byte[] fields) {
  public static final String ID = "id";

  /** The limit on a record as compact JSON, id included. */
  public static final int MAX_BYTES = 256 * 1024;

  public static final int MAX_ID_BYTES = 256;
  public static final int MAX_NAME_CHARS = 1000;
  public static final int MAX_DEPTH = 32;

  /** The limit before compacting: escapes can make a character six times as long. */
  public static final int MAX_INPUT_BYTES = 6 * MAX_BYTES;

  public ValidRecord {
    checkId(id);
    int size = opening(id, fields).length + fields.length - 1;
    if (size > MAX_BYTES) {
      throw tooLarge(size);
    }
  }

  /** Parses one JSON object whose {@code id} is text or a whole number. */
  public static ValidRecord parse(byte[] json, int offset, int length) {
    return RecordParser.parse(decode(json, offset, length), null);
  }

  public static ValidRecord parse(byte[] json) {
    return parse(json, 0, json.length);
  }

  /** Parses one JSON object as the record {@code id}. If it has an id too, the two must agree. */
  public static ValidRecord parse(String id, byte[] json) {
    return RecordParser.parse(decode(json, 0, json.length), id);
  }

  /** Returns the id if it is fit to be one. */
  public static String checkId(String id) {
    if (id.isBlank()) {
      throw new NearjoinException(ErrorCode.BAD_INPUT, "The id is empty.");
    }
    if (id.codePoints().anyMatch(ValidRecord::isControlOrLoneSurrogate)) {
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
    ByteArrayOutputStream json = new ByteArrayOutputStream(opening.length + fields.length);
    json.writeBytes(opening);
    json.write(fields, 1, fields.length - 1);
    return json.toByteArray();
  }

  private static byte[] opening(String id, byte[] fields) {
    StringBuilder opening = new StringBuilder("{\"" + ID + "\":\"");
    JsonStringEncoder.getInstance().quoteAsString(id, opening);
    return opening.append(fields.length > "{}".length() ? "\"," : "\"").toString().getBytes(UTF_8);
  }

  private static boolean isControlOrLoneSurrogate(int codePoint) {
    int type = Character.getType(codePoint);
    return type == Character.CONTROL || type == Character.SURROGATE;
  }

  private static CharBuffer decode(byte[] json, int offset, int length) {
    if (length > MAX_INPUT_BYTES) {
      throw tooLarge(length);
    }
    try {
      return UTF_8.newDecoder().decode(ByteBuffer.wrap(json, offset, length));
    } catch (CharacterCodingException e) {
      throw new NearjoinException(ErrorCode.BAD_INPUT, "The record is not valid UTF-8 text.");
    }
  }

  private static NearjoinException tooLarge(int size) {
    return new NearjoinException(
        ErrorCode.OVER_LIMIT, "The record has " + size + " bytes; the limit is " + MAX_BYTES + ".");
  }
}
