package nearjoin.trial;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import nearjoin.audit.DrawAnswer;
import nearjoin.audit.OverlapCounter;
import nearjoin.audit.PartnerScan;
import nearjoin.audit.ScanRequest;
import nearjoin.audit.Scope;
import nearjoin.audit.TokenAllowance;
import nearjoin.join.signatures.messages.SampleRequest;
import nearjoin.join.signatures.plan.Sampler;
import nearjoin.join.signatures.plan.Signer;
import nearjoin.records.store.Position;
import nearjoin.records.store.RecordStore;
import nearjoin.records.store.Version;
import nearjoin.records.tokens.TokenSet;
import nearjoin.records.tokens.Tokeniser;

/** An office's part in a trial. Each answer takes one thread, and keeps nothing. */
record OfficeTrial(RecordStore store) {
  CensusAnswer census(CensusRequest request) {
    Position position = store.position();
    List<Tokeniser> rules = request.rules().stream().map(Tokeniser::new).toList();
    long[] covered = new long[rules.size()];
    forEachRecord(
        position,
        record ->
            Arrays.setAll(
                covered, at -> covered[at] + (rules.get(at).hasTokens(record.fields()) ? 1 : 0)));
    return new CensusAnswer(position, Arrays.stream(covered).boxed().toList());
  }

  byte[] sample(SampleRequest request) {
    Position position = request.cutoff();
    return Sampler.answer(store.at(position), position, request.settings(), request.question());
  }

  ProbeAnswer draw(ProbeRequest request) {
    Scope scope = request.scope();
    var tokeniser = new Tokeniser(scope.settings());
    Signer signer = request.plan().signer();
    var answer = new ProbeAnswer(new ArrayList<>(), StepSignatures.none(request.plan()));
    var allowance = new TokenAllowance(request.mostTokens());
    long[] next = {0};
    forEachRecord(
        scope.position(),
        record -> {
          long place = tokeniser.hasTokens(record.fields()) ? next[0]++ : -1;
          if (Arrays.binarySearch(request.places(), place) >= 0) {
            TokenSet tokens = tokeniser.tokenise(record.fields());
            answer
                .records()
                .add(
                    new DrawAnswer.HashedRecord(record.id(), allowance.take(scope.hashes(tokens))));
            if (Arrays.binarySearch(request.signedPlaces(), place) >= 0) {
              answer.signatures().sign(tokens, signer);
            }
          }
        });
    return answer;
  }

  MeasureAnswer measure(MeasureRequest request) {
    Scope scope = request.scan().scope();
    var tokeniser = new Tokeniser(scope.settings());
    var partners = new PartnerScan(request.scan());
    var candidates = new CandidateCounter(request.plan(), request.signatures());
    var sizes = new CodeSizes(request.plan());
    forEachRecord(
        scope.position(),
        record -> {
          TokenSet tokens = tokeniser.tokenise(record.fields());
          if (tokens.size() > 0) {
            partners.add(record.id(), tokens);
            candidates.add(tokens);
            sizes.add(tokens);
          }
        });
    return new MeasureAnswer(
        partners.finish(scope.position().records()),
        candidates.byStepAndProbe(),
        sizes.bitsPerSignatureByStep(),
        sizes.signatures());
  }

  SweepAnswer sweep(SweepRequest request) {
    ScanRequest scan = request.scan();
    var tokeniser = new Tokeniser(scan.scope().settings());
    var counter = new OverlapCounter(scan.probes());
    int[] sizes = scan.probes().records().stream().mapToInt(it -> it.length).toArray();
    Map<Integer, SweepAnswer.Found> found = new TreeMap<>();
    forEachRecord(
        scan.scope().position(),
        record -> {
          TokenSet tokens = tokeniser.tokenise(record.fields());
          if (tokens.size() == 0) {
            return;
          }
          counter.forEachSharing(
              1,
              scan.scope().hashes(tokens),
              (probe, overlap) -> {
                int band =
                    SweepRequest.bandOf(
                        request.thresholds(), overlap, sizes[probe] + tokens.size() - overlap);
                if (band != SweepRequest.NO_BAND
                    && Arrays.binarySearch(scan.ownProbes(), probe) < 0) {
                  found.merge(
                      band * sizes.length + probe,
                      new SweepAnswer.Found(probe, band, 1, record.id()),
                      SweepAnswer.Found::and);
                }
              });
        });
    return new SweepAnswer(List.copyOf(found.values()));
  }

  private void forEachRecord(Position position, Consumer<Version> action) {
    store.at(position).scanAfter(0, _ -> true, action);
  }
}
