package nearjoin.join.postings;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import nearjoin.records.store.Change;
import nearjoin.records.tokens.MatchSettings;
import nearjoin.records.tokens.Tokeniser;
import nearjoin.records.tokens.ValidRecord;
import nearjoin.results.query.Result;
import nearjoin.results.query.ResultRecords;

/** Writes records as plain words to a rig, and knows their pairs by brute force. */
final class Sets {
  private final JoinRig rig;
  private final Random random;
  private final TreeMap<String, List<String>> live = new TreeMap<>();
  private final Map<String, List<Change>> pending = new TreeMap<>();

  Sets(JoinRig rig, long seed) {
    this.rig = rig;
    this.random = new Random(seed);
  }

  void put(String office, String id, List<String> words) {
    live.put(office + " " + id, words);
    change(office, Change.put(new ValidRecord(id, fields(words))));
  }

  void delete(String office, String id) {
    live.remove(office + " " + id);
    change(office, Change.delete(id));
  }

  void forget(String office) {
    live.keySet().removeIf(name -> name.startsWith(office + " "));
  }

  /** Adds, corrections and deletions, with near-copies, clusters and words local to an office. */
  void randomDay(int writes, int ids) {
    List<String> offices = List.copyOf(rig.stores.keySet());
    List<String> template = original(pick(offices));
    for (int i = 0; i < writes; i++) {
      int firstDraw = random.nextInt(offices.size());
      String office = offices.get(Math.min(firstDraw, random.nextInt(offices.size())));
      String id = String.valueOf(random.nextInt(ids));
      int kind = random.nextInt(20);
      if (kind == 0) {
        delete(office, id);
      } else if (kind < 4 && !live.isEmpty()) {
        put(office, id, edited(pick(List.copyOf(live.values())), random.nextInt(5)));
      } else if (kind < 6) {
        put(office, id, edited(template, random.nextInt(3)));
      } else {
        put(office, id, original(office));
      }
    }
  }

  void flush() {
    pending.forEach((office, changes) -> rig.stores.get(office).write(changes));
    pending.clear();
  }

  List<String> bruteForce(MatchSettings settings) {
    Tokeniser tokeniser = new Tokeniser(settings);
    List<String> names = List.copyOf(live.keySet());
    List<String> offices = names.stream().map(n -> n.substring(0, n.indexOf(' '))).toList();
    List<Set<String>> sets = new ArrayList<>();
    live.values().forEach(w -> sets.add(new HashSet<>(tokeniser.tokenise(fields(w)).tokens())));
    List<String> pairs = new ArrayList<>();
    for (int a = 0; a < sets.size(); a++) {
      for (int b = a + 1; b < sets.size(); b++) {
        int overlap = 0;
        for (String token :
            offices.get(a).equals(offices.get(b)) ? Set.<String>of() : sets.get(a)) {
          overlap += sets.get(b).contains(token) ? 1 : 0;
        }
        int union = sets.get(a).size() + sets.get(b).size() - overlap;
        if (overlap > 0 && settings.threshold().q() * overlap >= settings.threshold().p() * union) {
          pairs.add(names.get(a) + ", " + names.get(b) + ": " + overlap + "/" + union);
        }
      }
    }
    return pairs.stream().sorted().toList();
  }

  static List<String> pairsOf(Result result) {
    ResultRecords records = result.records();
    List<String> pairs = new ArrayList<>();
    result.forEachPair(
        (a, b, overlap, union) ->
            pairs.add(
                "%s %s, %s %s: %d/%d"
                    .formatted(
                        records.office(a),
                        records.id(a),
                        records.office(b),
                        records.id(b),
                        overlap,
                        union)));
    return pairs.stream().sorted().toList();
  }

  private List<String> original(String office) {
    List<String> words = new ArrayList<>();
    for (int left = random.nextInt(random.nextInt(4) == 0 ? 4 : 30); left > 0; left--) {
      words.add("w" + (int) Math.pow(300, random.nextDouble()));
    }
    if (random.nextInt(8) > 0) {
      words.add("county" + office);
      words.add("town" + office + random.nextInt(2));
    }
    return words;
  }

  private List<String> edited(List<String> original, int edits) {
    List<String> words = new ArrayList<>(original);
    for (int i = 0; i < edits; i++) {
      if (random.nextBoolean() && !words.isEmpty()) {
        words.remove(random.nextInt(words.size()));
      } else {
        words.add((random.nextBoolean() ? "w" : "id-00000") + random.nextInt(1000));
      }
    }
    return words;
  }

  private <T> T pick(List<T> items) {
    return items.get(random.nextInt(items.size()));
  }

  private void change(String office, Change change) {
    pending.computeIfAbsent(office, _ -> new ArrayList<>()).add(change);
  }

  private static byte[] fields(List<String> words) {
    return ("{\"text\":\"" + String.join(" ", words) + "\"}").getBytes(UTF_8);
  }
}
