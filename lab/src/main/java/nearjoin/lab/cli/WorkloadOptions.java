package nearjoin.lab.cli;

import java.util.List;
import nearjoin.lab.workload.DayKind;
import nearjoin.lab.workload.Profile;
import nearjoin.lab.workload.Workload;
import nearjoin.lab.workload.WorkloadSpec;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that name a synthetic workload. */
final class WorkloadOptions {
  @Option(names = "--records", required = true, paramLabel = "N", description = "Records on day 0.")
  long records;

  @Option(names = "--offices", required = true, paramLabel = "N", description = "Offices.")
  int offices;

  @Option(names = "--equal-offices", description = "Of one size. Default: sizes differ 32-fold.")
  boolean equalOffices;

  @Option(
      names = "--profile",
      paramLabel = "NAME",
      description = "One of ${COMPLETION-CANDIDATES}. Default: regional.")
  Profile profile = Profile.REGIONAL;

  @Option(names = "--seed", paramLabel = "N", description = "Default: 1.")
  long seed = 1;

  @Option(
      names = {"--days", "--nights"},
      paramLabel = "N",
      description = "Days of changes after day 0. Default: as many as --day-kinds lists.")
  @Nullable Integer days;

  @Option(
      names = "--day-kinds",
      split = ",",
      paramLabel = "KIND",
      description =
          "The kinds of day 1, 2, ..., repeated as needed: ${COMPLETION-CANDIDATES}."
              + " Default: ordinary.")
  List<DayKind> dayKinds = List.of();

  @Option(
      names = "--storm-size",
      paramLabel = "N",
      description =
          "Members of each of the storm's two clusters, which any profile may have."
              + " Default: none, but for storm 50000 or records / 20.")
  @Nullable Integer stormSize;

  @Option(
      names = "--notice-words",
      paramLabel = "N",
      description = "The length of a notice day's notice. Default: 30.")
  int noticeWords = WorkloadSpec.USUAL_NOTICE_WORDS;

  Workload workload() {
    WorkloadSpec spec =
        WorkloadSpec.of(records, offices, profile, seed)
            .withEqualOffices(equalOffices)
            .withNoticeWords(noticeWords)
            .withDays(
                days == null ? dayKinds.size() : days,
                dayKinds.isEmpty() ? List.of(DayKind.ORDINARY) : dayKinds);
    return new Workload(stormSize == null ? spec : spec.withStormSize(stormSize));
  }
}
