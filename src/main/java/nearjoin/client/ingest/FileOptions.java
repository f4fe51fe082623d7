package nearjoin.client.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.charset.Charset;

/**
 * What a user can say about files.
 *
 * @param encoding of files that have no byte order mark and are not UTF-8
 * @param lastRepeatWins whether an id may occur twice in a file
 */
public record FileOptions(
    RowOptions rows, CsvOptions csv, Charset encoding, boolean lastRepeatWins) {
  public static final FileOptions DEFAULT =
      new FileOptions(RowOptions.DEFAULT, CsvOptions.DEFAULT, UTF_8, false);
}
