package nearjoin.join.postings.owner;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import nearjoin.join.postings.filters.Bounds;

/**
 * Once tonight's leads are known, puts among tonight's rows the saved ones that could still meet a
 * new posting. The others are refuted by their lead alone, and <em>sleep</em> through the night.
 */
final class SavedPostingLoader {
  private final Rows tonight;
  private final Rows.Writer out;
  private final Round leads;
  private final int[] firstPlaces;
  private final Row buffer = new Row();
  private int list;
  private int row;
  private boolean wasAsked;

  /**
   * @param leads is told the new numbers of the rows that have just revealed their lead
   */
  SavedPostingLoader(Rows tonight, Rows.Writer out, Round leads, int offices) {
    this.tonight = tonight;
    this.out = out;
    this.leads = leads;
    this.firstPlaces = new int[offices];
  }

  /**
   * A saved posting with a smaller lead than this is refuted by every new one of the list. A host's
   * postings have not given their leads yet, so a list with a host is loaded whole.
   */
  static int leastLeadAwake(Rows rows, int list, TokenList open) {
    boolean hasLeads = FirstRound.covers(open);
    int least = Integer.MAX_VALUE;
    for (int row = rows.start(list); row < rows.end(list); row++) {
      if (rows.isNew(row)) {
        least = Math.min(least, hasLeads ? Bounds.leastLeadToMeet(rows.lead(row)) : Bands.END);
      }
    }
    return least;
  }

  /** The open lists must come in their order. */
  void load(TokenList open) throws IOException {
    out.startList(open.key);
    wasAsked = FirstRound.covers(open);
    List<Row> awake = new ArrayList<>();
    new Bands(open.bands).takeDownTo(leastLeadAwake(tonight, list, open), awake::add);
    int at = 0;
    for (long key : sortKeys(awake, open)) {
      Row saved = awake.get((int) key);
      while (open.entry(at).office < saved.office) {
        at++;
      }
      int rank = open.entry(at).firstRank + saved.place;
      copyUpTo(saved.office, rank);
      out.add(saved, rank);
    }
    copyUpTo(Integer.MAX_VALUE, 0);
    list++;
  }

  /** Each is a place in the whole list, above an index. */
  private long[] sortKeys(List<Row> awake, TokenList open) {
    int places = 0;
    for (int i = 0; i < open.size(); i++) {
      firstPlaces[open.entry(i).office] = places;
      places = Math.addExact(places, open.entry(i).count);
    }
    long[] keys = new long[awake.size()];
    for (int i = 0; i < keys.length; i++) {
      Row saved = awake.get(i);
      keys[i] = (long) (firstPlaces[saved.office] + saved.place) << Integer.SIZE | i;
    }
    Arrays.sort(keys);
    return keys;
  }

  private void copyUpTo(int office, int rank) throws IOException {
    for (; row < tonight.end(list) && comesBefore(office, rank); row++) {
      tonight.read(row, buffer);
      int copy = out.add(buffer, tonight.rank(row));
      if (wasAsked) {
        leads.ask(buffer.office, copy);
      }
    }
  }

  private boolean comesBefore(int office, int rank) {
    return tonight.office(row) == office ? tonight.rank(row) < rank : tonight.office(row) < office;
  }
}
