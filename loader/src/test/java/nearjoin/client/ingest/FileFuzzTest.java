package nearjoin.client.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Stream;
import nearjoin.client.ingest.files.FileOptions;
import nearjoin.common.codec.Fuzz;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

class FileFuzzTest {
  static Stream<Arguments> files() {
    return Stream.of(
        Arguments.of("a.csv", "Title\nid;owner\n007;\"Díaz;\n\"\"Ren\"\"\"\r\n7;Ada\n"),
        Arguments.of("a.jsonl", "{\"id\":7,\"owner\":\"Díaz\"}\r\n{\"id\":\"8\",\"lots\":[1,{}]}"),
        Arguments.of("a.json", "[{\"id\":7},\n{\"type\":\"Feature\",\"properties\":{\"id\":8}}]"),
        Arguments.of("a.deletes", "007\r\nDíaz\n"));
  }

  @ParameterizedTest
  @MethodSource("files")
  void aMangledFileIsReadOrHasItsFaultsNamed(String name, String valid, @TempDir Path folder) {
    Fuzz.ON_DISK.check(
        valid.getBytes(UTF_8),
        bytes -> {
          Files.write(folder.resolve(name), bytes);
          OfficeFiles files = RecordFolder.scan(folder).offices().get("a");
          FileCheck.Result found = FileCheck.of(files.pin(FileOptions.DEFAULT), new LongAdder());
          if (found.faults().count() > 0) {
            assertThat(found.faults().lines().getFirst()).contains(name);
            throw new IOException("A named fault is the check's way to refuse.");
          }
        });
  }
}
