package nearjoin.client.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class UnsavedRecordsTest {
  @TempDir Path folder;

  @Test
  void anIndentedDraftMayHaveAList() throws Exception {
    List<String> batches = new ArrayList<>();
    drafts("{\n \"id\": \"d\",\n \"owners\": [{\"n\": \"a\"}, {\"n\": \"b\"}]\n}")
        .forEachBatch(it -> batches.add(new String(it, UTF_8)));
    assertThat(batches)
        .containsExactly("{\"id\":\"d\",\"owners\":[{\"n\":\"a\"},{\"n\":\"b\"}]}\n");
  }

  @Test
  void aRefusalNamesNoOptionOfLoad() {
    assertThatThrownBy(() -> drafts("{\"n\": 1}")).hasMessageEndingWith("has no field 'id'.");
  }

  private UnsavedRecords drafts(String text) throws Exception {
    return new UnsavedRecords("draft", Files.writeString(folder.resolve("d.json"), text), UTF_8);
  }
}
