package nearjoin.cluster.verdicts;

import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import nearjoin.cluster.resultstore.ResultStore;

/**
 * The leader's work of storing with each word a digest of the tokens that it is about, while the
 * offices still have that text. With it a verdict returns to its tokens after any number of nights.
 */
final class DigestRecorder {
  private final VerdictStore store;
  private final ResultStore results;
  private final Backlog backlog;

  /** The last event whose dossier has been looked at. */
  private long serial;

  DigestRecorder(VerdictStore store, ResultStore results) {
    this.store = store;
    this.results = results;
    backlog = new Backlog(store);
  }

  /** Returns the offices that did not answer. Their verdicts are left for another call. */
  Set<String> record() throws InterruptedException {
    if (store.files().head().serial() == serial && backlog.isEmpty()) {
      return Set.of();
    }
    VerdictView view = store.view();
    backlog.add(view.anchorsAfter(serial));
    serial = view.serial();
    ReadableResults readable = ReadableResults.open(store.context().log(), results);
    return backlog.work(readable, (dossier, tokens) -> lacking(dossier, tokens, readable));
  }

  private static List<VerdictEvent> lacking(
      Dossier dossier, JudgedTokens tokens, ReadableResults readable) {
    for (Word word : dossier.standing()) {
      if (!word.isErased() && !tokens.locate(word)) {
        readings(dossier, word, readable).distinct().forEach(it -> tokens.digest(word, it));
      }
    }
    return tokens.learnt();
  }

  /** All fields serve for settings that are yet to come. A lapsed word also takes today's. */
  private static Stream<Reading> readings(Dossier dossier, Word word, ReadableResults readable) {
    Stream<Reading> today =
        readable.latest().filter(_ -> word.lapse().isPresent()).stream()
            .flatMap(run -> dossier.heirs(word, run).stream().map(run::reading));
    return word.basis()
        .map(Fact.Basis::reading)
        .map(own -> Stream.concat(Stream.of(own, own.ofAllFields()), today))
        .orElse(Stream.empty());
  }
}
