package nearjoin.server.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReportedWritesTest {
  private record Write(String method, String path, String body) {}

  @Test
  void everyKindOfWriteIsReportedBeforeItsAnswerEvenOneThatFailsHalfway(@TempDir Path home)
      throws Exception {
    List<Write> writes =
        List.of(
            new Write("PUT", "records/1", "{\"owner\":\"Ada\"}"),
            new Write("POST", "records", "{\"id\":\"2\",\"owner\":\"Bo\"}\nno record\n"),
            new Write("DELETE", "records/1", ""),
            new Write("POST", "deletions", "\"2\"\n"));
    try (LoneOffice office = new LoneOffice(home, "north");
        HttpClient http = HttpClient.newHttpClient()) {
      office.allowPlainWrites();
      long sequence = 0;
      for (Write write : writes) {
        String url = "http://127.0.0.1:" + office.port() + "/v1/offices/north/" + write.path();
        http.send(
            HttpRequest.newBuilder(URI.create(url))
                .header("Authorization", "Bearer " + office.secret())
                .method(write.method(), HttpRequest.BodyPublishers.ofString(write.body()))
                .build(),
            HttpResponse.BodyHandlers.discarding());
        assertThat(office.reported()).as("%s", write).isEqualTo(++sequence);
      }
    }
  }
}
