package nearjoin.server.node;

import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.UnaryOperator;
import nearjoin.cluster.backup.VoterBackup;
import nearjoin.cluster.backup.VoterRestore;
import nearjoin.cluster.entities.EntityStore;
import nearjoin.cluster.erasure.Eraser;
import nearjoin.cluster.log.AcceptedLoss;
import nearjoin.cluster.log.FoundingKind;
import nearjoin.cluster.log.Member;
import nearjoin.cluster.log.RunReport;
import nearjoin.cluster.log.Settings;
import nearjoin.net.pki.Revocations;
import nearjoin.records.store.Version;
import nearjoin.server.node.context.RunView;
import nearjoin.server.node.office.RecordsAtCutoff;
import nearjoin.server.node.status.ClusterStatus;
import nearjoin.server.node.voter.Founded;
import nearjoin.server.node.voter.Webhook;
import nearjoin.server.search.SearchAnswer;
import nearjoin.server.search.SearchRequest;
import nearjoin.verdicts.store.VerdictStore;
import org.jspecify.annotations.Nullable;

/**
 * What a client can ask of the cluster, through any node. Calls wait out an election; without a
 * quorum they throw {@code NOT_READY}. Every call is safe to repeat. Changes to settings, members
 * and verdicts are taken by voters only, so that no other office's key is enough to make them.
 */
public interface Control {

  /**
   * Asks for a run whose cutoff covers every write acknowledged before this call.
   *
   * @param key the client's name for the request; the same key gives the same run again
   * @param deadline null for the cluster's setting
   */
  RunReport startRun(String key, @Nullable Duration deadline) throws InterruptedException;

  /** Returns when the run is finished or {@code wait} has passed. Throws {@code NOT_FOUND}. */
  RunView watchRun(long run, Duration wait) throws InterruptedException;

  /** Fails a run that is not finished yet. */
  RunReport cancelRun(long run) throws InterruptedException;

  /** Brief reports, newest first. */
  List<RunReport> runs(int limit) throws InterruptedException;

  /** The latest complete run, confirmed with a quorum after this call began. */
  Optional<RunReport> latestComplete() throws InterruptedException;

  /** Asks every member how it is. It answers even without a quorum. */
  ClusterStatus status() throws InterruptedException;

  Settings settings() throws InterruptedException;

  /**
   * Applies the change to the newest settings, again if another came between. Returns the result.
   */
  Settings changeSettings(UnaryOperator<Settings> change) throws InterruptedException;

  List<Member> members() throws InterruptedException;

  /** Joins an office, or changes its addresses or fitness to own. The voter flag is ignored. */
  void putMember(Member member) throws InterruptedException;

  /**
   * Takes an office and its records out of later runs, and returns whether it could be told. A
   * voter must be replaced first.
   */
  boolean retire(String office) throws InterruptedException;

  /**
   * Voters only: founds the cluster, unless it is founded. All voters must be up and empty.
   *
   * @param voters those that take an only voter's place, or none to keep the present ones
   */
  Founded found(FoundingKind kind, String... voters) throws InterruptedException;

  /**
   * Takes the operator's list of all offices, which runs wait for after the loss of a run log.
   * Returns those whose join or retirement must still be repeated.
   */
  List<String> confirmOffices(Collection<String> offices) throws InterruptedException;

  /** The same offices, as far as this node knows. */
  List<String> disputedOffices();

  /** Makes another member a voter in place of one, and returns once it votes. */
  void replaceVoter(String leaving, String joining) throws InterruptedException;

  /** Goes from three voters to five. After a failure it can be repeated. */
  void addVoters(String first, String second) throws InterruptedException;

  /** Lets an office that is behind its logged position go on with the records that it has. */
  AcceptedLoss acceptLoss(String office, String reason) throws InterruptedException;

  /**
   * Refuses certificates, and returns the members not told yet. The leader keeps trying those.
   *
   * @param entries see {@link nearjoin.net.pki.Revocations}
   */
  Set<String> revoke(String... entries) throws InterruptedException;

  /** Voters only: what is refused, confirmed with a quorum. */
  Revocations revocations() throws InterruptedException;

  /** When each office was last retired, as far as this node's own run log shows. */
  Map<String, Long> retiredAtMillis();

  /**
   * The operator's way out when the asked voter can neither find a leader nor hear from every other
   * voter: the voter then goes by the best log among those that answer, its own included.
   */
  void trustThisVoter() throws InterruptedException;

  /** Voters only. */
  VerdictStore verdicts();

  EntityStore entities();

  /** Voters only. */
  Eraser eraser();

  /** Voters only. */
  Webhook webhook();

  /** Voters only: all that they hold, confirmed with a quorum after this call began. */
  VoterBackup backUpVoters() throws InterruptedException;

  /** Voters only. */
  VoterRestore restoreVoters();

  /**
   * Voters only: those of the records that existed at the cutoff. Throws {@code NOT_FOUND} if the
   * office no longer keeps that cutoff.
   */
  List<Version> fetchRecords(String office, RecordsAtCutoff request) throws InterruptedException;

  /** The same for as many of the first ids as one answer holds. */
  RecordsAtCutoff.Found fetchFirstRecords(String office, RecordsAtCutoff request)
      throws InterruptedException;

  /** Voters only. */
  SearchAnswer search(String office, SearchRequest request) throws InterruptedException;

  /** Voters only. Returns the offices that may still go by earlier witnesses. */
  Set<String> tellOffices() throws InterruptedException;
}
