package nearjoin.join.signatures.lookup;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.LongPredicate;
import java.util.stream.Collectors;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.concurrent.Parallel;
import nearjoin.common.concurrent.Replies;
import nearjoin.join.CheckResult;
import nearjoin.join.signatures.lookup.index.Found;
import nearjoin.join.signatures.signature.SignatureId;
import nearjoin.records.tokens.ValidRecord;

/** A holder's work on one probe: from the candidates to their offices' scores. */
final class Verification {
  /** For fewer, longer signatures would cost more bytes than they can save. */
  private static final int CROWD = 4;

  /** Offices score so many candidates before the holder sees whether it has enough partners. */
  static final int PER_ROUND = 2 * CheckResult.MOST_PARTNERS;

  /** A check must not keep the offices reading records for long. */
  private static final int MOST_SCORED = 25 * PER_ROUND;

  /** As it was found, and in the copies that narrowing makes. */
  private static final long CANDIDATE_BYTES = 4L * Long.BYTES;

  /** As it arrived, as an object, and in the answer. */
  private static final long PARTNER_BYTES = 4L * ValidRecord.MAX_ID_BYTES;

  private final BriefCalls calls;
  private final String asker;
  private final Probe probe;
  private final Frontier frontier;
  private final Map<String, List<Scored>> partners = new TreeMap<>();
  private final Map<String, String> failures = new TreeMap<>();

  Verification(BriefCalls calls, String asker, Probe probe, Frontier frontier) {
    this.calls = calls;
    this.asker = asker;
    this.probe = probe;
    this.frontier = frontier;
  }

  static long heapFor(int candidates) {
    return CANDIDATE_BYTES * candidates
        + PARTNER_BYTES * Math.min(candidates, CheckResult.MOST_PARTNERS + PER_ROUND);
  }

  CellAnswer answerFrom(CellIndex index, CellIndex.Candidates candidates, long newestLoggedRun)
      throws InterruptedException {
    LongPredicate isOwn = id -> candidates.rows().officeOf(id).equals(asker);
    Found found = candidates.found();
    boolean cut = found.cut();
    if (!Arrays.stream(found.ids()).allMatch(isOwn)) {
      OpenDrafts.Details details =
          OpenDrafts.fetch(calls, asker, probe.ticket(), found.ids().length > CROWD);
      found = index.narrow(candidates, details.longer());
      cut |= !scoreAll(found.only(isOwn.negate()).ids(), candidates, details.draft());
    }
    long[] own = found.only(isOwn).ids();
    return new CellAnswer(
        Math.max(candidates.newestRun(), newestLoggedRun),
        Optional.of(candidates.chains().keySet())
            .filter(it -> Probe.digestOf(it) != probe.offices()),
        own.length == 0 ? 0 : Objects.requireNonNull(candidates.chains().get(asker)),
        Arrays.stream(own).limit(MOST_SCORED).map(SignatureId::place).toArray(),
        partners,
        failures,
        cut || own.length > MOST_SCORED);
  }

  /** Returns false if it has stopped early. */
  private boolean scoreAll(long[] ids, CellIndex.Candidates candidates, Draft draft)
      throws InterruptedException {
    for (int from = 0; from < ids.length; from += PER_ROUND) {
      if (from >= MOST_SCORED
          || partners.values().stream().mapToInt(List::size).sum() > CheckResult.MOST_PARTNERS) {
        return false;
      }
      Map<String, List<Long>> byOffice =
          Arrays.stream(ids, from, Math.min(ids.length, from + PER_ROUND))
              .boxed()
              .collect(Collectors.groupingBy(candidates.rows()::officeOf));
      byOffice.keySet().removeAll(failures.keySet());
      Replies<List<Scored>> replies =
          Parallel.askEach(
              byOffice.keySet(),
              office ->
                  score(
                      office,
                      Objects.requireNonNull(candidates.chains().get(office)),
                      Objects.requireNonNull(byOffice.get(office)),
                      draft));
      replies
          .answers()
          .forEach(
              (office, some) ->
                  partners.computeIfAbsent(office, _ -> new ArrayList<>()).addAll(some));
      partners.values().removeIf(List::isEmpty);
      replies
          .failures()
          .forEach((office, e) -> failures.put(office, String.valueOf(e.getMessage())));
    }
    return true;
  }

  private List<Scored> score(String office, long chain, List<Long> ids, Draft draft)
      throws InterruptedException {
    long[] places = ids.stream().mapToLong(SignatureId::place).toArray();
    byte[] request =
        new ScoreRequest(probe.cell(), frontier.runOf(office), chain, places, draft).encode();
    ByteReader in = new ByteReader(calls.call(office, LookupRoutes.VERIFY, request));
    return in.list(() -> Scored.read(in));
  }
}
