package nearjoin.join.signatures.leader;

import java.util.List;
import java.util.Map;
import nearjoin.join.OpenRuns;
import nearjoin.join.signatures.messages.SampleRequest;
import nearjoin.records.tokens.MatchSettings;
import nearjoin.results.query.Result;

/**
 * What the open runs build on.
 *
 * @param run 0 if they start from nothing
 * @param whyNothing why they do, or empty
 */
record Baseline(
    long run,
    Result result,
    PublishedState state,
    Map<String, OpenRuns.BaseCutoff> cutoffs,
    String whyNothing) {
  static Baseline of(OpenRuns runs, MatchSettings settings) {
    OpenRuns.Base base = runs.base().orElse(null);
    if (base == null) {
      return nothing("there is no earlier run to build on");
    }
    return PublishedState.decode(base.checkpoint()).stream()
        .filter(state -> state.settings() == SampleRequest.digestOf(settings))
        .map(state -> new Baseline(base.run(), base.result(), state, base.cutoffs(), ""))
        .findAny()
        .orElseGet(
            () ->
                nothing(
                    settings.rule().isEmpty()
                        ? "the settings or the tokeniser's rules have changed"
                        : "the rule is new or has changed"));
  }

  long cutOf(String office) {
    return state.cuts().getOrDefault(office, 0L);
  }

  long findingsOf(int cell) {
    return cell < state.findings().size() ? state.findings().get(cell) : 0;
  }

  private static Baseline nothing(String why) {
    return new Baseline(0, Result.EMPTY, new PublishedState(0, Map.of(), List.of()), Map.of(), why);
  }
}
