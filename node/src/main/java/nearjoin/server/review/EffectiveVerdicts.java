package nearjoin.server.review;

import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import nearjoin.results.segment.LiveSegment;
import nearjoin.verdicts.model.Occurrence;
import nearjoin.verdicts.model.Precedence;
import nearjoin.verdicts.model.RunSubjects;
import nearjoin.verdicts.model.Standing;
import nearjoin.verdicts.store.RunVerdicts;
import nearjoin.verdicts.store.VerdictReader;
import org.jspecify.annotations.Nullable;

/**
 * Reads the verdict that {@link Precedence} gives each pair, with its author and note. For one
 * thread.
 */
final class EffectiveVerdicts {
  private static final int REMEMBERED = 1000;

  private final VerdictReader reader;
  private final RunVerdicts index;

  /** Going through a large cluster is not worth doing for each of its pairs. */
  private final Map<Origin, Found> remembered = new HashMap<>();

  /**
   * A pair without any verdict has its cluster's standing, which may be an assignment.
   *
   * @param records how many the source has
   */
  record Found(Precedence.Source source, int records, Standing standing) {}

  private record Origin(int cluster, Precedence.@Nullable Part part) {}

  /** Takes a reader that sees just the events of the index. */
  EffectiveVerdicts(VerdictReader reader, RunVerdicts index) {
    this.reader = reader;
    this.index = index;
  }

  /** Takes the result's numbers, ascending. */
  Found on(int a, int b) {
    LiveSegment home = reader.run().result().segments().ofRecord(a);
    int first = home.firstRecord();
    int cluster = home.clusters().of(a - first);
    Standing own = reader.on(a, b);
    Precedence.Effective effective =
        index.of(home).precedenceIn(cluster).on(a - first, b - first, own.ruling());
    if (effective.source() == Precedence.Source.PAIR) {
      return new Found(effective.source(), 2, own);
    }
    if (remembered.size() > REMEMBERED) {
      remembered.clear();
    }
    Precedence.Part part = effective.part();
    return remembered.computeIfAbsent(
        new Origin(home.firstCluster() + cluster, part),
        _ -> {
          RunSubjects run = reader.run();
          Occurrence source =
              part == null
                  ? run.occurrence(
                      Arrays.stream(home.clusters().members(cluster))
                          .map(it -> first + it)
                          .toArray())
                  : run.find(reader.view().subjectHistory(part.members())).orElseThrow();
          return new Found(
              effective.source(),
              source.subject().judged().length,
              reader.view().standingOn(source));
        });
  }
}
