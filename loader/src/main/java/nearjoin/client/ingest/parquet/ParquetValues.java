package nearjoin.client.ingest.parquet;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.util.RawValue;
import dev.hardwood.metadata.LogicalType;
import dev.hardwood.metadata.PhysicalType;
import dev.hardwood.row.PqList;
import dev.hardwood.row.PqMap;
import dev.hardwood.row.PqStruct;
import dev.hardwood.row.StructAccessor;
import dev.hardwood.schema.SchemaNode;
import dev.hardwood.schema.SchemaNode.GroupNode;
import dev.hardwood.schema.SchemaNode.PrimitiveNode;
import java.math.BigDecimal;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import nearjoin.client.ingest.files.TextFile;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.common.json.Json;
import nearjoin.records.rows.Columns;
import nearjoin.records.rows.JsonText;
import nearjoin.records.rows.TypedText;
import org.jspecify.annotations.Nullable;

/** Reads one top-level column: a single value as its text in CSV, and a nested one as JSON. */
record ParquetValues(SchemaNode column, WriterNotes writer, Predicate<SchemaNode> excluded) {
  /** As {@link Columns#toRecord} takes it. */
  @Nullable Object cellOf(StructAccessor row, int field) {
    if (writer.periods().contains(column.name())) {
      throw refusal("a data frame's periods, which are stored as bare numbers");
    }
    Object value = of(column, () -> row.getValue(field), () -> row.getRawValue(field));
    return value instanceof RawValue ? new Columns.Numbers(JsonText.plain(value)) : value;
  }

  private @Nullable Object of(
      SchemaNode type, Supplier<@Nullable Object> decoded, Supplier<Object> stored) {
    if (isEndOfDay(type, stored)) {
      return "24:00:00";
    }
    Object value = decoded.get();
    return switch (value) {
      case null -> null;
      // The library puts U+FFFD for bytes that are not UTF-8.
      case String text when text.indexOf('\uFFFD') >= 0 -> textOf((byte[]) stored.get());
      case String text -> TextFile.withoutPadding(text);
      case byte[] bytes -> textOf(bytes);
      case Boolean truth -> new RawValue(truth.toString());
      // Data frames write this for a missing number.
      case Number number when Double.isNaN(number.doubleValue()) -> null;
      case Number number when Double.isInfinite(number.doubleValue()) -> number.toString();
      case Number number -> new RawValue(digitsOf(number, type));
      // DuckDB writes an open end as the largest number that the type holds.
      case LocalDate day when Math.abs(day.toEpochDay()) == Integer.MAX_VALUE ->
          infinity(day.toEpochDay());
      case LocalDateTime _, Instant _
          when stored.get() instanceof Long ticks
              && (ticks == Long.MAX_VALUE || ticks == -Long.MAX_VALUE) ->
          infinity(ticks);
      case LocalDate _, Instant _
          when writer.shifts(
              value, type instanceof PrimitiveNode leaf && leaf.type() == PhysicalType.INT96) ->
          throw refusal("an early date in Spark's old calendar");
      case LocalDate _, UUID _ -> value.toString();
      case LocalTime time -> TypedText.of(time);
      case LocalDateTime moment -> TypedText.of(moment);
      case Instant moment -> TypedText.of(LocalDateTime.ofInstant(moment, ZoneOffset.UTC));
      case PqList list -> itemsOf(list, type);
      case PqStruct struct -> membersOf(struct, (GroupNode) type);
      case PqMap map -> entriesOf(map, (GroupNode) type);
      default -> throw refusal("a type that has no text");
    };
  }

  /** Databases have such a time, and Java has none. */
  private static boolean isEndOfDay(SchemaNode type, Supplier<Object> stored) {
    return type instanceof PrimitiveNode leaf
        && leaf.logicalType() instanceof LogicalType.TimeType time
        && stored.get() instanceof Number ticks
        && ticks.longValue()
            == switch (time.unit()) {
              case MILLIS -> TimeUnit.DAYS.toMillis(1);
              case MICROS -> TimeUnit.DAYS.toMicros(1);
              case NANOS -> TimeUnit.DAYS.toNanos(1);
            };
  }

  private static String infinity(long sign) {
    return sign < 0 ? "-infinity" : "infinity";
  }

  private List<?> itemsOf(PqList list, SchemaNode type) {
    // Early writers repeat a field itself, with no group around it.
    SchemaNode item = type instanceof GroupNode it && it.isList() ? it.getListElement() : type;
    return IntStream.range(0, list.size())
        .<@Nullable Object>mapToObj(at -> of(item, () -> list.get(at), () -> list.getRaw(at)))
        .toList();
  }

  private Map<String, @Nullable Object> membersOf(PqStruct struct, GroupNode type) {
    Map<String, @Nullable Object> members = new LinkedHashMap<>();
    for (SchemaNode member : type.children()) {
      String name = member.name();
      if (!excluded.test(member)) {
        members.put(name, of(member, () -> struct.getValue(name), () -> struct.getRawValue(name)));
      }
    }
    return members;
  }

  private Map<String, @Nullable Object> entriesOf(PqMap map, GroupNode type) {
    Map<String, @Nullable Object> members = new LinkedHashMap<>();
    for (PqMap.Entry entry : map.getEntries()) {
      Object key = of(type.getMapKey(), entry::getKey, entry::getRawKey);
      String name =
          key instanceof Map || key instanceof List
              ? new String(Json.bytes(key), UTF_8)
              : JsonText.plain(Objects.requireNonNullElse(key, ""));
      if (members.containsKey(name)) {
        throw refusal("a map with two keys that read alike");
      }
      members.put(name, of(type.getMapValue(), entry::getValue, entry::getRawValue));
    }
    return members;
  }

  private static String digitsOf(Number number, SchemaNode type) {
    boolean unsigned =
        type instanceof PrimitiveNode leaf
            && leaf.logicalType() instanceof LogicalType.IntType whole
            && !whole.isSigned();
    return switch (number) {
      case BigDecimal decimal -> decimal.toPlainString();
      case Double _, Float _ -> TypedText.ofFloating(new BigDecimal(number.toString()));
      case Integer bits when unsigned -> Integer.toUnsignedString(bits);
      case Long bits when unsigned -> Long.toUnsignedString(bits);
      default -> number.toString();
    };
  }

  /** Some writers do not mark their text as such. */
  private String textOf(byte[] bytes) {
    String text = new String(bytes, UTF_8);
    if (text.indexOf('\0') >= 0 || !Arrays.equals(text.getBytes(UTF_8), bytes)) {
      throw refusal("bytes that are not UTF-8 text");
    }
    return TextFile.withoutPadding(text);
  }

  private NearjoinException refusal(String what) {
    return new NearjoinException(
        ErrorCode.BAD_INPUT,
        "The column '%s' has %s. Export it as text, or leave it out with --exclude."
            .formatted(column.name(), what));
  }
}
