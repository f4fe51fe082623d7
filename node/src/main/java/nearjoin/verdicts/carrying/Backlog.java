package nearjoin.verdicts.carrying;

import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.LongStream;
import nearjoin.common.concurrent.Parallel;
import nearjoin.verdicts.model.SubjectHistory;
import nearjoin.verdicts.model.VerdictEvent;
import nearjoin.verdicts.model.VerdictView;
import nearjoin.verdicts.store.VerdictStore;

/** The subject histories on which the leader has work to do that may need their offices. */
final class Backlog {
  private static final int ANCHORS_IN_A_BATCH = 10_000;

  private final VerdictStore store;
  private long[] anchors = {};

  /** The next step for a subject history. It is taken again after its events, until it has none. */
  interface Step {
    List<VerdictEvent> take(SubjectHistory subjectHistory, JudgedTokens tokens);
  }

  private record Outcome(long anchor, List<VerdictEvent> events, boolean waits) {}

  Backlog(VerdictStore store) {
    this.store = store;
  }

  void add(LongStream more) {
    anchors = VerdictView.distinct(LongStream.concat(Arrays.stream(anchors), more));
  }

  boolean isEmpty() {
    return anchors.length == 0;
  }

  /** Returns the offices that did not answer. Their subject histories stay for another call. */
  Set<String> work(ReadableResults results, Step step) throws InterruptedException {
    return isEmpty() ? Set.of() : Parallel.onPlatformThread(() -> workThrough(results, step));
  }

  private Set<String> workThrough(ReadableResults results, Step step) throws InterruptedException {
    Set<String> absent = new TreeSet<>();
    LongStream.Builder left = LongStream.builder();
    for (int from = 0; from < anchors.length; from += ANCHORS_IN_A_BATCH) {
      OfficeAnswers answers = new OfficeAnswers(store.context());
      long[] batch =
          Arrays.copyOfRange(anchors, from, Math.min(anchors.length, from + ANCHORS_IN_A_BATCH));
      while (batch.length > 0) {
        VerdictView view = store.view();
        List<Outcome> outcomes =
            Arrays.stream(batch)
                .parallel()
                .boxed()
                .flatMap(anchor -> view.subjectHistoriesAt(anchor).stream())
                .map(it -> outcome(it, new JudgedTokens(it, results, answers), step))
                .toList();
        // After a slow answer the view may be too old to append to, so it is read again.
        boolean answered = answers.ask(absent);
        if (!answered) {
          store.appendOwn(view, outcomes.stream().flatMap(it -> it.events().stream()).toList());
          outcomes.stream()
              .filter(it -> it.waits() && it.events().isEmpty())
              .forEach(it -> left.add(it.anchor()));
        }
        batch =
            VerdictView.distinct(
                outcomes.stream()
                    .filter(it -> !it.events().isEmpty() || (answered && it.waits()))
                    .mapToLong(Outcome::anchor));
      }
    }
    anchors = VerdictView.distinct(left.build());
    return absent;
  }

  private static Outcome outcome(SubjectHistory subjectHistory, JudgedTokens tokens, Step step) {
    List<VerdictEvent> events = step.take(subjectHistory, tokens);
    return new Outcome(subjectHistory.anchor(), events, tokens.waits());
  }
}
