package nearjoin.verdicts.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import nearjoin.cluster.log.Entry;
import nearjoin.cluster.resultstore.LoneVoter;
import nearjoin.common.disk.Disk;
import nearjoin.results.ListedPair;
import nearjoin.results.RecordRef;
import nearjoin.results.ResultDelta;
import nearjoin.results.query.Result;
import nearjoin.verdicts.VerdictWriter;
import nearjoin.verdicts.model.Ruling;
import nearjoin.verdicts.model.RunSubjects;
import nearjoin.verdicts.model.Verdict;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class VerdictIndexTest {
  private static final List<String> OFFICES = List.of("bern", "chur", "zug");
  private final Random random = new Random(3);
  private long sequence;

  /**
   * Readers of older runs and older views come between, as an export that takes long does. So does
   * a restart, from an index that was saved some time ago.
   */
  @Test
  void followsVerdictsAndNightsAsAPassOverAllVerdictsWould(@TempDir Path folder) throws Exception {
    LoneVoter voter = new LoneVoter(LoneVoter.founded(OFFICES), Disk.REAL, folder);
    List<VerdictReader> readers = new ArrayList<>();
    for (int night = 0; night < 6; night++) {
      voter.publish(night(night == 0 ? Result.EMPTY : voter.latest().result()));
      RunSubjects run = voter.latest();
      for (int round = 0; round < 4; round++) {
        judge(new VerdictWriter(voter.verdicts, run));
        voter.log.append(
            new Entry.CarriedVerdicts(run.report().run(), voter.verdicts.view().serial(), true));
        readers.add(new VerdictReader(voter.verdicts, voter.verdicts.view(), run));
        check(readers.getLast());
        check(readers.get(random.nextInt(readers.size())));
        check(VerdictFilesTest.reader(new LoneVoter(voter.log, Disk.REAL, folder)));
      }
      if (night % 2 == 0) {
        voter.verdicts.index().saved().save(readers.getLast().index());
      }
      voter.log.append(
          new Entry.CarriedVerdicts(run.report().run() + 1, voter.verdicts.view().serial(), true));
    }
  }

  @Test
  void aSavedIndexServesOnlyTheHistoryThatItWasMadeFrom(@TempDir Path folder) throws Exception {
    List<VerdictReader> readers = new ArrayList<>();
    for (String name : List.of("one", "other")) {
      LoneVoter voter = new LoneVoter(LoneVoter.founded(OFFICES), Disk.REAL, folder.resolve(name));
      voter.publish(night(Result.EMPTY));
      for (int round = 0; round <= readers.size(); round++) {
        judge(new VerdictWriter(voter.verdicts, voter.latest()));
      }
      readers.add(VerdictFilesTest.reader(voter));
    }
    Path file = folder.resolve("index");
    SavedIndex saved = new SavedIndex(Disk.REAL, file);
    saved.save(readers.getFirst().index());

    assertThat(saved.load(readers.getFirst().view()).segments()).hasSize(1);
    assertThat(saved.load(readers.getLast().view())).isSameAs(RunVerdicts.UNKNOWN);
    Files.write(file, Arrays.copyOf(Files.readAllBytes(file), 60));
    assertThat(saved.load(readers.getFirst().view())).isSameAs(RunVerdicts.UNKNOWN);
  }

  private static void check(VerdictReader asking) throws InterruptedException {
    Indexed<RunVerdicts> indexed = asking.index();
    VerdictReader reader = indexed.reader();
    assertThat(reader.view().serial()).isGreaterThanOrEqualTo(asking.view().serial());
    Result result = reader.run().result();
    Set<Integer> confirmed = new HashSet<>();
    reader
        .all()
        .filter(it -> it.standing().finding() == Verdict.Finding.DUPLICATE)
        .forEach(
            it ->
                Arrays.stream(it.records())
                    .filter(
                        record ->
                            it.records().length == 2
                                || result.partners(record).stream()
                                    .anyMatch(
                                        other ->
                                            List.of(Ruling.NONE, Ruling.DUPLICATE)
                                                .contains(
                                                    reader
                                                        .on(
                                                            Math.min(record, other.record()),
                                                            Math.max(record, other.record()))
                                                        .ruling())))
                    .forEach(confirmed::add));
    List<Integer> assigned = new ArrayList<>();
    List<String> open = new ArrayList<>();
    for (int number = 1; number <= result.clusters().count(); number++) {
      int[] records = result.clusters().get(number).records();
      Verdict verdict = reader.on(records).verdict();
      if (verdict != null && verdict.assignee() != null) {
        assigned.add(number);
      }
      if (verdict == null
          || verdict.finding() == null
          || verdict.finding() == Verdict.Finding.UNSURE) {
        Arrays.stream(records)
            .filter(it -> !confirmed.contains(it))
            .mapToObj(result.records()::office)
            .forEach(open::add);
      }
    }

    RunVerdicts index = indexed.index();
    assertThat(result.clusters().select(index.having(it -> it.assignee() != null)).numbers())
        .containsExactlyElementsOf(assigned);
    RecordStates states = indexed.reader().states(index);
    for (String office : OFFICES) {
      List<Integer> own =
          confirmed.stream()
              .filter(it -> result.records().office(it).equals(office))
              .sorted()
              .toList();
      assertThat(IntStream.range(0, own.size()).map(at -> states.confirmed(office, at)))
          .containsExactlyElementsOf(own);
      assertThat(states.count(office, SegmentVerdicts.State.CONFIRMED)).isEqualTo(own.size());
      assertThat(states.count(office, SegmentVerdicts.State.OPEN))
          .isEqualTo(Collections.frequency(open, office));
    }
  }

  private void judge(VerdictWriter writer) throws InterruptedException {
    Result result = writer.run().result();
    for (int given = 0; given < 25; given++) {
      int[] subject =
          result.clusters().get(1 + random.nextInt(result.clusters().count())).records();
      if (random.nextBoolean()) {
        int partner = result.partners(subject[0]).getFirst().record();
        subject = new int[] {subject[0], partner};
      }
      Verdict verdict =
          new Verdict(
              List.of(Verdict.Finding.values()).get(random.nextInt(3)),
              "",
              "ada",
              Instant.EPOCH,
              writer.run().report().run(),
              random.nextInt(4) == 0 ? "bob" : null);
      writer.put(subject, random.nextInt(5) == 0 ? null : verdict, VerdictWriter.ANY, "ada");
    }
  }

  /** Adds chains of two and three records, and deletes a few of bern's. */
  private ResultDelta night(Result base) {
    List<ListedPair> pairs = new ArrayList<>();
    for (int chain = 0; chain < 20; chain++) {
      RecordRef middle = record("chur");
      pairs.add(new ListedPair(record("bern"), middle, 9, 10));
      if (random.nextBoolean()) {
        pairs.add(new ListedPair(middle, record("zug"), 9, 10));
      }
    }
    long[] dead =
        base.records()
            .ofOffice("bern")
            .filter(_ -> random.nextInt(6) == 0)
            .mapToLong(base.records()::sequence)
            .sorted()
            .toArray();
    return new ResultDelta(
        false, Set.of(), Map.of("bern", dead), ListedPair.inColumns(pairs), List.of());
  }

  private RecordRef record(String office) {
    return new RecordRef(office, ++sequence, "r" + sequence, "");
  }
}
