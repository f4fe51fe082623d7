package nearjoin.join.postings;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import nearjoin.common.disk.Folders;
import nearjoin.join.postings.messages.Tuning;
import nearjoin.lab.workload.DayKind;
import nearjoin.lab.workload.Profile;
import nearjoin.lab.workload.Workload;
import nearjoin.lab.workload.WorkloadSpec;
import nearjoin.records.store.Change;
import nearjoin.records.store.RecordStore;
import nearjoin.records.tokens.MatchSettings;
import nearjoin.records.tokens.Threshold;
import nearjoin.records.tokens.ValidRecord;

/**
 * Prints the join's own payload by phase, with no transport, in seconds instead of minutes: the
 * tool for trying a change to the protocol. Arguments: profile, records, offices, nights.
 * Properties: threshold, tokeniser.
 */
final class ByteStudy {
  private ByteStudy() {}

  static void main(String[] args) throws Exception {
    int nights = Integer.parseInt(args[3]);
    Workload workload =
        new Workload(
            WorkloadSpec.of(
                    Integer.parseInt(args[1]),
                    Integer.parseInt(args[2]),
                    Profile.valueOf(args[0]),
                    1)
                .withDays(nights, List.of(DayKind.ORDINARY)));
    MatchSettings settings =
        new MatchSettings(
            Threshold.parse(System.getProperty("threshold", "0.8")),
            System.getProperty("tokeniser", "words"),
            List.of());
    Path folder = Files.createTempDirectory("byte-study");
    try (JoinRig rig = new JoinRig(folder, Tuning.DEFAULT, workload.offices())) {
      for (int day = 0; day <= nights; day++) {
        long writes = write(rig, workload, day);
        Map<String, Long> before = byPhase(rig);
        long start = System.nanoTime();
        long pairs = rig.run(settings).summary().pairs();
        double seconds = (System.nanoTime() - start) / 1e9;
        Map<String, Long> moved = byPhase(rig);
        moved.replaceAll((phase, bytes) -> bytes - before.getOrDefault(phase, 0L));
        moved.put("results", 2L * rig.updateBytes);
        long total = moved.values().stream().mapToLong(Long::longValue).sum();
        long data = rig.stores.values().stream().mapToLong(s -> s.position().dataBytes()).sum();
        System.out.printf("%.3f%% %.2f B a write:", 100.0 * total / data, (double) total / writes);
        moved.forEach(
            (phase, bytes) -> System.out.printf(" %s %.2f", phase, (double) bytes / writes));
        System.out.printf(
            "; %d pairs of %s, %.1f s%n", pairs, rig.notes.get("pairs_verified"), seconds);
      }
    } finally {
      Folders.delete(folder);
    }
  }

  static long write(JoinRig rig, Workload workload, int day) {
    return IntStream.range(0, workload.offices().size())
        .parallel()
        .mapToLong(
            office -> {
              RecordStore store = rig.stores.get(workload.offices().get(office));
              return Stream.concat(
                      workload
                          .writes(office, day)
                          .map(r -> Change.put(new ValidRecord(r.id(), r.fieldsJson()))),
                      workload.deletes(office, day).map(Change::delete))
                  .gather(Gatherers.windowFixed(2000))
                  .mapToLong(batch -> store.write(batch).size())
                  .sum();
            })
        .sum();
  }

  private static Map<String, Long> byPhase(JoinRig rig) {
    Map<String, Long> sent = new TreeMap<>();
    for (String office : rig.stores.keySet()) {
      rig.network.traffic(office).byPhase().forEach((p, b) -> sent.merge(p, b.sent(), Long::sum));
    }
    return sent;
  }
}
