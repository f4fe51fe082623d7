package nearjoin.verdicts;

import java.time.Instant;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import nearjoin.cluster.log.RunLog;
import nearjoin.records.tokens.Rule;
import nearjoin.verdicts.model.Fact;
import nearjoin.verdicts.model.Subject;
import nearjoin.verdicts.model.Verdict;
import nearjoin.verdicts.model.VerdictEvent;
import nearjoin.verdicts.model.VerdictFile;
import nearjoin.verdicts.model.VerdictView;
import nearjoin.verdicts.store.VerdictStore;

/** What a voter has stored about verdicts, beyond what its API tells. */
public final class StoredWords {
  private StoredWords() {}

  public static RunLog logOf(VerdictStore store) {
    return store.context().log();
  }

  /** Logs a verdict as 0.4.0 did, on a cluster of 21 with these first records that no run has. */
  public static void addUnlisted(VerdictStore store, String office, Verdict verdict)
      throws InterruptedException {
    Subject.Name[] names =
        IntStream.range(0, 21)
            .mapToObj(it -> new Subject.Name(office, "old" + it))
            .toArray(Subject.Name[]::new);
    store.append(
        store.view(),
        verdict.run(),
        List.of(
            new VerdictEvent(
                Subject.keyOf(Rule.NONE, names),
                VerdictEvent.Kind.GIVEN,
                1,
                0,
                names.length,
                List.of(names).subList(0, VerdictEvent.NAMED_RECORDS),
                verdict.run(),
                verdict.by(),
                verdict.at(),
                verdict,
                Rule.NONE,
                List.of())));
  }

  /** Logs a confirmation of a pair in a run, and its lapse in the next, as 0.4.0 did. */
  public static void addLapsed(VerdictStore store, long run, Subject.Name a, Subject.Name b)
      throws InterruptedException {
    Subject.Key key = Subject.keyOf(Rule.NONE, a, b);
    Verdict verdict = new Verdict(Verdict.Finding.DUPLICATE, "", "ada", Instant.EPOCH, run, null);
    store.appendOwn(
        store.view(),
        List.of(
            new VerdictEvent(
                key,
                VerdictEvent.Kind.GIVEN,
                1,
                0,
                2,
                List.of(a, b),
                run,
                "ada",
                Instant.EPOCH,
                verdict,
                Rule.NONE,
                List.of()),
            new VerdictEvent(
                key,
                VerdictEvent.Kind.LAPSED,
                1,
                1,
                2,
                List.of(),
                run + 1,
                "",
                Instant.EPOCH,
                null,
                Rule.NONE,
                List.of())));
  }

  /** Whether the leader has fetched the digests of every word. */
  public static boolean areAllRecorded(VerdictStore store) throws InterruptedException {
    return store
        .view()
        .changedAfter(0)
        .flatMap(it -> it.standing().stream())
        .allMatch(it -> it.isErased() || it.byField().isPresent());
  }

  public static boolean knowsAllPartners(VerdictStore store) throws InterruptedException {
    return store
        .view()
        .changedAfter(0)
        .filter(it -> it.size() > 2)
        .flatMap(it -> it.standing().stream())
        .allMatch(it -> it.knowsPartners());
  }

  /** Release 0.4.0 looks up each history by the first of these. */
  public static List<List<Subject.Name>> namesOfFirstEvents(VerdictStore store)
      throws InterruptedException {
    VerdictView view = store.view();
    return view.anchorsAfter(0)
        .distinct()
        .mapToObj(view::anchoredAt)
        .flatMap(List::stream)
        .map(it -> it.events().getFirst().event().names())
        .toList();
  }

  /** In the files and the log's state, as they lie there. */
  public static long digestsOnDisk(VerdictStore store) throws InterruptedException {
    VerdictView view = store.view();
    return Stream.concat(view.files().stream().flatMap(VerdictFile::rows), view.recentRows())
        .flatMap(row -> row.decode().event().facts().stream())
        .filter(Fact::isADigest)
        .count();
  }
}
