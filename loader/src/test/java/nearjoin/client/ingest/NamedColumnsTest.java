package nearjoin.client.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import nearjoin.client.ingest.files.CsvOptions;
import nearjoin.client.ingest.files.FileOptions;
import nearjoin.records.rows.CellRules;
import nearjoin.records.rows.IdRule;
import nearjoin.records.rows.RowOptions;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class NamedColumnsTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          south.csv     | id,stamp                       | 0
          south.jsonl   | {"id":1}¶{"id":2,"stamp":7}    | 0
          south.jsonl   | {"id":1}                       | 1
          south.csv     | id,owner¶1,Bo                  | 1
          south.csv     | ¶                              | 1
          south.deletes | 7                              | 1
          """)
  void aColumnMayBeMissingOnlyIfAnotherFileHasIt(
      String other, String text, int faults, @TempDir Path folder) throws Exception {
    OfficeFiles north =
        new OfficeFiles(Files.writeString(folder.resolve("north.csv"), "id,owner\n1,Ann\n"), null);
    Files.writeString(folder.resolve(other), text.replace('¶', '\n'));
    var rows = new RowOptions(IdRule.DEFAULT, List.of("stamp"), CellRules.NONE);
    var options = new FileOptions(rows, CsvOptions.DEFAULT, UTF_8, false);
    FileCheck.Result found = FileCheck.of(north.pin(options), new LongAdder());

    new NamedColumns(RecordFolder.scan(folder), options).refuseLackIn(north, found);

    assertThat(found.faults().lines()).hasSize(faults);
  }
}
