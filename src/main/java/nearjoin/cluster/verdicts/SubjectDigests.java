package nearjoin.cluster.verdicts;

import static nearjoin.cluster.log.Call.Nothing.NOTHING;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import nearjoin.cluster.log.Call.Nothing;
import nearjoin.cluster.resultstore.StoreContext;
import nearjoin.cluster.resultstore.TokenDigests;
import nearjoin.common.codec.Hashes;
import nearjoin.common.concurrent.Parallel;
import nearjoin.records.store.Position;
import nearjoin.records.tokens.MatchSettings;

/** Collects subjects, and asks each office once a run for the token digests of their records. */
final class SubjectDigests {
  private final StoreContext context;
  private final MatchSettings settings;

  /** Ids by office and reading. */
  private final Map<String, Map<Reading, Set<String>>> wanted = new HashMap<>();

  private final Map<Version, Long> digests = new ConcurrentHashMap<>();

  private record Reading(Position cutoff, MatchSettings rule) {}

  private record Version(Subject.Name name, Reading reading) {}

  /** Old and new versions are both read under these settings, so changing them lapses nothing. */
  SubjectDigests(StoreContext context, MatchSettings settings) {
    this.context = context;
    this.settings = settings;
  }

  void want(VerdictCarrier.Sighting sighting) {
    MatchSettings rule = ruleOf(sighting);
    for (int record : sighting.subject().records()) {
      Version version = version(sighting.run(), record, rule);
      wanted
          .computeIfAbsent(version.name().office(), _ -> new HashMap<>())
          .computeIfAbsent(version.reading(), _ -> new TreeSet<>())
          .add(version.name().id());
    }
  }

  /** Passes over the absent offices, and adds those that do not answer. */
  void ask(Set<String> absent) throws InterruptedException {
    List<String> offices =
        wanted.keySet().stream().filter(office -> !absent.contains(office)).toList();
    absent.addAll(Parallel.askEach(offices, this::ask).failures().keySet());
  }

  /** Empty if an office has not answered, and unknown if one cannot tell. */
  OptionalLong of(VerdictCarrier.Sighting sighting) {
    MatchSettings rule = ruleOf(sighting);
    long sum = 0;
    boolean unknown = false;
    for (int record : sighting.subject().records()) {
      Long digest = digests.get(version(sighting.run(), record, rule));
      if (digest == null) {
        return OptionalLong.empty();
      }
      unknown |= digest == TokenDigests.UNKNOWN;
      sum += Hashes.mix(sighting.run().hash(record) ^ digest);
    }
    return OptionalLong.of(unknown ? TokenDigests.UNKNOWN : sum | 1);
  }

  private Nothing ask(String office) throws InterruptedException {
    boolean retired = !context.log().read(state -> state.roster().hasMember(office));
    for (Map.Entry<Reading, Set<String>> ids :
        Objects.requireNonNull(wanted.get(office)).entrySet()) {
      TokenDigests question =
          new TokenDigests(
              ids.getKey().rule(), List.of(ids.getKey().cutoff()), List.copyOf(ids.getValue()));
      Map<String, long[]> answers = retired ? Map.of() : question.ask(context, office);
      for (String id : ids.getValue()) {
        long digest = answers.getOrDefault(id, new long[] {TokenDigests.UNKNOWN})[0];
        digests.put(new Version(new Subject.Name(office, id), ids.getKey()), digest);
      }
    }
    return NOTHING;
  }

  /**
   * A rule that has been removed is read as it was, in case it comes back. What a rule covers is no
   * part of the tokens that were judged.
   */
  private MatchSettings ruleOf(VerdictCarrier.Sighting sighting) {
    String rule = sighting.rule();
    return settings
        .ofRule(rule)
        .or(() -> sighting.run().report().settings().ofRule(rule))
        .orElseThrow()
        .withoutCoverage();
  }

  private static Version version(RunSubjects run, int record, MatchSettings rule) {
    Subject.Name name = run.name(record);
    return new Version(name, new Reading(run.cutoff(name.office()), rule));
  }
}
