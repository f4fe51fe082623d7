package nearjoin.join.signatures.messages;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import nearjoin.common.codec.Fuzz;
import nearjoin.join.shared.VersionId;
import nearjoin.join.signatures.plan.OwnerCapacity;
import nearjoin.net.transport.Arrivals;
import nearjoin.records.roles.ColumnMap;
import nearjoin.records.roles.ColumnRole;
import nearjoin.records.roles.DateOrder;
import nearjoin.records.store.Position;
import nearjoin.records.tokens.MatchSettings;
import nearjoin.results.RecordRef;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A message comes back as it was sent. A mangled one decodes or is refused, within a cap. */
class MessageFuzzTest {
  private static final Position POSITION = new Position(0, 9, -5, 8, 99);
  private static final long[] RISING = {0, 3, 3, 900, 1L << 31, 1L << 41};

  /** The round trip decodes a message and encodes it again. */
  record Message(
      String name, byte[] valid, UnaryOperator<byte[]> roundTrip, Consumer<byte[]> decoder) {
    static <T> Message of(T message, Function<T, byte[]> encode, Function<byte[], T> decode) {
      return new Message(
          message.getClass().getSimpleName(),
          encode.apply(message),
          bytes -> encode.apply(decode.apply(bytes)),
          bytes -> assertThat(decode.apply(bytes)).isNotNull());
    }

    @Override
    public String toString() {
      return name;
    }
  }

  static Stream<Message> messages() {
    long[] versions = {
      VersionId.of(0, 7), VersionId.of(0, 90), VersionId.of(4, 1), VersionId.of(9, 1L << 35)
    };
    FindingsPage page =
        new FindingsPage(
            new FindingsPage.Pairs(
                new long[] {versions[0], versions[0], versions[1], versions[2]},
                new long[] {versions[2], versions[3], versions[3], versions[3]},
                new int[] {1, 2, 70, 9},
                new int[] {1, 2, 80, 10}),
            List.of(versions));
    CellProgress progress =
        new CellProgress(
            CellProgress.Stage.JOIN,
            40,
            "",
            Map.of("a", "away"),
            new CellProgress.Counts(
                1,
                2,
                3,
                4,
                Resent.NONE.and("d", 1L << 33),
                new SliceReport(List.of("h"), List.of("i"))));
    SortedMap<String, Assignment.Owed> owed =
        new TreeMap<>(
            Map.of(
                "a",
                Assignment.Owed.UNKNOWN,
                "b",
                new Assignment.Owed(5, List.of(new Assignment.Head(3, -8)))));
    return Stream.of(
        Message.of(
            new PrepareRequest(
                4, -1, "a", 5, 2, 77, 0, List.of(new LoggedCutoff(3, POSITION)), 5, null, 4),
            PrepareRequest::encode,
            PrepareRequest::decode),
        Message.of(
            new PrepareRequest(
                4,
                -1,
                "a",
                5,
                2,
                77,
                0,
                List.of(new LoggedCutoff(3, POSITION)),
                1,
                new ColumnMap(Map.of(ColumnRole.DATE, List.of("sold")), DateOrder.MDY),
                2),
            PrepareRequest::encode,
            PrepareRequest::decode),
        Message.of(
            new OfficeStatement(
                3,
                true,
                List.of(new CutStatement(2, -4, 0, new long[] {1, -2}, GapList.of(RISING)))),
            OfficeStatement::encode,
            OfficeStatement::decode),
        Message.of(
            new OfficeStatement(
                3,
                true,
                List.of(new CutStatement(2, -4, -9, new long[] {1, -2}, GapList.of(RISING)))),
            OfficeStatement::encode,
            OfficeStatement::decode),
        Message.of(new Batch(7, 0, RISING, new byte[] {1, 2}), Batch::encode, Batch::decode),
        Message.of(new Batch(7, -9, RISING, new byte[] {1, 2}), Batch::encode, Batch::decode),
        Message.of(
            new AmendedRequest(
                -9,
                List.of(new Amendment(3, new int[] {5, 0xffffff})),
                new PrepareRequest(
                    4, -1, "a", 5, 2, 77, 0, List.of(new LoggedCutoff(3, POSITION)), 5, null, 4)),
            AmendedRequest::encode,
            AmendedRequest::decode),
        Message.of(
            new RisenWordsRequest(-1, 4, POSITION, null),
            RisenWordsRequest::encode,
            RisenWordsRequest::decode),
        Message.of(
            List.of(new RisenWord(0xffffff, 1, true, 7)), RisenWord::encode, RisenWord::decode),
        Message.of(
            new HoldersRequest(-1, new int[] {0, 77}),
            HoldersRequest::encode,
            HoldersRequest::decode),
        Message.of(
            new Bundle(
                List.of(new Bundle.Item(3, new byte[] {1}), new Bundle.Item(0, new byte[200]))),
            Bundle::encode,
            Bundle::decode),
        Message.of(
            new SuccessorRequest(-3, POSITION, List.of("x", "y")),
            SuccessorRequest::encode,
            SuccessorRequest::decode),
        Message.of(
            new BatchRequest(2, 0, -9, OptionalLong.of(4), true),
            BatchRequest::encode,
            BatchRequest::decode),
        Message.of(
            new BatchPage(11, List.of(new byte[] {1}, new byte[3])),
            BatchPage::encode,
            BatchPage::decode),
        Message.of(
            new Assignment(
                4,
                -1,
                2,
                9,
                new Slicing(List.of("h", "i"), List.of("j"), 2),
                OptionalLong.of(2),
                0,
                6,
                2,
                13,
                3,
                true,
                owed),
            Assignment::encode,
            Assignment::decode),
        Message.of(
            new CopyOrders(
                4,
                3,
                -1,
                List.of(
                    new CopyOrders.Cell(
                        9,
                        "h",
                        true,
                        new TreeMap<>(Map.of("i", 7L)),
                        List.of("i"),
                        new CopyOrders.Limit(4, 99)))),
            CopyOrders::encode,
            CopyOrders::decode),
        Message.of(
            new CopyReport(
                99,
                List.of(
                    new CopyReport.Cell(
                        9, 7, false, Optional.of(new CopyReport.Commit(-5, 3, 80))))),
            CopyReport::encode,
            CopyReport::decode),
        Message.of(new Poll(1, 2, 6, 3, 4, 5000, 1), Poll::encode, Poll::decode),
        Message.of(new Poll(1, 2, 6, 3, 4, 5000, 2), Poll::encode, Poll::decode),
        Message.of(new Poll(1, 2, 6, 3, 4, 5000, 3), Poll::encode, Poll::decode),
        Message.of(
            new CellStatus(
                1,
                2,
                3,
                CellProgress.STARTING,
                List.of(),
                new CellStatus.Findings(false, 9, List.of()),
                SlowSenders.NONE),
            status -> status.encode(1),
            CellStatus::decode),
        Message.of(
            new CellStatus(
                1,
                2,
                3,
                progress,
                List.of("c"),
                new CellStatus.Findings(true, 9, List.of(page.encode())),
                SlowSenders.NONE),
            status -> status.encode(2),
            CellStatus::decode),
        Message.of(
            new CellStatus(
                1,
                2,
                3,
                progress,
                List.of(),
                new CellStatus.Findings(false, 9, List.of()),
                new SlowSenders(Map.of("a", new Arrivals.Total(90_000, Duration.ofSeconds(45))))),
            status -> status.encode(3),
            CellStatus::decode),
        Message.of(page, FindingsPage::encode, FindingsPage::decode),
        Message.of(new IdRequest(-3, new long[] {4, 9}), IdRequest::encode, IdRequest::decode),
        Message.of(
            new IdRequest(-3, new long[] {4, 9}, true), IdRequest::encode, IdRequest::decode),
        Message.of(
            IdAnswers.of(List.of(new RecordRef("a", 4, "007", "deed", -5)), true),
            IdAnswers::encode,
            IdAnswers::decode),
        Message.of(
            IdAnswers.of(List.of(new RecordRef("a", 4, "007", "deed")), false),
            IdAnswers::encode,
            IdAnswers::decode),
        Message.of(
            new MemberRequest(
                new IdRequest(-3, new long[] {4, 9, 11}),
                List.of(new int[] {0, 2}, new int[] {1}),
                List.of(PivotSketch.of(List.of("deed", "mill")), PivotSketch.of(List.of()))),
            MemberRequest::encode,
            MemberRequest::decode),
        Message.of(
            new SampleRequest(MatchSettings.DEFAULT, POSITION, new byte[2]),
            SampleRequest::encode,
            SampleRequest::decode),
        Message.of(new PlanRequest(-7, "a"), PlanRequest::encode, PlanRequest::decode),
        Message.of(
            new CapacityReport(new OwnerCapacity("a", 1, 2, 3, 4)),
            CapacityReport::encode,
            CapacityReport::decode));
  }

  @ParameterizedTest
  @MethodSource("messages")
  void itDecodesOrIsRefused(Message message) {
    assertThat(message.roundTrip().apply(message.valid())).isEqualTo(message.valid());
    new Fuzz(2000, 40 << 20).check(message.valid(), message.decoder()::accept);
  }

  @ParameterizedTest
  @MethodSource("messages")
  void aLaterVersionIsRefusedAsSuch(Message message) {
    byte[] later = message.valid().clone();
    // Some messages have two versions in use.
    int newest =
        messages()
            .filter(it -> it.name().equals(message.name()))
            .mapToInt(it -> it.valid()[0])
            .max()
            .orElseThrow();
    later[0] = (byte) (newest + 1);
    assertThatThrownBy(() -> message.decoder().accept(later)).hasMessageContaining("reads version");
  }
}
