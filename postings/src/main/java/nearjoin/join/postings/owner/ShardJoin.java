package nearjoin.join.postings.owner;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.List;
import java.util.stream.IntStream;
import nearjoin.common.codec.RangeDecoder;
import nearjoin.common.concurrent.ComputePool;
import nearjoin.common.concurrent.Parallel;
import nearjoin.common.disk.Folders;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.join.postings.messages.Candidates;
import nearjoin.join.postings.messages.JoinContext;
import nearjoin.join.postings.messages.JoinRoutes;
import nearjoin.join.postings.messages.Ranks;
import nearjoin.join.postings.messages.RefinementStep;
import nearjoin.join.postings.messages.RetryingOfficeClient;
import nearjoin.join.postings.messages.Selection;
import nearjoin.join.postings.messages.TaskHeap;
import nearjoin.join.postings.order.TokenOrder;
import nearjoin.join.scratch.MappedFiles;

/** One attempt at one shard: from the base run's state to candidates and this run's state. */
public final class ShardJoin {
  private final JoinContext node;
  private final ShardTask task;
  private final TokenOrder order;
  private final TaskHeap heap;

  /** Names all that this attempt saves, here and at hosts, so that no other is mistaken for it. */
  private final long stateId = new SecureRandom().nextLong() | 1;

  /** Holds what is of no use after this attempt. */
  private final Path scratch;

  private final ShardSpillFile spill;

  public record Outcome(ShardReport report, Candidates candidates) {}

  public ShardJoin(JoinContext node, ShardTask task, TokenOrder order, TaskHeap heap)
      throws IOException {
    this.node = node;
    this.task = task;
    this.order = order;
    this.heap = heap;
    this.scratch =
        Files.createDirectory(node.workspace().create(task.generation(), name("attempt", stateId)));
    this.spill = new ShardSpillFile(scratch.resolve("spill"), task.offices().size());
  }

  public Outcome run(RetryingOfficeClient offices, int attempt)
      throws IOException, InterruptedException {
    ComputePool cores = node.cores();
    Path baseFile =
        node.workspace().path(task.generation().base(), name("shard", task.baseState()));
    Path baseTable = baseFile.resolveSibling(name("wide", task.baseState()));
    try (BaseState base = cores.compute(() -> new BaseState(baseFile, baseTable, task.offices()));
        MappedFiles mapped = new MappedFiles()) {
      ShardRpcClient conversation =
          new ShardRpcClient(offices, task, order, attempt, base.isMissing());
      KeyCountMerge census = new KeyCountMerge(conversation, base, order, task.shard(), heap);
      RoundPlanner pricing = RoundPlanner.of(task.offices());
      Round first = new Round(Selection.FIRST_ROUND, conversation);
      Push push = cores.compute(() -> plan(conversation, census, first));
      Rows tonight = gather(conversation, push, first, pricing.first(first.selected()), mapped);
      heap.hold(TaskHeap.Part.GUESTS, 0);
      CandidateRefiner refine = refine(conversation, tonight, first, pricing, base, mapped);
      Rows rows = refine.rows();

      WideTable table =
          new WideTable(base.isMissing() ? null : baseTable, scratch.resolve("table"));
      LongRecords longRecords = new LongRecords(conversation, rows, refine, order.bounds(), table);
      longRecords.refute(mapped, cores);

      // Nothing changes the rows from here on, so they are saved while the offices give names.
      Candidates candidates =
          Parallel.both(
                  () -> cores.compute(new Proposals(refine, longRecords, heap)::candidates),
                  () -> cores.compute(() -> saveState(rows, push, table)))
              .first();
      cores.run(mapped::requireWrittenBack);
      ShardReport report =
          new ShardReport(
              stateId,
              base.isMissing(),
              census.postingPairs(),
              census.postings(),
              conversation.builds(),
              candidates.tally(),
              candidates.pairs().length,
              candidates.groups());
      return new Outcome(report, candidates);
    } catch (NearjoinException e) {
      if (e.code() == ErrorCode.LEDGER_MISMATCH) {
        // The saved state may be the cause, and the next attempt may come here again.
        Files.deleteIfExists(baseFile);
      }
      throw e;
    } finally {
      Folders.delete(scratch);
    }
  }

  /**
   * Writes the census into the spill file, and on the way chooses each list's host and who is
   * refined first.
   */
  private Push plan(ShardRpcClient conversation, KeyCountMerge census, Round first)
      throws IOException {
    Push push = new Push(conversation, census, order, task.shard(), heap);
    try (ShardSpillFile.Writer out = new ShardSpillFile.Writer(spill)) {
      long openLists = 0;
      for (TokenList list = census.next(); list != null; list = census.next()) {
        openLists += list.isOpen() ? 1 : 0;
        if (list.size() > 0) {
          push.plan(list);
          if (!list.isQuiet()) {
            FirstRound.select(list, conversation.tier(list.key), first);
          }
          out.write(list);
        }
      }
      out.finish();
      heap.hold(TaskHeap.Part.LISTS, openLists);
    }
    return push;
  }

  /** Runs the first round and the push, and lays out a row for each posting that they bring. */
  private Rows gather(
      ShardRpcClient conversation, Push push, Round first, RefinementStep step, MappedFiles mapped)
      throws IOException, InterruptedException {
    ComputePool cores = node.cores();
    long selected = first.selected();
    try (Rows.Writer rows = new Rows.Writer(mapped, scratch.resolve("tonight"))) {
      if (selected > node.tuning().postingsInALongRound() * conversation.officeCount()) {
        Parallel.all(
            () -> pushDuring(first, step, push, conversation),
            () -> cores.run(() -> rows.reserve(selected)));
      } else {
        push.run(first.exchange(step, push.guestRanks()), stateId);
      }
      return cores.compute(
          () -> {
            spill.forEachOpen(new RowLoader(rows, push, first)::load);
            Rows tonight = rows.finish();
            first.absorb(tonight, order.bounds());
            return tonight;
          });
    }
  }

  /** A long round keeps only the link busy. With the guests fetched ahead, hosts work meanwhile. */
  private void pushDuring(Round first, RefinementStep step, Push push, ShardRpcClient conversation)
      throws InterruptedException {
    List<RangeDecoder> guests = conversation.askAbout(JoinRoutes.GUESTS, push.guestRanks());
    Parallel.all(
        () -> first.exchange(step, conversation.forEachOffice(Ranks::new)),
        () -> push.run(guests, stateId));
  }

  /**
   * Tonight's leads come first, since they decide which saved postings must be loaded and refined
   * too.
   */
  private CandidateRefiner refine(
      ShardRpcClient conversation,
      Rows tonight,
      Round first,
      RoundPlanner pricing,
      BaseState base,
      MappedFiles mapped)
      throws InterruptedException {
    ComputePool cores = node.cores();
    // Loading gives the rows new numbers, so the round that named them is written anew.
    Round renumbered = base.isMissing() ? first : new Round(Selection.FIRST_ROUND, conversation);
    Rows rows = base.isMissing() ? tonight : cores.compute(() -> load(tonight, renumbered, mapped));
    CandidateRefiner refine = new CandidateRefiner(conversation, rows, order.bounds(), heap);
    refine.run(renumbered, pricing, cores);
    return refine;
  }

  private Rows load(Rows tonight, Round leads, MappedFiles mapped) throws IOException {
    try (Rows.Writer rows = new Rows.Writer(mapped, scratch.resolve("awake"))) {
      SavedPostingLoader loader = new SavedPostingLoader(tonight, rows, leads, spill.offices());
      spill.forEachOpen(loader::load);
      return rows.finish();
    }
  }

  private Path saveState(Rows rows, Push push, WideTable table) throws IOException {
    Path state = scratch.resolveSibling(name("shard", stateId));
    try (ListFile.Writer out = new ListFile.Writer(state, offices(push))) {
      RowSaver saver = new RowSaver(rows);
      spill.forEach(
          list -> {
            if (list.isOpen()) {
              saver.saveInto(list);
            }
            out.write(list);
          },
          out::copy);
      out.finish();
    }
    table.save(scratch.resolveSibling(name("wide", stateId)));
    return state;
  }

  private List<ListFile.Office> offices(Push push) {
    return IntStream.range(0, task.offices().size())
        .mapToObj(
            office ->
                new ListFile.Office(
                    task.offices().get(office).name(), push.guestStateId(office, stateId)))
        .toList();
  }

  private String name(String kind, long id) {
    return "%s-%d-%016x".formatted(kind, task.shard(), id);
  }
}
