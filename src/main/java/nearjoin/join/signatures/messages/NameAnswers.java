package nearjoin.join.signatures.messages;

import java.util.List;
import java.util.stream.IntStream;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;
import nearjoin.join.shared.Packing;
import nearjoin.join.shared.RecordQuery;

/**
 * The answers to the first {@code count} questions of a {@link NameRequest}. An office stops at a
 * megabyte or so, and is asked again for the rest.
 */
public record NameAnswers(int count, byte[] packed) {
  public static NameAnswers of(int count, ByteWriter answers) {
    return new NameAnswers(count, Packing.pack(true, answers));
  }

  public <Q, A> List<A> read(RecordQuery<Q, A> query, String office, NameRequest<Q> asked) {
    ByteReader in = Packing.unpack(true, packed);
    return IntStream.range(0, count)
        .mapToObj(i -> query.readAnswer(asked.questions().get(i), office, asked.names()[i], in))
        .toList();
  }

  public byte[] encode() {
    return Versioned.writer(1).number(count).raw(packed).toBytes();
  }

  public static NameAnswers decode(byte[] message) {
    ByteReader in = Versioned.reader(message, 1, NameAnswers.class);
    return new NameAnswers(in.smallNumber(), in.raw(in.remaining()));
  }
}
