package nearjoin.join.shared;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.Random;
import nearjoin.common.codec.ByteWriter;
import nearjoin.common.json.Json;
import nearjoin.records.tokens.Agreement;
import nearjoin.records.tokens.MatchSettings;
import nearjoin.records.tokens.Threshold;
import nearjoin.records.tokens.Tokeniser;
import nearjoin.records.tokens.ValidRecord;
import org.junit.jupiter.api.Test;

class PackingTest {
  @Test
  void theTokensOfARecordThatFoldsToSeveralTimesItsLengthAreUnpacked() {
    Random random = new Random(1);
    StringBuilder text = new StringBuilder();
    for (int i = 0; i < 43_600; i++) {
      text.append("㌕㌖㌙㌫㌮㍖㌲㌴㌇".charAt(random.nextInt(9)));
      text.append((char) ('가' + 28 * random.nextInt(399) + random.nextInt(1, 28)));
    }
    ValidRecord record = ValidRecord.parse("1", Json.bytes(Map.of("born", "x", "text", text)));
    MatchSettings rule =
        new MatchSettings(Threshold.DEFAULT, "qgram:9", List.of())
            .withSame(new Agreement(List.of(List.of("born")), List.of()));
    ByteWriter message = new ByteWriter();
    message.list(new Tokeniser(rule).tokenise(record.fields()).tokens(), message::text);

    assertThat(Packing.unpack(true, Packing.pack(true, message)).remaining())
        .isEqualTo(message.size())
        .isGreaterThan(Packing.TEXT_LIMIT_BYTES);
  }
}
