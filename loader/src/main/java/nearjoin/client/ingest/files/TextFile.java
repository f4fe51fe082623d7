package nearjoin.client.ingest.files;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.Reader;
import java.nio.charset.Charset;
import java.nio.charset.CodingErrorAction;
import java.util.Map;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.records.tokens.ValidRecord;

/** A file's text, for a parser that takes one entry at a time. */
public final class TextFile extends Reader {
  /**
   * Stands for bytes that are not text. A decoder that threw instead would do so a buffer ahead of
   * the parser, where the line is unknown. Valid text never has a lone surrogate.
   */
  private static final String NOT_TEXT = String.valueOf(Character.MAX_LOW_SURROGATE);

  /** Parsers read ahead, so the limit here is loose. The exact one is {@link ValidRecord}'s. */
  private static final int MAX_ENTRY_CHARS = 2 * ValidRecord.MAX_INPUT_BYTES;

  /** Files that are called by the first name are often in the second, which has letters there. */
  private static final Map<String, String> OF_WINDOWS =
      Map.of(
          "ISO-8859-2", "windows-1250",
          "ISO-8859-5", "windows-1251",
          "ISO-8859-6", "windows-1256",
          "ISO-8859-7", "windows-1253",
          "ISO-8859-8", "windows-1255",
          "ISO-8859-9", "windows-1254",
          "ISO-8859-13", "windows-1257");

  static final String ENDS_IN_ZEROS =
      "The file ends in zero bytes, as a copy that broke off does. If it is whole, and only padded, add --zero-padded.";

  private final Charset encoding;
  private final boolean isUnicode;
  private final Reader text;
  private final boolean zeroPadded;
  private long entryChars;
  private long zerosAtEnd;
  private char lastOfText;

  TextFile(InputStream bytes, Charset encoding, boolean zeroPadded) {
    this.zeroPadded = zeroPadded;
    this.encoding = encoding;
    isUnicode = encoding.name().contains("UTF-");
    text =
        new InputStreamReader(
            bytes,
            encoding
                .newDecoder()
                .onMalformedInput(CodingErrorAction.REPLACE)
                .onUnmappableCharacter(CodingErrorAction.REPLACE)
                .replaceWith(NOT_TEXT));
  }

  /** Without spaces around it, nor the zeros and the end mark, Ctrl-Z, of old systems after it. */
  public static String withoutPadding(String piece) {
    int end = piece.length();
    while (end > 0 && "\0\u001a ".indexOf(piece.charAt(end - 1)) >= 0) {
      end--;
    }
    return piece.substring(0, end).strip();
  }

  static boolean hasUndecodedBytes(String piece) {
    return piece.contains(NOT_TEXT) && !UTF_8.newEncoder().canEncode(piece);
  }

  public void beginEntry() {
    entryChars = 0;
  }

  /** A quick look, after which no part of the piece needs {@link #requireValid}. */
  public boolean isSurelyValid(String piece) {
    return isUnicode && piece.indexOf('\0') < 0 && !piece.contains(NOT_TEXT);
  }

  /** Returns a piece of this file's text, unless some of its bytes could not be decoded. */
  public String requireValid(String piece) {
    if (piece.indexOf('\0') >= 0) {
      throw new NearjoinException(
          ErrorCode.BAD_INPUT,
          "There is a zero byte within a value. If the whole file is UTF-16, add --encoding UTF-16LE.");
    }
    if (hasUndecodedBytes(piece)) {
      throw new NearjoinException(
          ErrorCode.BAD_INPUT,
          """
          These bytes are not %s text. Correct them, or if the whole file is in another encoding \
          and has no byte order mark, name that, as in --encoding windows-1252."""
              .formatted(encoding));
    }
    if (!isUnicode && piece.chars().anyMatch(TextFile::isHighControl)) {
      throw new NearjoinException(
          ErrorCode.BAD_INPUT,
          """
          In %s, bytes of this line are control characters, which nobody types. The file is in \
          another encoding, such as --encoding %s."""
              .formatted(encoding, OF_WINDOWS.getOrDefault(encoding.name(), "windows-1252")));
    }
    return piece;
  }

  private static boolean isHighControl(int character) {
    return character >= 0x80 && character < 0xA0;
  }

  @Override
  public int read(char[] buffer, int offset, int length) throws IOException {
    if (entryChars > MAX_ENTRY_CHARS) {
      throw new NearjoinException(
          ErrorCode.OVER_LIMIT,
          "The record is far over the limit of %d bytes. Is a closing quote or a line break missing?"
              .formatted(ValidRecord.MAX_BYTES));
    }
    int count = text.read(buffer, offset, length);
    entryChars += count;
    if (count < 0) {
      requireWhole();
      return count;
    }
    int end = offset + count;
    while (end > offset && buffer[end - 1] == 0) {
      end--;
    }
    if (end > offset) {
      lastOfText = buffer[end - 1];
      zerosAtEnd = 0;
    }
    zerosAtEnd += offset + count - end;
    return count;
  }

  /** Only Ctrl-Z shows that the text was meant to end where the zeros begin. */
  private void requireWhole() {
    if (zerosAtEnd > 0 && lastOfText == 0) {
      throw new NearjoinException(
          ErrorCode.BAD_INPUT, "The file has only zero bytes. Get a whole copy.");
    } else if (zerosAtEnd > 0 && lastOfText != '\u001a' && !zeroPadded) {
      throw new NearjoinException(
          ErrorCode.BAD_INPUT,
          ENDS_IN_ZEROS + (zerosAtEnd == 1 ? " If it is UTF-16, add --encoding UTF-16LE." : ""));
    }
  }

  @Override
  public void close() throws IOException {
    text.close();
  }
}
