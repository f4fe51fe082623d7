package nearjoin.cluster.log;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.annotation.JsonTypeName;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import nearjoin.cluster.history.LogMark;
import nearjoin.common.codec.Hashes;
import nearjoin.config.access.HashedCredential;
import nearjoin.config.access.Renewal;
import nearjoin.config.access.Terms;
import nearjoin.entities.Link;
import nearjoin.entities.RecordName;
import nearjoin.entities.WritePlace;
import nearjoin.records.sources.InputReport;
import nearjoin.records.store.Branch;
import nearjoin.records.store.BranchPosition;
import nearjoin.records.store.Position;
import org.jspecify.annotations.Nullable;

/**
 * Everything that can be logged. {@link LogState#apply} gives each its meaning. An entry carries
 * any time that it needs, so that applying it reads no clock, and repeating one does no harm.
 */
@JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "entry")
public sealed interface Entry {

  /** The {@link Roster#clusterVersion} from which it may be logged: older voters would halt. */
  default int sinceVersion() {
    return Release.FIRST_VERSION;
  }

  /**
   * Changes nothing. That it commits proves that its leader still had a quorum.
   *
   * @param leaders added by the leader, for the others to compare their states with
   */
  @JsonTypeName("Barrier")
  record Barrier(@JsonProperty("leaders") @Nullable StateMark leaders) implements Entry {
    public Barrier() {
      this(null);
    }
  }

  /** Begins a {@link Reconciliation}, or names its donor. */
  @JsonTypeName("Reconcile")
  record Reconcile(@JsonProperty("donor") Reconciliation.@Nullable Donor donor) implements Entry {
    @Override
    public int sinceVersion() {
      return Release.SECOND_VERSION;
    }
  }

  /** A part of the donor's snapshot. With the last, that becomes every voter's state. */
  @JsonTypeName("Adopt")
  record Adopt(
      @JsonProperty("donor") Reconciliation.Donor donor, @JsonProperty("part") Restore part)
      implements Entry {
    @Override
    public int sinceVersion() {
      return Release.SECOND_VERSION;
    }
  }

  /**
   * A change that a {@link ClientCall} asks for. Refused if that may have been given up.
   *
   * @param changesSeen {@link CallTable#changesLike} before the client was last seen to wait
   */
  @JsonTypeName("ForClient")
  record ForClient(
      @JsonProperty("origin") ClientCall.Origin origin,
      @JsonProperty("changesSeen") long changesSeen,
      @JsonProperty("change") Entry change)
      implements Entry {
    @Override
    public int sinceVersion() {
      return Math.max(Release.SECOND_VERSION, change.sinceVersion());
    }
  }

  /** Earlier attempts of a client's call change nothing from now on. */
  @JsonTypeName("NoteRetry")
  record NoteRetry(@JsonProperty("key") long key, @JsonProperty("attempt") long attempt)
      implements Entry {
    @Override
    public int sinceVersion() {
      return Release.SECOND_VERSION;
    }
  }

  /** A try at an erasure begins. See {@link ErasureKeys}. */
  @JsonTypeName("ClaimErasure")
  record ClaimErasure(@JsonProperty("key") long key, @JsonProperty("claimant") long claimant)
      implements Entry {
    @Override
    public int sinceVersion() {
      return Release.SECOND_VERSION;
    }
  }

  /** The erasure under a key spares its office's writes after this position. */
  @JsonTypeName("BoundErasure")
  record BoundErasure(@JsonProperty("key") long key, @JsonProperty("position") Position position)
      implements Entry {
    @Override
    public int sinceVersion() {
      return Release.SECOND_VERSION;
    }
  }

  /**
   * Founds the cluster, at its roster's version. Only an operator's act logs it. In a founded log
   * it changes nothing, except that {@link FoundingKind#ANEW} gives up a restore that has not
   * ended.
   *
   * @param id random, so that no two foundings share it
   */
  @JsonTypeName("FoundCluster")
  record FoundCluster(
      @JsonProperty("id") long id,
      @JsonProperty("kind") FoundingKind kind,
      @JsonProperty("roster") Roster roster,
      @JsonProperty("settings") Settings settings,
      @JsonProperty("atMillis") long atMillis)
      implements Entry {}

  /** Gives a log that began with {@link Found} its founding id. The first one stays. */
  @JsonTypeName("NameFounding")
  record NameFounding(@JsonProperty("id") long id) implements Entry {
    @Override
    public int sinceVersion() {
      return Release.THIRD_VERSION;
    }
  }

  /**
   * How a log began before cluster version 3: at version 1, and without a founding id.
   *
   * @param known the roster that outlived an earlier log, if one was lost on every voter
   */
  @JsonTypeName("Found")
  record Found(
      @JsonProperty("members") List<Member> members,
      @JsonProperty("known") @Nullable Roster known,
      @JsonProperty("settings") Settings settings,
      @JsonProperty("atMillis") long atMillis)
      implements Entry {}

  /**
   * Refused if the settings are no longer those that the change was made from.
   *
   * @param before null in entries of release 0.3.0 and earlier
   */
  @JsonTypeName("ChangeSettings")
  record ChangeSettings(
      @JsonProperty("before") @Nullable Settings before,
      @JsonProperty("settings") Settings settings,
      @JsonProperty("atMillis") long atMillis)
      implements Entry {
    @Override
    public int sinceVersion() {
      if (settings.chosenRevision() != 0) {
        return Release.FIFTH_VERSION;
      }
      return settings.witnesses() == null
              && settings.planFor() == 0
              && !settings.remoteCopy()
              && !settings.match().hasAgreement()
              && !settings.match().readsRoles()
          ? Release.FIRST_VERSION
          : Release.THIRD_VERSION;
    }
  }

  @JsonTypeName("PutMember")
  record PutMember(
      @JsonProperty("member") Member member,
      @JsonProperty("atMillis") @JsonInclude(JsonInclude.Include.NON_DEFAULT) long atMillis)
      implements Entry {
    /** The time dates only the runs that an office's return ends. */
    public PutMember(Member member) {
      this(member, 0);
    }

    @Override
    public int sinceVersion() {
      return member.sinceVersion();
    }
  }

  @JsonTypeName("SetVoter")
  record SetVoter(@JsonProperty("office") String office, @JsonProperty("voter") boolean voter)
      implements Entry {}

  @JsonTypeName("Retire")
  record Retire(@JsonProperty("office") String office, @JsonProperty("atMillis") long atMillis)
      implements Entry {}

  @JsonTypeName("NoteRelease")
  record NoteRelease(
      @JsonProperty("office") String office, @JsonProperty("release") Release release)
      implements Entry {}

  @JsonTypeName("RosterDelivered")
  record RosterDelivered(
      @JsonProperty("offices") Set<String> offices, @JsonProperty("version") long version)
      implements Entry {}

  @JsonTypeName("Revoke")
  record Revoke(@JsonProperty("serial") String serial) implements Entry {}

  /** The key is random; see {@link CredentialTable#proofOfRevocation}. */
  @JsonTypeName("AddCredential")
  record AddCredential(
      @JsonProperty("added") HashedCredential added,
      @JsonProperty("revocationKey") @JsonInclude(JsonInclude.Include.NON_NULL)
          @Nullable String revocationKey)
      implements Entry {
    public AddCredential(HashedCredential added) {
      this(added, null);
    }

    @Override
    public int sinceVersion() {
      if (added.needsFourthVersion() || revocationKey != null) {
        return Release.FOURTH_VERSION;
      }
      return added.needsThirdVersion() ? Release.THIRD_VERSION : Release.FIRST_VERSION;
    }
  }

  @JsonTypeName("ChangeCredential")
  record ChangeCredential(
      @JsonProperty("name") String name,
      @JsonProperty("change") Terms.Change change,
      @JsonProperty("atMillis") @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Long atMillis)
      implements Entry {
    public ChangeCredential(String name, Terms.Change change) {
      this(name, change, null);
    }

    @Override
    public int sinceVersion() {
      return atMillis == null ? Release.THIRD_VERSION : Release.FOURTH_VERSION;
    }
  }

  /** {@code askedBy} is the hash of the holder's secret, or null if an admin asks. */
  @JsonTypeName("RenewCredential")
  record RenewCredential(
      @JsonProperty("name") String name,
      @JsonProperty("askedBy") @Nullable String askedBy,
      @JsonProperty("renewal") Renewal renewal)
      implements Entry {
    @Override
    public int sinceVersion() {
      return Release.THIRD_VERSION;
    }
  }

  @JsonTypeName("RevokeCredential")
  record RevokeCredential(@JsonProperty("name") String name) implements Entry {}

  /** These offices have saved their shares, each since the revocation of that number. */
  @JsonTypeName("CredentialsDelivered")
  record CredentialsDelivered(@JsonProperty("offices") Map<String, Long> offices) implements Entry {
    @Override
    public int sinceVersion() {
      return Release.SECOND_VERSION;
    }
  }

  /**
   * An office goes on in a new incarnation.
   *
   * @param earlier the office's losses before this one, for a log that has forgotten them. They
   *     come in the same entry, since a restore may fall between two
   */
  @JsonTypeName("AcceptLoss")
  record AcceptLoss(
      @JsonProperty("loss") AcceptedLoss loss,
      @JsonProperty("surviving") BranchPosition surviving,
      @JsonProperty("earlier") @JsonInclude(JsonInclude.Include.NON_EMPTY)
          List<AcceptedLoss> earlier)
      implements Entry {
    public AcceptLoss {
      earlier = Objects.requireNonNullElse(earlier, List.of());
    }

    public AcceptLoss(AcceptedLoss loss, BranchPosition surviving) {
      this(loss, surviving, List.of());
    }
  }

  /** Adds to the office's {@link KnownBranches}. */
  @JsonTypeName("NoteBranches")
  record NoteBranches(
      @JsonProperty("office") String office, @JsonProperty("branches") List<Branch> branches)
      implements Entry {
    @Override
    public int sinceVersion() {
      return Release.THIRD_VERSION;
    }
  }

  /**
   * Follows the record's deletion. It fails the unfinished runs, whose cutoffs may have it.
   *
   * @param claimant names this try. Release 0.4.0 gives none
   * @param covered the tries that were open before the deletion, and whose work this one does too
   */
  @JsonTypeName("BeginErasure")
  record BeginErasure(
      @JsonProperty("office") String office,
      @JsonProperty("id") String id,
      @JsonProperty("atMillis") long atMillis,
      @JsonProperty("claimant") @Nullable Long claimant,
      @JsonProperty("covered") @Nullable List<Long> covered)
      implements Entry {}

  /**
   * Gives kept runs results that lack an erased record, and fails the runs that may build on the
   * old ones. Refused if one of those results has been replaced meanwhile.
   */
  @JsonTypeName("ReplaceResults")
  record ReplaceResults(
      @JsonProperty("replacements") List<ResultReplacement> replacements,
      @JsonProperty("atMillis") long atMillis)
      implements Entry {}

  /** Every node has done its part in one try. Another may be of a newer record, and stays open. */
  @JsonTypeName("EndErasure")
  record EndErasure(
      @JsonProperty("office") String office,
      @JsonProperty("id") String id,
      @JsonProperty("claimant") @Nullable Long claimant)
      implements Entry {}

  /** See {@link WebhookOutbox}. Messages that wait go to the new receiver. */
  @JsonTypeName("SetWebhook")
  record SetWebhook(
      @JsonProperty("receiver") WebhookReceiver receiver,
      @JsonProperty("secret") WebhookSecret secret,
      @JsonProperty("atMillis") long atMillis)
      implements Entry {
    @Override
    public int sinceVersion() {
      return Release.THIRD_VERSION;
    }
  }

  @JsonTypeName("RemoveWebhook")
  record RemoveWebhook() implements Entry {
    @Override
    public int sinceVersion() {
      return Release.THIRD_VERSION;
    }
  }

  @JsonTypeName("WebhookDelivered")
  record WebhookDelivered(@JsonProperty("id") String id) implements Entry {
    @Override
    public int sinceVersion() {
      return Release.THIRD_VERSION;
    }
  }

  /** The receiver that was set at this time wants no more messages. */
  @JsonTypeName("WebhookGone")
  record WebhookGone(@JsonProperty("setAtMillis") long setAtMillis) implements Entry {
    @Override
    public int sinceVersion() {
      return Release.THIRD_VERSION;
    }
  }

  /** See {@link TrailIds}. */
  @JsonTypeName("NoteTrail")
  record NoteTrail(@JsonProperty("office") String office, @JsonProperty("id") long id)
      implements Entry {
    @Override
    public int sinceVersion() {
      return Release.THIRD_VERSION;
    }
  }

  /** Some members have not answered an erasure's questions. */
  @JsonTypeName("OweErasure")
  record OweErasure(@JsonProperty("debt") ErasureDebts.Debt debt) implements Entry {
    @Override
    public int sinceVersion() {
      return Release.THIRD_VERSION;
    }
  }

  /** Members have since done what these rounds of {@link ErasureDebts} ask of them. */
  @JsonTypeName("SettleErasures")
  record SettleErasures(
      @JsonProperty("rounds") Set<Long> rounds,
      @JsonProperty("signatures") Set<String> signatures,
      @JsonProperty("files") Set<String> files)
      implements Entry {
    @Override
    public int sinceVersion() {
      return Release.THIRD_VERSION;
    }
  }

  /**
   * Refused if one of the events' subjects has had another since {@code readAt}.
   *
   * @param run the run that the events are about
   * @param imported the keys of the {@link PutVerdict}s that they replace
   * @param judged for auditors' verdicts. They are refused once that result is gone, so that no
   *     note on an erased record comes after the erasure
   */
  @JsonTypeName("AppendVerdicts")
  record AppendVerdicts(
      @JsonProperty("readAt") long readAt,
      @JsonProperty("run") long run,
      @JsonProperty("events") List<byte[]> events,
      @JsonProperty("imported") List<String> imported,
      @JsonProperty("judged") @Nullable JudgedResult judged)
      implements Entry {}

  /**
   * Replaces one version of the list of verdict files by one that has the events up to a serial.
   */
  @JsonTypeName("FlushVerdicts")
  record FlushVerdicts(
      @JsonProperty("filesVersion") long filesVersion,
      @JsonProperty("upTo") long upTo,
      @JsonProperty("files") List<String> files)
      implements Entry {}

  /** The verdicts up to a serial are carried to a run: all, or those whose offices answered. */
  @JsonTypeName("CarriedVerdicts")
  record CarriedVerdicts(
      @JsonProperty("run") long run,
      @JsonProperty("readAt") long readAt,
      @JsonProperty("all") boolean all)
      implements Entry {}

  /** A part of the snapshot in a backup. With the last, the snapshot becomes the state. */
  @JsonTypeName("Restore")
  record Restore(
      @JsonProperty("digest") String digest,
      @JsonProperty("length") int length,
      @JsonProperty("offset") int offset,
      @JsonProperty("bytes") byte[] bytes,
      @JsonProperty("atMillis") long atMillis)
      implements Entry {
    public static List<Restore> partsOf(byte[] snapshot, long atMillis) {
      return partsOf(Hashes.sha256Hex(snapshot), snapshot, atMillis);
    }

    /** For a snapshot that was made from the backup with that digest. */
    public static List<Restore> partsOf(String backup, byte[] snapshot, long atMillis) {
      return Restoration.partsOf(backup, snapshot, atMillis);
    }
  }

  /** How releases up to 0.3.0 logged a verdict. */
  @JsonTypeName("PutVerdict")
  record PutVerdict(
      @JsonProperty("key") String key, @JsonProperty("verdict") @Nullable String verdict)
      implements Entry {}

  @JsonTypeName("RequestRun")
  record RequestRun(
      @JsonProperty("key") String key,
      @JsonProperty("atMillis") long atMillis,
      @JsonProperty("deadlineAtMillis") long deadlineAtMillis)
      implements Entry {}

  /** A run of the schedule that begins one of the {@link Nights}. */
  @JsonTypeName("BeginNight")
  record BeginNight(@JsonProperty("scheduled") RequestNight scheduled) implements Entry {
    @Override
    public int sinceVersion() {
      return Release.THIRD_VERSION;
    }
  }

  /** A run of the schedule. It covers the starts up to the one given. */
  @JsonTypeName("RequestNight")
  record RequestNight(
      @JsonProperty("startMillis") long startMillis, @JsonProperty("request") RequestRun request)
      implements Entry {}

  /** Begins a run, under the signature protocol if it is {@code overlapping}, or resumes one. */
  @JsonTypeName("Begin")
  record Begin(
      @JsonProperty("attempt") Attempt attempt, @JsonProperty("overlapping") boolean overlapping)
      implements Entry {}

  /** {@code branches} has the branch of each cutoff that is in one. */
  @JsonTypeName("LogCutoffs")
  record LogCutoffs(
      @JsonProperty("attempt") Attempt attempt,
      @JsonProperty("cutoffs") Map<String, Position> cutoffs,
      @JsonProperty("inputs") Map<String, InputReport> inputs,
      @JsonProperty("branches") @JsonInclude(JsonInclude.Include.NON_EMPTY)
          Map<String, Long> branches)
      implements Entry {
    public LogCutoffs {
      // Entries that 0.3.0 stored have none.
      inputs = Objects.requireNonNullElse(inputs, Map.of());
      branches = Objects.requireNonNullElse(branches, Map.of());
    }

    public LogCutoffs(Attempt attempt, Map<String, Position> cutoffs) {
      this(attempt, cutoffs, Map.of(), Map.of());
    }
  }

  /**
   * Points that offices' histories have passed since their last cutoffs.
   *
   * @param follows by office, the {@link #tag} of the logged position that it has found in its
   *     history. From the second cluster version on, a report that follows another is left out
   * @param rosterVersion that of the voter which took the reports. All are left out if it is old,
   *     since that voter may be the former machine of an office that has moved
   * @param branches the branch of each position that is in one
   */
  @JsonTypeName("LodgePositions")
  record ReportPositions(
      @JsonProperty("positions") Map<String, Position> positions,
      @JsonProperty("follows") @Nullable Map<String, Integer> follows,
      @JsonProperty("rosterVersion") @Nullable Long rosterVersion,
      @JsonProperty("branches") @JsonInclude(JsonInclude.Include.NON_EMPTY)
          Map<String, Long> branches)
      implements Entry {
    public ReportPositions {
      branches = Objects.requireNonNullElse(branches, Map.of());
    }

    public ReportPositions(
        Map<String, Position> positions, @Nullable Map<String, Integer> follows) {
      this(positions, follows, null, Map.of());
    }

    public static int tag(@Nullable Position logged) {
      return logged == null ? 0 : (int) logged.runningHash();
    }

    /** Without those that would overwrite the evidence of a loss. */
    public Map<String, Position> following(LogState state) {
      if (rosterVersion != null && rosterVersion < state.roster().version()) {
        return Map.of();
      }
      Map<String, Position> kept = new TreeMap<>(positions);
      if (follows != null) {
        follows.forEach(
            (office, tag) -> {
              if (tag != tag(state.position(office).orElse(null))) {
                kept.remove(office);
              }
            });
      }
      return kept;
    }
  }

  /** By office, positions that witnesses hold. The office must pass them until its next cutoff. */
  @JsonTypeName("KeepWitnessed")
  record KeepWitnessed(@JsonProperty("positions") Map<String, List<BranchPosition>> positions)
      implements Entry {
    @Override
    public int sinceVersion() {
      return Release.THIRD_VERSION;
    }
  }

  /**
   * The log now covers all that the office's former witnesses hold. It changes nothing if the
   * roster is another than the one that the office had when it logged its position.
   */
  @JsonTypeName("ReleaseWitnesses")
  record ReleaseWitnesses(
      @JsonProperty("office") String office, @JsonProperty("rosterVersion") long rosterVersion)
      implements Entry {
    @Override
    public int sinceVersion() {
      return Release.THIRD_VERSION;
    }
  }

  /** An operator's list of all offices. See {@link OfficeList}. */
  @JsonTypeName("ConfirmOffices")
  record ConfirmOffices(@JsonProperty("offices") Set<String> offices) implements Entry {
    @Override
    public int sinceVersion() {
      return Release.FOURTH_VERSION;
    }
  }

  /** A founder of what was taken for a new cluster has brought writes along. */
  @JsonTypeName("NoteEarlierWrites")
  record NoteEarlierWrites(
      @JsonProperty("office") String office, @JsonProperty("atMillis") long atMillis)
      implements Entry {
    @Override
    public int sinceVersion() {
      return Release.FOURTH_VERSION;
    }
  }

  /** At cluster version 4 it precedes the run's notice to the offices. */
  @JsonTypeName("AnnounceRun")
  record AnnounceRun(@JsonProperty("run") long run) implements Entry {
    @Override
    public int sinceVersion() {
      return Release.FOURTH_VERSION;
    }
  }

  /** The offices' answer to the doubt of that epoch. See {@link RunDoubt#hearing}. */
  @JsonTypeName("NoteSeenRun")
  record NoteSeenRun(
      @JsonProperty("doubt") long doubt,
      @JsonProperty("run") long run,
      @JsonProperty("fromEnough") boolean fromEnough,
      @JsonProperty("atMillis") long atMillis)
      implements Entry {
    @Override
    public int sinceVersion() {
      return Release.FOURTH_VERSION;
    }
  }

  /** An operator gives up the runs that the log may have lost, or may yet lose unseen. */
  @JsonTypeName("AcceptLostRuns")
  record AcceptLostRuns() implements Entry {
    @Override
    public int sinceVersion() {
      return Release.FOURTH_VERSION;
    }
  }

  /**
   * Begins a {@link Lineage#epoch}, a {@link Roster#randomStep} above the last version.
   *
   * @param afterLoss whether the log is known to have lost entries
   */
  @JsonTypeName("RenumberRoster")
  record RenumberRoster(
      @JsonProperty("step") int step,
      @JsonProperty("afterLoss") boolean afterLoss,
      @JsonProperty("atMillis") long atMillis)
      implements Entry {
    @Override
    public int sinceVersion() {
      return Release.FOURTH_VERSION;
    }
  }

  /**
   * Most voters have started together beside one that ran on, so the log may have gone back.
   *
   * @param step as in {@link RenumberRoster}
   */
  @JsonTypeName("NoteRestarts")
  record NoteRestarts(@JsonProperty("step") int step) implements Entry {
    @Override
    public int sinceVersion() {
      return Release.FOURTH_VERSION;
    }
  }

  /**
   * See {@link RosterRecall}.
   *
   * @param witnessed by office, the positions that the member holds
   * @param step as in {@link RenumberRoster}, if any of this is news
   */
  @JsonTypeName("RecallRoster")
  record RecallRoster(
      @JsonProperty("member") String member,
      @JsonProperty("lost") Roster lost,
      @JsonProperty("witnessed") Map<String, List<BranchPosition>> witnessed,
      @JsonProperty("step") int step,
      @JsonProperty("atMillis") long atMillis)
      implements Entry {
    @Override
    public int sinceVersion() {
      return Release.FOURTH_VERSION;
    }
  }

  /** Names the run log's witnesses. */
  @JsonTypeName("NameLogWitnesses")
  record NameLogWitnesses(@JsonProperty("panel") List<String> panel) implements Entry {
    @Override
    public int sinceVersion() {
      return Release.FIFTH_VERSION;
    }
  }

  /** A quorum of the run log's witnesses holds this mark, so the changes up to it count. */
  @JsonTypeName("NoteHeld")
  record NoteHeld(@JsonProperty("mark") LogMark mark) implements Entry {
    @Override
    public int sinceVersion() {
      return Release.FIFTH_VERSION;
    }
  }

  /** Enough witnesses have shown their marks since the start that began this epoch. */
  @JsonTypeName("ConfirmHistory")
  record ConfirmHistory(@JsonProperty("epoch") long epoch) implements Entry {
    @Override
    public int sinceVersion() {
      return Release.FIFTH_VERSION;
    }
  }

  /** Somebody holds this mark. It stops the log, unless the log has had it. */
  @JsonTypeName("NoteLostEntries")
  record NoteLostEntries(
      @JsonProperty("mark") LogMark mark, @JsonProperty("atMillis") long atMillis)
      implements Entry {
    @Override
    public int sinceVersion() {
      return Release.FIFTH_VERSION;
    }
  }

  /** See {@link nearjoin.cluster.history.LogHistory#accept}. */
  @JsonTypeName("AcceptLostEntries")
  record AcceptLostEntries(
      @JsonProperty("present") @Nullable List<String> present,
      @JsonProperty("atMillis") long atMillis)
      implements Entry {
    @Override
    public int sinceVersion() {
      return Release.FIFTH_VERSION;
    }
  }

  /** Names all nodes that are {@link Roster#suspended} from now on. */
  @JsonTypeName("SuspendWitnesses")
  record SuspendWitnesses(@JsonProperty("hubs") Set<String> hubs) implements Entry {
    @Override
    public int sinceVersion() {
      return Release.THIRD_VERSION;
    }
  }

  @JsonTypeName("Decide")
  record Decide(
      @JsonProperty("attempt") Attempt attempt,
      @JsonProperty("key") String key,
      @JsonProperty("value") byte[] value)
      implements Entry {}

  @JsonTypeName("SaveFile")
  record SaveFile(
      @JsonProperty("attempt") Attempt attempt,
      @JsonProperty("name") String name,
      @JsonProperty("digest") String digest)
      implements Entry {}

  @JsonTypeName("Keep")
  record Keep(
      @JsonProperty("attempt") Attempt attempt,
      @JsonProperty("key") String key,
      @JsonProperty("value") byte[] value)
      implements Entry {}

  @JsonTypeName("OfferInterim")
  record OfferInterim(
      @JsonProperty("attempt") Attempt attempt, @JsonProperty("result") InterimResult result)
      implements Entry {}

  /**
   * Makes a run the latest.
   *
   * @param run 0 for the attempt's own, as in entries of release 0.3.0 and earlier
   */
  @JsonTypeName("Publish")
  record Publish(
      @JsonProperty("attempt") Attempt attempt,
      @JsonProperty("facts") RunReport.Published facts,
      @JsonProperty("carry") byte[] checkpoint,
      @JsonProperty("owners") List<String> owners,
      @JsonProperty("atMillis") long atMillis,
      @JsonProperty("rerun") boolean rerun,
      @JsonProperty("run") long run,
      @JsonProperty("entities") EntityLog.@Nullable Publication entities)
      implements Entry {
    /** For a run without entities. */
    public Publish(
        Attempt attempt,
        RunReport.Published facts,
        byte[] checkpoint,
        List<String> owners,
        long atMillis,
        boolean rerun,
        long run) {
      this(attempt, facts, checkpoint, owners, atMillis, rerun, run, null);
    }

    @Override
    public int sinceVersion() {
      return entities == null ? Release.FIRST_VERSION : Release.THIRD_VERSION;
    }
  }

  /**
   * Adds, replaces or withdraws a link, in the form of {@link Link#encode}, unless it may have
   * changed since the sender read this version of the {@link EntityLog}, with so many links. Below
   * cluster version 4 it has no version, and so no condition.
   */
  @JsonTypeName("PutLink")
  record PutLink(
      @JsonProperty("link") byte[] link,
      @JsonProperty("version") @Nullable Long version,
      @JsonProperty("links") int links)
      implements Entry {
    Link.Ends ends() {
      return Link.decode(link).ends();
    }

    @Override
    public int sinceVersion() {
      return version == null ? Release.THIRD_VERSION : Release.FOURTH_VERSION;
    }
  }

  /**
   * Replaces one version of the {@link EntityLog}'s tables, after an erasure or a loss.
   *
   * @param erased its links go too, and the runs fail that may have read them
   * @param upTo see {@link Link#isErasedWith}
   */
  @JsonTypeName("ReplaceEntities")
  record ReplaceEntities(
      @JsonProperty("version") long version,
      @JsonProperty("tables") SortedMap<Long, String> tables,
      @JsonProperty("erased") @Nullable RecordName erased,
      @JsonProperty("atMillis") long atMillis,
      @JsonProperty("upTo") @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable WritePlace upTo)
      implements Entry {
    @Override
    public int sinceVersion() {
      return upTo == null ? Release.THIRD_VERSION : Release.FOURTH_VERSION;
    }
  }

  /** Fails a run whose number offices have seen before, and numbers later runs above that. */
  @JsonTypeName("SkipNumbers")
  record SkipNumbers(@JsonProperty("upTo") long upTo, @JsonProperty("failure") Fail failure)
      implements Entry {}

  @JsonTypeName("Fail")
  record Fail(
      @JsonProperty("run") long run,
      @JsonProperty("reason") String reason,
      @JsonProperty("atMillis") long atMillis)
      implements Entry {}
}
