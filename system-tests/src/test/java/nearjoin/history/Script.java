package nearjoin.history;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.Stream;

/** A seeded stream of days: adds, near-copies, corrections, deletions and duplicate clusters. */
public final class Script {
  private final Random random;
  private final Texts texts;
  private final Map<String, List<String>> liveIds = new HashMap<>();
  private final Map<String, List<String>> deletedIds = new HashMap<>();
  private final List<List<String>> everWritten = new ArrayList<>();
  private final Random longDraws;
  private final Texts longTexts;
  private final List<List<String>> longOnes = new ArrayList<>();
  private int serial;
  private int days;
  private boolean drifts;

  public Script(long seed) {
    random = new Random(seed);
    texts = new Texts(random);
    longDraws = new Random(~seed);
    longTexts = new Texts(longDraws);
  }

  /** From now on, a third of each day's new texts carry a clause of that day. */
  public void drift() {
    drifts = true;
  }

  /**
   * Each office's edits for one day. Earlier offices are busier. The first day founds one cluster,
   * the second another, and later ones grow them and bridge the gap between them. From the second
   * day on there are long records too.
   */
  public Map<String, List<Edit>> day(List<String> offices, int ordinary, int clusterMembers) {
    Map<String, List<Edit>> edits = new TreeMap<>();
    offices.forEach(office -> edits.put(office, new ArrayList<>()));
    for (int left = ordinary + clusterMembers; left > 0; left--) {
      String office = offices.get((int) (offices.size() * Math.pow(random.nextDouble(), 2)));
      boolean inCluster = random.nextInt(ordinary + clusterMembers) < clusterMembers;
      double between = days < 2 ? days : random.nextDouble();
      edits.get(office).add(inCluster ? add(office, texts.clusterMember(between)) : edit(office));
    }
    for (int left = days == 0 ? 0 : Math.ceilDiv(ordinary, 4); left > 0; left--) {
      String office = offices.get(longDraws.nextInt(offices.size()));
      // Not at the end: the last edits race with the cutoff, and those must be of every kind.
      List<Edit> today = edits.get(office);
      today.add(longDraws.nextInt(today.size() + 1), longRecord(office));
    }
    days++;
    return edits;
  }

  /** An office has few ids for these, so many replace an earlier one. */
  private Edit longRecord(String office) {
    longOnes.add(
        longOnes.isEmpty() || longDraws.nextBoolean()
            ? longTexts.lengthy(office)
            : longTexts.nearCopy(longOnes.get(longDraws.nextInt(longOnes.size()))));
    return new Edit(serial++, "long-" + longDraws.nextInt(4), false, longOnes.getLast());
  }

  private Edit edit(String office) {
    List<String> live = ids(liveIds, office);
    int draw = live.isEmpty() ? Integer.MAX_VALUE : random.nextInt(days == 0 ? 20 : 5);
    if (draw > 1) {
      return add(office, text(office));
    }
    Collections.swap(live, random.nextInt(live.size()), live.size() - 1);
    if (draw == 1) {
      return put(live.getLast(), text(office));
    }
    ids(deletedIds, office).add(live.getLast());
    return new Edit(serial++, live.removeLast(), true, List.of());
  }

  /** Offices share ids, and a deleted id may come back. */
  private Edit add(String office, List<String> tokens) {
    List<String> live = ids(liveIds, office);
    List<String> deleted = ids(deletedIds, office);
    boolean revives = !deleted.isEmpty() && random.nextInt(4) == 0;
    live.add(revives ? deleted.removeLast() : "00" + (live.size() + deleted.size()));
    return put(live.getLast(), tokens);
  }

  private Edit put(String id, List<String> tokens) {
    everWritten.add(tokens);
    return new Edit(serial++, id, false, tokens);
  }

  /** Copies are made of dead versions too, which owners may still remember. */
  private List<String> text(String office) {
    return everWritten.isEmpty() || random.nextInt(3) > 0
        ? withClause(texts.fresh(office))
        : texts.nearCopy(everWritten.get(random.nextInt(everWritten.size())));
  }

  /** A few have the clause of a day to come, and are signed again when its words are moved. */
  private List<String> withClause(List<String> text) {
    if (!drifts || random.nextInt(3) > 0) {
      return text;
    }
    int day = days + (random.nextInt(50) == 0 ? random.nextInt(1, 4) : 0);
    return Stream.concat(text.stream(), Texts.clause(day).stream()).toList();
  }

  private static List<String> ids(Map<String, List<String>> byOffice, String office) {
    return byOffice.computeIfAbsent(office, _ -> new ArrayList<>());
  }
}
