package nearjoin.server.review;

import java.util.AbstractList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;

/**
 * The findings of some offices, one office after the other. It makes a finding only when one is
 * read: a page needs twelve of perhaps millions.
 */
final class FindingsByOffice extends AbstractList<Findings.Finding> {
  private final Source source;
  private final NavigableMap<Integer, String> officeByFirstIndex = new TreeMap<>();
  private int size;

  /** The findings of one state. */
  interface Source {
    int count(String office);

    Findings.Finding get(String office, int index);
  }

  FindingsByOffice(Source source, List<String> offices) {
    this.source = source;
    for (String office : offices) {
      // An office with none gives way to the next.
      officeByFirstIndex.put(size, office);
      size += source.count(office);
    }
  }

  @Override
  public int size() {
    return size;
  }

  @Override
  public Findings.Finding get(int index) {
    Map.Entry<Integer, String> office =
        Objects.requireNonNull(officeByFirstIndex.floorEntry(index));
    return source.get(office.getValue(), index - office.getKey());
  }
}
