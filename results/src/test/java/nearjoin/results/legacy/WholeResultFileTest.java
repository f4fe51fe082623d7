package nearjoin.results.legacy;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.HexFormat;
import nearjoin.common.disk.Failures;
import nearjoin.common.error.ErrorCode;
import nearjoin.results.format.PagedFile;
import nearjoin.results.query.PairFormat;
import nearjoin.results.query.PairWriter;
import nearjoin.results.query.Result;
import nearjoin.results.segment.Manifest;
import org.junit.jupiter.api.Test;

public class WholeResultFileTest {
  /** One listed pair and a block of three, as the first release wrote them. Never change it. */
  public static final String VERSION_1 =
      "01282803302e380204646565640003046265726e0463687572037a756701017fcd2518847de7a50150010306"
          + "06011f03010201080802010401020209010a0a00030201000100010001070730303738377879050500000101"
          + "010101000101020101230101070d0d00040141014201430144010145060600000001010001010101010003"
          + "030101000303000100";

  @Test
  void stillReadsVersionOne() throws IOException {
    Result result =
        WholeResultFile.convert(HexFormat.of().parseHex(VERSION_1), PagedFile::inMemory);
    ByteArrayOutputStream csv = new ByteArrayOutputStream();
    PairWriter.write(result, result::forEachPair, PairFormat.CSV, csv);
    assertThat(csv.toString(UTF_8).lines().skip(1))
        .containsExactly("bern,007,chur,7,28,35,0.8000", "bern,008,zug,x,4,5,0.8000");
    assertThat(result.records().all().filter(result::isFresh)).hasSize(5);
  }

  @Test
  void tellsANewerVersionFromDamage() {
    byte[] newer = HexFormat.of().parseHex("05" + VERSION_1.substring(2));
    Failures.assertFails(ErrorCode.UNSUPPORTED_VERSION, "found 5", () -> Manifest.decode(newer));
  }
}
