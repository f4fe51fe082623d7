package nearjoin.cluster.log;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import nearjoin.common.codec.Hashes;

/**
 * The members that have yet to do their part in erasures. A large cluster is never up all at once,
 * so each member answers when it can, and the answers add up here.
 */
public final class ErasureDebts {
  private static final int REMEMBERED_SETTLED = 1000;

  /** Oldest first. A settled one stays as the proof that every member has answered. */
  @JsonProperty("erasureDebts")
  @JsonInclude(JsonInclude.Include.NON_EMPTY)
  private final List<Debt> debts = new ArrayList<>();

  /**
   * Since cluster version 4: by retired member, what it owes again if it returns with its disks.
   */
  @JsonProperty("suspendedErasureDebts")
  @JsonInclude(JsonInclude.Include.NON_EMPTY)
  private final NavigableMap<String, List<Debt>> suspended = new TreeMap<>();

  /**
   * What is left of one round of questions to all members.
   *
   * @param round a random name
   * @param recordKey see {@link #keyOf}
   * @param rosterVersion from before the questions. Under a later one, others may have had a role
   * @param signatures the members that have yet to drop the office's signatures
   * @param files those that have yet to say that they keep no files from a time as a voter
   */
  public record Debt(
      @JsonProperty("round") long round,
      @JsonProperty("office") String office,
      @JsonProperty("recordKey") String recordKey,
      @JsonProperty("rosterVersion") long rosterVersion,
      @JsonProperty("signatures") Set<String> signatures,
      @JsonProperty("files") Set<String> files) {
    public boolean isSettled() {
      return signatures.isEmpty() && files.isEmpty();
    }

    public Debt without(Collection<String> dropped, Collection<String> clean) {
      return new Debt(
          round, office, recordKey, rosterVersion, less(signatures, dropped), less(files, clean));
    }

    /** It is another round, so that answers which are already on their way do not settle it. */
    private Debt alsoOwedBy(Collection<String> members) {
      Set<String> owing = new TreeSet<>(signatures);
      owing.addAll(members);
      return new Debt(round + 1, office, recordKey, rosterVersion, owing, files);
    }

    /** Another round likewise, under a name that no other member's share of it has. */
    private Debt onlyOwedBy(String member) {
      long another = Hashes.mix(round + member.hashCode());
      return new Debt(another, office, recordKey, rosterVersion, Set.of(member), Set.of());
    }

    private static Set<String> less(Set<String> members, Collection<String> done) {
      Set<String> left = new TreeSet<>(members);
      done.forEach(left::remove);
      return left;
    }
  }

  /** Names a record without keeping its id. */
  public static String keyOf(String office, String id) {
    return Hashes.sha256Hex((office + "/" + id).getBytes(UTF_8));
  }

  public List<Debt> all() {
    return List.copyOf(debts);
  }

  public List<Debt> about(String recordKey) {
    return debts.stream().filter(debt -> debt.recordKey().equals(recordKey)).toList();
  }

  /** A debtor may have been retired since it was asked, and the roster no longer tells its kind. */
  void add(Debt debt, Roster roster) {
    if (debts.stream().noneMatch(known -> known.round() == debt.round())) {
      debts.add(debt);
      Stream.concat(debt.signatures().stream(), debt.files().stream())
          .filter(debtor -> !roster.hasMember(debtor))
          .forEach(retired -> retire(retired, roster.hubs(), roster));
    }
    long surplus = debts.stream().filter(Debt::isSettled).count() - REMEMBERED_SETTLED;
    debts.removeAll(debts.stream().filter(Debt::isSettled).limit(Math.max(0, surplus)).toList());
  }

  void settle(Entry.SettleErasures answers) {
    debts.replaceAll(
        debt ->
            answers.rounds().contains(debt.round())
                ? debt.without(answers.signatures(), answers.files())
                : debt);
  }

  void retire(String member, Collection<String> heirs, Roster roster) {
    for (Debt debt : debts) {
      if (debt.signatures().contains(member) && roster.clusterVersion() >= Release.FOURTH_VERSION) {
        suspended.computeIfAbsent(member, _ -> new ArrayList<>()).add(debt.onlyOwedBy(member));
      }
    }
    release(member, heirs);
  }

  /** Those that are members again owe what they owed when they retired. */
  void resume(Roster roster) {
    for (String member : suspended.keySet().stream().filter(roster::hasMember).toList()) {
      debts.addAll(suspended.remove(member));
    }
  }

  /**
   * Only an operator can clear a retired member's disks.
   *
   * @param heirs those to whom it may have passed signatures. They take over its debts
   */
  void release(String retired, Collection<String> heirs) {
    debts.replaceAll(
        debt ->
            (debt.signatures().contains(retired) ? debt.alsoOwedBy(heirs) : debt)
                .without(List.of(retired), List.of(retired)));
  }

  void clear() {
    debts.clear();
    suspended.clear();
  }
}
