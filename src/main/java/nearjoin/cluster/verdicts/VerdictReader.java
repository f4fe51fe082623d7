package nearjoin.cluster.verdicts;

import java.util.BitSet;
import java.util.List;
import java.util.stream.Stream;
import nearjoin.results.segment.LiveSegment;
import nearjoin.results.segment.RecordFinder;
import org.jspecify.annotations.Nullable;

/** The verdicts that hold in one run, as of one moment. */
public record VerdictReader(VerdictStore store, VerdictView view, RunSubjects run) {

  /** A verdict with the records that it is about, ascending. */
  public record Applied(int[] records, Verdict verdict) {}

  /**
   * A verdict whose subject has since been corrected, deleted or regrouped.
   *
   * @param records up to 16 of them
   */
  public record Lapsed(List<Subject.Name> records, int size, Verdict verdict, String rule) {}

  public @Nullable Verdict on(int... records) {
    if (view.serial() == 0) {
      return null;
    }
    Subject subject = run.of(records);
    return view.history(subject.key()).on(subject);
  }

  /** In no order, and in bounded memory. */
  public Stream<Applied> all() {
    return run.result().segments().all().stream().flatMap(this::within);
  }

  /** Those on some of a segment's clusters, or on their pairs. */
  Stream<Applied> within(LiveSegment segment, BitSet clusters) {
    RecordFinder finder = new RecordFinder(List.of(segment));
    return view.within(segment, clusters)
        .flatMap(
            history ->
                run.find(history, finder).stream()
                    .flatMap(
                        subject ->
                            Stream.ofNullable(history.on(subject))
                                .map(it -> new Applied(subject.records(), it))));
  }

  public Stream<Lapsed> lapsed() {
    return view.withLapses()
        .flatMap(
            history ->
                history
                    .lapsedBy(run.report().run())
                    .filter(_ -> run.find(history).map(history::on).isEmpty())
                    .map(
                        verdict ->
                            new Lapsed(history.names(), history.size(), verdict, history.rule()))
                    .stream());
  }

  /** For lists and counts by verdict. */
  public Indexed<RunVerdicts> index() throws InterruptedException {
    return store.index().verdicts(this);
  }

  public Indexed<FixedRecords> fixed() throws InterruptedException {
    return store.index().fixed(this);
  }

  VerdictReader with(VerdictView other) {
    return new VerdictReader(store, other, run);
  }

  Stream<Applied> within(LiveSegment segment) {
    return within(segment, segment.live().toBitSet());
  }
}
