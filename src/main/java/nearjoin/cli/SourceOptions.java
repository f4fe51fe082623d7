package nearjoin.cli;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import nearjoin.client.sync.Database;
import nearjoin.client.sync.Source;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.records.tokens.ValidRecord;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The rows that {@code sync} follows. */
final class SourceOptions {
  @Option(
      names = "--database",
      required = true,
      paramLabel = "URL",
      description = "jdbc:postgresql://HOST:PORT/NAME or jdbc:sqlite:FILE.")
  String url;

  @Option(names = "--user", paramLabel = "NAME", description = "The database user.")
  @Nullable String user;

  @Option(
      names = "--password-file",
      paramLabel = "FILE",
      description = "Holds that user's password on its first line.")
  @Nullable Path passwordFile;

  @Option(names = "--table", paramLabel = "NAME", description = "The table or view to follow.")
  @Nullable String table;

  @Option(names = "--query", paramLabel = "SQL", description = "Instead of --table: one SELECT.")
  @Nullable String query;

  @Option(
      names = "--id-column",
      paramLabel = "NAME",
      description = "The column that holds each row's unique id. Default: id.")
  String idColumn = ValidRecord.ID;

  @Option(
      names = "--id-prefix",
      paramLabel = "TEXT",
      description = "Put this before each id, and leave records with other ids alone.")
  String idPrefix = "";

  Source source() throws IOException {
    String password =
        passwordFile == null ? null : Files.readString(passwordFile).lines().findFirst().orElse("");
    return new Source(new Database(url, user, password), relation(), idColumn, idPrefix);
  }

  private Source.Relation relation() {
    if (table != null && query == null) {
      return new Source.Table(table);
    }
    if (query != null && table == null) {
      return new Source.Query(query);
    }
    throw new NearjoinException(ErrorCode.BAD_INPUT, "Give either --table or --query.");
  }
}
