package nearjoin.join.postings.verify;

import java.util.IdentityHashMap;
import java.util.List;
import nearjoin.common.codec.MixingCoder;
import nearjoin.results.RecordRef;
import nearjoin.results.ResultDelta.Member;
import nearjoin.results.StoredIds;
import nearjoin.results.coding.IdModel;
import nearjoin.results.coding.MemberModel;

/**
 * Either end of an office's members of blocks, under the models that a result's copy uses. It came
 * with cluster version 5.
 */
final class MemberCode {
  private final MixingCoder coder;
  private final IdModel ids;
  private final IdentityHashMap<List<String>, MemberModel> byPivot = new IdentityHashMap<>();

  MemberCode(MixingCoder coder) {
    this.coder = coder;
    ids = new IdModel(coder, true);
  }

  Member read(List<String> pivot, String office, long sequence) {
    return code(pivot, new Member(new RecordRef(office, sequence, "", ""), new int[0], List.of()));
  }

  /** Returns the true member. Of a reader's, only the office and sequence number count. */
  Member code(List<String> pivot, Member given) {
    RecordRef record = given.record();
    byte[] id =
        ids.codeId(coder.isWriter() ? StoredIds.of(record.id()) : IdModel.NO_ID, IdModel.NO_ID);
    String kind = ids.codeKind(record.kind(), "");
    MemberModel model =
        byPivot.computeIfAbsent(pivot, _ -> new MemberModel(coder, pivot, byPivot.size()));
    int[] missing = model.codeMissing(given.missing());
    return new Member(
        new RecordRef(record.office(), record.sequence(), StoredIds.text(id), kind),
        missing,
        model.codeExtra(missing, given.extra()));
  }
}
