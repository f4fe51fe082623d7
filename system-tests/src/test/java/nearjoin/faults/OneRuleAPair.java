package nearjoin.faults;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import nearjoin.history.Pair;
import nearjoin.history.ReviewService;

/**
 * Until the upgrade has ended, shows auditors two records under only one rule. 0.6.0 keeps each
 * rule's verdicts apart and the checker does not, so only then must both give the same answers.
 */
final class OneRuleAPair implements ReviewService {
  private final ReviewService service;
  private final String ruleOfAllFields;
  private final BooleanSupplier allAreUpgraded;
  private final Map<Pair, String> chosen = new ConcurrentHashMap<>();

  OneRuleAPair(ReviewService service, String ruleOfAllFields, BooleanSupplier allAreUpgraded) {
    this.service = service;
    this.ruleOfAllFields = ruleOfAllFields;
    this.allAreUpgraded = allAreUpgraded;
  }

  @Override
  public Optional<Standing> verdict(String voter, long run, Pair pair) throws InterruptedException {
    return allAreUpgraded.getAsBoolean() || pair.rule().equals(ruleOf(voter, run, pair))
        ? service.verdict(voter, run, pair)
        : Optional.empty();
  }

  /**
   * That of all fields if it pairs them, since its verdict ends with any edit that another's does.
   */
  private String ruleOf(String voter, long run, Pair pair) throws InterruptedException {
    Pair records = pair.under("");
    if (!chosen.containsKey(records)) {
      boolean whole = service.verdict(voter, run, pair.under(ruleOfAllFields)).isPresent();
      chosen.putIfAbsent(records, whole ? ruleOfAllFields : pair.rule());
    }
    return chosen.getOrDefault(records, pair.rule());
  }

  @Override
  public void judge(String voter, long run, Pair pair, long revision, String note)
      throws InterruptedException {
    service.judge(voter, run, pair, revision, note);
  }

  @Override
  public Optional<List<Pair>> pairs(String voter, long run) throws InterruptedException {
    return service.pairs(voter, run);
  }

  @Override
  public Map<String, String> erase(String office, String id) throws InterruptedException {
    return service.erase(office, id);
  }
}
