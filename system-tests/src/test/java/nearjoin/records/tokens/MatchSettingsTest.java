package nearjoin.records.tokens;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Map;
import nearjoin.cluster.log.ControlCodec;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;
import org.junit.jupiter.api.Test;

class MatchSettingsTest {
  private final MatchSettingsCodec codec = new MatchSettingsCodec("test-1");
  private final MatchSettings unusual =
      new MatchSettings(Threshold.parse("0.65"), "qgram:3", List.of("owner"), Values.AS_WRITTEN);

  @Test
  void settingsSurviveTheWireAndTheRunLog() {
    byte[] sent = codec.write(new ByteWriter(), unusual).toBytes();
    assertThat(codec.read(new ByteReader(sent))).isEqualTo(unusual);
    assertThat(ControlCodec.decode(ControlCodec.encode(unusual), MatchSettings.class))
        .isEqualTo(unusual);
  }

  @Test
  void aNodeOfAnotherProtocolRefusesThem() {
    byte[] sent = codec.write(new ByteWriter(), MatchSettings.DEFAULT).toBytes();
    assertThat(sent).hasSize(9).endsWith(4, 5, 0, 0, 0);
    assertThatThrownBy(() -> new MatchSettingsCodec("test-2").read(new ByteReader(sent)))
        .hasMessageContaining("other rules");
  }

  @Test
  void settingsStoredWithoutValuesReadThemAsCanonical() {
    var stored = Map.of("threshold", Threshold.DEFAULT, "tokeniser", "words", "fields", List.of());
    assertThat(ControlCodec.decode(ControlCodec.encode(stored), MatchSettings.class))
        .isEqualTo(MatchSettings.DEFAULT.inRevision(0));
  }

  @Test
  void aRevisionTravelsInTheMarkAndLeavesValuesAsWrittenAlone() {
    MatchSettingsCodec codec = new MatchSettingsCodec("test-1");
    for (MatchSettings sent : List.of(MatchSettings.DEFAULT, MatchSettings.DEFAULT.inRevision(0))) {
      assertThat(codec.read(new ByteReader(codec.write(new ByteWriter(), sent).toBytes())))
          .isEqualTo(sent);
    }
    MatchSettings asWritten = MatchSettings.DEFAULT.with(Values.AS_WRITTEN);
    assertThat(asWritten.inRevision(1)).isEqualTo(asWritten.inRevision(0));
    assertThat(asWritten.with(Values.CANONICAL)).isEqualTo(MatchSettings.DEFAULT);
  }
}
