package nearjoin.client.sync;

import com.dynatrace.hash4j.hashing.Hashing;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.List;
import java.util.StringJoiner;
import nearjoin.client.ingest.RowOptions;
import org.jspecify.annotations.Nullable;

/**
 * The rows that an office follows.
 *
 * @param maxAge how old its last good pass may be before runs wait for the office
 */
public record SourceTable(
    Database database, Relation relation, RowOptions rows, @Nullable Duration maxAge) {
  /** Under which the office knows it, such as {@code deeds-3fa2c1}. */
  public String name() {
    String label = relation instanceof Table(String name) ? name : "query";
    String origin = List.of(database.dialect().identity(), relation.text(), idPrefix()).toString();
    long hash = Hashing.xxh3_64().hashCharsToLong(origin);
    return "%.40s-%06x".formatted(label.replaceAll("[^\\p{L}\\p{N}]", "_"), hash >>> 40);
  }

  String idPrefix() {
    return rows.id().prefix();
  }

  /** A table or a query. */
  public sealed interface Relation {
    String text();

    String toSelect(Statement statement) throws SQLException;
  }

  /** A table or view, as {@code name} or {@code schema.name}. */
  public record Table(String text) implements Relation {
    @Override
    public String toSelect(Statement statement) throws SQLException {
      StringJoiner quoted = new StringJoiner(".");
      for (String part : text.split("\\.", -1)) {
        quoted.add(statement.enquoteIdentifier(part, false));
      }
      return "SELECT * FROM " + quoted;
    }
  }

  /** As a subquery it is a single statement, which one snapshot and one cursor can serve. */
  public record Query(String text) implements Relation {
    @Override
    public String toSelect(Statement statement) {
      return "SELECT * FROM (" + text.replaceFirst(";\\s*$", "") + "\n) source";
    }
  }
}
