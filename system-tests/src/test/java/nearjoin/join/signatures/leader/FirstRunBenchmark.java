package nearjoin.join.signatures.leader;

import static nearjoin.cluster.log.Call.Nothing.NOTHING;

import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.LongFunction;
import java.util.stream.IntStream;
import nearjoin.cluster.resultstore.LoneVoter;
import nearjoin.common.codec.Hashes;
import nearjoin.common.concurrent.Parallel;
import nearjoin.common.disk.Disk;
import nearjoin.join.OpenRuns;
import nearjoin.join.shared.VersionId;
import nearjoin.join.signatures.messages.FindingsPage;
import nearjoin.join.signatures.messages.IdAnswers;
import nearjoin.join.signatures.messages.LoggedCutoff;
import nearjoin.join.signatures.plan.OwnerCapacity;
import nearjoin.join.signatures.plan.Registry;
import nearjoin.records.store.Position;
import nearjoin.records.tokens.MatchSettings;
import nearjoin.records.tokens.Rule;
import nearjoin.results.NumberColumn;
import nearjoin.results.RecordRef;
import nearjoin.results.ResultDelta;
import nearjoin.results.ResultHeap;
import nearjoin.results.format.Scratch;
import nearjoin.results.query.Result;
import nearjoin.verdicts.store.FormerFindings;
import nearjoin.verdicts.store.VerdictFilesTest;
import nearjoin.verdicts.store.VerdictReader;
import org.jspecify.annotations.Nullable;

/**
 * Shows what heap and time a leader needs to publish a run from nothing, from the owners' findings
 * on. Every pair has two records of its own, with UUIDs for ids, which costs the most. It then
 * gives verdicts, and runs from nothing again without a tenth of the pairs. The arguments are an
 * empty folder, the numbers of pairs and of verdicts, and a seed. With {@code -Dentities=true}, the
 * first run has entities.
 */
final class FirstRunBenchmark {
  static final List<String> OFFICES =
      IntStream.range(0, 600).mapToObj("office-%04d"::formatted).toList();
  private static final int PAIRS_IN_A_PAGE = 50_000;
  private static final int IDS_IN_AN_ANSWER = 25_000;
  private static final Baseline NOTHING =
      new Baseline(0, Result.EMPTY, new PublishedState(0, Map.of(), List.of()), Map.of(), "");

  /** Those of the last delta. A leader, too, holds them until it has published that. */
  private static @Nullable Accounts held;

  private FirstRunBenchmark() {}

  public static void main(String[] arguments) throws Exception {
    LoneVoter voter = new LoneVoter(LoneVoter.upgraded(OFFICES), Disk.REAL, Path.of(arguments[0]));
    int pairs = Integer.parseInt(arguments[1]);
    int verdicts = Integer.parseInt(arguments[2]);
    long seed = Long.parseLong(arguments[3]);
    time(
        "published the first run",
        () -> {
          ResultDelta all = delta(Path.of(arguments[0]), OFFICES, pairs, seed);
          var _ =
              Boolean.getBoolean("entities")
                  ? voter.publishWithEntities(Map.of(Rule.NONE, all))
                  : voter.publish(all);
        });
    if (verdicts > 0) {
      time("gave the verdicts", () -> VerdictFilesTest.judgeEvenly(voter, verdicts));
      time(
          "published the second",
          () -> voter.publish(delta(Path.of(arguments[0]), OFFICES, pairs - pairs / 10, seed)));
      voter.answerForOffices(OFFICES);

      time("carried them", () -> VerdictFilesTest.carry(voter));
      LoneVoter restarted = new LoneVoter(voter.log, Disk.REAL, Path.of(arguments[0]));
      VerdictReader reader = VerdictFilesTest.reader(restarted);
      time("after a start, indexed the verdicts", reader::index);
      time("and the fixes", reader::formerFindings);
      FormerFindings fixed = reader.formerFindings().index();
      time(
          "read each fix",
          () ->
              OFFICES.forEach(
                  office ->
                      IntStream.range(0, fixed.count(office, FormerFindings.Kind.PENDING))
                          .mapToObj(fixed.list(reader, office, FormerFindings.Kind.PENDING))
                          .forEach(_ -> {})));
      System.out.printf(
          "%,d records have lost their confirmed pairs%n",
          OFFICES.stream()
              .mapToInt(office -> fixed.count(office, FormerFindings.Kind.PENDING))
              .sum());
    }
  }

  static ResultDelta delta(Path folder, List<String> offices, int pairs, long seed)
      throws InterruptedException {
    return delta(folder, offices, pairs, seed, FirstRunBenchmark::uuid);
  }

  static String uuid(long hash) {
    return new UUID(hash, Hashes.mix(hash)).toString();
  }

  /** The leader's own steps, with made-up answers from the owners and offices. */
  static ResultDelta delta(
      Path folder, List<String> offices, int pairs, long seed, LongFunction<String> idOf)
      throws InterruptedException {
    if (held != null) {
      held.scratch().release();
      held = null;
    }
    Registry one = new Registry(MatchSettings.DEFAULT, new TreeMap<>(Map.of("a", List.of())));
    List<OwnerCapacity> owners = one.candidates(10_000_000);
    Accounts accounts =
        new Accounts(
            new Layout(one.learn(owners), owners, 0, 0),
            new OpenRuns.Window(
                1,
                0,
                MatchSettings.DEFAULT,
                offices,
                new OpenRuns.Pool(offices, Set.of(), List.of(), Map.of(), Set.of(), false),
                Duration.ZERO,
                List.of(),
                4,
                0),
            0,
            () -> new Scratch(Disk.REAL, folder, ResultHeap.OF_THIS_NODE.spareBytes()));
    Random random = new Random(seed);
    long[] positions = new long[offices.size()];
    for (int left = pairs; left > 0; left -= PAIRS_IN_A_PAGE) {
      accounts
          .cells
          .getFirst()
          .pages
          .add(
              FoundPage.of(
                  findings(Math.min(left, PAIRS_IN_A_PAGE), random, positions),
                  accounts.scratch()));
    }
    lap("findings");
    MissingRecords needs = new MissingRecords(accounts, NOTHING, 1, _ -> false);
    lap("missing");
    IntStream.range(0, offices.size())
        .parallel()
        .forEach(
            at ->
                giveIds(
                    accounts.offices.get(at),
                    needs.byOffice.get(at).ids(),
                    accounts.scratch(),
                    idOf));
    lap("ids");
    LoggedCutoff all = new LoggedCutoff(1, new Position(0, Long.MAX_VALUE, 0, 0, 0));
    ResultDelta delta =
        new DeltaBuilder(
                accounts,
                NOTHING,
                BaseNames.inCompleteRun(accounts, NOTHING),
                Collections.nCopies(offices.size(), List.of(all)))
            .build();
    lap("delta");
    held = accounts;
    return new ResultDelta(true, Set.of(), Map.of(), delta.pairs(), List.of());
  }

  private static FindingsPage findings(int size, Random random, long[] positions) {
    FindingsPage.Pairs pairs =
        new FindingsPage.Pairs(new long[size], new long[size], new int[size], new int[size]);
    for (int at = 0; at < size; at++) {
      int home = (int) (positions.length * Math.pow(random.nextDouble(), 2));
      int other = (home + 1 + random.nextInt(positions.length - 1)) % positions.length;
      pairs.first()[at] = VersionId.of(home, positions[home] += 1 + random.nextInt(40));
      pairs.second()[at] = VersionId.of(other, positions[other] += 1 + random.nextInt(40));
      pairs.union()[at] = 60 + random.nextInt(30);
      pairs.overlap()[at] = pairs.union()[at] - random.nextInt(12);
    }
    return new FindingsPage(pairs, List.of());
  }

  private static void giveIds(
      OfficeAccount account, NumberColumn names, Scratch scratch, LongFunction<String> idOf) {
    for (int from = 0; from < names.size(); from += IDS_IN_AN_ANSWER) {
      long[] some = names.range(from, Math.min(names.size(), from + IDS_IN_AN_ANSWER)).toArray();
      List<RecordRef> answers = new ArrayList<>();
      for (long name : some) {
        long hash = Hashes.mix(Hashes.mix(name) + account.office.hashCode());
        answers.add(new RecordRef("", name, idOf.apply(hash), "deed", (int) hash));
      }
      account.named.addIds(scratch.move(IdAnswers.of(answers, true).records(account.office, some)));
    }
  }

  static void time(String done, Parallel.Job step) throws InterruptedException {
    long start = System.nanoTime();
    Duration cpu = cpu();
    step.run();
    System.out.printf(
        "%s in %.1f s, with %d s of CPU%n",
        done, (System.nanoTime() - start) / 1e9, cpu().minus(cpu).toSeconds());
  }

  private static void lap(String done) {
    System.out.printf(
        "%s after %.1f s, and %d s of CPU%n",
        done, ManagementFactory.getRuntimeMXBean().getUptime() / 1e3, cpu().toSeconds());
  }

  private static Duration cpu() {
    return ProcessHandle.current().info().totalCpuDuration().orElseThrow();
  }
}
