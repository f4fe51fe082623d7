package nearjoin.client.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.charset.Charset;
import java.util.List;
import nearjoin.records.tokens.ValidRecord;

/**
 * What a user can say about files.
 *
 * @param idColumns names for a CSV file's id column; the first that the file has is taken
 * @param delimiters those that a CSV file may have
 * @param encoding of files without a byte order mark
 * @param lastRepeatWins whether an id may occur twice in a file
 */
public record FileOptions(
    List<String> idColumns, List<Character> delimiters, Charset encoding, boolean lastRepeatWins) {
  public static final FileOptions DEFAULT =
      new FileOptions(List.of(ValidRecord.ID), List.of(',', ';', '\t'), UTF_8, false);
}
