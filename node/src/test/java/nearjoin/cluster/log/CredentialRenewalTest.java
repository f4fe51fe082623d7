package nearjoin.cluster.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import nearjoin.common.json.Json;
import nearjoin.config.access.Credential;
import nearjoin.config.access.HashedCredential;
import nearjoin.config.access.Renewal;
import nearjoin.config.access.Role;
import nearjoin.config.access.Terms;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What the run log makes of a renewal, whatever the node that took it believed. */
class CredentialRenewalTest {
  private static final long END = 1_000;
  private static final Credential FEED = Credential.of("feed", Role.WRITER, List.of("a"), END);

  private final CredentialTable table = new CredentialTable();
  private final Roster roster = new LogState().roster();

  @BeforeEach
  void add() {
    table.add(new HashedCredential(FEED, "first"));
  }

  @Test
  void aLateRenewalNeitherUndoesARevocationNorTakesOverTheNextHolderOfTheName() {
    table.revoke("feed", roster);
    assertThatThrownBy(() -> renew("first", "second", 0)).hasMessageContaining("no credential");
    table.add(new HashedCredential(FEED, "another"));
    assertThatThrownBy(() -> renew("first", "second", 0)).hasMessageContaining("newest secret");
    assertThat(table.all()).containsExactly(new HashedCredential(FEED, "another"));
  }

  @Test
  void onlyAnAdminRenewsOneThatHasExpired() {
    assertThatThrownBy(() -> renew("first", "second", END + 1)).hasMessageContaining("expiry");
    renew(null, "second", END + 1);
    assertThat(table.require("feed").secrets())
        .singleElement()
        .satisfies(it -> assertThat(it.credential().hasHolderOf(FEED)).isTrue());
  }

  @Test
  void aSecretThatIsInUseIsRefused() {
    table.add(new HashedCredential(new Credential("root", Role.ADMIN, null), "admin's"));
    assertThatThrownBy(() -> renew("first", "admin's", 0)).hasMessageContaining("in use");
  }

  @Test
  void earlierSecretsGainNoTimeAndAreBounded() {
    for (int i = 0; i < 4; i++) {
      renew(null, "next " + i, 0);
    }
    assertThat(table.require("feed").secrets().getLast().credential().expiresAtMillis())
        .isEqualTo(END);
    assertThatThrownBy(() -> renew(null, "fifth", 0)).hasMessageContaining("--overlap 0s");
  }

  @Test
  void olderVotersAreSentNothingThatTheyWouldDrop() {
    HashedCredential plain = new HashedCredential(FEED.with(Terms.UNSTATED), "hash");
    assertThat(new String(Json.bytes(plain), StandardCharsets.UTF_8))
        .doesNotContain("terms", "former");
    assertThat(new Entry.AddCredential(plain).sinceVersion()).isLessThan(Release.THIRD_VERSION);
    assertThat(new Entry.AddCredential(plain.with(new Terms.Change(false, null))).sinceVersion())
        .isEqualTo(Release.THIRD_VERSION);
  }

  @Test
  void aGrantOfPlainWritesWaitsUntilEveryVoterCanHoldIt() {
    var grant = new Entry.ChangeCredential("feed", new Terms.Change(true, null));
    table.change(grant, roster.at(Release.THIRD_VERSION));
    assertThat(table.all()).containsExactly(new HashedCredential(FEED, "first"));
    table.change(grant, roster.at(Release.FOURTH_VERSION));
    renew(null, "second", 0);
    assertThat(table.require("feed").secrets())
        .allMatch(it -> it.credential().writesPlainly(false));
    assertThat(new Entry.AddCredential(table.require("feed")).sinceVersion())
        .isEqualTo(Release.FOURTH_VERSION);
  }

  @Test
  void theExpiryOfACredentialWithoutTermsIsFinalUntilAnAdminSaysOtherwise() {
    Roster upgraded = roster.at(Release.FOURTH_VERSION);
    assertThat(FEED.renewalDue()).isEmpty();
    assertThatThrownBy(() -> table.renew(renewal("first", "second", 0), upgraded))
        .hasMessageContaining("ruled that out");
    table.renew(renewal(null, "second", 0), upgraded);
    assertThatThrownBy(() -> table.renew(renewal("second", "third", 0), upgraded))
        .hasMessageContaining("ruled that out");

    allowSelfRenewal();
    table.renew(renewal("second", "third", 0), upgraded);

    assertThat(table.require("feed").credential().mayRenewItself()).isTrue();
  }

  private void allowSelfRenewal() {
    table.change(
        new Entry.ChangeCredential("feed", new Terms.Change(null, true)),
        roster.at(Release.FOURTH_VERSION));
  }

  @Test
  void theEntryWithAnAdminsExpiryEndsSelfRenewal() {
    allowSelfRenewal();
    Renewal renewal = Renewal.of("second", Instant.EPOCH, Duration.ofDays(7), null);
    table.renew(
        new Entry.RenewCredential("feed", null, renewal), roster.at(Release.FOURTH_VERSION));
    assertThatThrownBy(() -> renew("second", "third", 0)).hasMessageContaining("ruled that out");
  }

  private void renew(@Nullable String askedBy, String next, long atMillis) {
    table.renew(renewal(askedBy, next, atMillis), roster);
  }

  private static Entry.RenewCredential renewal(
      @Nullable String askedBy, String next, long atMillis) {
    Renewal renewal = Renewal.of(next, Instant.ofEpochMilli(atMillis), null, null);
    return new Entry.RenewCredential("feed", askedBy, renewal);
  }
}
