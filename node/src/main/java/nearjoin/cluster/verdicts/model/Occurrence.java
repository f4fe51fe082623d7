package nearjoin.cluster.verdicts.model;

import java.util.Arrays;
import java.util.List;
import nearjoin.results.segment.LiveSegment;

/** A subject as one result has it. */
public record Occurrence(RunSubjects run, Subject subject) {

  public String rule() {
    return run.rule(subject);
  }

  public Reading reading() {
    return run.reading(rule())
        .among(Arrays.stream(subject.judged()).mapToObj(it -> run.name(it).office()));
  }

  public List<Subject.Name> names() {
    return Arrays.stream(subject.judged()).mapToObj(run::name).toList();
  }

  public Fact.Basis basis() {
    int[] judged = subject.judged();
    return new Fact.Basis(
        run.number(), reading(), run.mayMixCutoffs(judged) ? List.of() : run.shares(judged));
  }

  public boolean isAWholeCluster() {
    int[] records = subject.records();
    LiveSegment home = run.result().segments().ofRecord(records[0]);
    return home.clusters().size(home.clusters().of(records[0] - home.firstRecord()))
        == records.length;
  }
}
