package nearjoin.cluster.verdicts.model;

import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import nearjoin.cluster.log.RuleTimeline.Terms;

/**
 * The rules that one run drops and brings in. A rule that is only renamed is known by its terms, so
 * that two which are renamed at once do not mix their verdicts.
 */
record RuleChange(Set<String> dropped, Set<String> added, Map<String, Terms> terms) {

  /** The dropped rules whose place an added one takes. */
  Set<String> sourcesOf(String rule) {
    Set<String> sources = twins(rule, dropped, added);
    List<String> ended =
        dropped.stream().filter(it -> twins(it, added, dropped).isEmpty()).toList();
    if (sources.isEmpty()) {
      sources.addAll(ended.isEmpty() ? dropped : ended);
    } else if (added.stream().noneMatch(it -> twins(it, dropped, added).isEmpty())) {
      // No rule is really new, so what has ended is merged into the others.
      sources.addAll(ended);
    }
    return sources;
  }

  /** Those of the other side with a rule's terms. The threshold only decides among several. */
  private Set<String> twins(String rule, Set<String> others, Set<String> own) {
    return others.stream()
        .filter(it -> termsOf(it).others() == termsOf(rule).others())
        .filter(
            it ->
                areAlike(rule, it)
                    || (others.stream().noneMatch(one -> areAlike(rule, one))
                        && own.stream().noneMatch(one -> areAlike(it, one))))
        .collect(Collectors.toCollection(HashSet::new));
  }

  private boolean areAlike(String one, String other) {
    return termsOf(one).others() == termsOf(other).others()
        && termsOf(one).threshold().equals(termsOf(other).threshold());
  }

  private Terms termsOf(String rule) {
    return Objects.requireNonNull(terms.get(rule));
  }
}
