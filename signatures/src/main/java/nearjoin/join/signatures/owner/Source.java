package nearjoin.join.signatures.owner;

import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;
import nearjoin.join.signatures.signature.SignatureId;

/** How far an owner has followed one office's chain. */
final class Source {
  final String office;

  /** In each {@link SignatureId}. Another chain of the office gets another number. */
  final int number;

  final long lineage;
  long head;

  /** That of its last batch. Each of its signatures that has not died holds under this order. */
  long order;

  final WholeRuns wholeRuns = new WholeRuns();

  private long places;

  /** The run of birth from each place on. Places before the first were born by the base run. */
  private final NavigableMap<Long, Long> births = new TreeMap<>();

  Source(String office, int number, long lineage) {
    this.office = office;
    this.number = number;
    this.lineage = lineage;
  }

  /** The id of the next signature to be born. */
  long nextId() {
    return SignatureId.of(number, places);
  }

  /** Gives the chain's next places to so many signatures. */
  void append(int count, long run) {
    if (births.isEmpty() || births.lastEntry().getValue() != run) {
      births.put(places, run);
    }
    places += count;
  }

  long bornIn(long place) {
    Map.Entry<Long, Long> from = births.floorEntry(place);
    return from == null ? 0 : from.getValue();
  }

  void rebase(long baseRun) {
    births.values().removeIf(run -> run <= baseRun);
    wholeRuns.forgetBefore(baseRun);
  }

  void write(ByteWriter out) {
    out.text(office).number(number).number(lineage).number(head).number(places);
    out.list(births.entrySet(), it -> out.number(it.getKey()).number(it.getValue()));
  }

  static Source read(ByteReader in) {
    Source source = new Source(in.text(), in.smallNumber(), in.number());
    source.head = in.number();
    source.places = in.number();
    for (int left = in.count(); left > 0; left--) {
      source.births.put(in.number(), in.number());
    }
    return source;
  }
}
