package nearjoin.records.sources;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import nearjoin.common.disk.Disk;
import nearjoin.common.disk.SealedFile;
import nearjoin.common.identity.Stamps;
import nearjoin.common.json.Json;
import nearjoin.records.store.Change;
import nearjoin.records.store.RecordStore;
import nearjoin.records.tokens.MatchSettings;
import nearjoin.records.tokens.RuleBook;
import nearjoin.records.tokens.ValidRecord;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Each look is a night's, by a node that has just started. */
class ColumnWatchTest {
  private static final String MAP = "'name':['first','last'],'birth_date':['born']";
  private static final String RULE = "'same':['birth_date'],'roles':['name']";
  private static final String WHOLE = "'first':'Ada','last':'Roe','born':'1977-05-17'";
  private static final String UNBORN = "'first':'Ada','last':'Roe'";
  private static final String RENAMED = "'first':'Ada','surname':'Roe','born':'1977-05-17'";

  @TempDir Path folder;
  private RecordStore store;
  private MatchSettings settings;
  private long run;

  @BeforeEach
  void open() throws IOException {
    store = RecordStore.open(Disk.REAL, Stamps.of("north"), List.of(folder.resolve("store")));
    use(MAP, RULE);
  }

  @AfterEach
  void close() {
    store.close();
  }

  @Test
  void aRenamedColumnIsNamedUntilItIsReadAgain() {
    put(0, 100, WHOLE);
    assertThat(night()).isEmpty();
    put(0, 100, RENAMED);
    for (int night = 0; night < 3; night++) {
      assertThat(night())
          .containsExactly("the column 'last' of the role name is no longer read in 100 records");
    }
    assertThat(watch().unread()).hasSize(1);
    put(0, 60, WHOLE);
    assertThat(night()).singleElement().asString().endsWith("in 40 records");
    put(60, 100, WHOLE);
    assertThat(night()).isEmpty();
  }

  @Test
  void orUntilTheMapHasItsNewName() throws IOException {
    put(0, 100, WHOLE);
    night();
    put(0, 100, RENAMED);
    use(MAP.replace("'last'", "'last','family'"), RULE);
    assertThat(night()).hasSize(1);
    use(MAP.replace("'last'", "'last','surname'"), RULE);
    assertThat(night()).isEmpty();
    assertThat(night()).isEmpty();
  }

  @Test
  void soIsOneThatOnlyNewRecordsLack() {
    put(0, 5000, WHOLE);
    night();
    put(5000, 5015, RENAMED);
    assertThat(night()).isEmpty();
    put(5015, 5030, RENAMED);
    assertThat(night()).singleElement().asString().contains("'last'", "in 30 records");

    watch().accept(settings, it -> it.isCalled("last"));
    put(5030, 5100, RENAMED);
    assertThat(night()).isEmpty();
  }

  @Test
  void andOneThatComesBackAfterItsOfficeWasEmptied() {
    put(0, 10, WHOLE);
    night();
    delete(0, 10);
    assertThat(night()).isEmpty();
    put(10, 20, RENAMED);
    assertThat(night()).singleElement().asString().contains("'last'");
  }

  @Test
  void andAFieldOfARuleWithoutRoles() throws IOException {
    use(MAP, "'same':[['born','dob']],'fields':['first','last']");
    put(0, 3, WHOLE);
    assertThat(night()).isEmpty();
    put(0, 3, RENAMED.replace("born", "DOB"));
    assertThat(night()).contains("the column 'last' is no longer read in 3 records");
    put(0, 3, WHOLE.replace("born", "DOB"));
    assertThat(night()).isEmpty();
  }

  @Test
  void aRoleThatWasNeverReadIsNamedInTheFirstNight() throws IOException {
    put(0, 6, WHOLE);
    put(6, 10, WHOLE.replace("1977-05-17", "03/04/1977"));
    assertThat(night()).containsExactly("the role birth_date cannot read its value in 4 records");
    use(MAP + ",'phone':['tel']", "'roles':['name','phone','email']");
    assertThat(night()).containsExactly("the role phone has no value in any of 10 records");
  }

  @Test
  void anAcceptanceHoldsUntilThingsGetWorse() {
    String unreadable = WHOLE.replace("1977-05-17", "spring");
    put(0, 70, WHOLE);
    put(70, 100, unreadable);
    assertThat(night()).hasSize(1);
    assertThat(watch().accept(settings, it -> it.isCalled("name")).unread()).hasSize(1);
    assertThat(watch().accept(settings, _ -> true).unread()).isEmpty();
    assertThat(night()).isEmpty();
    put(0, 70, unreadable);
    assertThat(night()).containsExactly("the role birth_date cannot read its value in 100 records");
  }

  @Test
  void ordinaryDaysRaiseNoAlarm() throws IOException {
    use(MAP + ",'kind':['kind']", RULE + ",'where':{'kind':['owner']}");
    var random = new Random(3201);
    for (int night = 0, next = 0; night < 40; night++) {
      // Some nights bring only deeds, which no rule is for. Many owners have no birth date.
      boolean deeds = night > 0 && random.nextInt(3) == 0;
      int from = next;
      next += night == 0 ? 500 : random.nextInt(120);
      store.write(
          IntStream.range(from, next)
              .mapToObj(
                  id ->
                      change(
                          id,
                          deeds
                              ? "'kind':'deed'"
                              : "'kind':'owner'," + (random.nextInt(5) < 2 ? UNBORN : WHOLE)))
              .toList());
      int first = random.nextInt(next);
      delete(first, first + (night == 20 ? next : 10));
      assertThat(night()).as("night %d", night).isEmpty();
    }
  }

  @Test
  void theCountsFollowWritesDeletionsAndErasures() {
    var random = new Random(1);
    List<String> kinds = List.of(WHOLE, UNBORN, WHOLE.replace("1977-05-17", "spring"));
    Map<Integer, Integer> live = new HashMap<>();
    for (int night = 0; night < 30; night++) {
      for (int id : random.ints(random.nextInt(8), 0, 30).toArray()) {
        int kind = random.nextInt(kinds.size() + 1);
        if (kind < kinds.size()) {
          put(id, id + 1, kinds.get(kind));
          live.put(id, kind);
        } else if (live.remove(id) != null) {
          delete(id, id + 1);
          store.erase("" + id, store.position().sequence());
        }
      }
      ColumnCount expected =
          new ColumnCount(
              live.size(),
              live.values().stream().filter(it -> it != 1).count(),
              live.values().stream().filter(it -> it == 2).count());
      assertThat(birthDates().count()).isEqualTo(expected);
      night();
      store.retainFrom(store.position());
    }
  }

  @Test
  void aProfileShowsTheLastChange() {
    put(0, 10, WHOLE);
    assertThat(birthDates().change()).isNull();
    night();
    put(0, 1, UNBORN);
    put(10, 13, WHOLE);
    for (int look = 0; look < 2; look++) {
      assertThat(watch().profile(settings).sinceRun()).isEqualTo(1);
      assertThat(birthDates().written()).isEqualTo(3);
      assertThat(birthDates().change()).isEqualTo(2);
      night();
    }
    assertThat(birthDates().change()).isZero();
  }

  /** The counts are made to say what the records do not, which a pass over those would mend. */
  @Test
  void aNightReadsNoUnchangedRecord() {
    put(0, 10, WHOLE);
    night();
    var file = new JsonFile<>(census(), Stamps.of("north"), ColumnCensus.Saved.class);
    ColumnCensus.Saved saved = file.read().orElseThrow();
    saved.columns().forEach(Map::clear);
    file.write(saved);
    put(10, 11, WHOLE);
    assertThat(birthDates().count().records()).isEqualTo(1);
  }

  @Test
  void aLostDataDiskEndsNoAlarm() throws IOException {
    put(0, 100, WHOLE);
    night();
    put(0, 100, RENAMED);
    night();
    Files.delete(folder.resolve("census"));
    Files.delete(folder.resolve("data"));
    assertThat(night()).hasSize(1);
  }

  private ColumnProfile.Row birthDates() {
    return watch().profile(settings).rows().stream()
        .filter(it -> it.name().isCalled("birth_date"))
        .findFirst()
        .orElseThrow();
  }

  private List<String> night() {
    return watch().atCutoff(++run, store.position(), settings).stream()
        .map(UnreadColumn::inWords)
        .toList();
  }

  private ColumnWatch watch() {
    return new ColumnWatch(
        census(),
        Stream.of("data", "mirror")
            .map(it -> new SealedFile(Disk.REAL, folder.resolve(it), ColumnWatch.FORMAT))
            .toList(),
        Stamps.of("north"),
        store);
  }

  private SealedFile census() {
    return new SealedFile(Disk.REAL, folder.resolve("census"), ColumnWatch.CENSUS_FORMAT);
  }

  private void use(String map, String rule) throws IOException {
    String rules = "[{'name':'r'," + rule + "}]";
    String book =
        rule.contains("roles")
            ? "{'columns':[{'offices':['*'],'roles':{" + map + "}}],'rules':" + rules + "}"
            : rules;
    settings =
        RuleBook.parse(Json.MAPPER.readTree(book.replace('\'', '"')))
            .appliedTo(MatchSettings.DEFAULT)
            .at("north");
  }

  private void put(int from, int to, String fields) {
    store.write(IntStream.range(from, to).mapToObj(id -> change(id, fields)).toList());
  }

  private void delete(int from, int to) {
    store.write(IntStream.range(from, to).mapToObj(id -> Change.delete("" + id)).toList());
  }

  private static Change change(int id, String fields) {
    byte[] json = ("{" + fields + "}").replace('\'', '"').getBytes(UTF_8);
    return Change.put(ValidRecord.parse("" + id, json));
  }
}
