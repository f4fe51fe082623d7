package nearjoin.history;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import nearjoin.history.ReviewService.Standing;

/** The verdicts in a {@link History}. No two have the same note, so a note names its write. */
final class VerdictRecord {
  /** A verdict that was sent, on a pair of this run. */
  record Write(Pair pair, long run) {}

  /**
   * One answer about a pair.
   *
   * @param knownBefore the notes that had been acknowledged or read when it was asked for
   */
  record Read(
      String voter,
      long run,
      Pair pair,
      List<String> knownBefore,
      History.Erased erased,
      Standing standing) {}

  final Map<String, Write> writes = new HashMap<>();
  final List<Read> reads = new ArrayList<>();

  /** Each acknowledged note, after those that its auditor had seen. */
  final List<List<String>> acknowledged = new ArrayList<>();

  /** By the two records, under no rule. */
  private final Map<Pair, List<String>> known = new HashMap<>();

  private final Set<Pair> judged = new LinkedHashSet<>();

  private final List<Write> unread = new ArrayList<>();

  synchronized List<Pair> judged() {
    return List.copyOf(judged);
  }

  /** Those sent since the last call. */
  synchronized Set<Write> takeUnread() {
    Set<Write> taken = Set.copyOf(unread);
    unread.clear();
    return taken;
  }

  synchronized List<String> known(Pair pair) {
    return known.getOrDefault(pair.under(""), List.of());
  }

  /** Returns the note to send. */
  synchronized String sending(Pair pair, long run, String quote) {
    String note = "note " + writes.size() + " " + quote + ".";
    writes.put(note, new Write(pair, run));

    unread.add(writes.get(note));
    judged.add(pair);
    return note;
  }

  synchronized void acknowledged(Pair pair, List<String> seen, String note) {
    List<String> notes = new ArrayList<>(seen);
    notes.add(note);
    acknowledged.add(notes);
    learn(pair, notes);
  }

  synchronized void read(Read read) {
    reads.add(read);

    learn(read.pair(), read.standing().notes());
  }

  private void learn(Pair pair, List<String> notes) {
    if (notes.size() > known(pair).size()) {
      known.put(pair.under(""), notes);
    }
  }
}
