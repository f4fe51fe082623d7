package nearjoin.server.search;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import nearjoin.common.disk.Disk;
import nearjoin.common.identity.Stamps;
import nearjoin.common.json.Json;
import nearjoin.records.store.Change;
import nearjoin.records.store.Position;
import nearjoin.records.store.RecordStore;
import nearjoin.records.tokens.ValidRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class OfficeSearchTest {
  private static final int RECORDS = 6000;

  /** With little heap, some records have no filter. */
  @ParameterizedTest
  @ValueSource(ints = {0, 50_000, 10_000_000})
  void itFindsWhatAScanFinds(int heapBytes, @TempDir Path folder) throws Exception {
    Random random = new Random(heapBytes);
    try (RecordStore store = RecordStore.open(Disk.REAL, Stamps.of("north"), List.of(folder))) {
      String[] texts = new String[RECORDS];
      write(store, texts, IntStream.range(0, RECORDS), random);
      write(store, texts, random.ints(RECORDS / 10, 0, RECORDS), random);
      // Places name records by their first writes, some twice, and a quarter none.
      long[] names =
          random.longs(RECORDS, -RECORDS / 3, RECORDS).map(it -> Math.max(0, it + 1)).toArray();
      OfficeSearch office = new OfficeSearch(store::at, heapBytes);

      for (int search = 0; search < 20; search++) {
        String word =
            search % 2 == 0
                ? "w" + random.nextInt(40)
                : random.nextInt(9) + "/" + random.nextInt(9);
        Pattern wanted = Pattern.compile("\\b" + word + "\\b");
        SearchAnswer all = ask(office, store.position(), names, word, RECORDS);
        assertThat(all.kind()).isEqualTo(SearchAnswer.Kind.ALL);
        assertThat(all.places().stream().sorted().toList())
            .isNotEmpty()
            .isEqualTo(
                IntStream.range(0, RECORDS)
                    .filter(
                        at -> names[at] > 0 && wanted.matcher(texts[(int) names[at] - 1]).find())
                    .boxed()
                    .toList());

        SearchAnswer first = ask(office, store.position(), names, word, 3);
        assertThat(first.kind()).isEqualTo(SearchAnswer.Kind.FIRST);
        assertThat(first.places())
            .hasSizeGreaterThanOrEqualTo(3)
            .isEqualTo(all.places().subList(0, first.places().size()));
      }
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"'", "’", "\\u0027", "\\u2019"})
  void aNameIsFoundBesideAnApostrophe(String apostrophe, @TempDir Path folder) throws Exception {
    try (RecordStore store = RecordStore.open(Disk.REAL, Stamps.of("north"), List.of(folder))) {
      String json =
          "{\"a'b\":\"Okonkwo's heirs\",\"a b\":\"d'Angelo \\\\u2019\"}".replace("'", apostrophe);
      store.write(List.of(Change.put(ValidRecord.parse("id0", json.getBytes(UTF_8)))));
      OfficeSearch office = new OfficeSearch(store::at, 1 << 20);

      for (String words : List.of("Okonkwo", "Okonkwo's", "angelo heirs", "dangelo")) {
        assertThat(ask(office, store.position(), new long[] {1}, words, 9).places())
            .as(words)
            .containsExactly(0);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"REG.2019.4510", "R2019.4510", "D-2019.4510", "2019.4510.7", "7.2019.4510"})
  void aReferenceIsFoundByANumberBetweenItsDots(String reference, @TempDir Path folder)
      throws Exception {
    try (RecordStore store = RecordStore.open(Disk.REAL, Stamps.of("north"), List.of(folder))) {
      String amounts = "{\"a\":[2019.4510,-2019.4510,1.5E-3],\"b\":\"2019.4510\"}";
      store.write(
          List.of(
              Change.put(ValidRecord.parse("id0", Json.bytes(Map.of("deed", reference)))),
              Change.put(ValidRecord.parse(reference, amounts.getBytes(UTF_8))),
              Change.put(ValidRecord.parse("id2", amounts.getBytes(UTF_8)))));
      OfficeSearch office = new OfficeSearch(store::at, 1 << 20);

      for (String words : List.of("4510", reference)) {
        assertThat(ask(office, store.position(), new long[] {1, 2, 3}, words, 9).places())
            .as(words)
            .containsExactlyInAnyOrder(0, 1);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "3 October 2021",
        "Oct 3, 2021 9:05 pm",
        "020 7946 0018",
        "1 250 000",
        "False",
        "Polygon Empty",
        "USD 12.50",
        "3. 10. 2021",
        "N/A",
        "2021-10-03 09:05:00"
      })
  void aRecordIsFoundByAnyOfItsWordsAsTheyAreWritten(String value, @TempDir Path folder)
      throws Exception {
    try (RecordStore store = RecordStore.open(Disk.REAL, Stamps.of("north"), List.of(folder))) {
      store.write(
          List.of(
              Change.put(ValidRecord.parse("whole", Json.bytes(Map.of("a", value)))),
              Change.put(
                  ValidRecord.parse(
                      "within", Json.bytes(Map.of("a", "see " + value + " above"))))));
      OfficeSearch office = new OfficeSearch(store::at, 1 << 20);
      List<String> words = List.of(value.split(" ", -1));

      for (int from = 0; from < words.size(); from++) {
        for (int to = from + 1; to <= words.size(); to++) {
          String some = String.join(" ", words.subList(from, to));
          assertThat(ask(office, store.position(), new long[] {1, 2}, some, 9).places())
              .as(some)
              .containsExactlyInAnyOrder(0, 1);
        }
      }
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "signed on 14 March 2019 for LOT-12.10 | 12.10 14 March 2019 | 1",
        "2021-10-03 21:05:00 | Diaz 2021-10-03 9:05 pm | 1",
        "2018-05-17 | 17 May 2018, Diaz | 1",
        "2018-05-17 | Diaz (17 May 2018) | 1",
        "1 Elm Street | Diaz True | 0"
      })
  void onlyDatesAndNumbersAreRespeltWithinASearch(
      String text, String words, int found, @TempDir Path folder) throws Exception {
    try (RecordStore store = RecordStore.open(Disk.REAL, Stamps.of("north"), List.of(folder))) {
      byte[] fields = Json.bytes(Map.of("owner", "Renee Diaz", "text", text));
      store.write(List.of(Change.put(ValidRecord.parse("r", fields))));

      OfficeSearch office = new OfficeSearch(store::at, 1 << 20);
      assertThat(ask(office, store.position(), new long[] {1}, words, 9).places()).hasSize(found);
    }
  }

  @Test
  void aSearchWithTooManySpellingsIsRefused() {
    assertThat(SearchWords.of("1.10 2.10 3.10 4.10 5.10 6.10 7.10 8.10").readings()).hasSize(256);
    assertThatThrownBy(() -> SearchWords.of("1.10 2.10 3.10 4.10 5.10 6.10 7.10 8.10 9.10"))
        .hasMessageContaining("Leave some out");
  }

  @Test
  void whatFindsARecordAloneFindsItBesideTheOthers(@TempDir Path folder) throws Exception {
    List<String> parts =
        List.of("17 May 2018", "12.10", "1,250,000", "14 March 2019", "9:05", "007", "Diaz");
    try (RecordStore store = RecordStore.open(Disk.REAL, Stamps.of("north"), List.of(folder))) {
      String text = "Diaz signed on 14 March 2019 at 9:05 for LOT-12.10 and B-007";
      byte[] fields = Json.bytes(Map.of("date", "2018-05-17", "price", "1250000", "text", text));
      store.write(List.of(Change.put(ValidRecord.parse("r", fields))));

      OfficeSearch office = new OfficeSearch(store::at, 1 << 20);
      Random random = new Random(2775);
      for (int round = 0; round < 300; round++) {
        List<String> some = new ArrayList<>(parts);
        Collections.shuffle(some, random);
        String words = String.join(" ", some.subList(0, 1 + random.nextInt(parts.size())));
        assertThat(ask(office, store.position(), new long[] {1}, words, 9).places())
            .as(words)
            .hasSize(1);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"Diaz 14 March 2019", "March 14, 2019 Diaz", "1 250 000 Diaz 14 March 2019"})
  void aDateOrAmountIsFoundBesideOtherWords(String words, @TempDir Path folder) throws Exception {
    try (RecordStore store = RecordStore.open(Disk.REAL, Stamps.of("north"), List.of(folder))) {
      for (String date : List.of("14 Mar 2019", "2019-03-14", "2019-03-15")) {
        store.write(
            List.of(
                Change.put(
                    ValidRecord.parse(
                        "r" + store.position().sequence(),
                        Json.bytes(
                            Map.of("owner", "Renee Diaz", "date", date, "price", "1250000"))))));
      }

      assertThat(
              ask(
                      new OfficeSearch(store::at, 1 << 20),
                      store.position(),
                      new long[] {1, 2, 3},
                      words,
                      9)
                  .places())
          .containsExactlyInAnyOrder(0, 1);
    }
  }

  private static void write(RecordStore store, String[] texts, IntStream ids, Random random) {
    List<Change> changes = new ArrayList<>();
    for (int id : ids.toArray()) {
      texts[id] =
          "w%d w%d D-%d/%d"
              .formatted(
                  random.nextInt(40), random.nextInt(4000), random.nextInt(9), random.nextInt(9));
      changes.add(Change.put(ValidRecord.parse("id" + id, Json.bytes(Map.of("text", texts[id])))));
    }
    store.write(changes);
  }

  private static SearchAnswer ask(
      OfficeSearch office, Position cutoff, long[] names, String word, int most)
      throws InterruptedException {
    SearchRequest plain = new SearchRequest("result", cutoff, SearchWords.of(word), most);
    for (SearchRequest request = plain; ; ) {
      SearchAnswer answer = SearchAnswer.decode(office.answer(request.encode()));
      switch (answer.kind()) {
        case NEEDS_MATCHED -> request = plain.withMatched(Arrays.stream(names));
        case READING -> request = plain;
        case NEEDS_IDS ->
            request =
                plain.withRewritten(
                    answer.places().stream()
                        .map(at -> new SearchRequest.Rewritten(at, "id" + (names[at] - 1), cutoff))
                        .toList());
        default -> {
          return answer;
        }
      }
    }
  }
}
