package nearjoin.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.server.api.LoneOffice;
import nearjoin.server.api.http.Response;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each batch makes a record, and overwrites that of the batch before. */
class WriteSeriesTest {
  private static final int BATCHES = 120;

  private final List<Integer> acknowledged = new CopyOnWriteArrayList<>();
  private LoneOffice north;

  @BeforeEach
  void start(@TempDir Path folder) throws IOException {
    north = new LoneOffice(folder, "north");
  }

  @AfterEach
  void stop() {
    north.close();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void lateRequestsAndLostAnswersLeaveWhatWritingInTurnWould(int seed) throws Exception {
    Random random = new Random(seed);
    AtomicInteger early = new AtomicInteger();
    north.aroundEachCall(
        handler ->
            request -> {
              early.addAndGet(request.query("follows").isPresent() ? 1 : 0);
              Thread.sleep(random.nextInt(4));
              Response answer = handler.handle(request);
              if (early.get() > 0
                  && random.nextInt(request.query("follows").isPresent() ? 8 : 80) == 0) {
                Thread.sleep(50);
                throw new NearjoinException(ErrorCode.NOT_READY, "The answer is lost.");
              }
              return answer;
            });
    writeAll();
    assertAllSaved();
    assertThat(early).hasPositiveValue();
  }

  @Test
  void anOfficeOfAnOlderReleaseGetsOneBatchAtATime() throws Exception {
    north.aroundEachCall(
        handler ->
            request -> {
              request.refuse(List.of("follows"), "this release");
              return handler.handle(request);
            });
    writeAll();
    assertAllSaved();
  }

  @Test
  void nothingIsSavedBehindABadLine() {
    assertThatThrownBy(() -> write(20)).hasMessageContaining("Line 1");
    assertThat(acknowledged).hasSize(20);
    assertThat(north.records()).containsKey("19").doesNotContainKeys("20", "21", "22");
  }

  private void writeAll() throws Exception {
    write(BATCHES);
  }

  private void write(int badBatch) throws Exception {
    try (ClusterClient client = north.client();
        WriteSeries series = new WriteSeries(client.office("north"))) {
      for (int batch : IntStream.range(0, BATCHES).toArray()) {
        String lines =
            "{\"id\":%1$d,\"by\":%1$d}%n{\"id\":%2$d,\"by\":%1$d}".formatted(batch, batch - 1);
        series.write(
            (batch == badBatch ? "{" : lines).getBytes(UTF_8), _ -> acknowledged.add(batch));
      }
      series.finish();
    }
  }

  private void assertAllSaved() {
    assertThat(acknowledged).isEqualTo(IntStream.range(0, BATCHES).boxed().toList());
    var records = north.records();
    for (int batch = 0; batch < BATCHES; batch++) {
      assertThat(records).containsEntry(Integer.toString(batch - 1), "{\"by\":" + batch + "}");
    }
  }
}
