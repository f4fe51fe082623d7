package nearjoin.results.segment;

import java.util.BitSet;
import java.util.List;
import nearjoin.common.disk.FileFormat;
import nearjoin.results.format.ByteStrings;
import nearjoin.results.format.PagedFile;
import nearjoin.results.format.PagedWriter;

/**
 * Which of a segment's records and clusters one result marks as new. Nobody changes the sets once
 * they are part of a result.
 */
public record Marks(BitSet records, BitSet clusters) {
  private static final FileFormat FORMAT = new FileFormat("result marks", 1);

  public static Marks none() {
    return new Marks(new BitSet(), new BitSet());
  }

  /** One file for all of a result's segments, in their order: two bitmaps for each. */
  public static byte[] encode(List<Marks> all) {
    return new PagedWriter(FORMAT)
        .strings(all.size(), at -> all.get(at).records.toByteArray())
        .strings(all.size(), at -> all.get(at).clusters.toByteArray())
        .finish();
  }

  static Marks read(PagedFile file, int place) {
    var in = file.open(FORMAT);
    ByteStrings records = in.strings();
    ByteStrings clusters = in.strings();
    return new Marks(BitSet.valueOf(records.get(place)), BitSet.valueOf(clusters.get(place)));
  }

  /** A manifest of version 2 has no file of marks. What was born since some generation is new. */
  static Marks ofBirths(Segment segment, Manifest manifest) {
    Marks marks = none();
    for (SegmentClusters.Range range : segment.clusters().ranges()) {
      marks.clusters.set(range.from(), range.to(), manifest.isNew(range.birth()));
    }
    return marks;
  }
}
