package nearjoin.cluster.verdicts;

import java.util.Arrays;
import java.util.List;

/** A subject as one result has it. */
record Sighting(RunSubjects run, Subject subject) {

  String rule() {
    return run.rule(subject);
  }

  Reading reading() {
    return run.reading(rule());
  }

  List<Subject.Name> names() {
    return Arrays.stream(subject.judged()).mapToObj(run::name).toList();
  }

  Fact.Basis basis() {
    int[] judged = subject.judged();
    return new Fact.Basis(
        run.number(), reading(), run.mayMixCutoffs(judged) ? List.of() : run.shares(judged));
  }
}
