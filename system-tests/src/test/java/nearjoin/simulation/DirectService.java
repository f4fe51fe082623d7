package nearjoin.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import java.math.BigDecimal;
import java.time.Duration;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import nearjoin.cluster.coordinator.TrafficMeter.Reading;
import nearjoin.cluster.log.Member;
import nearjoin.cluster.log.RunReport;
import nearjoin.cluster.log.Schedule;
import nearjoin.cluster.log.Settings;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.history.Clients;
import nearjoin.history.Edit;
import nearjoin.history.History;
import nearjoin.history.InterimReading;
import nearjoin.history.OverlapClients;
import nearjoin.history.Pair;
import nearjoin.history.RunFacts;
import nearjoin.history.Service;
import nearjoin.records.store.Change;
import nearjoin.records.store.RecordStore;
import nearjoin.records.tokens.MatchSettings;
import nearjoin.records.tokens.RuleBook;
import nearjoin.records.tokens.Threshold;
import nearjoin.records.tokens.ValidRecord;
import nearjoin.results.query.Result;
import nearjoin.results.query.ResultRecords;
import nearjoin.server.node.Control;
import nearjoin.server.node.Node;
import nearjoin.server.node.voter.PinnedInterim;

/** Calls the nodes as their HTTP API does. */
final class DirectService implements Service {
  private static final Duration WATCH = Duration.ofMillis(500);

  private interface Order {
    void give(Control control) throws InterruptedException;
  }

  private final SimulatedCluster cluster;
  private final List<String> voters;
  private final List<RunReport> reports = new CopyOnWriteArrayList<>();
  private final AtomicInteger turn = new AtomicInteger();
  private volatile boolean saved;

  DirectService(SimulatedCluster cluster, List<String> voters) {
    this.cluster = cluster;
    this.voters = new CopyOnWriteArrayList<>(voters);
  }

  @Override
  public long write(String office, List<Edit> edits, Runnable inDoubt) throws InterruptedException {
    List<Change> changes = edits.stream().map(DirectService::change).toList();
    AtomicBoolean reachedTheStore = new AtomicBoolean();
    try {
      return cluster.ask(
          office,
          node -> {
            requireTakesWrites(node);
            reachedTheStore.set(true);
            node.store().write(changes);
            saved = true;
            node.awaitReported();
            return node.store().position().sequence();
          });
    } catch (NearjoinException e) {
      if (reachedTheStore.get()) {
        inDoubt.run();
      }
      throw e;
    }
  }

  @Override
  public Map<String, String> records(String office) throws InterruptedException {
    return cluster.ask(office, DirectService::records);
  }

  @Override
  public long startRun(String key, Duration deadline) throws InterruptedException {
    return askNextVoter(node -> node.control().startRun(key, deadline)).run();
  }

  @Override
  public Optional<RunFacts> outcome(long run) throws InterruptedException {
    RunReport report = askNextVoter(node -> node.control().watchRun(run, WATCH)).report();
    if (!report.finished()) {
      return Optional.empty();
    }
    reports.add(report);
    return Optional.of(facts(report));
  }

  /** A new office takes no write before it has checked in with the voters. */
  boolean hasSaved() {
    return saved;
  }

  /** Those of the finished runs. */
  List<RunReport> reports() {
    return List.copyOf(reports);
  }

  @Override
  public List<String> voters() {
    return List.copyOf(voters);
  }

  @Override
  public Optional<Reading> readLatest(String voter) throws InterruptedException {
    return find(voter, node -> node.openResult(OptionalLong.empty()))
        .map(pinned -> new Reading(pinned.report().run(), pairs(pinned.result())));
  }

  OverlapClients overlapClients(History history, Clients clients) {
    return new OverlapClients(
        this,
        voter -> find(voter, Node::openInterim).map(DirectService::reading),
        history,
        clients,
        Simulation.PACE.pause());
  }

  /** The first night is twelve hours off, and no run is forgotten before a client has seen it. */
  Schedule runNightly(String threshold) throws InterruptedException {
    MatchSettings match = new MatchSettings(Threshold.parse(threshold), "words", List.of());
    LocalTime time = LocalTime.now(ZoneOffset.UTC).plusHours(12).truncatedTo(ChronoUnit.MINUTES);
    Schedule nightly = new Schedule(time.toString(), "UTC");
    order(
        control ->
            control.changeSettings(
                old ->
                    new Settings(
                        match,
                        nightly,
                        30,
                        old.deadlineSeconds(),
                        old.protocol(),
                        old.witnesses(),
                        old.planFor(),
                        old.remoteCopy(),
                        old.chosenRevision())));
    return nightly;
  }

  @Override
  public void join(String office, String address, String api) throws InterruptedException {
    order(control -> control.putMember(new Member(office, address, api, false, true)));
  }

  void put(Member member) throws InterruptedException {
    order(control -> control.putMember(member));
  }

  void addVoters(String first, String second) throws InterruptedException {
    order(control -> control.addVoters(first, second));
    voters.addAll(List.of(first, second));
  }

  /** Before any node starts. */
  void setVoters(List<String> founders) {
    voters.clear();
    voters.addAll(founders);
  }

  @Override
  public void retire(String office) throws InterruptedException {
    order(control -> control.retire(office));
  }

  @Override
  public void replaceVoter(String leaving, String joining) throws InterruptedException {
    order(control -> control.replaceVoter(leaving, joining));
    voters.replaceAll(voter -> voter.equals(leaving) ? joining : voter);
  }

  @Override
  public void setThreshold(String decimal) throws InterruptedException {
    MatchSettings match = new MatchSettings(Threshold.parse(decimal), "words", List.of());
    // Few runs are kept, so that clean-ups happen within a scenario.
    long deadline = Settings.DEFAULT.deadlineSeconds();
    order(
        control ->
            control.changeSettings(
                old ->
                    new Settings(
                        match.withRules(old.match().rules()),
                        null,
                        2,
                        deadline,
                        old.protocol(),
                        old.witnesses(),
                        old.planFor(),
                        old.remoteCopy(),
                        old.chosenRevision())));
  }

  @Override
  public void setRules(JsonNode rules) throws InterruptedException {
    order(control -> control.changeSettings(old -> old.with(RuleBook.parse(rules))));
  }

  private void order(Order order) throws InterruptedException {
    askNextVoter(
        node -> {
          order.give(node.control());
          return node;
        });
  }

  <T> Optional<T> find(String voter, SimulatedNode.Request<T> request) throws InterruptedException {
    try {
      return Optional.of(cluster.ask(voter, request));
    } catch (NearjoinException e) {
      if (e.code() == ErrorCode.NOT_FOUND) {
        return Optional.empty();
      }
      throw e;
    }
  }

  <T> T askNextVoter(SimulatedNode.Request<T> request) throws InterruptedException {
    return cluster.ask(voters.get(turn.getAndIncrement() % voters.size()), request);
  }

  static void requireTakesWrites(Node node) throws InterruptedException {
    node.requireWritable();
    Optional<NearjoinException> refusal = node.lackOfWitnesses();
    if (refusal.isPresent()) {
      throw refusal.get();
    }
  }

  private static Change change(Edit edit) {
    return edit.deletes()
        ? Change.delete(edit.id())
        : Change.put(ValidRecord.parse(edit.json().getBytes(UTF_8)));
  }

  private static Map<String, String> records(Node node) throws InterruptedException {
    node.requireWritable();
    RecordStore store = node.store();
    Map<String, String> records = new HashMap<>();
    store
        .at(store.position())
        .scanAfter(
            0,
            _ -> true,
            version ->
                records.put(
                    version.id(),
                    new String(new ValidRecord(version.id(), version.fields()).toJson(), UTF_8)));
    return records;
  }

  private static RunFacts facts(RunReport report) {
    RunReport.Published published = report.published();
    if (published == null) {
      return RunFacts.failed(report.run(), report.failure());
    }
    BigDecimal threshold = new BigDecimal(report.settings().threshold().toString());
    return new RunFacts(
        report.run(), "", threshold, cutoffs(report), published.records(), published.pairs());
  }

  static Map<String, Long> cutoffs(RunReport report) {
    Map<String, Long> cutoffs = new HashMap<>();
    report.cutoffs().forEach((office, position) -> cutoffs.put(office, position.sequence()));
    return cutoffs;
  }

  private static InterimReading reading(PinnedInterim interim) {
    return new InterimReading(
        interim.facts().run(),
        interim.report().base(),
        cutoffs(interim.report()),
        Set.copyOf(interim.facts().lackingOffices()),
        Set.copyOf(interim.facts().lackingCells().values()),
        pairs(interim.result()));
  }

  static List<Pair> pairs(Result result) {
    ResultRecords table = result.records();
    List<Pair> pairs = new ArrayList<>();
    result.forEachPair(
        (a, b, overlap, union) ->
            pairs.add(
                Pair.of(table.office(a), table.id(a), table.office(b), table.id(b), overlap, union)
                    .under(table.rule(a))));
    return pairs;
  }
}
