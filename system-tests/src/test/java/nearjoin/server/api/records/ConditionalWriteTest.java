package nearjoin.server.api.records;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import nearjoin.client.ClusterClient;
import nearjoin.client.Guard;
import nearjoin.client.OfficeClient;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.issues.ExpectedToFail;
import nearjoin.records.store.BranchPosition;
import nearjoin.records.store.Change;
import nearjoin.records.tokens.ValidRecord;
import nearjoin.server.api.LoneOffice;
import nearjoin.server.api.http.Response;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Writes that come between a client's look and its own write, or between two of its tries. */
class ConditionalWriteTest {
  private LoneOffice north;
  private ClusterClient cluster;
  private OfficeClient office;

  @BeforeEach
  void start(@TempDir Path folder) throws IOException, InterruptedException {
    north = new LoneOffice(folder, "north");
    cluster = north.client();
    office = cluster.office("north");
    office.put("7", fields("older"));
    office.put("7", fields("kept"));
  }

  @AfterEach
  void stop() {
    cluster.close();
    north.close();
  }

  @Test
  void ofTwoEqualWritesOnOnePositionOnlyTheFirstChangesTheRecord() throws Exception {
    OfficeClient.Size seen = office.size();
    Guard second = Guard.after(seen);

    assertThat(office.under(Guard.after(seen)).write(line("7", "next")).changed()).isOne();
    assertThat(office.under(second).write(line("7", "next")).changed()).isZero();
    assertThat(second.leftIds()).isEmpty();

    office.under(second).write(line("7", "other"));
    assertThat(second.leftIds()).containsExactly("7");
    assertThat(north.sequence()).isEqualTo(seen.sequence() + 1);
  }

  @Test
  @ExpectedToFail(bug = 2420)
  void theSecondOfThemIsToldThatItLost() throws Exception {
    OfficeClient.Size seen = office.size();
    Guard second = Guard.after(seen);
    office.under(Guard.after(seen)).write(line("7", "next"));

    office.under(second).write(line("7", "next"));

    assertThat(second.leftIds()).containsExactly("7");
  }

  @ParameterizedTest
  @CsvSource({"false,false", "false,true", "true,false", "true,true"})
  void aSaveOfTheSameTextStopsOnlyThoseWhoLookedBeforeIt(boolean compacts, boolean restarts)
      throws Exception {
    Guard before = Guard.after(office.size());
    office.put("7", fields("kept"));
    Guard after = Guard.after(office.size());
    age(compacts, restarts);
    assertThat(north.sequence()).isEqualTo(2);

    office.under(before).write(line("8", "renews the mark"));
    office.under(before).delete(List.of("7"));
    office.under(before).write(line("7", "stale"));
    assertThat(before.leftIds()).containsExactly("7", "7");
    assertThat(north.records().get("7")).contains("kept");

    office.under(after).write(line("7", "newer"));
    assertThat(north.records().get("7")).contains("newer");
  }

  @ParameterizedTest
  @CsvSource({"false,false", "false,true", "true,false", "true,true"})
  void soDoesTheErasureOfADeletedRecord(boolean compacts, boolean restarts) throws Exception {
    office.delete(List.of("7"));
    Guard before = Guard.after(office.size());
    north.store().write(List.of(Change.deleteOnce("7")));
    north.store().erase("7", north.sequence());
    Guard after = Guard.after(office.size());
    age(compacts, restarts);

    office.under(before).write(line("7", "stale"));
    assertThat(north.records()).isEmpty();
    assertThat(office.hasErasedSince(north.sequence())).isTrue();

    office.under(after).write(line("7", "newer"));
    assertThat(north.records().get("7")).contains("newer");
  }

  @ParameterizedTest
  @CsvSource({"false,false", "true,false", "false,true", "true,true"})
  void aSaveOfTheSameTextThatARollbackHasLostStopsThemToo(boolean writesOn, boolean compacts)
      throws Exception {
    Guard before = Guard.after(office.size());
    Path snapshot = north.snapshot();
    office.put("7", fields("kept"));
    BranchPosition witnessed = north.store().touchedHead();
    north.rollBackTo(snapshot);
    if (writesOn) {
      office.put("8", fields("before the witness answers"));
    }
    north.store().coverLostTouches(witnessed);
    age(compacts, true);

    assertThatThrownBy(() -> office.under(before).write(line("7", "stale")))
        .hasMessageContaining("Start again");
    assertThatThrownBy(() -> office.under(before).write(line("9", "perhaps erased")))
        .hasMessageContaining("Start again");
    assertThat(north.records().get("7")).contains("kept");

    office.under(Guard.after(office.size())).write(line("7", "newer"));
    assertThat(north.records().get("7")).contains("newer");
  }

  @Test
  void oneThatIsNotLostPutsNoOtherRecordInDoubt() throws Exception {
    Guard before = Guard.after(office.size());
    north.rollBackTo(north.snapshot());
    office.put("7", fields("kept"));
    BranchPosition witnessed = north.store().touchedHead();
    office.put("8", fields("later"));
    north.store().coverLostTouches(witnessed);

    assertThat(office.under(before).write(line("9", "new")).changed()).isOne();
  }

  @Test
  void theMarkOfABulkAnswerShowsTheSavesOfTheSameTextAfterIt() throws Exception {
    office.put("9", fields("early"));
    Guard first = Guard.after(office.size());
    office.under(first).write(line("8", "takes a number"));
    office.put("9", fields("early"));
    long sequence = office.under(first).write(line("8", "takes a number")).sequence();
    office.put("7", fields("kept"));

    Guard next = Guard.after(new OfficeClient.Size(sequence, 0, first.mark(), null));
    office.under(next).delete(List.of("7", "9"));
    assertThat(north.records()).containsOnlyKeys("7", "8");
  }

  @Test
  void theRepeatOfAnUnansweredPutLeavesALaterWriteAlone() {
    loseNextAnswer(this::writeAsAnother);
    assertThatThrownBy(() -> office.put("7", fields("first"))).hasMessageContaining("no answer");
    assertThat(north.records().get("7")).contains("later");
  }

  @Test
  @ExpectedToFail(bug = 2420)
  void soDoesAProgramsOwnRepeatWithoutACondition() throws Exception {
    office.put("7", fields("first"));
    writeAsAnother();

    office.put("7", fields("first"));
    assertThat(north.records().get("7")).contains("later");
  }

  @Test
  void soDoesThatOfADeletion() {
    loseNextAnswer(this::writeAsAnother);
    assertThatThrownBy(() -> office.delete("7")).hasMessageContaining("no answer");
    assertThat(north.records().get("7")).contains("later");
  }

  @Test
  void anUnansweredPutSucceedsIfNobodyCameBetween() throws Exception {
    loseNextAnswer(() -> {});
    assertThat(office.put("7", fields("first")).sequence()).isEqualTo(3);
    assertThat(north.records().get("7")).contains("first");
  }

  private void writeAsAnother() {
    north.store().write(List.of(Change.put(ValidRecord.parse("7", fields("later")))));
  }

  private void loseNextAnswer(Runnable meanwhile) {
    AtomicBoolean lost = new AtomicBoolean();
    north.aroundEachCall(
        handler ->
            request -> {
              Response answer = handler.handle(request);
              if (request.query("fencing_token").isPresent() && !lost.getAndSet(true)) {
                meanwhile.run();
                throw new NearjoinException(ErrorCode.NOT_READY, "The answer is lost.");
              }
              return answer;
            });
  }

  private void age(boolean compacts, boolean restarts) throws IOException {
    if (compacts) {
      assertThat(north.store().retainFrom(north.store().position())).isTrue();
    }
    if (restarts) {
      north.rollBackTo(north.snapshot());
    }
  }

  private static byte[] fields(String text) {
    return ("{\"text\":\"" + text + "\"}").getBytes(UTF_8);
  }

  private static byte[] line(String id, String text) {
    return ValidRecord.parse(id, fields(text)).toJson();
  }
}
