package nearjoin.client.sync;

import com.dynatrace.hash4j.hashing.Hashing;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.stream.Collectors;
import nearjoin.client.sync.jdbc.From;
import nearjoin.client.sync.jdbc.TableName;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.common.json.Json;
import nearjoin.records.rows.RowOptions;
import org.jspecify.annotations.Nullable;

/**
 * The rows that an office follows.
 *
 * @param maxAge how old its last good pass may be before the office counts as absent
 * @param following null unless, between full passes, it follows the database's log
 * @param replaces the sources, or other origins of this one, whose records it takes over
 * @param hasFormerName false where release 0.4.0 gave another source the same name
 */
public record SourceTable(
    Database database,
    Relation relation,
    RowOptions rows,
    @Nullable Duration maxAge,
    @Nullable Following following,
    List<String> replaces,
    boolean hasFormerName) {
  private static final int LABEL_CHARS = 40;

  /** Checks the sources of one file against each other. */
  public static List<SourceTable> together(List<SourceTable> sources) {
    List<String> names = sources.stream().map(SourceTable::name).toList();
    List<Optional<String>> formerNames = sources.stream().map(SourceTable::formerName).toList();
    List<SourceTable> checked = new ArrayList<>();
    for (SourceTable source : sources) {
      int twin = names.indexOf(source.name());
      if (twin < checked.size()) {
        throw new NearjoinException(
            ErrorCode.BAD_INPUT,
            "Sources %d and %d have the same rows and ids."
                .formatted(twin + 1, checked.size() + 1));
      } else if (!Collections.disjoint(source.replaces, names)) {
        throw new NearjoinException(
            ErrorCode.BAD_INPUT,
            "Source %d replaces a source that the file still follows."
                .formatted(checked.size() + 1));
      }
      boolean alone = Collections.frequency(formerNames, source.formerName()) == 1;
      checked.add(
          new SourceTable(
              source.database,
              source.relation,
              source.rows,
              source.maxAge,
              source.following,
              source.replaces,
              alone));
    }
    return checked;
  }

  /**
   * Under which the office knows it, such as {@code deeds-3fa2c1d09b47}. The hash is of all that
   * decides which rows it has and which ids they get. The record log holds this name's tag, so the
   * way to make it never changes.
   */
  public String name() {
    List<Object> origin =
        List.of(
            database.identity(),
            relation.text().replaceFirst("[;\\s]*\\z", "").strip(),
            idPrefix(),
            rows.id().keys().toString().toLowerCase(Locale.ROOT));
    long hash = Hashing.xxh3_64().hashBytesToLong(Json.bytes(origin));
    return "%s-%012x".formatted(label(), hash >>> 16);
  }

  /** Of all besides its name that decides which records a pass leaves. */
  String optionsDigest() {
    String release = String.valueOf(getClass().getPackage().getImplementationVersion());
    String all = List.of(rows, replaces, database.options(), release).toString();
    return Long.toHexString(Hashing.xxh3_64().hashCharsToLong(all));
  }

  /** Its name in release 0.4.0. */
  Optional<String> formerName() {
    String origin = List.of(database.dialect().address(), relation.text(), idPrefix()).toString();
    long hash = Hashing.xxh3_64().hashCharsToLong(origin);
    return Optional.of("%s-%06x".formatted(label(), hash >>> 40)).filter(_ -> hasFormerName);
  }

  private String label() {
    String label = relation instanceof Table(String name) ? name : "query";
    return label
        .replaceAll("[^\\p{L}\\p{N}]", "_")
        .codePoints()
        .limit(LABEL_CHARS)
        .mapToObj(Character::toString)
        .collect(Collectors.joining());
  }

  /** As a subquery, a query is a single statement, which one snapshot and one cursor can serve. */
  From from(Statement statement) throws SQLException {
    return switch (relation) {
      case Table(String name) ->
          new From(TableName.toSql(name, database.dialect(), statement), false);
      case Query(String text) -> new From("(" + text.replaceFirst(";\\s*$", "") + "\n)", true);
    };
  }

  String idPrefix() {
    return rows.id().prefix();
  }

  /** {@code fullPassEvery} is null for as often as the log calls for. */
  public record Following(@Nullable Duration fullPassEvery) {}

  /** A table or a query. */
  public sealed interface Relation {
    String text();
  }

  /** A table or view, as {@code name} or {@code schema.name}, with or without quotes. */
  public record Table(String text) implements Relation {}

  /** One SELECT. */
  public record Query(String text) implements Relation {}
}
