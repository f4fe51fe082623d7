package nearjoin.results.coding;

import static nearjoin.results.coding.IdModel.NO_ID;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntConsumer;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.MixingCoder;
import nearjoin.results.OfficeRecords;
import nearjoin.results.PairTable;
import nearjoin.results.RecordTable;
import nearjoin.results.TokenDigest;

/**
 * The offices, ids, kinds and digests of versions whose pairs and groups the reader has already.
 */
public final class RecordTableCode {
  private static final int NONE = -1;

  private final Versions versions;

  /** For each version, an earlier one of its cluster. */
  private final int[] partners;

  /** Those whose partner has the very same tokens. */
  private final BitSet copies = new BitSet();

  private final BitSet members = new BitSet();
  private final boolean withDigests;

  public RecordTableCode(
      Versions versions, PairTable pairs, List<int[]> groups, boolean withDigests) {
    this.versions = versions;
    this.withDigests = withDigests;
    partners = new int[versions.size()];
    Arrays.fill(partners, NONE);
    for (int[] group : groups) {
      Arrays.stream(group).forEach(members::set);
      IntStream.range(1, group.length).forEach(at -> partners[group[at]] = group[at - 1]);
    }
    pairs.forEach(
        (a, b, overlap, union) -> {
          if (isNearer(a, partners[b], b)) {
            partners[b] = a;
            copies.set(b, overlap == union);
          }
        });
  }

  public static Versions versionsOf(RecordTable table) {
    IntStream starts = table.offices().stream().mapToInt(table::start);
    return new Versions(
        IntStream.concat(starts, IntStream.of(table.size())).toArray(),
        IntStream.range(0, table.size()).mapToLong(table::sequence).toArray());
  }

  public void write(RecordTable table, MixingCoder out) {
    new WordModel(out).code(table.offices());
    IdModel ids = new IdModel(out, withDigests);
    for (int record = 0; record < table.size(); record++) {
      int partner = partners[record];
      ids.codeId(table.storedId(record), partner == NONE ? NO_ID : table.storedId(partner));
      ids.codeKind(table.kind(record), partner == NONE ? "" : table.kind(partner));
      codeDigest(record, table.digest(record), table::digest, out);
    }
  }

  /** Tells {@code admit} the bytes of each id. */
  public RecordTable read(MixingCoder in, IntConsumer admit) {
    List<String> offices = new WordModel(in).code(List.of());
    if (offices.size() != versions.offices()
        || !offices.equals(offices.stream().sorted(RecordTable.BYTEWISE).toList())) {
      throw ByteReader.malformed("offices that are out of order, or not those of the versions");
    }
    IdModel model = new IdModel(in, withDigests);
    byte[][] ids = new byte[versions.size()][];
    String[] kinds = new String[versions.size()];
    int[] digests = new int[versions.size()];
    List<OfficeRecords> parts = new ArrayList<>();
    for (int office = 0, record = 0; office < offices.size(); office++) {
      OfficeRecords.Builder part = new OfficeRecords.Builder(offices.get(office));
      for (; record < versions.starts()[office + 1]; record++) {
        int partner = partners[record];
        ids[record] = model.codeId(NO_ID, partner == NONE ? NO_ID : ids[partner]);
        admit.accept(ids[record].length);
        kinds[record] = model.codeKind("", partner == NONE ? "" : kinds[partner]);
        digests[record] = codeDigest(record, TokenDigest.UNKNOWN, at -> digests[at], in);
        long sequence = versions.sequences()[record];
        part.add(sequence, ids[record], 0, ids[record].length, kinds[record], digests[record]);
      }
      parts.add(part.build());
    }
    return RecordTable.of(parts);
  }

  /** It takes no room for a block's member, which has none, nor for an exact copy. */
  private int codeDigest(int record, int given, IntUnaryOperator earlier, MixingCoder coder) {
    int isMember = members.get(record) ? 1 : 0;
    if (!withDigests
        || !coder.field(Fields.HAS_DIGEST).given(isMember).bit(given != TokenDigest.UNKNOWN)) {
      return TokenDigest.UNKNOWN;
    } else if (copies.get(record)) {
      int same = earlier.applyAsInt(partners[record]);
      if (coder.field(Fields.AS_PARTNERS_DIGEST).given(0).bit(given == same)) {
        return same;
      }
    }
    return (int) coder.raw(Integer.toUnsignedLong(given), Integer.SIZE);
  }

  private boolean isNearer(int one, int other, int record) {
    long[] sequences = versions.sequences();
    return other == NONE
        || Math.abs(sequences[one] - sequences[record])
            <= Math.abs(sequences[other] - sequences[record]);
  }
}
