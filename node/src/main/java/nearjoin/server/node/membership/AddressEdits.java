package nearjoin.server.node.membership;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.lang.System.Logger.Level;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import nearjoin.cluster.log.ControlCodec;
import nearjoin.cluster.log.Member;
import nearjoin.cluster.log.Roster;
import nearjoin.common.disk.FileFormat;
import nearjoin.common.disk.SealedFile;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.server.node.context.ClusterCopies;
import nearjoin.server.node.context.NodeContext;
import org.jspecify.annotations.Nullable;

/**
 * The addresses that an operator has changed in the founding file. When most voters move at once,
 * no quorum is left to log where they went. So an edited address outranks the roster's until the
 * roster has caught up. An address that is merely old does not. Nothing shows for sure which is the
 * newer, so the other is tried when one does not answer. A node that lacks its notes cannot even
 * tell an edit from an old address, so there a voter's is unproven until {@code MovedVoters} has
 * reached it. An unchanged address is not tried otherwise, since a former machine may answer there.
 */
public final class AddressEdits {
  private static final System.Logger LOG = System.getLogger(AddressEdits.class.getName());

  private final Roster inFile;
  private final SealedFile file;
  private final Map<String, String> settled;
  private final Map<String, Set<String>> left = new TreeMap<>();
  private final Set<String> unproven = new TreeSet<>();

  /**
   * The file's addresses as they were when last accounted for.
   *
   * @param left those that the roster has had and left since; null from release 0.4.0
   */
  private record Settled(
      @JsonProperty("addresses") Map<String, String> addresses,
      @JsonProperty("left") @Nullable Map<String, Set<String>> left,
      @JsonProperty("unproven") @Nullable Set<String> unproven) {}

  /**
   * @param saved the roster on this node's disk. If unchanged since the founding, it shows the file
   *     as it was then
   */
  AddressEdits(NodeContext context, Optional<Roster> saved) {
    inFile = Roster.founding(context.founders());
    FileFormat format = new FileFormat("founding-addresses", 1);
    file = new SealedFile(context.disk(), context.data().resolve(ClusterCopies.ADDRESSES), format);
    Optional<Settled> earlier = read();
    settled = new TreeMap<>(earlier.map(Settled::addresses).orElse(Map.of()));
    earlier.map(Settled::left).ifPresent(left::putAll);
    earlier.map(Settled::unproven).ifPresent(unproven::addAll);
    unproven.retainAll(inFile.members().keySet());
    if (earlier.isEmpty()) {
      unproven.addAll(inFile.members().keySet());
      saved
          .filter(roster -> roster.version() == 0)
          .orElse(inFile)
          .members()
          .forEach((office, member) -> settled.put(office, member.address()));
      save();
    }
    saved.ifPresent(roster -> doubtReturns(roster, context.office()));
  }

  /** An edit to an address that another voter has left is either outdated, or its return. */
  private void doubtReturns(Roster roster, String self) {
    for (String office : roster.voters()) {
      Member logged = roster.member(office);
      if (!office.equals(self) && changeOf(logged).isPresent() && editOf(logged).isEmpty()) {
        settled.put(office, inFile.member(office).address());
        left.remove(office);
        unproven.add(office);
      }
    }
  }

  /** Where the member may be, the likelier first. */
  synchronized List<String> addressesOf(Member logged) {
    Optional<String> changed = changeOf(logged).map(Member::address);
    if (isUnproven(logged)) {
      return List.of(logged.address(), inFile.member(logged.office()).address());
    } else if (changed.isEmpty()) {
      return List.of(logged.address());
    }
    List<String> both = List.of(changed.get(), logged.address());
    return editOf(logged).isPresent() ? both : both.reversed();
  }

  /** The member with the file's addresses, unless they are those of an earlier move. */
  public synchronized Optional<Member> editOf(Member logged) {
    return changeOf(logged)
        .filter(edit -> !left.getOrDefault(edit.office(), Set.of()).contains(edit.address()));
  }

  /** The same for a voter that has nobody to prove it: without notes, the file counts as newer. */
  public synchronized Member asFounder(Member logged) {
    return isUnproven(logged)
        ? withAddressesOf(inFile.member(logged.office()), logged)
        : editOf(logged).orElse(logged);
  }

  private static Member withAddressesOf(Member edited, Member logged) {
    return logged.at(edited.address(), edited.api());
  }

  private Optional<Member> changeOf(Member logged) {
    return Optional.ofNullable(inFile.members().get(logged.office()))
        .filter(edited -> !edited.address().equals(settled.get(edited.office())))
        .map(edited -> withAddressesOf(edited, logged));
  }

  public synchronized boolean isUnproven(Member logged) {
    return logged.voter()
        && unproven.contains(logged.office())
        && !inFile.member(logged.office()).address().equals(logged.address())
        && changeOf(logged).isEmpty();
  }

  /**
   * Settles where a member is.
   *
   * @param moved whether the member is at the file's address, which so becomes an edit
   */
  public synchronized void prove(Member logged, boolean moved) {
    if (unproven.remove(logged.office())) {
      if (moved) {
        settled.put(logged.office(), logged.address());
      }
      save();
    }
  }

  /** Ends each edit that the run log has taken over, or has overtaken by a later move. */
  synchronized void settle(Roster before, Roster now) {
    boolean changed = false;
    for (Member logged : now.members().values()) {
      Member earlier = before.version() > 0 ? before.members().get(logged.office()) : null;
      boolean moved = earlier != null && !earlier.address().equals(logged.address());
      Optional<Member> edit = changeOf(logged);
      if (edit.isPresent() && (moved || edit.get().address().equals(logged.address()))) {
        settled.put(logged.office(), edit.get().address());
        left.remove(logged.office());
        changed = true;
      } else if (earlier != null && moved && inFile.hasMember(logged.office())) {
        left.computeIfAbsent(logged.office(), _ -> new TreeSet<>()).add(earlier.address());
        changed = true;
      }
      if (moved || logged.address().equals(settled.get(logged.office()))) {
        changed |= unproven.remove(logged.office());
      }
    }
    if (changed) {
      save();
    }
  }

  private Optional<Settled> read() {
    try {
      return Optional.of(ControlCodec.decode(file.read(), Settled.class));
    } catch (NearjoinException e) {
      if (e.code() == ErrorCode.NOT_FOUND || e.code() == ErrorCode.DAMAGED) {
        return Optional.empty();
      }
      throw e;
    }
  }

  /** A node must start on a full disk too. */
  private void save() {
    try {
      file.write(ControlCodec.encode(new Settled(settled, left, unproven)));
    } catch (NearjoinException e) {
      LOG.log(Level.WARNING, "{0} The next start tries again.", e.getMessage());
    }
  }
}
