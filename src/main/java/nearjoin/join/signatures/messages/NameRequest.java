package nearjoin.join.signatures.messages;

import java.util.List;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;
import nearjoin.join.shared.Packing;
import nearjoin.join.shared.RecordQuery;

/**
 * Puts one {@link RecordQuery} to versions, by their lasting names.
 *
 * @param cutHash a {@link CutStatement#hash}, since a name in another lineage is another version
 * @param names ascending
 */
public record NameRequest<Q>(long cutHash, long[] names, List<Q> questions) {
  public byte[] encode(RecordQuery<Q, ?> query) {
    ByteWriter text = new ByteWriter();
    query.writeQuestions(questions, text);
    ByteWriter out = Gaps.write(Versioned.writer(1).fixed(cutHash, Long.BYTES), names);
    return out.flag(text.size() > 0).raw(Packing.pack(text.size() > 0, text)).toBytes();
  }

  public static <Q> NameRequest<Q> decode(byte[] message, RecordQuery<Q, ?> query) {
    ByteReader in = Versioned.reader(message, 1, NameRequest.class);
    long cutHash = in.fixed(Long.BYTES);
    long[] names = Gaps.read(in);
    ByteReader text = Packing.unpack(in.flag(), in.raw(in.remaining()));
    return new NameRequest<>(cutHash, names, query.readQuestions(text, names.length));
  }
}
