package nearjoin.verdicts.model;

import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import nearjoin.results.segment.LiveSegment;
import org.jspecify.annotations.Nullable;

/** A subject as one result has it under one rule. */
public final class Occurrence implements Named {
  private final RunSubjects run;
  private final Subject subject;
  private volatile Fact.@Nullable Basis basis;
  private volatile @Nullable List<Occurrence> underAllRules;

  Occurrence(RunSubjects run, Subject subject) {
    this.run = run;
    this.subject = subject;
  }

  public RunSubjects run() {
    return run;
  }

  public Subject subject() {
    return subject;
  }

  public String rule() {
    return run.rule(subject);
  }

  public Reading reading() {
    return basis().reading();
  }

  @Override
  public List<Subject.Name> firstNames() {
    return Arrays.stream(subject.judged())
        .limit(VerdictEvent.NAMED_RECORDS)
        .mapToObj(run::name)
        .toList();
  }

  @Override
  public List<Subject.Name> names() {
    return Arrays.stream(subject.judged()).mapToObj(run::name).toList();
  }

  @Override
  public int size() {
    return subject.judged().length;
  }

  @Override
  public long records() {
    return subject.key().records(rule());
  }

  public Fact.Basis basis() {
    Fact.Basis known = basis;
    if (known == null) {
      int[] judged = subject.judged();
      known =
          new Fact.Basis(
              run.number(),
              run.reading(rule())
                  .among(Arrays.stream(judged).mapToObj(run.result().records()::office)),
              run.mayMixCutoffs(judged) ? List.of() : run.shares(judged));
      basis = known;
    }
    return known;
  }

  /** The same records under each rule that has them together, in the rules' order. */
  public List<Occurrence> underAllRules() {
    List<Occurrence> known = underAllRules;
    if (known == null) {
      known =
          run.result().rules().stream()
              .flatMap(it -> it.equals(rule()) ? Stream.of(this) : run.find(it, this).stream())
              .toList();
      for (Occurrence each : known) {
        each.underAllRules = known;
      }
    }
    return known;
  }

  /** Whether its rule is the first of {@link #underAllRules}, which stands for them all. */
  public boolean isTheFirst() {
    return underAllRules().getFirst().rule().equals(rule());
  }

  public boolean isAWholeCluster() {
    int[] records = subject.records();
    LiveSegment home = run.result().segments().ofRecord(records[0]);
    return home.clusters().size(home.clusters().of(records[0] - home.firstRecord()))
        == records.length;
  }

  public boolean isAWholeClusterUnderAnyRule() {
    return underAllRules().stream().anyMatch(Occurrence::isAWholeCluster);
  }

  /** The ascending {@link Subject.Name#hash}es of its records. */
  public long[] members() {
    return Arrays.stream(subject.judged()).mapToLong(run::hash).sorted().toArray();
  }
}
