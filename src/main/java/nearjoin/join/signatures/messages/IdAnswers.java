package nearjoin.join.signatures.messages;

import java.util.ArrayList;
import java.util.List;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.MixingCoder;
import nearjoin.results.RecordRef;
import nearjoin.results.StoredIds;
import nearjoin.results.coding.IdModel;

/**
 * The ids and kinds of the first {@code count} versions of a request. An office stops at a megabyte
 * or so, and is asked again for the rest.
 */
public record IdAnswers(int count, byte[] code) {
  public static IdAnswers of(List<RecordRef> records) {
    MixingCoder out = MixingCoder.writer(records.size());
    IdModel model = new IdModel(out);
    for (RecordRef record : records) {
      model.codeId(StoredIds.of(record.id()), IdModel.NO_ID);
      model.codeKind(record.kind(), "");
    }
    return new IdAnswers(records.size(), out.finish());
  }

  /** The names are those that were asked about. */
  public List<RecordRef> read(String office, long[] names) {
    requireSomeOf(names.length);
    IdModel model = new IdModel(MixingCoder.reader(code));
    List<RecordRef> records = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      String id = StoredIds.text(model.codeId(IdModel.NO_ID, IdModel.NO_ID));
      records.add(new RecordRef(office, names[i], id, model.codeKind("", "")));
    }
    return records;
  }

  public void requireSomeOf(int asked) {
    if (count == 0 || count > asked) {
      throw ByteReader.malformed(count + " answers to " + asked + " questions");
    }
  }

  public byte[] encode() {
    return Versioned.writer(1).number(count).raw(code).toBytes();
  }

  public static IdAnswers decode(byte[] message) {
    ByteReader in = Versioned.reader(message, 1, IdAnswers.class);
    return new IdAnswers(in.smallNumber(), in.raw(in.remaining()));
  }
}
