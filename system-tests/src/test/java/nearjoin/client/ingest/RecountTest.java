package nearjoin.client.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import nearjoin.client.ClusterClient;
import nearjoin.client.ingest.files.FileOptions;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.records.store.Change;
import nearjoin.server.api.LoneOffice;
import nearjoin.server.api.http.Response;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RecountTest {
  @TempDir Path folder;

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3})
  void aLoadCountsItsChangesThoughThisAnswerOfEachFileIsLost(int lost, @TempDir Path home)
      throws Exception {
    try (LoneOffice office = new LoneOffice(home, "north");
        ClusterClient cluster = office.client()) {
      write("north.jsonl", 0, 10_000, id -> record(id, "old"));
      assertThat(load(cluster).error()).isNull();
      Map<String, Integer> calls = loseAnswer(office, lost, _ -> {});

      // 500 stay as they are, 500 change and 4,000 are new. Of the deletions, 100 find nothing.
      write("north.jsonl", 9_000, 14_000, id -> record(id, id < 9_500 ? "old" : "new".repeat(150)));
      write("north.deletes", -100, 9_000, Integer::toString);
      OfficeLoad load = load(cluster);

      assertThat(load.error()).isNull();
      assertThat(load.saved()).isEqualTo(new Uploader.Totals(5_000, 4_500, 9_100, 9_000));
      assertThat(load.messages()).anyMatch(it -> it.contains("for 100 of the 9100 ids"));
      assertThat(load.messages()).noneMatch(it -> it.contains("than are counted"));
      assertThat(calls.containsKey("GET /v1/offices/{office}/digests")).isEqualTo(lost > 0);
    }
  }

  @Test
  void aCountThatAnotherWriterMayHaveSpoiltSaysSo(@TempDir Path home) throws Exception {
    try (LoneOffice office = new LoneOffice(home, "north");
        ClusterClient cluster = office.client()) {
      write("north.jsonl", 0, 1, id -> record(id, "loaded"));
      assertThat(load(cluster).error()).isNull();
      write("north.jsonl", 0, 10, id -> record(id, "loaded"));
      Map<String, Integer> calls =
          loseAnswer(
              office,
              1,
              call -> {
                if (call.equals("GET /v1/offices/{office}/digests")) {
                  office.store().write(List.of(Change.delete("7")));
                }
              });

      OfficeLoad load = load(cluster);

      assertThat(calls).containsKey("GET /v1/offices/{office}/digests");
      assertThat(load.error()).isNull();
      assertThat(load.messages()).anyMatch(it -> it.contains("than are counted"));
    }
  }

  /** Returns how often each call is made from now on. */
  private static Map<String, Integer> loseAnswer(
      LoneOffice office, int lost, Consumer<String> before) {
    Map<String, Integer> calls = new ConcurrentHashMap<>();
    Set<Thread> losing = ConcurrentHashMap.newKeySet();
    office.beforeEachCall(
        call -> {
          before.accept(call);
          if (calls.merge(call, 1, Integer::sum) == lost
              && call.matches("POST .*/(records|deletions)")) {
            losing.add(Thread.currentThread());
          }
        });
    office.aroundEachCall(
        handler ->
            request -> {
              Response answer = handler.handle(request);
              if (losing.remove(Thread.currentThread())) {
                throw new NearjoinException(ErrorCode.NOT_READY, "The answer is lost.");
              }
              return answer;
            });
    return calls;
  }

  private void write(String file, int from, int to, IntFunction<String> line) throws IOException {
    Files.write(folder.resolve(file), IntStream.range(from, to).mapToObj(line).toList());
  }

  private OfficeLoad load(ClusterClient cluster) throws Exception {
    return new Loader(cluster, FileOptions.DEFAULT).load(RecordFolder.scan(folder)).getFirst();
  }

  private static String record(int id, String note) {
    return "{\"id\":\"%d\",\"owner\":\"Ann Lee of Mill Lane %d\",\"note\":\"%s\"}"
        .formatted(id, id, note);
  }
}
