package nearjoin.server.api.records;

import static java.nio.charset.StandardCharsets.UTF_8;
import static nearjoin.common.disk.Failures.assertFails;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import nearjoin.client.ClusterClient;
import nearjoin.client.Guard;
import nearjoin.client.OfficeClient;
import nearjoin.client.Target;
import nearjoin.common.concurrent.Parallel;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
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
import org.junit.jupiter.params.provider.ValueSource;

/** Writes that come between a client's look and its own write, or between two of its tries. */
class ConditionalWriteTest {
  private static final Target RECORDS = Target.of("offices", "north", "records");
  private static final Target RECORD = Target.of("offices", "north", "records", "7");

  private long lastToken;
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

  @ParameterizedTest
  @ValueSource(strings = {"PUT", "DELETE"})
  void theSecondOfThemIsToldThatItLost(String method) throws Exception {
    Target write = RECORD.with("after", office.size().sequence());
    Target first = fenced(write);
    JsonNode won = send(method, first, fields("next"));

    assertFails(ErrorCode.SUPERSEDED, "left", () -> send(method, fenced(write), fields("next")));
    assertThat(send(method, first, fields("next"))).as("a repeat").isEqualTo(won);
    assertThat(won.path("changed").asInt()).isOne();
  }

  @Test
  void soIsABulkWriteThatAsks() throws Exception {
    Target write = RECORDS.with("after", office.size().sequence()).with("exclusive", "true");
    send("POST", fenced(write), line("7", "next"));

    JsonNode second = send("POST", fenced(write), line("7", "next"));

    assertThat(second.path("left_ids").toString()).isEqualTo("[\"7\"]");
  }

  @Test
  void aRepeatDoesNotLoseToItsFirstTryThatIsStillUnderWay() throws Exception {
    for (int round = 0; round < 20; round++) {
      Target write = fenced(RECORD.with("after", office.size().sequence()));
      byte[] text = fields("round " + round);
      var tries = Parallel.askEach(List.of("first", "repeat"), _ -> send("PUT", write, text));

      assertThat(tries.failures()).isEmpty();
      assertThat(tries.answers().get("repeat")).isEqualTo(tries.answers().get("first"));
    }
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

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theRepeatOfAnUnansweredWriteGetsTheFirstAnswer(boolean deletes) throws Exception {
    loseNextAnswer(this::writeAsAnother);

    OfficeClient.Saved saved = deletes ? office.delete("7") : office.put("7", fields("first"));

    assertThat(saved.sequence()).isEqualTo(3);
    assertThat(north.records().get("7")).contains("later");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void onceThatIsForgottenItStillLeavesALaterWriteAlone(boolean deletes) {
    AtomicBoolean lost = new AtomicBoolean();
    north.aroundEachCall(
        handler ->
            request -> {
              if (request.query("fencing_token").isPresent() && !lost.getAndSet(true)) {
                // All that a restart leaves of the first try.
                north.store().write(List.of(Change.put(ValidRecord.parse("7", fields("first")))));
                north.rollBackTo(north.snapshot());
                writeAsAnother();
                throw new NearjoinException(ErrorCode.NOT_READY, "The answer is lost.");
              }
              return handler.handle(request);
            });

    assertThatThrownBy(
            () -> (deletes ? office.delete("7") : office.put("7", fields("first"))).lines())
        .hasMessageContaining("no answer");
    assertThat(north.records().get("7")).contains("later");
  }

  @ParameterizedTest
  @ValueSource(strings = {"PUT", "DELETE", "POST"})
  void soDoesAProgramsOwnRepeatWithoutACondition(String method) throws Exception {
    Target write = fenced(method.equals("POST") ? RECORDS : RECORD);
    JsonNode first = send(method, write, line("7", "first"));
    writeAsAnother();

    assertThat(send(method, write, line("7", "first"))).isEqualTo(first);
    assertFails(
        ErrorCode.SUPERSEDED,
        "new one",
        () -> send("POST", RECORDS.with("fencing_token", lastToken), line("7", "other")));
    assertThat(north.records().get("7")).contains("later");
  }

  @Test
  void theSameBodyIsNoRepeatOnAnotherRouteOrUnderAnotherCondition() throws Exception {
    Target write = fenced(RECORDS);
    byte[] body = line("7", "first");
    send("POST", write, body);

    Target deletion = Target.of("offices", "north", "deletions").with("fencing_token", lastToken);
    assertFails(ErrorCode.SUPERSEDED, "another write", () -> send("POST", deletion, body));
    assertFails(
        ErrorCode.SUPERSEDED, "another write", () -> send("POST", write.with("after", 1), body));
  }

  @Test
  void andOneThatKeepsOnlyItsIdempotencyKey() throws Exception {
    JsonNode first = office.connection().send("PUT", fenced(RECORD), fields("first"), "key");
    writeAsAnother();

    assertThat(office.connection().send("PUT", fenced(RECORD), fields("first"), "key"))
        .isEqualTo(first);
    assertThat(north.records().get("7")).contains("later");

    office.connection().send("PUT", fenced(RECORD), fields("another write"), "key");
    assertThat(north.records().get("7")).contains("another write");
  }

  @Test
  void anUnansweredPutSucceedsIfNobodyCameBetween() throws Exception {
    loseNextAnswer(() -> {});
    assertThat(office.put("7", fields("first")).sequence()).isEqualTo(3);
    assertThat(north.records().get("7")).contains("first");
  }

  private Target fenced(Target write) {
    lastToken = north.store().fencingToken();
    return write.with("fencing_token", lastToken);
  }

  private JsonNode send(String method, Target write, byte[] body) throws InterruptedException {
    return office.connection().send(method, write, method.equals("DELETE") ? new byte[0] : body);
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
