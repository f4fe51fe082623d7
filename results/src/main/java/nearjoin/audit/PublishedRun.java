package nearjoin.audit;

import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.random.RandomGenerator;
import nearjoin.records.store.Position;
import nearjoin.records.tokens.MatchSettings;

/** A complete run, as far as an audit reads it. */
public record PublishedRun(
    long run, MatchSettings settings, SortedMap<String, Position> cutoffs, Pairs pairs) {

  /** The run as if it had been under one rule alone, for each of them. */
  List<PublishedRun> byRule() {
    return settings.byRule().stream()
        .map(rule -> new PublishedRun(run, rule, cutoffs, pairs.ofRule(rule.rule())))
        .toList();
  }

  /** A record. */
  public record Name(String office, String id) {}

  /** The run's result. */
  public interface Pairs {
    Pairs ofRule(String rule);

    /** For each of some different records, its partners by office. */
    List<Map<String, Partners>> partnersOf(List<Name> records);

    /** One pair each of up to so many random records that are in a pair. */
    List<AuditedPair> draw(int count, RandomGenerator random);
  }
}
