package nearjoin.verdicts.model;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;
import nearjoin.records.tokens.Agreement;
import nearjoin.records.tokens.Values;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReadingRevisionTest {
  @ParameterizedTest
  @CsvSource({"CANONICAL, 0", "CANONICAL, 1", "CANONICAL, 2", "AS_WRITTEN, 0", "AS_WRITTEN, 2"})
  void aStoredDigestKeepsItsRevision(Values values, int revision) {
    var same = new Agreement(List.of(List.of("flat")), List.of("N/A"));
    var reading = new Reading("words", List.of(), values, revision, same, null, null);
    assertThat(Reading.read(new ByteReader(reading.write(new ByteWriter()).toBytes())))
        .isEqualTo(reading);
    assertThat(Reading.of(reading.settings())).isEqualTo(reading);
  }
}
