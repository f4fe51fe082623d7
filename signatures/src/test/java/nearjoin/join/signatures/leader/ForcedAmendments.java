package nearjoin.join.signatures.leader;

import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import nearjoin.common.json.Json;
import nearjoin.join.OpenRuns;
import nearjoin.join.signatures.messages.Amendment;
import nearjoin.join.signatures.plan.MovedWords;
import nearjoin.records.tokens.MatchSettings;
import nearjoin.records.tokens.TokenSet;
import nearjoin.records.tokens.Tokeniser;

/** Logs amendments that no leader would choose, since any must be exact. */
public final class ForcedAmendments {
  private ForcedAmendments() {}

  /** From the last open run on, in the plan of each rule that has one. No leader may be at work. */
  public static void move(List<String> words, OpenRuns runs) {
    TokenSet tokens =
        new Tokeniser(MatchSettings.DEFAULT)
            .tokenise(Json.bytes(Map.of("text", String.join(" ", words))));
    Amendment amendment =
        new Amendment(
            runs.window().runs().getLast().number(),
            IntStream.range(0, tokens.size())
                .map(i -> MovedWords.wordOf(tokens.hash(i)))
                .toArray());
    for (RuleRuns rule : RuleRuns.allOf(runs, runs.window().settings())) {
      Layout.logged(rule).ifPresent(layout -> log(amendment, rule, layout));
    }
  }

  private static void log(Amendment amendment, RuleRuns rule, Layout layout) {
    try {
      new Amendments(rule, layout.plan().digest()).log(amendment);
    } catch (InterruptedException e) {
      throw new AssertionError(e);
    }
  }
}
