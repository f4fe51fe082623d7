package nearjoin.join.postings;

import java.io.IOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.concurrent.Parallel;
import nearjoin.common.error.NearjoinException;
import nearjoin.common.retry.Outlook;
import nearjoin.join.Join;
import nearjoin.join.RunControl;
import nearjoin.join.postings.messages.Envelope;
import nearjoin.join.postings.messages.JoinContext;
import nearjoin.join.postings.messages.JoinRoutes;
import nearjoin.join.postings.messages.OfficeChecksums;
import nearjoin.join.postings.messages.OfficePlan;
import nearjoin.join.postings.messages.RetryingOfficeClient;
import nearjoin.join.postings.order.TokenOrder;
import nearjoin.join.postings.owner.ShardTask;
import nearjoin.join.postings.verify.RecordQueryClient;
import nearjoin.join.postings.verify.VerificationResult;
import nearjoin.results.ResultDelta;
import nearjoin.results.ResultHeap;

/** One pass of a run, on the leader. */
final class JoinPass implements AutoCloseable {
  private final JoinContext node;
  private final RunInput input;
  private final RunControl control;
  private final PassPlan plan;
  private final RetryingOfficeClient offices;
  private final ProgressReporter progress;
  private final Dispatcher dispatcher;
  private volatile boolean statementsAsked;

  JoinPass(JoinContext node, RunInput input, RunControl control, PassPlan plan) {
    this.node = node;
    this.input = input;
    this.control = control;
    this.plan = plan;
    this.offices = new RetryingOfficeClient(node.transport(), node.tuning());
    this.progress = new ProgressReporter(control, offices, node.tuning());
    this.dispatcher = new Dispatcher(node, control, plan.generation(), input.owners(), progress);
  }

  /** Empty if an owner lost its candidates. The same pass then does only that shard again. */
  Optional<Join.Outcome> run() throws IOException, InterruptedException {
    progress.enter("order");
    TokenOrder order = agreeOnOrder();

    progress.enter("filters");
    try {
      return search(order);
    } catch (NearjoinException e) {
      if (Outlook.of(e.code()) == Outlook.LASTING && !statementsAsked) {
        // A damaged index gives answers that make no sense. Its office says so here.
        statements(order, List.of());
      }
      throw e;
    }
  }

  private Optional<Join.Outcome> search(TokenOrder order) throws IOException, InterruptedException {
    List<FinishedShard> shards = filter(order);
    long members =
        shards.stream()
            .mapToLong(shard -> shard.report().groups().stream().mapToLong(it -> it.length).sum())
            .max()
            .orElse(0);
    requireHeap(ResultHeap.bytesFor(0, members));
    Merger merger = new Merger(plan);
    List<long[]> groups = node.cores().compute(() -> merger.merge(shards));

    // The leader's link is idle while the judges work, so it gathers the blocks meanwhile.
    progress.enter("verify");
    RecordQueryClient queryClient =
        new RecordQueryClient(offices, input.settings(), plan.offices());
    Verification verification = new Verification(queryClient, dispatcher, node.cores());
    var decided =
        Parallel.both(
            () ->
                verification.judge(
                    shards, groups.stream().map(Merger::names).toList(), input.atFifthVersion()),
            () ->
                new BlockGathering(
                        queryClient, merger, node.tuning().heap(), input.atFifthVersion())
                    .gather(groups));
    List<VerificationResult> verified = decided.first().orElse(null);
    if (verified == null) {
      return Optional.empty();
    }

    long pairs = verified.stream().mapToLong(it -> it.matches().overlaps().length).sum();
    AtomicLong held = new AtomicLong(ResultHeap.bytesFor(pairs, 0) + heapOf(decided.second()));
    requireHeap(held.get());

    progress.enter("ledger");
    var answers =
        Parallel.both(
            () ->
                verification.identify(
                    verified, input.withDigests(), bytes -> requireHeap(held.addAndGet(bytes))),
            () -> statements(order, shards));
    CompletenessCheck completeness =
        new CompletenessCheck(plan.offices(), answers.second(), shards, verified);
    completeness.requireBalanced();

    ResultDelta delta =
        new ResultDelta(
            plan.night() == null,
            plan.droppedOffices(),
            died(answers.second()),
            answers.first(),
            decided.second());
    PassSummary summary = new PassSummary(plan, order, shards, node.tuning());
    return Optional.of(
        new Join.Outcome(
            delta,
            summary.checkpoint(input.settings(), answers.second()).encode(),
            summary.notes(verified, completeness)));
  }

  /** Has these offices index their records, which any request of the pass makes them do. */
  void prepare(List<OfficePlan> present) throws IOException, InterruptedException {
    TokenOrder order = agreeOnOrder();
    List<String> sources = input.owners().stream().limit(order.shards()).toList();
    Parallel.mapToTheEnd(
        present.size(),
        office ->
            statement(
                order,
                Envelope.SessionInit.of(present.get(office), office, sources, false, false),
                List.of()));
  }

  Set<String> lostState() {
    Set<String> lost = new HashSet<>(dispatcher.lostState());
    lost.addAll(offices.lostState());
    return lost;
  }

  @Override
  public void close() {
    progress.close();
  }

  private TokenOrder agreeOnOrder() throws IOException, InterruptedException {
    return new Ordering(node, input, control, plan, dispatcher).agree();
  }

  private List<FinishedShard> filter(TokenOrder order) throws InterruptedException {
    List<JoinCheckpoint.Shard> before =
        IntStream.range(0, order.shards()).mapToObj(this::before).toList();
    List<String> owners = before.stream().map(JoinCheckpoint.Shard::owner).toList();
    List<String> sources = owners.stream().distinct().toList();
    List<Dispatcher.Output> outputs =
        dispatcher.runAll(
            TaskKind.SHARD,
            owners,
            shard -> {
              long state = before.get(shard).state();
              return new ShardTask(
                      plan.generation(),
                      order.digest(),
                      shard,
                      state,
                      sources,
                      plan.offices(),
                      input.atFourthVersion(),
                      input.atFifthVersion())
                  .encode();
            });
    return outputs.stream().map(FinishedShard::of).toList();
  }

  /** A shard stays with the owner that has its state, while that office is fit to own one. */
  private JoinCheckpoint.Shard before(int shard) {
    PassPlan.Night night = plan.night();
    JoinCheckpoint.Shard before = night == null ? null : night.checkpoint().shards().get(shard);
    return before != null && input.owners().contains(before.owner())
        ? before
        : new JoinCheckpoint.Shard(input.owners().get(shard % input.owners().size()), 0);
  }

  private List<OfficeChecksums> statements(TokenOrder order, List<FinishedShard> shards)
      throws InterruptedException {
    statementsAsked = true;
    String self = node.transport().self();
    return Parallel.map(
        plan.offices().size(),
        office ->
            statement(
                order,
                new Envelope.SessionInit(plan.offices().get(office), self, false, false),
                shards.stream().map(it -> it.report().builds().get(office)).toList()));
  }

  private Map<String, long[]> died(List<OfficeChecksums> statements) {
    Map<String, long[]> died = new HashMap<>();
    for (int office = 0; office < statements.size(); office++) {
      died.put(plan.offices().get(office).name(), statements.get(office).died());
    }
    return died;
  }

  private OfficeChecksums statement(
      TokenOrder order, Envelope.SessionInit init, List<Integer> earlierBuilds)
      throws InterruptedException {
    Envelope envelope = new Envelope(plan.generation(), order.digest(), 0, 0, init);
    ByteReader answer =
        new ByteReader(
            offices.ask(init.plan().name(), JoinRoutes.STATEMENT, envelope.write().toBytes()));
    order.requireDigest(answer.fixed(Long.BYTES));
    int build = (int) answer.fixed(Integer.BYTES);
    earlierBuilds.forEach(earlier -> offices.requireSameIndex(init.plan().name(), earlier, build));
    return OfficeChecksums.read(answer);
  }

  private static long heapOf(List<ResultDelta.BlockChange> blocks) {
    return blocks.stream()
        .flatMap(block -> block.added().stream())
        .mapToLong(member -> ResultHeap.bytesFor(0, 1) + ResultHeap.bytesFor(member))
        .sum();
  }

  private void requireHeap(long bytes) {
    node.tuning().heap().require(bytes, "The run's pairs and clusters");
  }
}
