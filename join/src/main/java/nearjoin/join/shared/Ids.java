package nearjoin.join.shared;

import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;
import nearjoin.records.store.Version;
import nearjoin.records.tokens.Fields;
import nearjoin.records.tokens.Kinds;
import nearjoin.results.RecordRef;

/** Asks how a result should name a record. */
public final class Ids implements PlainRecordQuery<RecordRef> {
  @Override
  public boolean isText() {
    return true;
  }

  @Override
  public void answer(Boolean question, Version version, Context context, ByteWriter out) {
    out.text(kindOf(version)).text(version.id());
  }

  public static String kindOf(Version version) {
    return Fields.text(version.fields(), "kind").map(Kinds::shortened).orElse("");
  }

  @Override
  public RecordRef readAnswer(Boolean question, String office, long sequence, ByteReader in) {
    String kind = in.text().intern();
    return new RecordRef(office, sequence, in.text(), kind);
  }
}
