package nearjoin.cluster.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import nearjoin.config.access.Credential;
import nearjoin.config.access.CredentialFile;
import nearjoin.config.access.HashedCredential;
import nearjoin.config.access.Renewal;
import nearjoin.config.access.Role;
import nearjoin.config.access.Terms;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Release 0.5.0 stored when a credential ends, but not for how long it was made. */
class UnknownLifetimeTest {
  private static final Credential FEED =
      Credential.of("feed", Role.WRITER, List.of("a"), day(40).toEpochMilli());

  private LogState state = clusterAt(Release.SECOND_VERSION);

  @Test
  void anAdminMustSayForHowLongOnceEvenAfterAChangeOfTerms() {
    upgrade(state, Release.FOURTH_VERSION);
    state.apply(new Entry.ChangeCredential("feed", new Terms.Change(true, null)));
    assertThatThrownBy(() -> renew(null, "second", 1, null)).hasMessageContaining("--expires");

    renew(null, "second", 1, Duration.ofDays(40));
    renew(null, "third", 2, null);
    assertThat(feed().expiry()).contains(day(42));
  }

  @Test
  void aWriterRenewsItselfOnlyForTheTimeThatItHadLeft() {
    upgrade(state, Release.FOURTH_VERSION);
    Terms.Change allow = new Terms.Change(null, true);
    assertThatThrownBy(
            () -> state.apply(new Entry.ChangeCredential("feed", allow, day(40).toEpochMilli())))
        .hasMessageContaining("has expired");
    state.apply(new Entry.ChangeCredential("feed", allow, day(10).toEpochMilli()));
    renew("first", "second", 25, null);
    assertThat(feed().expiry()).contains(day(55));
  }

  @Test
  void anAdminMustSaySoAfterARestoreToo() {
    byte[] backup = ControlCodec.encode(state);
    state = new LogState();
    Roster roster = Roster.founding(List.of(new Member("a", "", "", true, true)));
    state.apply(
        new Entry.FoundCluster(
            1, FoundingKind.RESTORE, roster.at(Release.FOURTH_VERSION), Settings.DEFAULT, 0));
    Entry.Restore.partsOf(backup, 0).forEach(state::apply);
    assertThatThrownBy(() -> renew(null, "second", 1, null)).hasMessageContaining("--expires");
  }

  @Test
  void andInANodesFile(@TempDir Path folder) throws IOException {
    Path file = folder.resolve("credentials.json");
    var _ = CredentialFile.add(file, FEED);
    CredentialFile.change(file, "feed", new Terms.Change(false, null));
    assertThatThrownBy(
            () -> CredentialFile.renew(file, "feed", Renewal.of("second", day(1), null, null)))
        .hasMessageContaining("--expires");
  }

  /** There the default terms are stored as none. */
  @Test
  void oneOfTheThirdVersionIsStillRenewedForAYear() {
    state = clusterAt(Release.THIRD_VERSION);
    upgrade(state, Release.FOURTH_VERSION);
    renew(null, "second", 1, null);
    assertThat(feed().expiry()).contains(day(366));
  }

  @Test
  void anAdminMustSaySoAlsoIfTheClusterRanTheThirdVersionInBetween() {
    upgrade(state, Release.THIRD_VERSION);
    upgrade(state, Release.FOURTH_VERSION);
    upgrade(state, Release.FIFTH_VERSION);
    assertThatThrownBy(() -> renew(null, "second", 1, null)).hasMessageContaining("--expires");
  }

  @Test
  void butNotForOneThatWasAddedAtTheFourth() {
    upgrade(state, Release.FOURTH_VERSION);
    state.apply(new Entry.RevokeCredential("feed"));
    state.apply(new Entry.AddCredential(new HashedCredential(FEED, "first"), "key"));
    upgrade(state, Release.FIFTH_VERSION);

    renew(null, "second", 1, null);

    assertThat(feed().expiry()).contains(day(366));
  }

  private static LogState clusterAt(int version) {
    LogState state = new LogState();
    Member only = new Member("a", "", "", true, true);
    state.apply(new Entry.Found(List.of(only), null, Settings.DEFAULT, 0));
    upgrade(state, version);
    state.apply(new Entry.AddCredential(new HashedCredential(FEED, "first")));
    return state;
  }

  private static void upgrade(LogState state, int version) {
    state.apply(new Entry.NoteRelease("a", new Release("test", version)));
  }

  private void renew(@Nullable String askedBy, String next, int day, @Nullable Duration lifetime) {
    state.apply(
        new Entry.RenewCredential("feed", askedBy, Renewal.of(next, day(day), lifetime, null)));
  }

  private Credential feed() {
    return state.credentials().require("feed").credential();
  }

  private static Instant day(int number) {
    return Instant.EPOCH.plus(Duration.ofDays(number));
  }
}
