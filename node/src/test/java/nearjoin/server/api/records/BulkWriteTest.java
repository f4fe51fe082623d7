package nearjoin.server.api.records;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.InputStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.common.json.Json;
import nearjoin.records.store.Change;
import nearjoin.records.store.Receipt;
import nearjoin.records.tokens.ValidRecord;
import nearjoin.server.api.http.Response;
import org.junit.jupiter.api.Test;

class BulkWriteTest {
  private final List<String> savedIds = new ArrayList<>();
  private int batchesUntilDiskFails = Integer.MAX_VALUE;

  @Test
  void savesEveryLineAndSkipsBlankOnes() throws Exception {
    JsonNode answer = write("{\"id\":\"a\"}\r\n\r\n{\"id\":\"b\"}");
    assertThat(savedIds).containsExactly("a", "b");
    assertThat(answer).hasToString("{\"saved_lines\":3,\"changed\":2,\"sequence\":2}");
  }

  @Test
  void aBadLineIsNamedAndExactlyTheLinesBeforeItAreSaved() throws Exception {
    JsonNode answer = write(records(9_999) + "{\"id\":\n" + records(5));
    assertThat(savedIds).hasSize(9_999);
    assertThat(answer.path("line").asInt()).isEqualTo(10_000);
    assertThat(answer.path("saved_lines").asInt()).isEqualTo(9_999);
    assertThat(answer.at("/error/code").asText()).isEqualTo("BAD_INPUT");
    assertThat(answer.at("/error/message").asText())
        .startsWith("Line 10000: ")
        .endsWith("Lines 1 to 9999 are saved.");
  }

  @Test
  void aFailedDiskAcknowledgesOnlyWhatWasSynced() throws Exception {
    batchesUntilDiskFails = 1;
    JsonNode answer = write(records(9_999));
    assertThat(answer.at("/error/code").asText()).isEqualTo("DISK_FAILED");
    assertThat(answer.path("saved_lines").asInt()).isEqualTo(savedIds.size()).isPositive();
  }

  private static String records(int count) {
    return IntStream.range(0, count)
        .mapToObj("{\"id\":%d}\n"::formatted)
        .collect(Collectors.joining());
  }

  private JsonNode write(String body) throws Exception {
    InputStream in = new ByteArrayInputStream(body.getBytes(UTF_8));
    ByteArrayOutputStream answer = new ByteArrayOutputStream();
    var turn = new WriteOrder(Duration.ZERO).enter(Optional.empty(), Optional.empty());
    new BulkWrite(in, line -> Change.put(ValidRecord.parse(line)), new Saver(), turn, 0)
        .run()
        .body()
        .writeTo(answer);
    return Json.MAPPER.readTree(answer.toByteArray());
  }

  private final class Saver implements BulkWrite.Saver {
    @Override
    public List<Receipt> save(List<Change> changes, boolean last) {
      return saveAll(changes);
    }

    @Override
    public Response demandToken(UnaryOperator<String> message, ObjectNode details) {
      throw new AssertionError("Every change got its receipt.");
    }
  }

  private List<Receipt> saveAll(List<Change> changes) {
    if (batchesUntilDiskFails-- == 0) {
      throw new NearjoinException(ErrorCode.DISK_FAILED, "The disk is full.");
    }
    List<Receipt> receipts = new ArrayList<>();
    for (Change change : changes) {
      savedIds.add(change.id());
      receipts.add(new Receipt(savedIds.size(), true));
    }
    return receipts;
  }
}
