package nearjoin.audit;

import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.Stream;

/** What an audit looks at: records drawn evenly from all offices, and some published pairs. */
record Choice(List<Choice.Place> places, List<AuditedPair> pairs) {
  /** See {@link DrawRequest#places}. Those of one office ascend. */
  record Place(String office, long place) {}

  static Choice of(PublishedRun run, int size, long seed) {
    var random = new SplittableRandom(seed);
    NavigableMap<String, Long> sizes = new TreeMap<>();
    run.cutoffs().forEach((office, cutoff) -> sizes.put(office, cutoff.records()));
    List<Place> places =
        EvenDraw.places(sizes, size, random).entrySet().stream()
            .flatMap(
                own -> Arrays.stream(own.getValue()).mapToObj(at -> new Place(own.getKey(), at)))
            .toList();
    return new Choice(places, run.pairs().draw(size, random));
  }

  boolean canBeHalved() {
    return places.size() > 1 || pairs.size() > 1;
  }

  List<Choice> halves() {
    int place = places.size() / 2;
    int pair = pairs.size() / 2;
    return List.of(
        new Choice(places.subList(0, place), pairs.subList(0, pair)),
        new Choice(places.subList(place, places.size()), pairs.subList(pair, pairs.size())));
  }

  int records() {
    return places.size() + 2 * pairs.size();
  }

  long[] placesIn(String office) {
    return places.stream()
        .filter(it -> it.office().equals(office))
        .mapToLong(Place::place)
        .toArray();
  }

  List<String> idsIn(String office) {
    return Stream.concat(
            pairs.stream().filter(pair -> pair.office().equals(office)).map(AuditedPair::id),
            pairs.stream()
                .filter(pair -> pair.otherOffice().equals(office))
                .map(AuditedPair::otherId))
        .distinct()
        .toList();
  }
}
