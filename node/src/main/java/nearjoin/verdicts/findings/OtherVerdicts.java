package nearjoin.verdicts.findings;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import nearjoin.verdicts.model.JudgedCluster;
import nearjoin.verdicts.model.Judgement;
import nearjoin.verdicts.model.RunSubjects;
import nearjoin.verdicts.model.Subject;
import nearjoin.verdicts.model.SubjectHistory;
import nearjoin.verdicts.model.Verdict;

/** Tells which pairs of a lapsed confirmation auditors have judged otherwise. For one thread. */
final class OtherVerdicts {
  private final SubjectHistory subject;
  private final Judgement confirmation;
  private final RunSubjects run;
  private final List<Subject.Name> names;
  private final Map<Long, List<Distinct>> byAnchor = new HashMap<>();

  /** The first run without the confirmation. */
  private final long ended;

  /** Another cluster that was marked distinct, and the confirmed records that it left out. */
  private record Distinct(JudgedCluster cluster, List<Subject.Name> others) {}

  OtherVerdicts(
      SubjectHistory subject, Judgement confirmation, RunSubjects run, List<Subject.Name> names) {
    this.subject = subject;
    this.confirmation = confirmation;
    this.run = run;
    this.names = names;
    ended = Math.min(confirmation.heldBefore(), confirmation.endAsOf(run.number()).orElseThrow());
  }

  boolean except(Subject.Name a, Subject.Name b) {
    return distinctWith(a).anyMatch(it -> it.cluster().mayHavePaired(a, b))
        || (subject.size() > 2
            && subject
                .view()
                .subjectHistory(a.hash(), b.hash())
                .judgements()
                .lastFindings(Long.MAX_VALUE, _ -> true)
                .stream()
                .anyMatch(it -> !it.confirms() && it.heldBefore() >= ended));
  }

  /**
   * If a record is in a distinct cluster, the members outside the largest such. It spares a search
   * of all that cluster's pairs.
   */
  Optional<List<Subject.Name>> membersLeftTo(Subject.Name name) {
    return distinctWith(name).map(Distinct::others).min(Comparator.comparingInt(List::size));
  }

  private Stream<Distinct> distinctWith(Subject.Name name) {
    return subject
        .view()
        .anchorsOfDistinctClusters(List.of(name))
        .boxed()
        .flatMap(anchor -> byAnchor.computeIfAbsent(anchor, this::distinctAt).stream())
        .filter(it -> it.cluster().has(name));
  }

  private List<Distinct> distinctAt(long anchor) {
    return subject.view().subjectHistoriesAt(anchor).stream()
        .filter(it -> it.size() > 2 && it.hasHad(Verdict.Finding.DISTINCT))
        .flatMap(this::counting)
        .map(it -> new Distinct(it, names.stream().filter(name -> !it.has(name)).toList()))
        .toList();
  }

  /** A verdict of distinct counts if it holds, came later, or has returned since the lapse. */
  private Stream<JudgedCluster> counting(SubjectHistory cluster) {
    if (run.find(cluster).filter(it -> cluster.standingOn(it).ruling().separates()).isPresent()) {
      return Stream.of(JudgedCluster.withAnyPairs(cluster.names()));
    }
    Stream<Judgement> returned =
        cluster.judgements().lastFindings(run.number(), _ -> true).stream()
            .filter(it -> it.finding() == Verdict.Finding.DISTINCT && it.hasLapsedBy(run.number()))
            .filter(it -> it.heldSince() >= ended);
    return Stream.concat(cluster.overruling(confirmation, run.number()), returned)
        .map(cluster::asJudgedBy);
  }
}
