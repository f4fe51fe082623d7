package nearjoin.cluster.verdicts.model;

import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * What is logged of a confirmation's records since it lapsed. A record that matches none of the
 * others is fixed unless this says otherwise. Records go by their places among {@link
 * SubjectHistory#names}.
 */
public final class LapseFacts {
  private final BitSet excused = new BitSet();
  private final NavigableMap<Long, Fact.Parted> parted = new TreeMap<>();
  private final Map<Long, BitSet> corrected = new HashMap<>();
  private @Nullable Map<Integer, List<Integer>> partners;
  private Map<Integer, Integer> onePartner = Map.of();
  private List<String> heldUnder = List.of();
  private long lastHeld;

  /** For a judgement that has lapsed or returned. Only its records' partners stay known. */
  LapseFacts anew() {
    LapseFacts next = new LapseFacts();
    next.partners = partners;
    next.onePartner = onePartner;
    return next;
  }

  void add(long run, Fact.OfLapse fact) {
    switch (fact) {
      case Fact.Excused(BitSet places) -> excused.or(places);
      case Fact.Parted found -> parted.put(run, found);
      case Fact.Corrected(BitSet places) -> corrected.put(run, places);
      case Fact.FewPartners found -> partners = found.byPlace();
      case Fact.OnePartner found -> onePartner = found.byPlace();
      case Fact.HeldUnder(List<String> rules) -> heldUnder = rules;
      case Fact.LastHeld(long held) -> lastHeld = held;
    }
  }

  public boolean isExcused(int place) {
    return excused.get(place);
  }

  public Optional<List<Integer>> partnersOf(int place) {
    return Optional.ofNullable(partners).map(it -> it.get(place));
  }

  /** For a record whose partners are not all known. */
  public Optional<Integer> onePartnerOf(int place) {
    return Optional.ofNullable(onePartner.get(place));
  }

  public boolean knowsPartners() {
    return partners != null;
  }

  /** Empty unless the judgement had passed to several rules. */
  public List<String> heldUnder() {
    return heldUnder;
  }

  /** It is 0 if no kept run had the judgement when it lapsed. */
  long lastHeld() {
    return lastHeld;
  }

  public boolean hasEverParted() {
    return parted.values().stream().anyMatch(it -> !it.places().isEmpty());
  }

  public boolean tellsOf(long run) {
    return parted.containsKey(run);
  }

  boolean tellsOfAnyRun() {
    return !parted.isEmpty();
  }

  public BitSet partedIn(long run) {
    Fact.Parted fact = parted.get(run);
    return fact == null ? new BitSet() : fact.places();
  }

  public BitSet correctedIn(long run) {
    return corrected.getOrDefault(run, new BitSet());
  }

  /** The last run, up to one, that it {@link #tellsOf}, or 0. */
  public long lastToldOf(long run) {
    return last(run, _ -> true);
  }

  public BitSet matchingIn(long run) {
    Fact.Parted fact = parted.get(run);
    return fact == null ? new BitSet() : fact.matching();
  }

  /** Whether a run has parted records that may also have been corrected in its night. */
  public boolean isOpenIn(long run) {
    return !partedIn(run).isEmpty() && !corrected.containsKey(run);
  }

  /** The last run, up to one, whose new terms took a record's last match. It is 0 if none did. */
  public long lastParted(int place, long run) {
    return last(run, it -> it.getValue().places().get(place) && !isCorrected(place, it.getKey()));
  }

  /** The last run, up to one, in which a record is known to have had a match, or 0. */
  public long lastMatched(int place, long run) {
    return Math.max(
        last(run, it -> it.getValue().matching().get(place)),
        last(run, it -> it.getValue().places().get(place)) - 1);
  }

  private boolean isCorrected(int place, long run) {
    BitSet places = corrected.get(run);
    return places != null && places.get(place);
  }

  private long last(long run, Predicate<Map.Entry<Long, Fact.Parted>> test) {
    return parted.headMap(run, true).descendingMap().entrySet().stream()
        .filter(test)
        .mapToLong(Map.Entry::getKey)
        .findFirst()
        .orElse(0);
  }
}
