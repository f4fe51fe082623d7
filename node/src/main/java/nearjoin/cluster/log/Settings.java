package nearjoin.cluster.log;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.config.Protocol;
import nearjoin.records.tokens.MatchSettings;
import nearjoin.records.tokens.Rule;
import nearjoin.records.tokens.RuleBook;
import org.jspecify.annotations.Nullable;

/**
 * The cluster's settings. A change holds from the next run that is planned.
 *
 * @param nightly when to run unasked, or null for never
 * @param keepRuns how many nights' runs stay readable, with the record versions that they name
 * @param deadlineSeconds how long a run may take if its request names no deadline
 * @param witnesses how many other nodes hold a write's position before it is acknowledged, or null
 *     for the default of {@link WitnessChoice}. A change holds as soon as an office hears of it
 * @param planFor the number of records to plan for while there are fewer, or 0
 * @param remoteCopy whether each hub's cells have a standby at another site too
 * @param chosenRevision of the tokeniser, or 0 for the one that upgrades have brought
 */
public record Settings(
    @JsonProperty("match") MatchSettings match,
    @JsonProperty("nightly") @Nullable Schedule nightly,
    @JsonProperty("keepRuns") int keepRuns,
    @JsonProperty("deadlineSeconds") long deadlineSeconds,
    @JsonProperty("protocol") Protocol protocol,
    @JsonProperty("witnesses") @JsonInclude(JsonInclude.Include.NON_NULL)
        @Nullable Integer witnesses,
    @JsonProperty("planFor") @JsonInclude(JsonInclude.Include.NON_DEFAULT) long planFor,
    @JsonProperty("remoteCopy") @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean remoteCopy,
    @JsonProperty("chosenRevision") @JsonInclude(JsonInclude.Include.NON_DEFAULT)
        int chosenRevision) {
  public static final Duration LONGEST_DEADLINE = Duration.ofDays(30);
  private static final int MOST_KEPT_RUNS = 366;
  private static final long MOST_PLANNED_RECORDS = 1_000_000_000_000L;

  public static final Settings DEFAULT =
      new Settings(MatchSettings.DEFAULT, null, 7, Duration.ofHours(6).toSeconds());

  public Settings(
      MatchSettings match, @Nullable Schedule nightly, int keepRuns, long deadlineSeconds) {
    this(match, nightly, keepRuns, deadlineSeconds, Protocol.SIGNATURES);
  }

  public Settings(
      MatchSettings match,
      @Nullable Schedule nightly,
      int keepRuns,
      long deadlineSeconds,
      Protocol protocol) {
    this(match, nightly, keepRuns, deadlineSeconds, protocol, null, 0, false, 0);
  }

  public Settings {
    // Settings that 0.3.0 stored name none.
    protocol = Objects.requireNonNullElse(protocol, Protocol.SIGNATURES);
    if (!match.rules().isEmpty()) {
      protocol.requireRulesAllowed();
    }
    if (planFor != 0) {
      protocol.requirePlannedSizeAllowed();
    }
    requireWithin("The number of records to plan for", planFor, 0, MOST_PLANNED_RECORDS);
    // The run before the latest stays, for readers who are still paging through it.
    requireWithin("The number of runs to keep", keepRuns, 2, MOST_KEPT_RUNS);
    requireWithin("The deadline in seconds", deadlineSeconds, 1, LONGEST_DEADLINE.toSeconds());
  }

  public Settings withWitnesses(@Nullable Integer needed) {
    return new Settings(
        match,
        nightly,
        keepRuns,
        deadlineSeconds,
        protocol,
        needed,
        planFor,
        remoteCopy,
        chosenRevision);
  }

  public Settings withRules(List<Rule> rules) {
    return new Settings(
        match.withRules(rules),
        nightly,
        keepRuns,
        deadlineSeconds,
        protocol,
        witnesses,
        planFor,
        remoteCopy,
        chosenRevision);
  }

  public Settings with(RuleBook book) {
    return new Settings(
        book.appliedTo(match),
        nightly,
        keepRuns,
        deadlineSeconds,
        protocol,
        witnesses,
        planFor,
        remoteCopy,
        chosenRevision);
  }

  /**
   * A node of an earlier release would drop a rule's {@code same} or roles, and pair other records.
   */
  public void requireKnownAt(int clusterVersion) {
    if (chosenRevision != 0 && clusterVersion < Release.FIFTH_VERSION) {
      throw new NearjoinException(
          ErrorCode.UNSUPPORTED_VERSION,
          "That revision of the tokeniser needs cluster version %d, and this cluster is at %d. Upgrade every node first."
              .formatted(Release.FIFTH_VERSION, clusterVersion));
    }
    if ((match.hasAgreement() || match.readsRoles()) && clusterVersion < Release.THIRD_VERSION) {
      throw new NearjoinException(
          ErrorCode.UNSUPPORTED_VERSION,
          "A rule with 'roles' or 'same' needs cluster version %d, and this cluster is at %d. Upgrade every node first."
              .formatted(Release.THIRD_VERSION, clusterVersion));
    }
  }

  /** The revision of the tokeniser that holds. */
  public int revisionAt(int clusterVersion) {
    if (chosenRevision != 0) {
      return chosenRevision;
    } else if (clusterVersion >= Release.FIFTH_VERSION) {
      return MatchSettings.SPELT_ROLES_REVISION;
    } else if (clusterVersion >= Release.FOURTH_VERSION) {
      return MatchSettings.ROLES_REVISION;
    }
    return clusterVersion >= Release.THIRD_VERSION ? 1 : 0;
  }

  public Settings inRevision(int revision) {
    return new Settings(
        match.inRevision(revision),
        nightly,
        keepRuns,
        deadlineSeconds,
        protocol,
        witnesses,
        planFor,
        remoteCopy,
        chosenRevision);
  }

  private static void requireWithin(String what, long found, long least, long most) {
    if (found < least || found > most) {
      throw new NearjoinException(
          ErrorCode.BAD_INPUT,
          "%s is from %d to %d; found %d.".formatted(what, least, most, found));
    }
  }
}
