package nearjoin.cluster.log;

import java.util.List;
import java.util.Set;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.config.access.Credential;
import nearjoin.config.access.HashedCredential;

/** Applies the entries that change the roster, and lists the members who must hear of each. */
final class RosterEntries {
  private final LogState state;

  RosterEntries(LogState state) {
    this.state = state;
  }

  void put(Member member, long atMillis) {
    requireKindAllowed(member);
    Member before = state.roster().members().get(member.office());
    if (before != null
        && before.ownerFit()
        && !member.ownerFit()
        && state.roster().clusterVersion() >= Release.SECOND_VERSION) {
      state.members().noteLostRole(member.office());
    }
    if (member.voter() || member.sinceVersion() >= Release.THIRD_VERSION) {
      // Hubs witness writes, and a site's members share its link.
      // An office that does not know where the voters are cannot ask them.
      announce(state.roster().with(member));
    } else {
      state.replaceRoster(state.roster().with(member));
    }
    announce(state.roster().confirming(List.of(member.office())));
    if (before == null
        && !member.hub()
        && state.roster().clusterVersion() >= Release.FOURTH_VERSION) {
      // Only where the run log's witnesses are too few to be needed for this entry.
      if (state.history().isEmpty() || state.logQuorum().isHeldBy(Set.of())) {
        state.members().noteJoined(member.office(), state.roster());
      }
      if (state.roster().lineage().membershipOf(member.office()) > 0) {
        // Unlike a newcomer, it has records from before those runs, which do not wait for it.
        state.runs().failRunning(member.office() + " has joined again. Run again.", atMillis);
      }
    }
  }

  void confirm(Set<String> offices) {
    announce(state.requireRestored().roster().listing(offices));
    state.rosterEpochs().noteListed(true);
    state.members().excuseUnheardJoins();
  }

  void setVoter(String office, boolean voter) {
    Member member = state.roster().member(office);
    state.replaceRoster(state.roster().with(member.withVoter(voter)));
    if (member.voter() != voter && state.roster().clusterVersion() >= Release.SECOND_VERSION) {
      state.members().noteVoterChange(office, voter);
      if (!voter) {
        // A former voter on an old or empty disk goes by what the members say.
        state.members().mustAllLearn(state.roster());
      }
    }
  }

  void retire(String office, long atMillis) {
    if (state.roster().hasVoter(office)) {
      throw new NearjoinException(
          ErrorCode.NOT_ALLOWED, office + " is a voter. Replace it as a voter, then retire it.");
    } else if (state.roster().offices().equals(List.of(office))
        && !state.roster().hubs().isEmpty()) {
      throw new NearjoinException(
          ErrorCode.NOT_ALLOWED, office + " is the last office, and a cluster needs one.");
    }
    if (state.roster().clusterVersion() >= Release.SECOND_VERSION) {
      state.members().noteRetired(office, atMillis);
      state.credentials().debts().drop(office);
    }
    if (state.roster().clusterVersion() >= Release.FOURTH_VERSION
        && state.roster().hasHub(office)) {
      state.members().noteRetiredHub(office);
    }
    state
        .erasureDebts()
        .retire(
            office,
            state.roster().hasHub(office) ? state.roster().hubs() : List.of(),
            state.roster());
    announce(state.roster().without(office).with(state.roster().lineage().deciding(office, true)));
    raiseVersion();
    state.runs().failIfCutOff(office, office + " was retired after its cutoff.", atMillis);
    state.runs().leaveOut(office);
  }

  void noteRelease(String office, Release release) {
    if (state.roster().hasMember(office)) {
      state.members().note(office, release);
      // Only a later release can raise the version, which spares a large founding this search.
      if (release.version() > state.roster().clusterVersion()) {
        raiseVersion();
      }
    }
  }

  void revokeCredential(String name) {
    state
        .credentials()
        .named(name)
        .ifPresent(_ -> noteRevocation(state.credentials().require(name)));
    state.credentials().revoke(name, state.roster());
  }

  /** A renewal that ends the earlier secret at once revokes that. */
  void renewCredential(Entry.RenewCredential entry) {
    HashedCredential before = state.credentials().require(entry.name());
    state.credentials().renew(entry, state.roster());
    if (entry.renewal().overlapMillis() == 0
        && !before.equals(state.credentials().require(entry.name()))) {
      noteRevocation(before);
    }
  }

  private void noteRevocation(HashedCredential revoked) {
    Credential credential = revoked.credential();
    String proof = state.credentials().proofOfRevocation(revoked);
    Roster counted =
        state
            .roster()
            .with(state.roster().lineage().with(RevokedCredentials.of(credential.name(), proof)));
    if (!counted.equals(state.roster())) {
      state.replaceRoster(counted);
      state.members().mustLearn(CredentialTable.holdersOf(credential, counted), counted.version());
    }
  }

  /** For a change that must not wait for the next run. */
  void announce(Roster changed) {
    if (!changed.equals(state.roster())) {
      state.replaceRoster(changed);
      state.members().mustAllLearn(changed);
    }
  }

  /** Whichever entry has changed the roster or the setting, witnesses change only here. */
  void chooseWitnesses(Roster before) {
    announce(state.roster().withWitnesses(state.storedSettings().witnesses()));
    if (state.roster().version() != before.version()
        && state.witnessNotes().noteChange(before, state.roster())) {
      state.members().mustAllLearn(state.roster());
    }
  }

  /** An office that became a hub would take its records out of the runs unseen. */
  private void requireKindAllowed(Member member) {
    String name = member.office();
    if ((state.roster().hasHub(name) || state.members().wasHub(name)) && !member.hub()) {
      throw new NearjoinException(
          ErrorCode.NOT_ALLOWED,
          name + " is or was a hub, and cannot become an office. Choose another name.");
    } else if (member.hub() && !state.roster().hasHub(name)) {
      if (state.roster().hasMember(name) || state.position(name).isPresent()) {
        throw new NearjoinException(
            ErrorCode.NOT_ALLOWED,
            name + " is or was an office, and cannot become a hub. Choose another name.");
      }
      state.storedSettings().protocol().requireHubsAllowed();
    }
  }

  /** Offices act on the version too, so they must not wait for the next run to hear of it. */
  private void raiseVersion() {
    Roster raised = state.roster().at(state.members().clusterVersion(state.roster()));
    state.credentials().noteUpgrade(state.roster(), raised);
    if (raised.clusterVersion() >= Release.FOURTH_VERSION && raised.epoch() == 0) {
      announce(raised.with(state.lineage()).renumbered(0));
    } else if (raised.clusterVersion() >= Release.THIRD_VERSION) {
      announce(raised);
    } else {
      state.replaceRoster(raised);
    }
  }
}
