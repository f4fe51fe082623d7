package nearjoin.lab.bench;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import nearjoin.join.CheckResult;
import nearjoin.lab.oracle.Batch;
import nearjoin.lab.oracle.PartnerOracle;
import nearjoin.lab.oracle.PartnerOracle.Partner;
import nearjoin.lab.workload.SyntheticRecord;
import nearjoin.lab.workload.Workload;
import nearjoin.records.tokens.MatchSettings;
import nearjoin.records.tokens.ValidRecord;

/** Keeps the answers to checks, and then puts them to the oracle. Run N must be of day N - 1. */
final class CheckedAnswers {
  /**
   * @param day the last that was loaded
   */
  private record Asked(CheckTraffic.Timed check, int day) {}

  private final Workload workload;
  private final int firstDay;
  private final List<Asked> asked = new ArrayList<>();

  CheckedAnswers(Workload workload, int firstDay) {
    this.workload = workload;
    this.firstDay = firstDay;
  }

  void add(List<CheckTraffic.Timed> checks, int day) {
    checks.forEach(it -> asked.add(new Asked(it, day)));
  }

  String compareWithOracle(MatchSettings settings) {
    List<byte[]> drafts =
        asked.stream().map(it -> it.check().unsaved().record().fieldsJson()).toList();
    List<List<Set<Partner>>> byDay = new ArrayList<>();
    byDay.add(PartnerOracle.partnersOf(drafts, Batch.of(workload, firstDay), settings));
    for (int day = firstDay + 1; day < workload.lastDay(); day++) {
      List<Set<Partner>> next = PartnerOracle.partnersOf(drafts, writesOf(day), settings);
      Map<String, Set<String>> changed = changedIds(day);
      for (int at = 0; at < drafts.size(); at++) {
        byDay.getLast().get(at).stream()
            .filter(it -> !Objects.requireNonNull(changed.get(it.office())).contains(it.id()))
            .forEach(next.get(at)::add);
      }
      byDay.add(next);
    }
    int withPartners = 0;
    int wrong = 0;
    for (int at = 0; at < asked.size(); at++) {
      CheckTraffic.Timed check = asked.get(at).check();
      String asker = check.unsaved().office();
      Set<Partner> right = new HashSet<>(byDay.get(check.run() - 1 - firstDay).get(at));
      right.removeIf(it -> it.office().equals(asker));
      byDay.get(asked.get(at).day() - firstDay).get(at).stream()
          .filter(it -> it.office().equals(asker))
          .forEach(right::add);
      withPartners += right.isEmpty() ? 0 : 1;
      wrong += agrees(check.answer(), right) ? 0 : 1;
    }
    return "Of %d answers, %d had partners, and %d differ from the oracle's."
        .formatted(asked.size(), withPartners, wrong);
  }

  private List<Batch> writesOf(int day) {
    return IntStream.range(0, workload.offices().size())
        .mapToObj(
            office ->
                new Batch(
                    workload.offices().get(office),
                    sink ->
                        workload
                            .writes(office, day)
                            .forEach(it -> sink.accept(new ValidRecord(it.id(), it.fieldsJson())))))
        .toList();
  }

  private Map<String, Set<String>> changedIds(int day) {
    Map<String, Set<String>> ids = new HashMap<>();
    for (String name : workload.offices()) {
      int office = workload.numberOf(name);
      ids.put(
          name,
          Stream.concat(
                  workload.writes(office, day).map(SyntheticRecord::id),
                  workload.deletes(office, day))
              .collect(Collectors.toSet()));
    }
    return ids;
  }

  private static boolean agrees(JsonNode answer, Set<Partner> right) {
    List<Partner> found =
        answer
            .path("partners")
            .valueStream()
            .map(
                it ->
                    new Partner(
                        it.path("office").asText(),
                        it.path("id").asText(),
                        it.path("overlap").asInt(),
                        it.path("union").asInt()))
            .toList();
    return right.containsAll(found)
        && Set.copyOf(found).size() == Math.min(right.size(), CheckResult.MOST_PARTNERS)
        && answer.path("whole").asBoolean() == (found.size() == right.size());
  }
}
