package nearjoin.server.api;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Verdicts and findings as docs/review.md and their packages' comments tell them, on whole texts
 * and by brute force. It has one rule at a time, so the rule's name makes no difference.
 */
final class VerdictModel {
  static final int SHARED_WORDS = 20;

  /** Oldest first. */
  private final List<Word> words = new ArrayList<>();

  /** Those too that were replaced. */
  private final List<Word> everSaid = new ArrayList<>();

  /** For a word of distinct, the last that has said it again of a pair within a larger cluster. */
  private final Map<Word, Word> repeats = new HashMap<>();

  /** For each pair, all that was ever said of a whole cluster in which it was a pair. */
  private final Map<Set<String>, List<Word>> throughClusters = new HashMap<>();

  /**
   * A record's content. Those of one deed share all but two words, or from variant 2 on, all but
   * four. Two of those later variants do not match each other.
   */
  record Text(int deed, int variant, int remark) {
    Set<String> tokens(boolean withRemark) {
      Set<String> tokens = new HashSet<>(Set.of("variant" + variant));
      IntStream.range(0, SHARED_WORDS).forEach(at -> tokens.add("word" + at + "of" + deed));
      if (variant > 1) {
        tokens.addAll(List.of("second" + variant, "third" + variant));
      }
      if (withRemark) {
        tokens.add("remark" + remark);
      }
      return tokens;
    }
  }

  /**
   * What a result was made from.
   *
   * @param texts by {@code office/id}
   */
  record Night(Map<String, Text> texts, boolean withRemark, int percent, long run) {
    boolean match(String a, String b) {
      if (a.charAt(0) == b.charAt(0) || !texts.containsKey(a) || !texts.containsKey(b)) {
        return false;
      }
      Set<String> shared = texts.get(a).tokens(withRemark);
      int sizes = shared.size() + texts.get(b).tokens(withRemark).size();
      shared.retainAll(texts.get(b).tokens(withRemark));
      return 100 * shared.size() >= percent * (sizes - shared.size());
    }

    boolean keepsThePairsOf(Night other) {
      return withRemark == other.withRemark && percent <= other.percent;
    }

    List<String> partners(String name) {
      return texts.keySet().stream().filter(it -> match(name, it)).sorted().toList();
    }

    Stream<Set<String>> pairsAmong(Set<String> names) {
      return names.stream()
          .flatMap(
              a ->
                  names.stream()
                      .filter(b -> a.compareTo(b) < 0 && match(a, b))
                      .map(b -> Set.of(a, b)));
    }

    Set<String> cluster(String name) {
      List<String> found = new ArrayList<>(List.of(name));
      for (int at = 0; at < found.size(); at++) {
        partners(found.get(at)).stream().filter(it -> !found.contains(it)).forEach(found::add);
      }
      return new TreeSet<>(found);
    }

    List<Set<String>> clusters() {
      return texts.keySet().stream()
          .sorted()
          .map(this::cluster)
          .filter(it -> it.size() > 1)
          .distinct()
          .toList();
    }
  }

  /** A verdict, or with an empty finding a withdrawal. */
  record Word(
      Map<String, Text> texts, String finding, String note, Night night, List<Word> hidden) {
    boolean isAbout(Set<String> subject, Night night) {
      return texts.keySet().equals(subject)
          && subject.stream().allMatch(it -> hasTheTokensOf(it, night));
    }

    boolean wasOnACluster() {
      return night.cluster(texts.keySet().iterator().next()).equals(texts.keySet());
    }

    boolean hasTheTokensOf(String name, Night night) {
      return texts
          .get(name)
          .tokens(night.withRemark())
          .equals(night.texts().get(name).tokens(night.withRemark()));
    }
  }

  void say(Set<String> subject, Night night, String finding, String note) {
    Map<String, Text> texts =
        subject.stream().collect(Collectors.toMap(it -> it, night.texts()::get));
    // It replaces the word on show and those that this hid. But a verdict under fewer fields only
    // hides one under more. A word on another text may count again under other fields.
    Set<Word> shown = new HashSet<>();
    words.reversed().stream()
        .filter(it -> it.isAbout(subject, night))
        .findFirst()
        .ifPresent(
            it -> {
              shown.add(it);
              it.hidden().stream().filter(old -> old.isAbout(subject, night)).forEach(shown::add);
            });
    List<Word> hidden =
        shown.stream()
            .filter(it -> !finding.isEmpty() && !night.withRemark() && it.night().withRemark())
            .toList();
    words.removeIf(it -> it.texts().equals(texts) || (shown.contains(it) && !hidden.contains(it)));
    Word word = new Word(texts, finding, note, night, hidden);
    words.add(word);
    everSaid.add(word);
    repeats.remove(word);
    if (finding.equals("distinct") && !word.wasOnACluster()) {
      repeats.replaceAll((_, last) -> shown.contains(last) ? word : last);
      shown.forEach(it -> repeats.put(it, word));
    }
    if (word.wasOnACluster()) {
      night
          .pairsAmong(subject)
          .forEach(pair -> throughClusters.computeIfAbsent(pair, _ -> new ArrayList<>()).add(word));
    }
  }

  /** The finding and the note, or nothing. */
  String shown(Set<String> subject, Night night) {
    return word(subject, night).map(it -> it.finding() + " " + it.note()).orElse("");
  }

  String finding(Set<String> subject, Night night) {
    return word(subject, night).map(Word::finding).orElse("");
  }

  boolean isDecided(String a, String b, Night night) {
    return effective(a, b, night).filter(it -> !it.finding().equals("unsure")).isPresent();
  }

  /** Whether a part that had the record confirmed is back at tokens that were judged unsure. */
  boolean isUnsureAgain(String name, Night night) {
    return about(name)
        .filter(it -> it.finding().equals("duplicate"))
        .map(it -> it.texts().keySet())
        .filter(it -> it.size() > 2 && night.cluster(name).containsAll(it))
        .anyMatch(it -> finding(it, night).equals("unsure"));
  }

  boolean hasAPairAgainst(Set<String> cluster, String finding, Night night) {
    return outermost(cluster, night).stream().anyMatch(it -> !it.finding().equals(finding))
        || judgedPairs(night).stream()
            .filter(cluster::containsAll)
            .map(pair -> finding(pair, night))
            .anyMatch(own -> !own.isEmpty() && !own.equals(finding));
  }

  /** Not even a withdrawal is about these tokens. Under fewer fields, an earlier one may be. */
  boolean isUntouched(Set<String> subject, Night night) {
    return words.stream().noneMatch(it -> it.isAbout(subject, night));
  }

  /** The pairs of a night on which anything was ever said. */
  List<Set<String>> judgedPairs(Night night) {
    return words.stream()
        .map(it -> List.copyOf(it.texts().keySet()))
        .filter(it -> it.size() == 2 && night.match(it.getFirst(), it.getLast()))
        .<Set<String>>map(TreeSet::new)
        .distinct()
        .toList();
  }

  /** For each record that has a finding, the partners on which that may rest. */
  Map<String, List<String>> confirmed(Night night) {
    Map<String, List<String>> confirmed = new TreeMap<>();
    for (Set<String> cluster : night.clusters()) {
      List<Word> outermost = outermost(cluster, night);
      for (String name : cluster) {
        for (String partner : night.partners(name)) {
          if (effective(Set.of(name, partner), outermost, night)
              .filter(it -> it.finding().equals("duplicate"))
              .isPresent()) {
            confirmed.computeIfAbsent(name, _ -> new ArrayList<>()).add(partner);
          }
        }
      }
    }
    return confirmed;
  }

  /** The word that counts for a pair. */
  Optional<Word> effective(String a, String b, Night night) {
    return effective(Set.of(a, b), outermost(night.cluster(a), night), night);
  }

  private Optional<Word> effective(Set<String> pair, List<Word> outermost, Night night) {
    return word(pair, night)
        .or(
            () ->
                outermost.stream()
                    .filter(it -> it.texts().keySet().containsAll(pair))
                    .min(
                        Comparator.comparingInt(
                                (Word it) ->
                                    List.of("distinct", "duplicate", "unsure")
                                        .indexOf(it.finding()))
                            .thenComparingInt(it -> -it.texts().size())));
  }

  /** The words that hold on a cluster or on parts of it. */
  List<Word> onClusters(Set<String> cluster, Night night) {
    return words.stream()
        .map(it -> it.texts().keySet())
        .filter(it -> it.size() > 2 && cluster.containsAll(it))
        .distinct()
        .flatMap(it -> word(it, night).stream())
        .toList();
  }

  /** Those of them that lie within no verdict of duplicate or distinct. */
  private List<Word> outermost(Set<String> cluster, Night night) {
    List<Word> all = onClusters(cluster, night);
    return all.stream()
        .filter(
            word ->
                all.stream()
                    .noneMatch(
                        it ->
                            !it.equals(word)
                                && !it.finding().equals("unsure")
                                && it.texts().keySet().containsAll(word.texts().keySet())))
        .toList();
  }

  /**
   * Whether a deletion, or an edit under settings no stricter, has ended a confirmed pair of it.
   */
  boolean mayBeFixed(String name, Night now) {
    return about(name)
        .filter(it -> it.finding().equals("duplicate"))
        .anyMatch(it -> partnersIn(it, name).anyMatch(other -> isFixed(it, name, other, now)));
  }

  /** For a record that matches nothing. */
  boolean isFixedByItsOneWord(String name, Night now) {
    Word word = about(name).findFirst().orElseThrow();
    return partnersIn(word, name).allMatch(other -> isFixed(word, name, other, now));
  }

  List<String> withOneConfirmationAndNoOtherWord() {
    return words.stream()
        .filter(it -> it.finding().equals("duplicate"))
        .flatMap(it -> it.texts().keySet().stream())
        .filter(it -> about(it).count() == 1)
        .toList();
  }

  private static Stream<String> partnersIn(Word word, String name) {
    return word.night().partners(name).stream().filter(word.texts()::containsKey);
  }

  private static boolean isFixed(Word word, String a, String b, Night now) {
    return !now.texts().containsKey(a)
        || !now.texts().containsKey(b)
        || (now.keepsThePairsOf(word.night()) && !now.match(a, b));
  }

  /** It goes through a confirmation's pairs, and asks of each what was said of it since. */
  private boolean isOverruled(Word word, Night night) {
    Set<String> subject = word.texts().keySet();
    // An earlier run goes on showing the verdicts on its own clusters.
    long lastRun =
        night.cluster(subject.iterator().next()).equals(subject) ? night.run() : Long.MAX_VALUE;
    return word.finding().equals("duplicate")
        && word.wasOnACluster()
        && Stream.concat(word.night().pairsAmong(subject), night.pairsAmong(subject))
            .flatMap(pair -> throughClusters.getOrDefault(pair, List.of()).stream())
            .filter(it -> words.contains(it) || words.contains(repeats.get(it)))
            .filter(it -> everSaid.lastIndexOf(it) > everSaid.lastIndexOf(word))
            .filter(it -> it.night().run() <= lastRun)
            .anyMatch(
                it -> it.finding().equals("distinct") && !it.texts().keySet().equals(subject));
  }

  private Stream<Word> about(String name) {
    return words.stream().filter(it -> it.texts().containsKey(name));
  }

  private Optional<Word> word(Set<String> subject, Night night) {
    return words.reversed().stream()
        .filter(it -> it.isAbout(subject, night))
        .findFirst()
        .filter(it -> !it.finding().isEmpty() && !isOverruled(it, night));
  }
}
