package nearjoin.cli.text;

import static org.assertj.core.api.Assertions.assertThat;

import nearjoin.common.json.Json;
import org.junit.jupiter.api.Test;

class RunTextTest {
  @Test
  void aRunUnderRulesHasNoBudget() {
    var status = Json.object().put("budget_bytes", 5000);
    var run = status.putObject("newest_run");
    assertThat(RunText.movedSoFar(status)).contains("budget");

    run.putArray("rules").addObject().put("name", "deeds");

    assertThat(RunText.movedSoFar(status)).doesNotContain("budget");
  }
}
