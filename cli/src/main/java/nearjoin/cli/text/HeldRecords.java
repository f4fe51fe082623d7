package nearjoin.cli.text;

import nearjoin.records.store.Position;

/** What a backup or a restored store holds, as {@code backup} and {@code restore} report it. */
public record HeldRecords(String office, int incarnation, long sequence, long records) {
  public static HeldRecords of(String office, Position position) {
    return new HeldRecords(office, position.incarnation(), position.sequence(), position.records());
  }

  public String inWords() {
    return Units.count(records, "record") + " of " + office + ", up to write " + sequence;
  }
}
