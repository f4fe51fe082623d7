package nearjoin.join.signatures.messages;

import java.util.List;
import java.util.stream.IntStream;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.MixingCoder;
import nearjoin.results.OfficeRecords;
import nearjoin.results.RecordRef;
import nearjoin.results.StoredIds;
import nearjoin.results.TokenDigest;
import nearjoin.results.coding.IdModel;

/**
 * The ids and kinds of the first {@code count} versions of a request. An office stops at a megabyte
 * or so, and is asked again for the rest.
 *
 * @param withDigests whether each has the digest of its tokens too, which is version 2
 */
public record IdAnswers(int count, byte[] code, boolean withDigests) {
  public static IdAnswers of(List<RecordRef> records, boolean withDigests) {
    MixingCoder out = MixingCoder.writer(records.size());
    IdModel model = new IdModel(out, withDigests);
    for (RecordRef record : records) {
      model.codeId(StoredIds.of(record.id()), IdModel.NO_ID);
      model.codeKind(record.kind(), "");
      if (withDigests) {
        out.raw(Integer.toUnsignedLong(record.digest()), Integer.SIZE);
      }
    }
    return new IdAnswers(records.size(), out.finish(), withDigests);
  }

  /** The names are those that were asked about. */
  public List<RecordRef> read(String office, long[] names) {
    return IntStream.range(0, count).mapToObj(records(office, names)::ref).toList();
  }

  /** The same, in columns. */
  public OfficeRecords records(String office, long[] names) {
    requireSomeOf(names.length);
    MixingCoder in = MixingCoder.reader(code);
    IdModel model = new IdModel(in, withDigests);
    OfficeRecords.Builder records = new OfficeRecords.Builder(office);
    for (int i = 0; i < count; i++) {
      byte[] id = model.codeId(IdModel.NO_ID, IdModel.NO_ID);
      String kind = model.codeKind("", "");
      int digest = withDigests ? (int) in.raw(0, Integer.SIZE) : TokenDigest.UNKNOWN;
      records.add(names[i], id, 0, id.length, kind, digest);
    }
    return records.build();
  }

  public void requireSomeOf(int asked) {
    if (count == 0 || count > asked) {
      throw ByteReader.malformed(count + " answers to " + asked + " questions");
    }
  }

  public byte[] encode() {
    return Versioned.writer(withDigests ? 2 : 1).number(count).raw(code).toBytes();
  }

  public static IdAnswers decode(byte[] message) {
    boolean withDigests = Versioned.is(message, 2);
    ByteReader in = Versioned.reader(message, withDigests ? 2 : 1, IdAnswers.class);
    return new IdAnswers(in.smallNumber(), in.raw(in.remaining()), withDigests);
  }
}
