package nearjoin.cli;

import nearjoin.records.store.Position;

/** What a backup or a restored store holds, as {@code backup} and {@code restore} report it. */
record HeldRecords(String office, int incarnation, long sequence, long records) {
  static HeldRecords of(String office, Position position) {
    return new HeldRecords(office, position.incarnation(), position.sequence(), position.records());
  }

  String inWords() {
    return Units.count(records, "record") + " of " + office + ", up to write " + sequence;
  }
}
