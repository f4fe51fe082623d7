package nearjoin.history;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.Comparator;
import java.util.Set;

/** A reported pair. Each record is named {@code office/id}, and the first office is the lesser. */
public record Pair(String first, String second, int overlap, int union, String rule) {
  static final Comparator<Pair> ORDER =
      Comparator.comparing(Pair::first).thenComparing(Pair::second).thenComparing(Pair::rule);

  public static Pair of(
      String officeA, String idA, String officeB, String idB, int overlap, int union) {
    return new Pair(name(officeA, idA), name(officeB, idB), overlap, union, "");
  }

  public Pair under(String name) {
    return new Pair(first, second, overlap, union, name.intern());
  }

  public static String officeOf(String name) {
    return name.substring(0, name.indexOf('/'));
  }

  public static String idOf(String name) {
    return name.substring(name.indexOf('/') + 1);
  }

  Pair withoutScore() {
    return new Pair(first, second, 0, 0, rule);
  }

  boolean hasAnyOf(Set<String> records) {
    return records.contains(first) || records.contains(second);
  }

  /** Interned, since a big cluster repeats each name thousands of times in every read. */
  static String name(String office, String id) {
    return (office + "/" + id).intern();
  }

  static String name(JsonNode record) {
    return name(record.required("office").asText(), record.required("id").asText());
  }
}
