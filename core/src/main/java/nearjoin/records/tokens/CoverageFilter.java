package nearjoin.records.tokens;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.toSet;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import nearjoin.common.codec.ByteWriter;
import org.jspecify.annotations.Nullable;

/** Tells whether a {@link Coverage} covers the fields of a {@link ValidRecord}. */
final class CoverageFilter implements Predicate<byte[]> {
  /** Stands for every value that is not blank. */
  private static final String ANY = "*";

  /** Stands for a field that is missing, null or blank. */
  private static final String NONE = "";

  private static final int REMEMBERED = 1 << 11;

  /** A field and its wanted values, all {@linkplain LetterCase#fold folded}. */
  private record Condition(String field, Set<String> values) {
    boolean isMetBy(Map<String, Set<String>> record) {
      Set<String> found = record.getOrDefault(field, Set.of());
      return values.contains(found.isEmpty() ? NONE : ANY)
          || found.stream().anyMatch(values::contains);
    }
  }

  private final List<Condition> where;
  private final List<Condition> except;
  private final Set<String> named;

  CoverageFilter(Coverage coverage) {
    where = conditions(coverage.where());
    except = conditions(coverage.except());
    named = coverage.fields().map(LetterCase::fold).collect(toSet());
  }

  /** For one thread. The named fields of most records are one of a few combinations. */
  static Predicate<byte[]> remembering(@Nullable Coverage coverage) {
    if (coverage == null || coverage.fields().findAny().isEmpty()) {
      return _ -> true;
    }
    CoverageFilter filter = new CoverageFilter(coverage);
    var isNamed = new BytesCache<>(REMEMBERED, name -> filter.names(new String(name, UTF_8)));
    var isCovered = new BytesCache<>(REMEMBERED, filter::test);
    return fields -> {
      ByteWriter named = new ByteWriter().oneByte('{');
      FlatMembers member = new FlatMembers(fields);
      while (member.next()) {
        if (isNamed.get(fields, member.nameFrom, member.nameTo)) {
          named.raw(member.member());
        }
      }
      if (member.hasRest() || named.size() == 1) {
        return filter.test(fields);
      }
      byte[] object = named.toBytes();
      object[object.length - 1] = '}';
      return isCovered.get(object, 0, object.length);
    };
  }

  private boolean names(String field) {
    return named.contains(LetterCase.fold(field));
  }

  @Override
  public boolean test(byte[] fields) {
    if (named.isEmpty()) {
      return true;
    }
    Map<String, Set<String>> record = new HashMap<>();
    Fields.valuesByField(fields, this::names)
        .forEach(
            (name, values) ->
                folded(values)
                    .filter(value -> !value.isEmpty())
                    .forEach(
                        record.computeIfAbsent(LetterCase.fold(name), _ -> new HashSet<>())::add));
    return where.stream().allMatch(it -> it.isMetBy(record))
        && except.stream().noneMatch(it -> it.isMetBy(record));
  }

  private static List<Condition> conditions(Map<String, List<String>> values) {
    return values.entrySet().stream()
        .map(
            it ->
                new Condition(LetterCase.fold(it.getKey()), folded(it.getValue()).collect(toSet())))
        .toList();
  }

  private static Stream<String> folded(List<String> values) {
    return values.stream().map(LetterCase::fold);
  }
}
