package nearjoin.join.signatures.slices;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.LongStream;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;
import nearjoin.common.codec.Fuzz;
import nearjoin.join.signatures.cell.storage.Checkpoint;
import nearjoin.join.signatures.cell.storage.SealedSegments;
import nearjoin.join.signatures.signature.SignatureList;
import org.junit.jupiter.api.Test;

class SliceFuzzTest {
  private static final Checkpoint CHECKPOINT = new Checkpoint(1L << 50, 77, -5, 0);
  private static final SegmentName NAME = new SegmentName("north", CHECKPOINT);
  private static final long[] IDS = {3, 1L << 41};

  @Test
  void requestsDecodeOrAreRefused() {
    SignatureList rows = new SignatureList();
    rows.add(9, new char[] {3, 3, 40_000}, 0, 3);
    for (SegmentOrder.Content content :
        List.of(
            new SegmentOrder.Coded(7, new byte[5]),
            new SegmentOrder.Plain(new long[] {4}, rows),
            new SegmentOrder.Copied("hub", 8, CHECKPOINT),
            new SegmentOrder.Merged(List.of(CHECKPOINT), IDS))) {
      check(new SegmentOrder("north", 6, content), SegmentOrder::write, SegmentOrder::read);
    }
    check(new JoinTask(List.of(NAME), List.of(NAME), true), JoinTask::write, JoinTask::read);
    check(
        new RowsRequest(List.of(new RowsRequest.Wanted(NAME, IDS))),
        RowsRequest::write,
        RowsRequest::read);
    check(
        new PageRequest(NAME, SealedSegments.Part.INDEX, 9), PageRequest::write, PageRequest::read);
    check(new Greeting(-1, 2, 3).encode(), it -> Greeting.decode(it).encode(), Greeting::decode);
  }

  @Test
  void answersDecodeOrAreRefused() {
    long[] ids =
        LongStream.concat(LongStream.range(5, 200), LongStream.of(1L << 41, (1L << 41) + 900))
            .toArray();
    IdSet crowded = new IdSet();
    Arrays.stream(ids).forEach(crowded::add);
    byte[] answer = new JoinAnswer(new Meetings(-1, 2), crowded).encode();

    assertThat(JoinAnswer.decode(answer).crowded().ascending())
        .toIterable()
        .containsExactlyElementsOf(Arrays.stream(ids).boxed().toList());
    check(answer, it -> JoinAnswer.decode(it).encode(), JoinAnswer::decode);
    check(
        new Inventory(1, 2, 3, IDS).encode(),
        it -> Inventory.decode(it).encode(),
        Inventory::decode);
  }

  private static <T> void check(
      T message, BiConsumer<T, ByteWriter> write, Function<ByteReader, T> read) {
    Function<T, byte[]> encode =
        it -> {
          ByteWriter out = new ByteWriter();
          write.accept(it, out);
          return out.toBytes();
        };
    Function<byte[], T> decode = bytes -> read.apply(new ByteReader(bytes));
    check(encode.apply(message), decode.andThen(encode)::apply, decode);
  }

  private static void check(
      byte[] valid, UnaryOperator<byte[]> roundTrip, Function<byte[], ?> decode) {
    assertThat(roundTrip.apply(valid)).isEqualTo(valid);
    new Fuzz(2000, 40 << 20).check(valid, bytes -> assertThat(decode.apply(bytes)).isNotNull());
  }
}
