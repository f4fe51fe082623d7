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
import java.util.stream.LongStream;
import nearjoin.audit.DrawAnswer;
import nearjoin.audit.EvenDraw;
import nearjoin.audit.OfficeCalls;
import nearjoin.audit.Probes;
import nearjoin.audit.ScanRequest;
import nearjoin.audit.Scope;
import nearjoin.join.signatures.plan.Plan;

/** One rule's probes, numbered in the order of their offices' names. */
record ProbeSet(Plan plan, NavigableMap<String, ProbeAnswer> byOffice) {
  /** Signatures cost an office far more to compare than tokens, and only shares are needed. */
  private static final int MOST_SIGNED = 300;

  record Probe(String office, DrawAnswer.HashedRecord record) {}

  static ProbeSet draw(
      Plan plan,
      NavigableMap<String, Long> covered,
      TrialSpec spec,
      Census census,
      OfficeCalls calls)
      throws InterruptedException {
    NavigableMap<String, long[]> places =
        EvenDraw.places(covered, spec.sample(), new SplittableRandom(spec.seed()));
    int signEvery =
        Math.ceilDiv(places.values().stream().mapToInt(own -> own.length).sum(), MOST_SIGNED);
    Map<String, ProbeRequest> requests = new TreeMap<>();
    int[] next = {0};
    places.forEach(
        (office, own) -> {
          long[] signed = Arrays.stream(own).filter(_ -> next[0]++ % signEvery == 0).toArray();
          var scope = new Scope(census.position(office), plan.settings(), spec.seed());
          requests.put(office, new ProbeRequest(scope, plan, own, signed));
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
      Collection<String> offices, long seed, Census census, OfficeCalls calls)
      throws InterruptedException {
    List<Probe> all = all();
    Probes hashed =
        calls.compute(() -> Probes.of(all.stream().map(it -> it.record().tokens()).toList()));
    StepSignatures signed = StepSignatures.none(plan);
    byOffice.values().forEach(own -> signed.addAll(own.signatures()));
    NavigableMap<String, MeasureAnswer> answers = new TreeMap<>();
    calls
        .askEach(
            offices,
            MeasureRequest.ROUTE,
            office -> {
              long[] own =
                  LongStream.range(0, all.size())
                      .filter(probe -> all.get((int) probe).office().equals(office))
                      .toArray();
              var scope = new Scope(census.position(office), plan.settings(), seed);
              return new MeasureRequest(new ScanRequest(scope, own, hashed), plan, signed).encode();
            })
        .forEach((office, answer) -> answers.put(office, MeasureAnswer.decode(answer)));
    return answers;
  }
}
