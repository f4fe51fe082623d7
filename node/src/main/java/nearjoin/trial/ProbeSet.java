package nearjoin.trial;

import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.LongStream;
import nearjoin.audit.DrawAnswer;
import nearjoin.audit.EvenDraw;
import nearjoin.audit.OfficeCalls;
import nearjoin.audit.Probes;
import nearjoin.audit.ScanRequest;
import nearjoin.audit.Scope;
import nearjoin.audit.TokenAllowance;
import nearjoin.common.codec.ByteWriter;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.join.signatures.plan.Plan;
import nearjoin.records.tokens.MatchSettings;

/** One rule's probes, numbered in the order of their offices' names. */
record ProbeSet(Plan plan, NavigableMap<String, ProbeAnswer> byOffice) {
  /** Signatures cost an office far more to compare than tokens, and only shares are needed. */
  private static final int MOST_SIGNED = 300;

  /** What each office is sent for the usual sample. A larger one gets as much more. */
  private static final int BYTES_FOR_A_PROBE = 200;

  /** Fewer would say nothing, so these are drawn however long they are. */
  private static final int FEWEST = 16;

  record Probe(String office, DrawAnswer.HashedRecord record) {}

  /** Draws fewer than the sample if their records are long. */
  static ProbeSet draw(
      Plan plan,
      NavigableMap<String, Long> covered,
      TrialSpec spec,
      Census census,
      OfficeCalls calls)
      throws InterruptedException {
    long budget = (long) BYTES_FOR_A_PROBE * Math.max(spec.sample(), TrialSpec.USUAL_SAMPLE);
    long all = covered.values().stream().mapToLong(Long::longValue).sum();
    int count = Math.clamp(all, 1, spec.sample());
    while (count > FEWEST) {
      try {
        // No token takes less than a byte.
        ProbeSet drawn = draw(count, budget, plan, covered, spec, census, calls);
        long bytes = calls.compute(drawn::bytesForAnOffice);
        if (bytes <= budget) {
          return drawn;
        }
        count = (int) Math.max(FEWEST, count * budget / bytes * 9 / 10);
      } catch (NearjoinException e) {
        if (e.code() != ErrorCode.OVER_LIMIT) {
          throw e;
        }
        count = Math.max(FEWEST, count / 3);
      }
    }
    return draw(count, TokenAllowance.UNLIMITED, plan, covered, spec, census, calls);
  }

  private static ProbeSet draw(
      int count,
      long mostTokens,
      Plan plan,
      NavigableMap<String, Long> covered,
      TrialSpec spec,
      Census census,
      OfficeCalls calls)
      throws InterruptedException {
    NavigableMap<String, long[]> places =
        EvenDraw.places(covered, count, new SplittableRandom(spec.seed()));
    int signEvery =
        Math.ceilDiv(places.values().stream().mapToInt(own -> own.length).sum(), MOST_SIGNED);
    Map<String, ProbeRequest> requests = new TreeMap<>();
    int[] next = {0};
    places.forEach(
        (office, own) -> {
          long[] signed = Arrays.stream(own).filter(_ -> next[0]++ % signEvery == 0).toArray();
          Scope scope = scopeOf(office, plan, spec, census);
          long share =
              mostTokens == TokenAllowance.UNLIMITED
                  ? mostTokens
                  : TokenAllowance.shareOf(mostTokens, own.length, count, places.size());
          requests.put(office, new ProbeRequest(scope, plan, own, signed, share));
        });
    requests.values().removeIf(request -> request.places().length == 0);
    NavigableMap<String, ProbeAnswer> answers = new TreeMap<>();
    calls
        .askEach(
            requests.keySet(),
            ProbeRequest.ROUTE,
            to -> Objects.requireNonNull(requests.get(to)).encode())
        .forEach((office, answer) -> answers.put(office, ProbeAnswer.decode(answer)));
    return new ProbeSet(plan, answers);
  }

  List<Probe> all() {
    return byOffice.entrySet().stream()
        .flatMap(own -> own.getValue().records().stream().map(it -> new Probe(own.getKey(), it)))
        .toList();
  }

  /** The office of each signed probe. */
  List<String> signedOffices() {
    return byOffice.entrySet().stream()
        .flatMap(
            own -> Collections.nCopies(own.getValue().signatures().count(), own.getKey()).stream())
        .toList();
  }

  /** Has each of these offices compare its records with the probes. */
  NavigableMap<String, MeasureAnswer> measure(
      Collection<String> offices, TrialSpec spec, Census census, OfficeCalls calls)
      throws InterruptedException {
    Function<String, ScanRequest> scans = scans(spec, census, calls);
    StepSignatures signed = signed();
    NavigableMap<String, MeasureAnswer> answers = new TreeMap<>();
    calls
        .askEach(
            offices,
            MeasureRequest.ROUTE,
            office -> new MeasureRequest(scans.apply(office), plan, signed).encode())
        .forEach((office, answer) -> answers.put(office, MeasureAnswer.decode(answer)));
    return answers;
  }

  /** For each office, the request to compare its records with the probes. */
  Function<String, ScanRequest> scans(TrialSpec spec, Census census, OfficeCalls calls)
      throws InterruptedException {
    List<Probe> all = all();
    Probes hashed = calls.compute(this::hashed);
    return office -> {
      long[] own =
          LongStream.range(0, all.size())
              .filter(probe -> all.get((int) probe).office().equals(office))
              .toArray();
      return new ScanRequest(scopeOf(office, plan, spec, census), own, hashed);
    };
  }

  static Scope scopeOf(String office, Plan plan, TrialSpec spec, Census census) {
    MatchSettings rule = spec.settings().ofRule(plan.settings().rule()).orElseThrow();
    return new Scope(census.position(office), rule.at(office), spec.seed());
  }

  private Probes hashed() {
    return Probes.of(all().stream().map(it -> it.record().tokens()).toList());
  }

  private StepSignatures signed() {
    StepSignatures signed = StepSignatures.none(plan);
    byOffice.values().forEach(own -> signed.addAll(own.signatures()));
    return signed;
  }

  private long bytesForAnOffice() {
    return signed().write(hashed().write(new ByteWriter())).size();
  }
}
