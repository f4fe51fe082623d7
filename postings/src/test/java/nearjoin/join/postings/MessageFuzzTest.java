package nearjoin.join.postings;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;
import nearjoin.common.codec.CountedKeys;
import nearjoin.common.codec.Fuzz;
import nearjoin.join.postings.filters.Posting;
import nearjoin.join.postings.filters.Sketch;
import nearjoin.join.postings.messages.Candidates;
import nearjoin.join.postings.messages.CountAndChecksum;
import nearjoin.join.postings.messages.Envelope;
import nearjoin.join.postings.messages.Generation;
import nearjoin.join.postings.messages.OfficeChecksums;
import nearjoin.join.postings.messages.OfficePlan;
import nearjoin.join.postings.messages.PushedPostings;
import nearjoin.join.postings.messages.Ranks;
import nearjoin.join.postings.messages.RefinementStep;
import nearjoin.join.postings.messages.SampleRequest;
import nearjoin.join.postings.messages.Selection;
import nearjoin.join.postings.order.FrequencyTable;
import nearjoin.join.postings.order.Layout;
import nearjoin.join.postings.order.TokenOrder;
import nearjoin.join.postings.owner.CountTask;
import nearjoin.join.postings.owner.ShardReport;
import nearjoin.join.postings.owner.ShardTask;
import nearjoin.join.postings.verify.Matches;
import nearjoin.join.postings.verify.Share;
import nearjoin.join.postings.verify.VerificationResult;
import nearjoin.join.postings.verify.VerifierTask;
import nearjoin.records.store.Position;
import nearjoin.records.tokens.MatchSettings;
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
    PushedPostings guests = new PushedPostings();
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
    Envelope envelope =
        new Envelope(GENERATION, 1, 0, 0, new Envelope.SessionInit(PLAN, "b", false, true));
    CountAndChecksum tally = candidates.tally();
    TaskRequest.Id id = new TaskRequest.Id(GENERATION, TaskKind.SHARD, 1, 2, 3);
    JoinCheckpoint checkpoint =
        new JoinCheckpoint(
            JoinCheckpoint.rules(SETTINGS),
            1,
            2,
            List.of(new JoinCheckpoint.Shard("a", 3)),
            OrderAge.ofNew(9, 4));
    return Stream.of(
        new Message("order", order.bytes(), TokenOrder::new),
        new Message(
            "guests",
            guests.encode(order, 0),
            bytes -> PushedPostings.decode(List.of(bytes), order, 0)),
        new Message(
            "sampled slots", sampledSlots(), bytes -> FrequencyTable.count(LAYOUT, List.of(bytes))),
        Message.of("revision", new Epoch(1, 2, Set.of("a"), "b").encode(), Epoch::read),
        new Message("ranks", ranks.finish(), bytes -> Ranks.read(bytes, 100_000)),
        new Message("carry", checkpoint.encode(), bytes -> JoinCheckpoint.usable(bytes, SETTINGS)),
        Message.of(
            "selection",
            written(selection.build(new RefinementStep(2, 8))::write),
            MessageFuzzTest::resolve),
        Message.of("envelope", envelope.write().toBytes(), Envelope::read),
        Message.of(
            "sample", new SampleRequest(SETTINGS, LAYOUT, PLAN, 0).encode(), SampleRequest::read),
        Message.of(
            "count", new CountTask(SETTINGS, LAYOUT, 0, List.of(PLAN)).encode(), CountTask::read),
        Message.of(
            "shard",
            new ShardTask(GENERATION, 1, 0, 2, List.of("a"), List.of(PLAN), true, true).encode(),
            ShardTask::read),
        Message.of(
            "report",
            new ShardReport(
                    1, true, 4, List.of(tally), List.of(7, -9), tally, 2, candidates.groups())
                .encode(false),
            ShardReport::read),
        Message.of(
            "report by gaps",
            new ShardReport(1, true, 4, List.of(), List.of(), tally, 2, candidates.groups())
                .encode(true),
            ShardReport::read),
        Message.of(
            "judge",
            new VerifierTask(
                    SETTINGS,
                    List.of(PLAN),
                    List.of(new VerifierTask.Source("a", 1)),
                    candidates.groups(),
                    1,
                    3)
                .encode(true),
            VerifierTask::read),
        Message.of(
            "share",
            new Share(1, 1, 3).encode(),
            in -> Share.read(in).answer(Optional.of(candidates))),
        Message.of("candidates", written(candidates::write), in -> Candidates.read(in).tally()),
        Message.of(
            "verdicts",
            VerificationResult.encode(
                Optional.of(
                    new VerificationResult(
                        List.of(tally),
                        3,
                        new Matches(candidates, new int[] {4, 8}, new int[] {5, 9})))),
            VerificationResult::read),
        Message.of(
            "statement",
            written(new OfficeChecksums(List.of(tally), new long[] {3, 9})::write),
            OfficeChecksums::read),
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
