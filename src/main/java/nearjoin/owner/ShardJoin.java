package nearjoin.owner;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.List;
import java.util.stream.IntStream;
import nearjoin.disk.Folders;
import nearjoin.error.ErrorCode;
import nearjoin.error.NearjoinException;
import nearjoin.filters.Ladder;
import nearjoin.order.TokenOrder;
import nearjoin.protocol.Candidates;
import nearjoin.protocol.Cores;
import nearjoin.protocol.JoinParts;
import nearjoin.protocol.Offices;
import nearjoin.scratch.MappedFiles;

/** One attempt at one shard: from the base run's state to candidates and this run's state. */
public final class ShardJoin {
  private final JoinParts node;
  private final ShardTask task;
  private final TokenOrder order;

  /** Names all that this attempt saves, here and at hosts, so that no other is mistaken for it. */
  private final long edition = new SecureRandom().nextLong() | 1;

  /** Holds what is of no use after this attempt. */
  private final Path scratch;

  private final Draft draft;

  public record Outcome(ShardReport report, Candidates candidates) {}

  public ShardJoin(JoinParts node, ShardTask task, TokenOrder order) throws IOException {
    this.node = node;
    this.task = task;
    this.order = order;
    this.scratch =
        Files.createDirectory(node.workspace().create(task.generation(), name("attempt", edition)));
    this.draft = new Draft(scratch.resolve("draft"), task.offices().size());
  }

  public Outcome run(Offices offices, int attempt) throws IOException, InterruptedException {
    Cores cores = node.cores();
    Path baseFile =
        node.workspace().path(task.generation().base(), name("shard", task.baseState()));
    Path baseTable = baseFile.resolveSibling(name("wide", task.baseState()));
    try (BaseState base = cores.compute(() -> new BaseState(baseFile, baseTable, task.offices()));
        MappedFiles mapped = new MappedFiles()) {
      Conversation conversation = new Conversation(offices, task, order, attempt, base.isMissing());
      Census census = new Census(conversation, base, order, task.shard());
      Push push = cores.compute(() -> planPush(conversation, census));
      push.run(edition);

      Climb climb = climb(conversation, push, base, mapped);
      Rows rows = climb.rows();

      WideTable table =
          new WideTable(base.isMissing() ? null : baseTable, scratch.resolve("table"));
      LongRecords longRecords = new LongRecords(conversation, rows, climb, order.bounds(), table);
      longRecords.refute(mapped, cores);

      Proposals proposals = new Proposals(conversation, rows, climb, longRecords);
      Candidates candidates = cores.compute(proposals::candidates);
      cores.run(() -> saveState(rows, push));
      cores.run(() -> table.save(scratch.resolveSibling(name("wide", edition))));
      ShardReport report =
          new ShardReport(
              edition,
              base.isMissing(),
              census.postingPairs(),
              census.postings(),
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

  /** Writes the census into the draft, and chooses each list's host on the way. */
  private Push planPush(Conversation conversation, Census census) throws IOException {
    Push push = new Push(conversation, census, order, task.shard());
    try (Draft.Writer out = new Draft.Writer(draft)) {
      for (TokenList list = census.next(); list != null; list = census.next()) {
        if (list.size() > 0) {
          push.plan(list);
          out.write(list);
        }
      }
      out.finish();
    }
    return push;
  }

  /** Tonight's leads come first, since they decide which saved postings must wake and climb too. */
  private Climb climb(Conversation conversation, Push push, BaseState base, MappedFiles mapped)
      throws InterruptedException {
    Cores cores = node.cores();
    Round leads = new Round(Ladder.LEAD, conversation);
    Rows tonight = cores.compute(() -> loadRows(push, leads, mapped));
    leads.run(tonight, order.bounds(), cores);

    // Waking gives the rows new numbers, so the round that named them is written anew.
    Round renumbered = base.isMissing() ? leads : new Round(Ladder.LEAD, conversation);
    Rows rows = base.isMissing() ? tonight : cores.compute(() -> wake(tonight, renumbered, mapped));
    Climb climb = new Climb(conversation, rows, order.bounds());
    climb.run(renumbered, cores);
    return climb;
  }

  private Rows loadRows(Push push, Round firstRound, MappedFiles mapped) throws IOException {
    try (Rows.Writer rows = new Rows.Writer(mapped, scratch.resolve("tonight"))) {
      RowLoader loader = new RowLoader(rows, push, firstRound);
      draft.forEachChanged(list -> loader.load(list, order.tier(task.shard(), list.key)));
      return rows.finish();
    }
  }

  private Rows wake(Rows tonight, Round leads, MappedFiles mapped) throws IOException {
    try (Rows.Writer rows = new Rows.Writer(mapped, scratch.resolve("awake"))) {
      Waking waking = new Waking(tonight, rows, leads, draft.offices());
      draft.forEachChanged(
          list -> {
            if (list.isOpen()) {
              waking.wake(list);
            }
          });
      return rows.finish();
    }
  }

  private void saveState(Rows rows, Push push) throws IOException {
    Path state = scratch.resolveSibling(name("shard", edition));
    try (ListFile.Writer out = new ListFile.Writer(state, offices(push))) {
      RowSaver saver = new RowSaver(rows);
      draft.forEach(
          list -> {
            if (list.isOpen()) {
              saver.saveInto(list);
            }
            out.write(list);
          },
          out::copy);
      out.finish();
    }
  }

  private List<ListFile.Office> offices(Push push) {
    return IntStream.range(0, task.offices().size())
        .mapToObj(
            office ->
                new ListFile.Office(
                    task.offices().get(office).name(), push.guestEdition(office, edition)))
        .toList();
  }

  private String name(String kind, long id) {
    return "%s-%d-%016x".formatted(kind, task.shard(), id);
  }
}
