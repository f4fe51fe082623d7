package nearjoin.cluster.resultstore;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.lang.ref.Reference;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import nearjoin.cluster.entities.EntityPublisher;
import nearjoin.cluster.entities.EntityStore;
import nearjoin.cluster.log.Attempt;
import nearjoin.cluster.log.Entry;
import nearjoin.cluster.log.LogState;
import nearjoin.cluster.log.Member;
import nearjoin.cluster.log.Release;
import nearjoin.cluster.log.RunReport;
import nearjoin.cluster.log.RunTraffic;
import nearjoin.cluster.log.Settings;
import nearjoin.common.concurrent.Parallel;
import nearjoin.common.disk.Disk;
import nearjoin.common.retry.RetryPolicy;
import nearjoin.config.Timing;
import nearjoin.net.transport.MemoryNetwork;
import nearjoin.net.transport.Transport;
import nearjoin.records.store.Position;
import nearjoin.records.tokens.Rule;
import nearjoin.results.ResultDelta;
import nearjoin.results.query.PairFormat;
import nearjoin.results.query.PairWriter;
import nearjoin.results.query.Result;
import nearjoin.verdicts.DistinctVerdicts;
import nearjoin.verdicts.model.RunSubjects;
import nearjoin.verdicts.store.VerdictStore;

/** One voter's real stores on a {@link MemoryLog}. Nothing happens in the background. */
public final class LoneVoter {
  public static final String NAME = "voter";
  private static final Timing TIMING = Timing.of(Duration.ofMillis(20), Duration.ofMinutes(5));
  private static final Timing DEPLOYED = Timing.of(Duration.ofSeconds(10), Duration.ofSeconds(30));

  /** A failure ends the step, as a crash would. */
  private static final Waits NO_WAITS =
      new Waits() {
        @Override
        public <T> T retryUntilSuccess(String node, RetryPolicy.Request<T> request)
            throws InterruptedException {
          return request.make();
        }

        @Override
        public void arrived(String node) {}
      };

  public final MemoryLog log;
  public final StoreContext context;
  public final ResultStore results;
  public final VerdictStore verdicts;
  public final EntityStore entities;
  public final Publisher publisher;

  /** Of each member, in the runs that begin from now on. */
  public long dataBytes;

  private final MemoryNetwork network;

  public LoneVoter(MemoryLog log, Disk disk, Path folder) {
    this(new MemoryNetwork(1), NAME, log, disk, folder);
  }

  /** One of several voters, whose log is {@link #among} them. */
  public LoneVoter(Transport transport, MemoryLog log, Disk disk, Path folder) {
    this(new MemoryNetwork(1), new StoreContext(transport, log, DEPLOYED), log, disk, folder);
  }

  private LoneVoter(MemoryNetwork network, String name, MemoryLog log, Disk disk, Path folder) {
    this(network, new StoreContext(network.join(name), log, TIMING), log, disk, folder);
  }

  private LoneVoter(
      MemoryNetwork network, StoreContext context, MemoryLog log, Disk disk, Path folder) {
    this.network = network;
    this.log = log;
    this.context = context;
    results = new ResultStore(context, disk, folder.resolve("results"));
    verdicts = new VerdictStore(context, disk, folder.resolve("verdicts"));
    entities = new EntityStore(context, results, disk, folder.resolve("entities"));
    publisher = new Publisher(results, NO_WAITS);
  }

  /** Stores that exchange files with this voter, and follow the same log. */
  public LoneVoter peer(Path folder) {
    return new LoneVoter(network, "peer", log, Disk.REAL, folder);
  }

  /** The same, but their log stays as it is now. */
  public LoneVoter stalledPeer(Path folder) {
    return new LoneVoter(network, "stalled", log.copy(), Disk.REAL, folder);
  }

  /** A log of the voter and these offices that keeps two nights. */
  public static MemoryLog founded(Collection<String> offices) {
    List<Member> members =
        Stream.concat(Stream.of(NAME), offices.stream())
            .map(it -> new Member(it, "localhost:1", "http://localhost:1", it.equals(NAME), true))
            .toList();
    MemoryLog log = new MemoryLog(new LogState());
    log.append(
        new Entry.Found(members, null, new Settings(Settings.DEFAULT.match(), null, 2, 60), 0));
    return log;
  }

  /** The same, once every member has told of this release. Its results have digests. */
  public static MemoryLog upgraded(Collection<String> offices) {
    MemoryLog log = founded(offices);
    Stream.concat(Stream.of(NAME), offices.stream())
        .forEach(it -> log.append(new Entry.NoteRelease(it, Release.THIS)));
    return log;
  }

  /** A log of this release whose members all vote, and are dealt to so many sites. */
  public static MemoryLog among(List<String> voters, int sites) {
    MemoryLog log = upgraded(voters.stream().filter(it -> !it.equals(NAME)).toList());
    for (String voter : voters) {
      String site = "site-" + voters.indexOf(voter) % sites;
      log.append(new Entry.SetVoter(voter, true));
      log.append(
          new Entry.PutMember(
              new Member(voter, "localhost:1", "http://localhost:1", true, true, false, site)));
    }
    return log;
  }

  /** Takes a run from its request to the sweep after it. A run that was left open is resumed. */
  public Result publish(ResultDelta delta) throws InterruptedException {
    Attempt attempt = begin();
    RunReport run = log.read(state -> state.runs().report(attempt.run()));
    Result result = publisher.prepare(run, publisher.base(), Map.of(Rule.NONE, delta)).result();
    logPublication(attempt, result.digest());
    sweep();
    return result;
  }

  /** The same for each rule's delta, with entities. It prints how long either step takes. */
  public Result publishWithEntities(Map<String, ResultDelta> deltas) throws InterruptedException {
    Attempt attempt = begin();
    RunReport run = log.read(state -> state.runs().report(attempt.run()));
    Result result = timed("pairs", () -> publisher.prepare(run, publisher.base(), deltas).result());

    EntityPublisher.Prepared table;
    try {
      table =
          timed(
              "entities",
              () ->
                  new EntityPublisher(entities, DistinctVerdicts.of(verdicts, results))
                      .prepare(run, result, NO_WAITS));
    } finally {
      // A leader holds the deltas until it has published.
      Reference.reachabilityFence(deltas);
    }
    log.append(
        new Entry.Publish(
            attempt,
            factsOf(result.digest()),
            new byte[0],
            List.of(),
            1,
            false,
            attempt.run(),
            Objects.requireNonNull(table.publication(), table.whyNone())));

    sweep();
    entities.sweep();
    return result;
  }

  private static <T> T timed(String what, Parallel.Single<T> step) throws InterruptedException {
    Supplier<Duration> cpu = () -> ProcessHandle.current().info().totalCpuDuration().orElseThrow();
    Duration before = cpu.get();
    long start = System.nanoTime();
    T outcome = step.run();
    System.out.printf(
        "%s %.2f s (%.1f of CPU); ",
        what, (System.nanoTime() - start) / 1e9, cpu.get().minus(before).toMillis() / 1e3);
    return outcome;
  }

  /** The offices say of every record that they no longer know its tokens. */
  public void answerForOffices(Collection<String> offices) {
    for (String office : offices) {
      Transport transport = network.join(office);
      FieldDigests.CALL.serve(transport, (_, asked) -> new byte[1 + asked.ids().size()]);
      TokenDigests.CALL.serve(
          transport,
          (_, asked) -> new byte[asked.ids().size() * asked.cutoffs().size() * Long.BYTES]);
    }
  }

  public Attempt begin() {
    if (log.read(state -> state.runs().unfinished().isEmpty())) {
      log.append(new Entry.RequestRun(UUID.randomUUID().toString(), 0, Long.MAX_VALUE));
    }
    Attempt attempt =
        new Attempt(log.read(state -> state.runs().unfinished().getFirst().run()), NAME, 1);
    log.append(new Entry.Begin(attempt, false));
    Map<String, Position> cutoffs = new TreeMap<>();
    log.read(LogState::roster)
        .members()
        .keySet()
        .forEach(office -> cutoffs.put(office, new Position(0, 0, 0, 0, dataBytes)));
    log.append(new Entry.LogCutoffs(attempt, cutoffs));
    return attempt;
  }

  public void logPublication(Attempt attempt, String digest) {
    logPublication(attempt, digest, false);
  }

  public void logPublication(Attempt attempt, String digest, boolean rerun) {
    log.append(new Entry.Publish(attempt, factsOf(digest), new byte[0], List.of(), 1, rerun, 0));
  }

  private static RunReport.Published factsOf(String digest) {
    RunTraffic traffic = new RunTraffic(0, Map.of(), Map.of(), 0, 0, List.of(), 0);
    return new RunReport.Published(0, 0, 0, 0, 0, 0, digest, traffic, Map.of(), List.of());
  }

  public void sweep() throws InterruptedException {
    results.sweep();
  }

  public RunSubjects latest() throws InterruptedException {
    Publisher.Base base = publisher.base().orElseThrow();
    return new RunSubjects(base.report(), base.result());
  }

  /** The pairs of every kept run, oldest first. Throws if one cannot be read. */
  public List<Set<String>> keptPairs() throws InterruptedException, IOException {
    List<Set<String>> runs = new ArrayList<>();
    for (RunReport run : log.read(state -> state.runs().kept())) {
      Result result = results.result(run.facts().digest()).orElseThrow();
      ByteArrayOutputStream csv = new ByteArrayOutputStream();
      PairWriter.write(result, result::forEachPair, PairFormat.CSV, csv);
      runs.add(csv.toString(UTF_8).lines().skip(1).collect(Collectors.toSet()));
    }
    return runs;
  }
}
