package nearjoin.suggest.columns;

import com.carrotsearch.hppc.IntArrayList;
import com.carrotsearch.hppc.IntIntHashMap;
import com.dynatrace.hash4j.hashing.Hashing;
import java.time.LocalDate;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import nearjoin.common.codec.Hashes;
import nearjoin.records.roles.ColumnRole;
import nearjoin.records.roles.DateForm;
import nearjoin.records.roles.DateOrder;
import nearjoin.records.roles.Latin;
import nearjoin.records.roles.MixedColumn;

/** Gathers one column's {@link ColumnProfile}. */
final class ColumnCounter {
  private static final int MOST_CHARACTERS = 200;
  private static final int MOST_WORDS = 256;
  private static final int MOST_COUNTED_WORDS = 5000;

  /** The digits that two spellings of one code share. Shorter codes are equal by chance. */
  private static final int CODE_DIGITS = 9;

  private static final int FEWEST_CODE_DIGITS = 6;

  /** A value is a placeholder only if so many records of the sample have it. */
  private static final int FEWEST_SHARING = 6;

  /** And so many times as many as have the value of this rank, which is an ordinary one. */
  private static final int SPIKE = 4;

  private static final int ORDINARY_RANK = 4;
  private static final int MOST_PLACEHOLDERS = 8;
  private static final int FEWEST_REPEATS = 10;

  private final String name;

  /** By record of the sample, the hash of its value, or 0. */
  private final int[] hashes;

  private final IntIntHashMap counts = new IntIntHashMap();
  private final IntIntHashMap wordCounts = new IntIntHashMap();
  private final IntIntHashMap lengths = new IntIntHashMap();
  private final Map<Shape, Integer> shapes = new EnumMap<>(Shape.class);
  private final Map<Integer, String> commonCodes = new HashMap<>();
  private final Map<String, Integer> parts = new HashMap<>();
  private final Map<String, StockValue> stockValues = new HashMap<>();
  private final IntArrayList years = new IntArrayList();
  private final TreeSet<Long> codes = new TreeSet<>();
  private String last = "";
  private int values;
  private int likeNames;
  private int rising;
  private int words;

  ColumnCounter(String name, int sample) {
    this.name = name;
    hashes = new int[sample];
  }

  /** Takes the value of any record. */
  void addCode(String value) {
    long code = 0;
    int digits = 0;
    for (int at = value.length() - 1; at >= 0 && digits < CODE_DIGITS; at--) {
      if (Character.isDigit(value.charAt(at))) {
        code += Character.digit(value.charAt(at), 10) * Math.powExact(10L, digits++);
      }
    }
    long hash = Hashes.mix(code + 1) >>> (Long.SIZE - ColumnProfile.CODE_HASH_BITS);
    if (digits >= FEWEST_CODE_DIGITS
        && (codes.size() < ColumnProfile.MOST_CODES || hash < codes.last())
        && codes.add(hash)
        && codes.size() > ColumnProfile.MOST_CODES) {
      codes.removeLast();
    }
  }

  /** Takes the value of a record of the sample. */
  void add(int record, String whole) {
    String value = whole.substring(0, Math.min(whole.length(), MOST_CHARACTERS)).strip();
    List<String> all = Latin.words(value);
    String plain = String.join("", all);
    if (Placeholders.isStock(plain)) {
      stockValues.computeIfAbsent(String.join(" ", all), _ -> new StockValue()).add(record, value);
      return;
    } else if (plain.isEmpty() || plain.equals("0")) {
      return;
    }
    Set<Shape> own = Shape.allOf(value);
    Optional<String> date =
        Shape.dateIn(value).flatMap(it -> DateForm.read(it, ColumnRole.BIRTH_DATE, DateOrder.DMY));
    hashes[record] = hashOf(plain);
    if (counts.addTo(hashes[record], 1) == FEWEST_SHARING
        && !own.contains(Shape.TEXT)
        && !own.contains(Shape.NUMBERED_TEXT)) {
      commonCodes.put(
          hashes[record], DateForm.read(value, ColumnRole.BIRTH_DATE, null).orElse(value));
    }
    if (own.contains(Shape.WITH_DATE) || own.contains(Shape.WITH_PHONE)) {
      addParts(value);
    }
    values++;
    likeNames += StockValue.isWrittenLikeAName(value) ? 1 : 0;
    words += all.size();
    rising +=
        value.length() > last.length()
                || (value.length() == last.length() && value.compareTo(last) > 0)
            ? 1
            : 0;
    last = value;
    lengths.addTo(plain.length(), 1);
    own.forEach(shape -> shapes.merge(shape, 1, Integer::sum));
    date.ifPresent(it -> years.add(LocalDate.parse(it).getYear()));
    for (String word : all) {
      if (word.length() > 2
          && Character.isLetter(word.charAt(0))
          && (wordCounts.size() < MOST_COUNTED_WORDS || wordCounts.containsKey(hashOf(word)))) {
        wordCounts.addTo(hashOf(word), 1);
      }
    }
  }

  ColumnProfile profile(int sampled, Collection<ColumnCounter> all) {
    Map<Shape, Double> shares = new EnumMap<>(Shape.class);
    shapes.forEach((shape, count) -> shares.put(shape, shareOf(count)));
    Map<String, Double> determinedBy = new TreeMap<>();
    for (ColumnCounter other : all) {
      if (isMostly(Shape.TEXT) && other != this && !other.isMostly(Shape.TEXT)) {
        determinedBy.put(other.name, determinedBy(other));
      }
    }
    determinedBy.values().removeIf(it -> it < 0.2);
    boolean isText = isMostly(Shape.TEXT) || isMostly(Shape.NUMBERED_TEXT);
    return new ColumnProfile(
        name,
        values,
        (double) values / Math.max(1, sampled),
        shares,
        counts.size(),
        shareOf(words),
        shareOf(Arrays.stream(lengths.values().toArray()).max().orElse(0)),
        shareOf(rising),
        Arrays.stream(years.toArray()).sorted().skip(years.size() / 2).findFirst().orElse(0),
        determinedBy,
        isText ? commonWords() : Map.of(),
        isMostly(Shape.CODE) ? List.copyOf(codes) : List.of(),
        placeholders(all));
  }

  /** A placeholder may also be a part of a value. */
  private void addParts(String value) {
    MixedColumn.divide(value, EnumSet.of(ColumnRole.BIRTH_DATE, ColumnRole.PHONE, ColumnRole.EMAIL))
        .forEach(
            (_, part) ->
                parts.merge(
                    DateForm.read(part, ColumnRole.BIRTH_DATE, null).orElse(part),
                    1,
                    Integer::sum));
  }

  /** The most common first, since those would pair the most strangers. */
  private List<String> placeholders(Collection<ColumnCounter> all) {
    int least = spikeAmong(counts.values().toArray());
    int leastOfParts = spikeAmong(parts.values().stream().mapToInt(it -> it).toArray());
    return Stream.of(
            stockValues.entrySet().stream()
                .filter(it -> isPlaceholder(it.getKey(), it.getValue(), least, all))
                .map(it -> Map.entry(it.getKey(), it.getValue().count())),
            commonCodes.entrySet().stream()
                .map(it -> Map.entry(it.getValue(), counts.get(it.getKey())))
                .filter(it -> it.getValue() >= least),
            parts.entrySet().stream().filter(it -> it.getValue() >= leastOfParts))
        .flatMap(it -> it)
        .sorted(
            Map.Entry.<String, Integer>comparingByValue()
                .reversed()
                .thenComparing(Map.Entry::getKey))
        .map(Map.Entry::getKey)
        .filter(Placeholders::isWellKnown)
        .distinct()
        .limit(MOST_PLACEHOLDERS)
        .toList();
  }

  /**
   * A value that could be a real one needs evidence.
   *
   * @param spike a count that no real value of this column has
   */
  private boolean isPlaceholder(
      String value, StockValue seen, int spike, Collection<ColumnCounter> all) {
    if (seen.doubt() == Placeholders.Doubt.NONE || fillsOtherColumnsToo(value, seen, all)) {
      return true;
    } else if (seen.count() < FEWEST_SHARING) {
      return false;
    } else if (seen.doubt() == Placeholders.Doubt.RARELY_REAL) {
      return true;
    }
    boolean tooMany = seen.count() >= spike || values == 0;
    if (Character.isDigit(value.charAt(0))) {
      // The postcode of an office's main town is common too.
      return tooMany && all.stream().noneMatch(it -> it != this && it.hasOneTextFor(seen));
    }
    return tooMany
        || !isMostly(Shape.TEXT)
        || (2 * likeNames > values && !seen.isMostlyWrittenLikeAName());
  }

  /** Nobody is called Null Null, and few Na Na, so such records need not be many. */
  private boolean fillsOtherColumnsToo(
      String value, StockValue seen, Collection<ColumnCounter> all) {
    boolean rare = seen.doubt() == Placeholders.Doubt.RARELY_REAL;
    if (Character.isDigit(value.charAt(0)) || (!rare && seen.isMostlyWrittenLikeAName())) {
      return false;
    }
    return all.stream()
        .filter(other -> other != this && other.stockValues.containsKey(value))
        .filter(other -> !isRepeatedIn(other))
        .flatMap(other -> Stream.ofNullable(other.stockValues.get(value)))
        .anyMatch(there -> seen.recordsSharedWith(there) >= (rare ? 1 : 2));
  }

  /** As a given name is in a column of preferred names. */
  private boolean isRepeatedIn(ColumnCounter other) {
    long equal =
        IntStream.range(0, hashes.length)
            .filter(record -> hashes[record] != 0 && hashes[record] == other.hashes[record])
            .count();
    return 2 * equal > Math.min(values, other.values);
  }

  /** Whether most records with that value share a text here, and far more often than others do. */
  private boolean hasOneTextFor(StockValue seen) {
    var texts = new IntIntHashMap();
    IntStream.range(0, hashes.length)
        .filter(record -> hashes[record] != 0 && seen.isIn(record))
        .forEach(record -> texts.addTo(hashes[record], 1));
    double others = Math.max(1, values - seen.count());
    return isMostly(Shape.TEXT)
        && Arrays.stream(texts.keys().toArray())
            .anyMatch(
                text -> {
                  double share = (double) texts.get(text) / seen.count();
                  return share > 0.5 && share > 1.5 * (counts.get(text) - texts.get(text)) / others;
                });
  }

  private static int spikeAmong(int[] counts) {
    Arrays.sort(counts);
    return counts.length <= ORDINARY_RANK
        ? Integer.MAX_VALUE
        : Math.max(FEWEST_SHARING, SPIKE * counts[counts.length - 1 - ORDINARY_RANK]);
  }

  /** How often, beyond chance, records with one value in the other column have one in this. */
  private double determinedBy(ColumnCounter other) {
    var lastSeen = new IntIntHashMap();
    int repeats = 0;
    int agreeing = 0;
    for (int record = 0; record < hashes.length; record++) {
      if (hashes[record] != 0 && other.hashes[record] != 0) {
        int before = lastSeen.put(other.hashes[record], hashes[record]);
        repeats += before == 0 ? 0 : 1;
        agreeing += before == hashes[record] ? 1 : 0;
      }
    }
    double chance =
        Arrays.stream(counts.values().toArray()).mapToDouble(it -> Math.pow(shareOf(it), 2)).sum();
    return repeats < FEWEST_REPEATS || chance > 0.9
        ? 0
        : ((double) agreeing / repeats - chance) / (1 - chance);
  }

  private Map<Integer, Integer> commonWords() {
    return Arrays.stream(wordCounts.keys().toArray())
        .filter(it -> wordCounts.get(it) > 1)
        .boxed()
        .sorted(
            Comparator.<Integer>comparingInt(it -> -wordCounts.get(it)).thenComparingInt(it -> it))
        .limit(MOST_WORDS)
        .collect(Collectors.toMap(it -> it, wordCounts::get));
  }

  private boolean isMostly(Shape shape) {
    return 2 * shapes.getOrDefault(shape, 0) > values;
  }

  private double shareOf(int count) {
    return (double) count / Math.max(1, values);
  }

  private static int hashOf(String text) {
    return Hashing.xxh3_64().hashCharsToInt(text) | 1;
  }
}
