package nearjoin.verdicts.model;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import nearjoin.results.Blocks;
import nearjoin.results.RecordTable;
import nearjoin.results.segment.LiveSegment;

/**
 * Lists who is paired with whom in a cluster, for a verdict to keep. Records go by their places
 * among {@link SubjectHistory#names}.
 */
public final class PartnerLists {
  /** With these, the partners of a cluster's records take 300 KB at most. */
  private static final int FEW_PARTNERS = 16;

  private static final int MOST_RECORDS_WITH_PARTNERS = 5000;

  private final Map<Subject.Name, Integer> places = new HashMap<>();

  PartnerLists(List<Subject.Name> names) {
    names.forEach(name -> places.put(name, places.size()));
  }

  /** What a verdict on a cluster of more than two stores, since its result may go at any time. */
  public static List<Fact> of(Occurrence cluster, VerdictView view) {
    RunSubjects run = cluster.run();
    PartnerLists lists = new PartnerLists(MemberList.inStoredOrder(cluster.names()));
    Fact.FewPartners few = lists.fewIn(cluster);
    int[] records = cluster.subject().judged();
    NavigableMap<Integer, Integer> unlisted = new TreeMap<>();
    Arrays.stream(records).forEach(it -> unlisted.put(lists.placeOf(run.name(it)), it));
    unlisted.keySet().removeAll(few.byPlace().keySet());
    NavigableMap<Integer, Integer> one = new TreeMap<>();
    if (!unlisted.isEmpty()) {
      Partners partners =
          new Partners(
              run.result(),
              records,
              (a, b) ->
                  Set.of(Ruling.NONE, Ruling.DUPLICATE)
                      .contains(view.standingOn(run.occurrence(a, b)).ruling()));
      limited(unlisted)
          .forEach(
              (place, record) -> {
                int partner = partners.of(record);
                if (partner != RecordTable.ABSENT) {
                  one.put(place, lists.placeOf(run.name(partner)));
                }
              });
    }
    return List.of(few, new Fact.OnePartner(one));
  }

  int placeOf(Subject.Name name) {
    return Objects.requireNonNull(places.get(name));
  }

  /** A block's pairs are too many to go through. */
  private Fact.FewPartners fewIn(Occurrence cluster) {
    NavigableMap<Integer, List<Integer>> byPlace = new TreeMap<>();
    RunSubjects run = cluster.run();
    int[] records = cluster.subject().records();
    LiveSegment home = run.result().segments().ofRecord(records[0]);
    BiConsumer<Integer, Integer> note =
        (own, other) -> {
          if (Arrays.binarySearch(records, own) >= 0
              && Arrays.binarySearch(records, other) >= 0
              && run.result().blockOf(own) == Blocks.NONE
              && home.segment().partnerCount(own - home.firstRecord()) <= FEW_PARTNERS) {
            byPlace
                .computeIfAbsent(placeOf(run.name(own)), _ -> new ArrayList<>())
                .add(placeOf(run.name(other)));
          }
        };
    run.result()
        .forEachListedAround(
            records[0],
            (a, b, _, _) -> {
              note.accept(a, b);
              note.accept(b, a);
            });
    return new Fact.FewPartners(limited(byPlace));
  }

  private static <T> NavigableMap<Integer, T> limited(NavigableMap<Integer, T> byPlace) {
    while (byPlace.size() > MOST_RECORDS_WITH_PARTNERS) {
      byPlace.pollLastEntry();
    }
    return byPlace;
  }
}
