package nearjoin.server.node.context;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonUnwrapped;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import nearjoin.cluster.coordinator.Progress;
import nearjoin.cluster.log.Call;
import nearjoin.cluster.log.Call.Nothing;
import nearjoin.cluster.log.ForwardedCalls.Ticket;
import nearjoin.cluster.log.Panels;
import nearjoin.cluster.log.Release;
import nearjoin.cluster.log.Roster;
import nearjoin.cluster.log.RosterDelta;
import nearjoin.cluster.log.RunReport;
import nearjoin.cluster.log.Settings;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.config.access.CredentialNotice;
import nearjoin.records.sources.LogLag;
import nearjoin.records.sources.UnreadColumn;
import nearjoin.records.store.Branch;
import nearjoin.records.store.BranchPosition;
import nearjoin.records.store.Position;
import org.jspecify.annotations.Nullable;

/** The control messages that no run depends on. */
public final class NodeCalls {
  private static final String CLIENTS = "client-requests";
  private static final String MEMBERS = "members";

  // Answered by every office.
  public static final Call<Nothing, Health> HEALTH =
      new Call<>(30, "status", Nothing.class, Health.class);
  public static final Call<Long, RosterNews> NEWER_ROSTER =
      new Call<>(31, MEMBERS, Long.class, RosterNews.class);
  public static final Call<KnownMembers, RosterNews> ROSTER_CHANGES =
      new Call<>(171, MEMBERS, KnownMembers.class, RosterNews.class);
  public static final Call<GiveUp, Remainder> GIVE_UP_ON =
      new Call<>(33, MEMBERS, GiveUp.class, Remainder.class);

  /** Asks on behalf of the doubt of this epoch. From cluster version 4 on. */
  public static final Call<Long, SeenRuns> SEEN_RUNS =
      new Call<>(145, MEMBERS, Long.class, SeenRuns.class);

  // Answered by any voter.
  public static final Call<Hello, CheckIn> CHECK_IN =
      new Call<>(40, MEMBERS, Hello.class, CheckIn.class);
  public static final Call<Start, RunReport> START =
      new Call<>(41, CLIENTS, Start.class, RunReport.class);
  public static final Call<Watch, RunView> WATCH =
      new Call<>(42, CLIENTS, Watch.class, RunView.class);
  public static final Call<Long, RunReport> CANCEL =
      new Call<>(43, CLIENTS, Long.class, RunReport.class);
  public static final Call<Cancel, RunReport> CANCEL_FOR_CLIENT =
      new Call<>(157, CLIENTS, Cancel.class, RunReport.class);
  public static final Call<Integer, Reports> RUNS =
      new Call<>(44, CLIENTS, Integer.class, Reports.class);
  public static final Call<Nothing, Reports> LATEST =
      new Call<>(45, CLIENTS, Nothing.class, Reports.class);
  public static final Call<Nothing, Settings> SETTINGS =
      new Call<>(46, CLIENTS, Nothing.class, Settings.class);

  // Answered by the leader, to other voters.
  public static final Call<Nothing, Overview> OVERVIEW =
      new Call<>(50, "status", Nothing.class, Overview.class);
  public static final Call<Replacement, Nothing> REPLACE_VOTER =
      new Call<>(51, MEMBERS, Replacement.class, Nothing.class);

  public static final Call<Addition, Nothing> ADD_VOTERS =
      new Call<>(84, MEMBERS, Addition.class, Nothing.class);

  private NodeCalls() {}

  /**
   * An office's answer to a {@link nearjoin.cluster.log.RunDoubt}.
   *
   * @param cutoff the last run to which it gave one, or 0
   * @param announced the highest run whose publication it heard of before the doubt, or 0
   * @param ranOn whether its process has heard of one, so that it has forgotten none since
   */
  public record SeenRuns(
      @JsonProperty("cutoff") long cutoff,
      @JsonProperty("announced") long announced,
      @JsonProperty("ranOn") boolean ranOn) {}

  /**
   * Asks an office to go on without the writes that it has lost. Before the third cluster version
   * it may hold only the position.
   *
   * @param logged a position that the office may lack
   * @param branches all that the run log knows of the office
   * @param earlier positions that the lost history passed
   */
  public record GiveUp(
      @JsonUnwrapped Position logged,
      @JsonProperty("branches") List<Branch> branches,
      @JsonProperty("earlier") List<Position> earlier) {
    public GiveUp {
      branches = Objects.requireNonNullElse(branches, List.of());
      earlier = Objects.requireNonNullElse(earlier, List.of());
    }
  }

  /**
   * What an office holds after a loss.
   *
   * @param branch that of the position
   * @param surviving the incarnation that the store was in, and its last write that was not lost
   * @param lacking the position that it gives up, which a run log that went back may not know
   */
  public record Remainder(
      @JsonUnwrapped Position position,
      @JsonProperty("branch") long branch,
      @JsonProperty("confirmed") Position surviving,
      @JsonProperty("lacking") Position lacking) {}

  /**
   * How a node is.
   *
   * @param sentInRun what it has sent since {@code run} began
   * @param sources when each one's last good pass began
   * @param logLags of the sources that follow a database's log
   * @param overview from voters only
   * @param credentials the tag of its copy. This and the next are null from release 0.4.0
   * @param strays what to say of the processes that call it although no run reads them, by office
   * @param stalled see {@link nearjoin.net.transport.Transport#stalledPeers}
   */
  public record Health(
      @JsonProperty("position") Position position,
      @JsonProperty("problem") @Nullable String problem,
      @JsonProperty("run") long run,
      @JsonProperty("sentInRun") long sentInRun,
      @JsonProperty("sources") Map<String, Long> sources,
      @JsonProperty("logLags") @JsonInclude(JsonInclude.Include.NON_EMPTY)
          @Nullable Map<String, LogLag> logLags,
      @JsonProperty("vitals") MachineHealth vitals,
      @JsonProperty("overview") @Nullable Overview overview,
      @JsonProperty("credentials") @Nullable Integer credentials,
      @JsonProperty("credentialNotices") @Nullable CredentialNotices credentialNotices,
      @JsonProperty("strays") @Nullable Map<String, String> strays,
      @JsonProperty("unread") @JsonInclude(JsonInclude.Include.NON_EMPTY)
          @Nullable List<UnreadColumn> unread,
      @JsonProperty("stalled") @JsonInclude(JsonInclude.Include.NON_EMPTY)
          @Nullable Set<String> stalled) {}

  /**
   * What an operator should hear of the credentials that one node knows.
   *
   * @param ofCluster null unless the node is a voter that has caught up
   */
  public record CredentialNotices(
      @JsonProperty("inFile") List<CredentialNotice> inFile,
      @JsonProperty("ofCluster") @Nullable List<CredentialNotice> ofCluster) {}

  /**
   * The runs as one voter sees them, unconfirmed.
   *
   * @param caughtUp whether it holds the log and all its files
   * @param lostRun the latest complete run, if it knows that no voter has the result
   * @param webhookProblem from the leader only
   */
  public record Overview(
      @JsonProperty("leads") boolean leads,
      @JsonProperty("applied") long applied,
      @JsonProperty("latestComplete") @Nullable RunReport latestComplete,
      @JsonProperty("newestRun") @Nullable RunReport newestRun,
      @JsonProperty("progress") @Nullable Progress progress,
      @JsonProperty("owners") List<String> owners,
      @JsonProperty("notTold") Set<String> notTold,
      @JsonProperty("caughtUp") boolean caughtUp,
      @JsonProperty("lostRun") @Nullable Long lostRun,
      @JsonProperty("webhookProblem") @Nullable String webhookProblem) {}

  /**
   * Holds a roster only if it is newer than the asker's, or in a check-in, if it is another. A
   * delta takes its place only for an asker that has sent a digest.
   */
  public record RosterNews(
      @JsonProperty("roster") @Nullable Roster roster,
      @JsonProperty("delta") @Nullable RosterDelta delta) {
    /** Given the roster that the asker had when it asked. */
    public Optional<Roster> after(Roster known) {
      return delta == null
          ? Optional.ofNullable(roster)
          : Optional.of(
              delta
                  .appliedTo(known)
                  .orElseThrow(
                      () ->
                          new NearjoinException(
                              ErrorCode.DAMAGED, "The changes of the roster do not fit it.")));
    }
  }

  /** The digest is that of {@link nearjoin.cluster.log.RosterHistory#digestToAskBy}. */
  public record KnownMembers(
      @JsonProperty("version") long version, @JsonProperty("digest") long digest) {}

  /**
   * What an office says of itself as it checks in.
   *
   * @param written its last write; null if a voter has told it that it is retired
   * @param rosterDigest that of {@link nearjoin.cluster.log.RosterHistory#digestToAskBy}
   * @param forClient whether it only wants the members, for a client that is waiting
   * @param upgradeLost whether the cluster version has fallen below 4 since it had that
   */
  public record Hello(
      @JsonProperty("rosterVersion") long rosterVersion,
      @JsonProperty("release") Release release,
      @JsonProperty("written") @Nullable Long written,
      @JsonProperty("rosterDigest") @Nullable Long rosterDigest,
      @JsonProperty("forClient") @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean forClient,
      @JsonProperty("upgradeLost") @JsonInclude(JsonInclude.Include.NON_DEFAULT)
          boolean upgradeLost) {
    public Hello(
        long rosterVersion, Release release, @Nullable Long written, @Nullable Long rosterDigest) {
      this(rosterVersion, release, written, rosterDigest, false, false);
    }

    public Hello onBehalfOfClient() {
      return new Hello(rosterVersion, release, written, rosterDigest, true, upgradeLost);
    }
  }

  /**
   * What the run log, confirmed by a quorum, says of the office that asks.
   *
   * @param displaced see {@link nearjoin.cluster.log.OfficeHistories#displaced}
   * @param credentials the tag of its share; null from release 0.4.0
   * @param restore see {@link nearjoin.cluster.log.LogState#lastRestore}; only an office that knows
   *     no branches reads it
   * @param newestBranch see {@link nearjoin.cluster.log.KnownBranches#newest}
   * @param panels its witnesses; null before cluster version 3
   */
  public record CheckIn(
      @JsonProperty("member") boolean member,
      @JsonProperty("logged") @Nullable BranchPosition logged,
      @JsonProperty("displaced") @Nullable BranchPosition displaced,
      @JsonProperty("news") RosterNews news,
      @JsonProperty("credentials") @Nullable Integer credentials,
      @JsonProperty("restore") @Nullable String restore,
      @JsonProperty("newestBranch") long newestBranch,
      @JsonProperty("panels") @Nullable Panels panels) {
    public boolean leavesUnread(@Nullable Long written) {
      return written != null && written > (logged == null ? 0 : logged.sequence());
    }
  }

  public record Start(
      @JsonProperty("key") String key,
      @JsonProperty("deadlineMillis") @Nullable Long deadlineMillis,
      @JsonProperty("ticket") @Nullable Ticket ticket) {}

  public record Cancel(
      @JsonProperty("run") long run, @JsonProperty("ticket") @Nullable Ticket ticket) {}

  public record Watch(@JsonProperty("run") long run, @JsonProperty("waitMillis") long waitMillis) {}

  /**
   * A request that two members vote as well.
   *
   * @param rosterVersion when its client was last seen to wait
   */
  public record Addition(
      @JsonProperty("joining") List<String> joining,
      @JsonProperty("rosterVersion") long rosterVersion,
      @JsonProperty("ticket") @Nullable Ticket ticket) {}

  public record Reports(@JsonProperty("reports") List<RunReport> reports) {}

  /**
   * A request that one office take over as voter from another.
   *
   * @param rosterVersion when its client was last seen to wait
   */
  public record Replacement(
      @JsonProperty("leaving") String leaving,
      @JsonProperty("joining") String joining,
      @JsonProperty("rosterVersion") long rosterVersion,
      @JsonProperty("ticket") @Nullable Ticket ticket) {}
}
