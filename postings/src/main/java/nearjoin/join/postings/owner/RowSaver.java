package nearjoin.join.postings.owner;

import com.carrotsearch.hppc.IntArrayList;
import com.carrotsearch.hppc.IntObjectHashMap;
import java.util.Arrays;
import nearjoin.common.codec.ByteWriter;
import nearjoin.join.postings.owner.TokenList.Entry;

/** Makes an open list's {@link Bands} anew: from the bands that were left encoded, and its rows. */
final class RowSaver {
  private final Rows rows;
  private final Row buffer = new Row();
  private final ByteWriter bands = new ByteWriter();

  /** Reused from list to list. Only those of the current list's leads hold anything. */
  private final IntObjectHashMap<ByteWriter> bandByLead = new IntObjectHashMap<>();

  private final IntArrayList leads = new IntArrayList();
  private int list;

  RowSaver(Rows rows) {
    this.rows = rows;
  }

  /** The open lists must come in their order. */
  void saveInto(TokenList open) {
    if (open.bands.length > 0) {
      keepEncoded(new Bands(open.bands), SavedPostingLoader.leastLeadAwake(rows, list, open));
    }
    int row = rows.start(list);
    for (int i = 0; i < open.size(); i++) {
      row = save(open.entry(i), row);
    }
    open.bands = joinBands();
    list++;
  }

  private void keepEncoded(Bands saved, int leastAwake) {
    while (saved.lead() != Bands.END) {
      int lead = saved.lead();
      byte[] sleepers = saved.take();
      if (lead < leastAwake && sleepers.length > 0) {
        band(lead).raw(sleepers);
      }
    }
  }

  /** Returns the first row of the next entry. */
  private int save(Entry entry, int first) {
    int row = first;
    for (; row < rows.end(list) && rows.office(row) == entry.office; row++) {
      rows.read(row, buffer);
      buffer.place = rows.rank(row) - entry.firstRank;
      buffer.write(band(buffer.lead));
      entry.known += buffer.isSaved ? 0 : 1;
    }
    return row;
  }

  /** The caller must write to it. */
  private ByteWriter band(int lead) {
    ByteWriter band = bandByLead.get(lead);
    if (band == null) {
      band = new ByteWriter();
      bandByLead.put(lead, band);
    }
    if (band.size() == 0) {
      leads.add(lead);
    }
    return band;
  }

  private byte[] joinBands() {
    Arrays.sort(leads.buffer, 0, leads.size());
    bands.clear();
    while (!leads.isEmpty()) {
      int lead = leads.removeLast();
      Bands.write(bands, lead, bandByLead.get(lead).toBytes());
      bandByLead.get(lead).clear();
    }
    return bands.toBytes();
  }
}
