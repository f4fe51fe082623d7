package nearjoin.verdicts.carrying;

import java.util.List;
import java.util.Set;
import nearjoin.cluster.resultstore.ResultStore;
import nearjoin.verdicts.model.Judgement;
import nearjoin.verdicts.model.SubjectHistory;
import nearjoin.verdicts.model.VerdictEvent;
import nearjoin.verdicts.model.VerdictView;
import nearjoin.verdicts.store.VerdictStore;

/**
 * The leader's work of storing with each judgement digests of the tokens that it is about, while
 * the offices still have that text. With them a verdict returns to its tokens after any number of
 * nights.
 */
public final class DigestRecorder {
  private final VerdictStore store;
  private final ResultStore results;
  private final Backlog backlog;

  /** The last event whose subject history has been looked at. */
  private long serial;

  public DigestRecorder(VerdictStore store, ResultStore results) {
    this.store = store;
    this.results = results;
    backlog = new Backlog(store);
  }

  /** Returns the offices that did not answer. Their verdicts are left for another call. */
  public Set<String> record() throws InterruptedException {
    if (store.files().head().serial() == serial && backlog.isEmpty()) {
      return Set.of();
    }
    VerdictView view = store.view();
    backlog.add(view.anchorsAfter(serial));
    serial = view.serial();
    ReadableResults readable = ReadableResults.open(store.context().log(), results);
    return backlog.work(readable, DigestRecorder::lacking);
  }

  private static List<VerdictEvent> lacking(SubjectHistory subjectHistory, JudgedTokens tokens) {
    for (Judgement judgement : subjectHistory.standing()) {
      if (!judgement.isErased() && !tokens.locate(judgement)) {
        judgement.basis().ifPresent(it -> tokens.record(judgement, it));
        tokens.recordPartners(judgement);
        tokens.recordAllPairs(judgement);
      }
    }
    return tokens.learnt();
  }
}
