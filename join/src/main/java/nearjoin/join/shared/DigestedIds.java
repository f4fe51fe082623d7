package nearjoin.join.shared;

import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;
import nearjoin.records.store.Version;
import nearjoin.results.RecordRef;
import nearjoin.results.TokenDigest;

/** Asks the same as {@link Ids}, and for the record's {@link TokenDigest}. */
public final class DigestedIds implements PlainRecordQuery<RecordRef> {
  private final Ids ids = new Ids();

  @Override
  public boolean isText() {
    return true;
  }

  @Override
  public void answer(Boolean question, Version version, Context context, ByteWriter out) {
    ids.answer(question, version, context, out);
    int digest = TokenDigest.of(context.tokeniser().tokenise(version.fields()).tokens());
    out.fixed(Integer.toUnsignedLong(digest), Integer.BYTES);
  }

  @Override
  public RecordRef readAnswer(Boolean question, String office, long sequence, ByteReader in) {
    return ids.readAnswer(question, office, sequence, in).withDigest((int) in.fixed(Integer.BYTES));
  }
}
