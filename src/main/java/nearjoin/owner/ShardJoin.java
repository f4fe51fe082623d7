package nearjoin.owner;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.List;
import java.util.stream.IntStream;
import nearjoin.codec.RangeDecoder;
import nearjoin.disk.Folders;
import nearjoin.error.ErrorCode;
import nearjoin.error.NearjoinException;
import nearjoin.order.TokenOrder;
import nearjoin.protocol.Candidates;
import nearjoin.protocol.Cores;
import nearjoin.protocol.JoinParts;
import nearjoin.protocol.JoinRoutes;
import nearjoin.protocol.Offices;
import nearjoin.protocol.Ranks;
import nearjoin.protocol.Selection;
import nearjoin.protocol.Stride;
import nearjoin.protocol.Together;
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
      Pricing pricing = Pricing.of(task.offices());
      Round first = new Round(Selection.FIRST_ROUND, conversation);
      Push push = cores.compute(() -> plan(conversation, census, first));
      Rows tonight = gather(conversation, push, first, pricing.first(first.selected()), mapped);
      Climb climb = climb(conversation, tonight, first, pricing, base, mapped);
      Rows rows = climb.rows();

      WideTable table =
          new WideTable(base.isMissing() ? null : baseTable, scratch.resolve("table"));
      LongRecords longRecords = new LongRecords(conversation, rows, climb, order.bounds(), table);
      longRecords.refute(mapped, cores);

      // Nothing changes the rows from here on, so they are saved while the offices give names.
      Candidates candidates =
          Together.both(
                  () ->
                      cores.compute(
                          new Proposals(conversation, rows, climb, longRecords)::candidates),
                  () -> cores.compute(() -> saveState(rows, push, table)))
              .first();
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

  /**
   * Writes the census into the draft, and on the way chooses each list's host and who climbs first.
   */
  private Push plan(Conversation conversation, Census census, Round first) throws IOException {
    Push push = new Push(conversation, census, order, task.shard());
    try (Draft.Writer out = new Draft.Writer(draft)) {
      for (TokenList list = census.next(); list != null; list = census.next()) {
        if (list.size() > 0) {
          push.plan(list);
          if (!list.isQuiet()) {
            FirstRound.select(list, conversation.tier(list.key), first);
          }
          out.write(list);
        }
      }
      out.finish();
    }
    return push;
  }

  /** Runs the first round and the push, and lays out a row for each posting that they bring. */
  private Rows gather(
      Conversation conversation, Push push, Round first, Stride stride, MappedFiles mapped)
      throws IOException, InterruptedException {
    Cores cores = node.cores();
    long selected = first.selected();
    try (Rows.Writer rows = new Rows.Writer(mapped, scratch.resolve("tonight"))) {
      if (selected > node.tuning().postingsInALongRound() * conversation.officeCount()) {
        Together.all(
            () -> pushDuring(first, stride, push, conversation),
            () -> cores.run(() -> rows.reserve(selected)));
      } else {
        push.run(first.exchange(stride, push.guestRanks()), edition);
      }
      return cores.compute(
          () -> {
            draft.forEachOpen(new RowLoader(rows, push, first)::load);
            Rows tonight = rows.finish();
            first.absorb(tonight, order.bounds());
            return tonight;
          });
    }
  }

  /** A long round keeps only the link busy. With the guests fetched ahead, hosts work meanwhile. */
  private void pushDuring(Round first, Stride stride, Push push, Conversation conversation)
      throws InterruptedException {
    List<RangeDecoder> guests = conversation.askAbout(JoinRoutes.GUESTS, push.guestRanks());
    Together.all(
        () -> first.exchange(stride, conversation.forEachOffice(Ranks::new)),
        () -> push.run(guests, edition));
  }

  /** Tonight's leads come first, since they decide which saved postings must wake and climb too. */
  private Climb climb(
      Conversation conversation,
      Rows tonight,
      Round first,
      Pricing pricing,
      BaseState base,
      MappedFiles mapped)
      throws InterruptedException {
    Cores cores = node.cores();
    // Waking gives the rows new numbers, so the round that named them is written anew.
    Round renumbered = base.isMissing() ? first : new Round(Selection.FIRST_ROUND, conversation);
    Rows rows = base.isMissing() ? tonight : cores.compute(() -> wake(tonight, renumbered, mapped));
    Climb climb = new Climb(conversation, rows, order.bounds());
    climb.run(renumbered, pricing, cores);
    return climb;
  }

  private Rows wake(Rows tonight, Round leads, MappedFiles mapped) throws IOException {
    try (Rows.Writer rows = new Rows.Writer(mapped, scratch.resolve("awake"))) {
      Waking waking = new Waking(tonight, rows, leads, draft.offices());
      draft.forEachOpen(waking::wake);
      return rows.finish();
    }
  }

  private Path saveState(Rows rows, Push push, WideTable table) throws IOException {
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
    table.save(scratch.resolveSibling(name("wide", edition)));
    return state;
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
