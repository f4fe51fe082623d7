package nearjoin.join.signatures.coding;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.SortedMap;
import java.util.TreeMap;
import nearjoin.client.ingest.files.FileOptions;
import nearjoin.join.signatures.plan.Plan;
import nearjoin.join.signatures.plan.Registry;
import nearjoin.lab.oracle.Batch;
import nearjoin.lab.oracle.LoadedFolders;
import nearjoin.lab.workload.DayKind;
import nearjoin.lab.workload.Profile;
import nearjoin.lab.workload.WorkloadSpec;
import nearjoin.records.tokens.MatchSettings;

/**
 * Prints the bytes that signatures, crowds and verification cost. Its arguments are an empty
 * scratch folder, and then a folder of records or {@code PROFILE RECORDS OFFICES SEED
 * [NOTICE_WORDS]}. A generated workload is followed by a night, which has a notice if its words are
 * given.
 */
public final class SignatureBytes {
  private SignatureBytes() {}

  public static void main(String[] args) throws IOException, InterruptedException {
    List<Registry> days = args.length == 2 ? List.of(read(Path.of(args[1]))) : generate(args);
    Registry first = days.getFirst();
    Plan plan = first.learn(first.candidates(0).subList(0, 1));
    long fixedBytes = first.sampleBytes() + (long) plan.encode().length * first.offices().size();
    SignatureTrial trial = new SignatureTrial(plan, Path.of(args[0]));
    print("first", fixedBytes, trial.run(first));
    for (Registry night : days.subList(1, days.size())) {
      print("night", 0, trial.run(night));
    }
  }

  private static void print(String run, long fixedBytes, List<SignatureTrial.Step> steps) {
    double records = (double) steps.getFirst().signatures();
    long bytes = steps.stream().mapToLong(step -> step.bytes() + step.verifyBytes()).sum();
    System.out.printf(
        Locale.ROOT,
        "%s: %.2f bytes a record, of which sample and plan %.2f%n",
        run,
        (double) (fixedBytes + bytes) / records,
        (double) fixedBytes / records);
    for (SignatureTrial.Step step : steps) {
      System.out.printf(
          Locale.ROOT,
          "  %.3f sent, %.2f bytes, %.1f us; %d candidates, %d matches, %.1f bytes a candidate%n",
          (double) step.signatures() / records,
          (double) step.bytes() / records,
          (double) step.joinNanos() / 1e3 / records,
          step.candidates(),
          step.matches(),
          (double) step.verifyBytes() / (double) Math.max(1, step.candidates()));
    }
  }

  private static List<Registry> generate(String[] args) {
    Profile profile = Profile.valueOf(args[1].toUpperCase(Locale.ROOT).replace('-', '_'));
    WorkloadSpec spec =
        WorkloadSpec.of(
            Integer.parseInt(args[2]), Integer.parseInt(args[3]), profile, Long.parseLong(args[4]));
    spec =
        args.length > 5
            ? spec.withDays(List.of(DayKind.NOTICE)).withNoticeWords(Integer.parseInt(args[5]))
            : spec.withDays(List.of(DayKind.ORDINARY));
    return List.of(
        Registry.generate(MatchSettings.DEFAULT, spec, 0),
        Registry.generate(MatchSettings.DEFAULT, spec, 1));
  }

  private static Registry read(Path folder) throws IOException {
    SortedMap<String, List<byte[]>> offices = new TreeMap<>();
    for (Batch batch : LoadedFolders.batches(List.of(folder), FileOptions.DEFAULT)) {
      List<byte[]> records = offices.computeIfAbsent(batch.office(), _ -> new ArrayList<>());
      batch.reader().forEach(record -> records.add(record.fields()));
    }
    return new Registry(MatchSettings.DEFAULT, offices);
  }
}
