package nearjoin.cluster.log;

/**
 * The entries that need no witness, and that a log in doubt still takes. Their loss takes nothing
 * from anyone: members repeat theirs in each new epoch, and a run's steps are made again. So
 * offices go on filing, and runs go on up to their publication, whoever is away.
 *
 * <p>Every other entry is a <em>change</em>; see {@link nearjoin.cluster.history}. All voters must
 * agree on which is which, so to move a released kind takes a new cluster version.
 */
public final class Chores {

  private Chores() {}

  public static boolean include(Entry entry) {
    return switch (entry) {
      case Entry.ForClient asked -> include(asked.change());
      // The log's own.
      case Entry.Barrier _,
          Entry.NoteRetry _,
          Entry.NameFounding _,
          Entry.RenumberRoster _,
          Entry.NoteRestarts _,
          Entry.NoteHeld _,
          Entry.ConfirmHistory _,
          Entry.NoteLostEntries _,
          Entry.AnnounceRun _,
          Entry.NoteSeenRun _,
          Entry.AcceptLostRuns _ ->
          true;
      // The members'.
      case Entry.NoteRelease _,
          Entry.RosterDelivered _,
          Entry.CredentialsDelivered _,
          Entry.RecallRoster _,
          Entry.NoteEarlierWrites _,
          Entry.NoteBranches _,
          Entry.NoteTrail _,
          Entry.ReportPositions _,
          Entry.KeepWitnessed _,
          Entry.ReleaseWitnesses _,
          Entry.SuspendWitnesses _,
          Entry.WebhookDelivered _ ->
          true;
      // A run's.
      case Entry.RequestRun _,
          Entry.RequestNight _,
          Entry.BeginNight _,
          Entry.Begin _,
          Entry.LogCutoffs _,
          Entry.Decide _,
          Entry.Keep _,
          Entry.SaveFile _,
          Entry.OfferInterim _,
          Entry.SkipNumbers _,
          Entry.Fail _ ->
          true;
      default -> false;
    };
  }
}
