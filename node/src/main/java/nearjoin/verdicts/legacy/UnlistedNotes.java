package nearjoin.verdicts.legacy;

import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import nearjoin.common.concurrent.Parallel;
import nearjoin.verdicts.model.Subject;
import nearjoin.verdicts.model.VerdictHistory;
import nearjoin.verdicts.model.VerdictView;
import nearjoin.verdicts.store.VerdictStore;

/**
 * The notes that earlier releases saved without listing all their records, and that may be about
 * one of an office's. Both listed the first records by office: 0.4.0 the ids of 16, and 0.3.0 the
 * versions of two. A kept run that has the subject supplies the rest, so these are of others.
 */
public record UnlistedNotes(
    VerdictStore store,
    List<VerdictHistory> histories,
    Map<String, VerdictImporter.Original> originals) {
  private static final int SHOWN = 5;

  /** It reads every verdict. */
  public static UnlistedNotes of(VerdictStore store, String office) throws InterruptedException {
    VerdictView view = store.view();
    List<VerdictHistory> histories =
        Parallel.onPlatformThread(
            () ->
                view.changedAfter(0)
                    .filter(it -> it.names().size() < it.size())
                    .filter(it -> it.firstNames().getLast().office().compareTo(office) <= 0)
                    .flatMap(it -> it.histories().stream())
                    .filter(VerdictHistory::hasNotes)
                    .toList());
    Map<String, VerdictImporter.Original> originals = new VerdictImporter(store).waiting();
    originals
        .values()
        .removeIf(it -> it.verdict().note().isEmpty() || !it.mayHaveARecordOf(office));
    return new UnlistedNotes(store, histories, originals);
  }

  public int count() {
    return histories.size() + originals.size();
  }

  /** What the first few are about, without their text. */
  public String places() {
    return Stream.concat(
                histories.stream()
                    .map(
                        it ->
                            "a cluster of %d with %s at %s"
                                .formatted(
                                    it.size(),
                                    it.names().getFirst().id(),
                                    it.names().getFirst().office())),
                originals.values().stream()
                    .map(
                        it ->
                            "%d records that %s judged in run %d"
                                .formatted(it.size(), it.verdict().by(), it.verdict().run())))
            .limit(SHOWN)
            .collect(Collectors.joining("; "))
        + (count() > SHOWN ? "; and " + (count() - SHOWN) + " more" : "");
  }

  /** The subjects whose notes are among the events. */
  public List<Subject.Key> keys() {
    return histories.stream().map(VerdictHistory::key).toList();
  }

  /** Blanks the notes that are still in the run log's state. */
  public void blankOriginals() throws InterruptedException {
    for (String key : originals.keySet()) {
      new VerdictImporter(store).blankNote(key);
    }
  }
}
