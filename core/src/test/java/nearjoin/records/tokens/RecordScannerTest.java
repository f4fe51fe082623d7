package nearjoin.records.tokens;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import nearjoin.common.json.Json;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Holds the reading of a record's bytes to that of its parsed values. Takes -Dvalues. */
class RecordScannerTest {
  private static final int RECORDS = Integer.getInteger("values", 10_000);
  private static final String SIGNS = "0123456789012eEtfx  -/.,:'`+()[]{}@^$;";

  private final long seed = Long.getLong("first.seed", 1);
  private final Random random = new Random(seed);
  private final RandomValues values = new RandomValues(seed);

  @ParameterizedTest
  @CsvSource({
    "CANONICAL, 0, words, false",
    "CANONICAL, 1, words, false",
    "CANONICAL, 4, words, false",
    "CANONICAL, 1, qgram:3, true",
    "AS_WRITTEN, 0, words, true"
  })
  void bothGiveTheSameWordsInTheSameOrder(
      Values reading, int revision, String tokeniser, boolean some) {
    List<String> fields = some ? List.of("f1", "F2", "é3", "q\"4") : List.of();
    var settings =
        new MatchSettings(Threshold.DEFAULT, tokeniser, fields, reading).inRevision(revision);
    var words = new WordScanner(settings);
    var scanner =
        new RecordScanner(
            settings, new Tokeniser(settings)::counts, words, new ValueScanner(words, settings));
    for (int i = 0; i < RECORDS; i++) {
      byte[] record = record();
      assertThat(found(words, record, it -> scanner.scan(it, false)))
          .as(() -> new String(record, UTF_8))
          .isEqualTo(found(words, record, it -> scanner.scanParsed(it, false)));
      boolean hasWords = words.count() > 0;
      assertThat(found(words, record, it -> scanner.scan(it, true)).isEmpty())
          .isNotEqualTo(hasWords);
    }
  }

  @Test
  void rememberedConditionsCoverTheSameRecords() {
    var coverage = new Coverage(Map.of("F1", List.of("true", "")), Map.of("f2", List.of("*")));
    Predicate<byte[]> remembering = CoverageFilter.remembering(coverage);
    Predicate<byte[]> parsing = new CoverageFilter(coverage);
    for (int i = 0; i < RECORDS; i++) {
      byte[] record = record();
      assertThat(remembering.test(record))
          .as(() -> new String(record, UTF_8))
          .isEqualTo(parsing.test(record));
    }
  }

  private static List<String> found(WordScanner words, byte[] record, Consumer<byte[]> scan) {
    words.keep(0);
    scan.accept(record);
    byte[] utf8 = words.buffer();
    return IntStream.range(0, words.count())
        .mapToObj(at -> new String(utf8, words.start(at), words.end(at) - words.start(at), UTF_8))
        .toList();
  }

  private byte[] record() {
    return IntStream.range(0, random.nextInt(random.nextInt(200) == 0 ? 400 : 12))
        .mapToObj(
            at ->
                quoted((random.nextInt(300) == 0 ? "q\"" : at == 3 ? "é" : "f") + at)
                    + ":"
                    + value())
        .collect(Collectors.joining(",", "{", "}"))
        .getBytes(UTF_8);
  }

  private String value() {
    if (random.nextInt(300) == 0) {
      return random.nextBoolean()
          ? "{\"x\":1.5,\"y\":2.5,\"z\":[\"a\"]}"
          : quoted(signs(random.nextInt(3900, 4200)));
    }
    return switch (random.nextInt(8)) {
      case 0 ->
          List.of("true", "false", "null", "-1.50", "1e3", "2.5E+2", "0").get(random.nextInt(7));
      case 1 -> quoted(signs(random.nextInt(12)));
      default -> quoted(values.next());
    };
  }

  private String signs(int count) {
    return random
        .ints(count, 0, SIGNS.length())
        .mapToObj(at -> SIGNS.substring(at, at + 1))
        .collect(Collectors.joining());
  }

  private static String quoted(String text) {
    return new String(Json.bytes(text), UTF_8);
  }
}
