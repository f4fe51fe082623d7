package nearjoin.join;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import nearjoin.codec.ByteReader;
import nearjoin.codec.ByteWriter;
import nearjoin.codec.CountedKeys;
import nearjoin.codec.Fuzz;
import nearjoin.filters.Posting;
import nearjoin.filters.Sketch;
import nearjoin.order.FrequencyTable;
import nearjoin.order.Layout;
import nearjoin.order.TokenOrder;
import nearjoin.owner.CountTask;
import nearjoin.owner.ShardReport;
import nearjoin.owner.ShardTask;
import nearjoin.protocol.Candidates;
import nearjoin.protocol.Envelope;
import nearjoin.protocol.Generation;
import nearjoin.protocol.GuestList;
import nearjoin.protocol.OfficePlan;
import nearjoin.protocol.Ranks;
import nearjoin.protocol.SampleRequest;
import nearjoin.protocol.Selection;
import nearjoin.protocol.Statement;
import nearjoin.protocol.Stride;
import nearjoin.protocol.Tally;
import nearjoin.store.Position;
import nearjoin.tokens.MatchSettings;
import nearjoin.verify.JudgeTask;
import nearjoin.verify.Matches;
import nearjoin.verify.Rulings;
import nearjoin.verify.Share;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A mangled message of the join decodes or is refused, within a cap on memory and time. */
class MessageFuzzTest {
  private static final MatchSettings SETTINGS = MatchSettings.DEFAULT;
  private static final Generation GENERATION = Generation.of(7, 0, 3);
  private static final Layout LAYOUT = new Layout(1, 100, 24, 58);
  private static final OfficePlan PLAN =
      new OfficePlan("a", new Position(0, 9, -5, 8, 99), false, 4);

  record Message(String name, byte[] valid, Consumer<byte[]> decoder) {
    static Message of(String name, byte[] valid, Consumer<ByteReader> decoder) {
      return new Message(name, valid, bytes -> decoder.accept(new ByteReader(bytes)));
    }

    @Override
    public String toString() {
      return name;
    }
  }

  static Stream<Message> messages() {
    TokenOrder order = TokenOrder.of(SETTINGS, LAYOUT, List.of(table()));
    Candidates candidates = candidates();
    GuestList guests = new GuestList();
    Ranks ranks = new Ranks();
    Selection.Builder selection = new Selection.Builder(3);
    for (int i = 0; i < 40; i++) {
      guests.add(i / 3 * 17, new Posting(i % 9 - 4, 60 + i, new Sketch((31L * i) << 40, i)));
      ranks.add(i * i);
      if (i < 30) {
        selection.consider(i, i, 0, i % 3 == 0);
      } else {
        selection.add(i, i % 4);
      }
    }
    Envelope envelope = new Envelope(GENERATION, 1, 0, 0, new Envelope.Briefing(PLAN, "b", false));
    Tally tally = candidates.tally();
    TaskRequest.Id id = new TaskRequest.Id(GENERATION, TaskKind.SHARD, 1, 2, 3);
    Carry carry =
        new Carry(
            Carry.rules(SETTINGS), 1, 2, List.of(new Carry.Shard("a", 3)), OrderAge.ofNew(9, 4));
    return Stream.of(
        new Message("order", order.bytes(), TokenOrder::new),
        new Message(
            "guests", guests.encode(order, 0), bytes -> GuestList.decode(List.of(bytes), order, 0)),
        new Message(
            "sampled slots", sampledSlots(), bytes -> FrequencyTable.count(LAYOUT, List.of(bytes))),
        Message.of("revision", new Revision(1, 2, Set.of("a"), "b").encode(), Revision::read),
        new Message("ranks", ranks.finish(), bytes -> Ranks.read(bytes, 100_000)),
        new Message("carry", carry.encode(), bytes -> Carry.usable(bytes, SETTINGS)),
        Message.of(
            "selection",
            written(selection.build(new Stride(2, 8))::write),
            MessageFuzzTest::resolve),
        Message.of("envelope", envelope.write().toBytes(), Envelope::read),
        Message.of(
            "sample", new SampleRequest(SETTINGS, LAYOUT, PLAN, 0).encode(), SampleRequest::read),
        Message.of(
            "count", new CountTask(SETTINGS, LAYOUT, 0, List.of(PLAN)).encode(), CountTask::read),
        Message.of(
            "shard",
            new ShardTask(GENERATION, 1, 0, 2, List.of("a"), List.of(PLAN)).encode(),
            ShardTask::read),
        Message.of(
            "report",
            new ShardReport(1, true, 4, List.of(tally), tally, 2, candidates.groups()).encode(),
            ShardReport::read),
        Message.of(
            "judge",
            new JudgeTask(
                    SETTINGS,
                    List.of(PLAN),
                    List.of(new JudgeTask.Source("a", 1)),
                    candidates.groups(),
                    1,
                    3)
                .encode(),
            JudgeTask::read),
        Message.of(
            "share",
            new Share(1, 1, 3).encode(),
            in -> Share.read(in).answer(Optional.of(candidates))),
        Message.of("candidates", written(candidates::write), in -> Candidates.read(in).tally()),
        Message.of(
            "verdicts",
            Rulings.encode(
                Optional.of(
                    new Rulings(
                        List.of(tally),
                        3,
                        new Matches(candidates, new int[] {4, 8}, new int[] {5, 9})))),
            Rulings::read),
        Message.of(
            "statement",
            written(new Statement(List.of(tally), new long[] {3, 9})::write),
            Statement::read),
        Message.of("request", new TaskRequest(id, new byte[3], 0).encode(), TaskRequest::read),
        Message.of(
            "status",
            new TaskStatus.Running("census", Map.of("a", "down")).encode(),
            TaskStatus::read));
  }

  @ParameterizedTest
  @MethodSource("messages")
  void decodesOrRefuses(Message message) {
    Fuzz.DEFAULT.check(message.valid(), message.decoder()::accept);
  }

  private static void resolve(ByteReader in) {
    Selection selection = Selection.read(in);
    for (CountedKeys.Reader added = selection.added(40); added.next(); ) {
      Selection.startLevel(added);
    }
    Selection.Reader kept = new Selection.Reader(selection.kept());
    IntStream.range(0, 30).forEach(key -> kept.keepsNext(key, 0));
  }

  private static FrequencyTable table() {
    CountedKeys.Writer listed = new CountedKeys.Writer(CountedKeys.ONE_CONTEXT);
    for (int i = 0; i < 50; i++) {
      listed.add(i * i, 3 + i % 7);
    }
    byte[] slots = listed.finish();
    return new FrequencyTable(slots, slots, 1000, 2000);
  }

  private static byte[] sampledSlots() {
    byte[] slots = table().listed();
    return new ByteWriter().bytes(slots).bytes(slots).bytes(slots).toBytes();
  }

  private static Candidates candidates() {
    Candidates.Builder candidates = new Candidates.Builder();
    candidates.addPair(1, 1L << 43);
    candidates.addPair(5, 1L << 42);
    candidates.addGroup(7, 8, 1L << 44);
    return candidates.build();
  }

  private static byte[] written(Consumer<ByteWriter> writer) {
    ByteWriter out = new ByteWriter();
    writer.accept(out);
    return out.toBytes();
  }
}
