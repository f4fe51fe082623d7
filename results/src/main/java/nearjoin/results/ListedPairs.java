package nearjoin.results;

import java.util.List;

/** Verified pairs and the records that they name: about 18 bytes a pair, apart from the ids. */
public final class ListedPairs {
  public static final ListedPairs NONE = new Builder(RecordTable.of(List.of())).build();

  private final RecordTable records;
  private final PairTable pairs;

  private ListedPairs(RecordTable records, PairTable pairs) {
    this.records = records;
    this.pairs = pairs;
  }

  public RecordTable records() {
    return records;
  }

  /** As they were added: unsorted, and with any repeats. */
  public PairTable pairs() {
    return pairs;
  }

  /** Takes pairs in any order and direction. A result has a repeated one once. */
  public static final class Builder {
    private final RecordTable records;
    private final PairTable.Builder pairs = new PairTable.Builder();

    /** The table names just the records that will be in a pair, and any that join a block. */
    public Builder(RecordTable records) {
      this.records = records;
    }

    public void add(int record, int other, int overlap, int union) {
      pairs.accept(Math.min(record, other), Math.max(record, other), overlap, union);
    }

    public ListedPairs build() {
      return new ListedPairs(records, pairs.build());
    }
  }
}
