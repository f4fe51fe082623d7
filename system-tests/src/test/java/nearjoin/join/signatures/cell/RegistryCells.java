package nearjoin.join.signatures.cell;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import nearjoin.join.signatures.cell.storage.Segments;
import nearjoin.join.signatures.plan.OwnerCapacity;
import nearjoin.join.signatures.plan.Plan;
import nearjoin.join.signatures.plan.PlanLearner;
import nearjoin.join.signatures.plan.Registry;
import nearjoin.join.signatures.plan.Signer;
import nearjoin.join.signatures.plan.Sites;
import nearjoin.join.signatures.signature.SignatureId;
import nearjoin.join.signatures.signature.SignatureList;
import nearjoin.lab.workload.DayKind;
import nearjoin.lab.workload.Profile;
import nearjoin.lab.workload.Workload;
import nearjoin.lab.workload.WorkloadSpec;
import nearjoin.records.tokens.MatchSettings;
import nearjoin.records.tokens.TokenSet;
import nearjoin.records.tokens.Tokeniser;

/**
 * Writes the cells that eight hubs get of a registry of 600 offices, for {@link
 * OwnerJoinBenchmark}. Each has a whole night's new signatures, and a sample of the old ones. A
 * night's time grows in step with the old ones, so this shows what it takes at the full size.
 *
 * <pre>FOLDER PROFILE RECORDS SEED ONE_IN</pre>
 */
public final class RegistryCells {
  private static final int OFFICES = 600;
  private static final int HUBS = 8;
  private static final int BATCH = 1 << 13;
  private static final int RECORD_BYTES = 620;

  private RegistryCells() {}

  public static void main(String[] args) throws IOException, InterruptedException {
    Profile profile = Profile.valueOf(args[1].toUpperCase(Locale.ROOT));
    Workload workload =
        new Workload(
            WorkloadSpec.of(Long.parseLong(args[2]), OFFICES, profile, Long.parseLong(args[3]))
                .withDays(List.of(DayKind.ORDINARY)));
    Plan plan = learn(workload);
    System.out.printf("%d ranks are local%n", plan.order().localRanks());
    List<Segments> cells = new ArrayList<>();
    for (int cell = 0; cell < plan.cells(); cell++) {
      cells.add(Tables.segments(Files.createDirectories(Path.of(args[0], "" + cell)), new byte[0]));
    }
    for (int day = 0; day <= 1; day++) {
      for (int office = 0; office < OFFICES; office++) {
        add(cells, workload, plan, office, day, day == 0 ? Integer.parseInt(args[4]) : 1);
      }
      for (int cell = 0; cell < plan.cells(); cell++) {
        Segments rows = cells.get(cell);
        Files.write(Path.of(args[0], "" + cell, day == 0 ? "first" : "night"), rows.checkpoint());
        rows.markJoined();
        System.out.printf("Cell %d has %,d after day %d%n", cell, rows.liveCount(), day);
      }
    }
  }

  private static Plan learn(Workload workload) throws InterruptedException {
    SortedMap<String, List<byte[]>> offices = new TreeMap<>();
    for (int office = 0; office < OFFICES; office++) {
      offices.put(workload.offices().get(office), new RepeatedRecords(workload, office, 1));
    }
    List<OwnerCapacity> hubs = new ArrayList<>();
    Map<String, String> sites = new HashMap<>();
    for (int hub = 0; hub < HUBS; hub++) {
      hubs.add(new OwnerCapacity("hub-" + hub, 95_000_000, 8, 22_000L << 20, 60L << 30));
      sites.put("hub-" + hub, "site-" + hub % 2);
    }
    Registry registry = new Registry(MatchSettings.DEFAULT, offices);
    return PlanLearner.learn(
        MatchSettings.DEFAULT,
        registry.positions(),
        hubs,
        Duration.ofHours(6),
        registry,
        new Sites(sites, RECORD_BYTES),
        1,
        0);
  }

  private static void add(
      List<Segments> cells, Workload workload, Plan plan, int office, int day, int oneIn) {
    int[] indexes = workload.writtenIndexes(office, day).filter(it -> it % oneIn == 0).toArray();
    long[] next = new long[cells.size()];
    Arrays.fill(next, SignatureId.of(office, (long) day << 32));
    IntStream.range(0, Math.ceilDiv(indexes.length, BATCH))
        .parallel()
        .mapToObj(
            batch -> {
              Tokeniser tokeniser = new Tokeniser(plan.settings());
              Signer signer = plan.signer();
              List<SignatureList> lists = cells.stream().map(_ -> new SignatureList()).toList();
              for (int i = batch * BATCH; i < Math.min(indexes.length, (batch + 1) * BATCH); i++) {
                TokenSet tokens =
                    tokeniser.tokenise(workload.record(office, indexes[i], day).fieldsJson());
                for (long bits = signer.cellsOf(tokens); bits != 0; bits &= bits - 1) {
                  signer.sign(tokens, 0, lists.get(Long.numberOfTrailingZeros(bits)));
                }
              }
              return lists;
            })
        .forEachOrdered(
            lists -> {
              for (int cell = 0; cell < cells.size(); cell++) {
                SignatureList list = lists.get(cell);
                cells
                    .get(cell)
                    .add(LongStream.range(next[cell], next[cell] += list.count()).toArray(), list);
              }
            });
  }
}
