package nearjoin.lab.workload;

import static nearjoin.lab.workload.DayKind.CORRECTIONS;
import static nearjoin.lab.workload.DayKind.DRIFT;
import static nearjoin.lab.workload.DayKind.NO_CHANGE;
import static nearjoin.lab.workload.DayKind.ORDINARY;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import nearjoin.lab.oracle.Batch;
import nearjoin.lab.oracle.Oracle;
import nearjoin.records.tokens.MatchSettings;
import nearjoin.records.tokens.ValidRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class WorkloadTest {
  private static final List<DayKind> WEEK = List.of(ORDINARY, CORRECTIONS, NO_CHANGE, DRIFT);

  @ParameterizedTest
  @ValueSource(ints = {2, 20, 1000})
  void officesDifferTwentyFoldButNoneDwarfsTheMean(int offices) {
    var workload = new Workload(WorkloadSpec.of(1_000_000, offices, Profile.REGIONAL, 3));

    var sizes =
        Arrays.stream(perOffice(workload, o -> workload.liveIndexes(o, 0).count()))
            .summaryStatistics();

    assertThat(sizes.getSum()).isEqualTo(1_000_000);
    assertThat(sizes.getMax()).isBetween(20 * sizes.getMin(), (long) (5 * sizes.getAverage()));
  }

  @Test
  void officesCanBeOfOneSize() {
    var spec = WorkloadSpec.of(48_000, 12, Profile.REGIONAL, 3).withEqualOffices(true);
    var workload = new Workload(spec.withDays(WEEK));

    assertThat(perOffice(workload, o -> workload.liveIndexes(o, 0).count())).containsOnly(4000);
  }

  @Test
  void daysHaveTheirMixOfChangesMostlyInFewOffices() {
    var workload = new Workload(WorkloadSpec.of(400_000, 20, Profile.REGIONAL, 3).withDays(WEEK));
    long[] writes = perOffice(workload, office -> workload.writtenIndexes(office, 1).count());
    Arrays.sort(writes);

    assertChanges(workload, 1, 4000, 750, 250);
    assertChanges(workload, 2, 404, 4542, 101);
    assertChanges(workload, 3, 0, 0, 0);
    assertThat(writes[18] + writes[19]).isGreaterThan(Arrays.stream(writes).sum() / 2);
  }

  @Test
  void driftBringsAnUnseenWordIntoMostNewRecords() {
    var workload = new Workload(WorkloadSpec.of(20_000, 1, Profile.REGIONAL, 3).withDays(WEEK));
    String word = Vocabulary.STATUTES.word(4);

    assertThat(workload.live(0, 3)).noneMatch(record -> record.valuesLine().contains(word));
    assertThat(workload.writes(0, 4).filter(record -> record.valuesLine().contains(word)))
        .hasSizeGreaterThan(200);
  }

  @ParameterizedTest
  @ValueSource(ints = {15, 30, 58})
  void noticeBringsItsUnseenWordsIntoNewRecords(int words) {
    var spec = WorkloadSpec.of(10_000, 1, Profile.TABULAR, 3).withNoticeWords(words);
    var workload = new Workload(spec.withDays(List.of(DayKind.NOTICE)));
    String notice = Phrases.notice(1, words);
    List<String> unseen = List.of(notice.split(" "));

    assertThat(unseen).hasSize(words).doesNotHaveDuplicates();
    assertThat(workload.live(0, 0).map(SyntheticRecord::valuesLine))
        .noneMatch(line -> unseen.stream().anyMatch(line::contains));
    assertThat(workload.writes(0, 1).filter(record -> record.valuesLine().contains(notice)))
        .hasSizeGreaterThan(95);
  }

  @Test
  void aLongLifeGrowsFivefoldAndChangesItsWording() {
    var spec = WorkloadSpec.of(20_000, 1, Profile.TABULAR, 3);
    var workload = new Workload(spec.withDays(100, List.of(DayKind.AGEING)));

    assertThat(workload.liveIndexes(0, 100).count()).isCloseTo(100_000, withinPercentage(2));
    assertThat(workload.record(0, 7, 0)).isEqualTo(new Workload(spec).record(0, 7, 0));
    for (int day : List.of(1, 50, 100)) {
      double added = addedValues(workload, day, "reference").size();
      assertThat(addedValues(workload, day, "clause_1").size() / added).isBetween(0.07, 0.55);
      assertThat(addedValues(workload, day, "last_sale")).contains(Phrases.dateOfDay(day));
    }
    assertThat(addedValues(workload, 100, "clause_1").stream().distinct()).hasSizeGreaterThan(1);
  }

  private static List<String> addedValues(Workload workload, int day, String field) {
    return workload
        .writtenIndexes(0, day)
        .filter(index -> !workload.isLive(new RecordPlace(0, index), day - 1))
        .mapToObj(index -> workload.record(0, index, day))
        .flatMap(record -> record.fields().stream())
        .filter(it -> it.name().equals(field))
        .map(SyntheticRecord.Field::value)
        .toList();
  }

  @Test
  void twoHundredClustersHaveOneSizeAndGainOneMemberEach() {
    var spec = WorkloadSpec.of(2_800, 7, Profile.CLUSTERS, 3);
    var workload = new Workload(spec.withDays(List.of(DayKind.ONE_MORE)));

    assertThat(total(workload, office -> workload.writtenIndexes(office, 1).count()))
        .isEqualTo(200);
    long before = new Oracle(Batch.of(workload, 0), MatchSettings.DEFAULT).tally().pairs();
    long after = new Oracle(Batch.of(workload, 1), MatchSettings.DEFAULT).tally().pairs();
    // Ten members make 45 pairs, less those inside an office and those that slipped too far.
    assertThat(before).isBetween(200 * 30L, 200 * 45L);
    assertThat(after - before).isBetween(200 * 6L, 200 * 10L);
  }

  @Test
  void oneOfficeOfTheWholeRegistryIsMadeAlone() {
    var spec = WorkloadSpec.of(2_400_000_000L, 600, Profile.NATIONAL, 3).withStormSize(50_000);
    var workload = new Workload(spec);

    assertThat(total(workload, office -> workload.writtenIndexes(office, 0).count()))
        .isEqualTo(2_400_000_000L);
    assertThat(workload.writes(599, 0).limit(1_000).map(SyntheticRecord::valuesLine).toList())
        .hasSize(1_000)
        .doesNotHaveDuplicates();
  }

  @ParameterizedTest
  @EnumSource
  void replayingTheDaysGivesTheLiveRecordsOfAnotherInstance(Profile profile) {
    WorkloadSpec spec = WorkloadSpec.of(2_000, 3, profile, 5).withDays(12, WEEK);
    var workload = new Workload(spec);
    for (int office = 0; office < 3; office++) {
      Map<String, SyntheticRecord> replayed = new TreeMap<>();
      for (int day = 0; day <= workload.lastDay(); day++) {
        workload
            .writes(office, day)
            .forEach(r -> assertThat(replayed.put(r.id(), r)).isNotEqualTo(r));
        workload.deletes(office, day).forEach(id -> assertThat(replayed.remove(id)).isNotNull());
      }
      assertThat(new Workload(spec).live(office, 12).toList())
          .isEqualTo(List.copyOf(replayed.values()));
    }
  }

  @ParameterizedTest
  @EnumSource
  void recordsAreValidAsWritten(Profile profile) {
    for (SyntheticRecord record :
        new Workload(WorkloadSpec.of(1_000, 1, profile, 5)).live(0, 0).toList()) {
      ValidRecord parsed = ValidRecord.parse(SyntheticRecord.jsonLines(List.of(record)));

      assertThat(parsed.id()).isEqualTo(record.id());
      assertThat(parsed.fields()).isEqualTo(record.fieldsJson());
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 7})
  void tinyWorkloadsHaveEmptyOffices(int records) {
    var workload = new Workload(WorkloadSpec.of(records, 10, Profile.STORM, 1).withDays(WEEK));

    assertThat(Arrays.stream(perOffice(workload, o -> workload.live(o, 4).toList().size())).sum())
        .isEqualTo(records);
  }

  @Test
  void writesDayFoldersButNeverOverOtherFiles(@TempDir Path folder) throws IOException {
    var workload = new Workload(WorkloadSpec.of(3_000, 1, Profile.REGIONAL, 1).withDays(WEEK));

    DayFolders.write(workload, folder, _ -> {});

    assertThat(Files.readAllLines(folder.resolve("day-0/office-0000.jsonl"))).hasSize(3_000);
    assertThat(Files.readAllLines(folder.resolve("day-1/office-0000.deletes")))
        .isNotEmpty()
        .isEqualTo(workload.deletes(0, 1).toList());
    assertThatThrownBy(() -> DayFolders.write(workload, folder, _ -> {}))
        .hasMessageContaining("not empty");
  }

  private static void assertChanges(
      Workload workload, int day, long adds, long corrections, long deletions) {
    long written = total(workload, office -> workload.writtenIndexes(office, day).count());
    long deleted = total(workload, office -> workload.deletes(office, day).count());
    long growth =
        total(
            workload,
            o -> workload.liveIndexes(o, day).count() - workload.liveIndexes(o, day - 1).count());
    assertThat(growth + deleted).isCloseTo(adds, withinPercentage(5));
    assertThat(written - growth - deleted).isCloseTo(corrections, withinPercentage(5));
    assertThat(deleted).isCloseTo(deletions, withinPercentage(5));
  }

  private static long total(Workload workload, IntToLongFunction count) {
    return Arrays.stream(perOffice(workload, count)).sum();
  }

  private static long[] perOffice(Workload workload, IntToLongFunction count) {
    return IntStream.range(0, workload.spec().offices()).mapToLong(count).toArray();
  }
}
