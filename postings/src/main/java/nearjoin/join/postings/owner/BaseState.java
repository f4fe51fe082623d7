package nearjoin.join.postings.owner;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import nearjoin.join.postings.filters.Handles;
import nearjoin.join.postings.messages.OfficePlan;
import nearjoin.join.scratch.ChunkReader;
import org.jspecify.annotations.Nullable;

/** The base run's lists in this run's terms: without the offices that left or start afresh. */
final class BaseState implements AutoCloseable {
  private static final int GONE = TokenList.NO_HOST;

  private final ListFile.@Nullable Reader file;
  private final int[] newNumbers;
  private final boolean keepsNumbers;
  private final long[] guestStateIds;

  /** Empty if either file is missing or damaged in any part. */
  BaseState(Path path, Path wideTable, List<OfficePlan> plans) throws IOException {
    file =
        ChunkReader.isIntact(path) && ChunkReader.isIntact(wideTable)
            ? new ListFile.Reader(path)
            : null;
    Map<String, Integer> continuing = new HashMap<>();
    for (int office = 0; office < plans.size(); office++) {
      continuing.put(plans.get(office).name(), plans.get(office).isFresh() ? GONE : office);
    }
    List<ListFile.Office> earlier = file == null ? List.of() : file.offices();
    newNumbers = earlier.stream().mapToInt(o -> continuing.getOrDefault(o.name(), GONE)).toArray();
    keepsNumbers = Arrays.equals(newNumbers, Handles.range(0, newNumbers.length));
    guestStateIds = new long[plans.size()];
    for (int office = 0; office < newNumbers.length; office++) {
      if (newNumbers[office] != GONE) {
        guestStateIds[newNumbers[office]] = earlier.get(office).guests();
      }
    }
  }

  boolean isMissing() {
    return file == null;
  }

  long guestStateId(int office) {
    return guestStateIds[office];
  }

  /** How many offices the base run had. */
  int officeCount() {
    return newNumbers.length;
  }

  /** The key of the list to be read next, or {@link NewKeys#END}. */
  int nextKey() {
    return file == null ? NewKeys.END : file.nextKey();
  }

  void read(TokenList list) throws IOException {
    Objects.requireNonNull(file).read(list);
    for (int i = 0; i < list.size(); i++) {
      list.entry(i).added = 0;
    }
    if (!keepsNumbers) {
      renumber(list);
    }
  }

  private void renumber(TokenList list) {
    list.host = list.host == TokenList.NO_HOST ? list.host : newNumbers[list.host];
    for (int i = list.size() - 1; i >= 0; i--) {
      list.entry(i).office = newNumbers[list.entry(i).office];
      if (list.entry(i).office == GONE) {
        list.remove(i);
      }
    }
    if (list.bands.length > 0) {
      list.bands = new Bands(list.bands).rewritten(this::renumber);
    }
  }

  private boolean renumber(Row row) {
    row.office = newNumbers[row.office];
    return row.office != GONE;
  }

  @Override
  public void close() throws IOException {
    if (file != null) {
      file.close();
    }
  }
}
