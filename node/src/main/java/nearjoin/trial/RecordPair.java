package nearjoin.trial;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Two records of different offices. Equal pairs are equal whichever way round they were given. */
public record RecordPair(String officeA, String idA, String officeB, String idB) {
  public static RecordPair of(String office, String id, String otherOffice, String otherId) {
    return office.compareTo(otherOffice) < 0
        ? new RecordPair(office, id, otherOffice, otherId)
        : new RecordPair(otherOffice, otherId, office, id);
  }

  /** The distinct ids that the pairs have in each office. */
  public static Map<String, List<String>> idsByOffice(List<RecordPair> pairs) {
    return pairs.stream()
        .flatMap(it -> Stream.of(it.first(), it.second()))
        .distinct()
        .collect(
            Collectors.groupingBy(
                List::getFirst,
                TreeMap::new,
                Collectors.mapping(List::getLast, Collectors.toList())));
  }

  /** Its office and its id. */
  public List<String> first() {
    return List.of(officeA, idA);
  }

  public List<String> second() {
    return List.of(officeB, idB);
  }
}
