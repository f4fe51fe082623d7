package nearjoin.simulation.scale;

import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import nearjoin.lab.workload.DayKind;
import nearjoin.lab.workload.Profile;
import nearjoin.lab.workload.SyntheticRecord;
import nearjoin.lab.workload.Workload;
import nearjoin.lab.workload.WorkloadSpec;
import nearjoin.records.tokens.ValidRecord;

/** What all of the benchmark's JVMs are told, from which each makes the same records. */
record Setup(Path folder, int offices, int days, long seed) {
  /** Two changes a day, so that nearly all of a night's cost is the fixed one. */
  private static final int RECORDS_AN_OFFICE = 160;

  static Setup parse(String[] args) {
    return new Setup(
        Path.of(args[0]),
        Integer.parseInt(args[1]),
        Integer.parseInt(args[2]),
        Long.parseLong(args[3]));
  }

  List<String> arguments() {
    return Stream.of(folder, offices, days, seed).map(String::valueOf).toList();
  }

  static ValidRecord valid(SyntheticRecord record) {
    return new ValidRecord(record.id(), record.fieldsJson());
  }

  Workload workload() {
    return new Workload(
        WorkloadSpec.of((long) RECORDS_AN_OFFICE * offices, offices, Profile.NATIONAL, seed)
            .withEqualOffices(true)
            .withDays(days, List.of(DayKind.ORDINARY)));
  }
}
