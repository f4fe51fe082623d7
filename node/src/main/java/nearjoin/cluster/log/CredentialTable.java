package nearjoin.cluster.log;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import nearjoin.common.codec.Hashes;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.common.json.Json;
import nearjoin.config.access.Credential;
import nearjoin.config.access.HashedCredential;
import nearjoin.config.access.Renewal;
import nearjoin.config.access.Role;
import nearjoin.config.access.Terms;
import org.jspecify.annotations.Nullable;

/** The credentials that the whole cluster accepts, by name. */
public final class CredentialTable {
  private static final int MAX_CREDENTIALS = 10_000;
  private static final int PROOF_DIGITS = 24;

  @JsonProperty("byName")
  private final SortedMap<String, HashedCredential> byName = new TreeMap<>();

  @JsonProperty("debts")
  private final CredentialDebts debts = new CredentialDebts();

  /** By name, for those added since cluster version 4. Only the voters know them. */
  @JsonProperty("revocationKeys")
  @JsonInclude(JsonInclude.Include.NON_EMPTY)
  private final SortedMap<String, String> revocationKeys = new TreeMap<>();

  /** Since cluster version 5: see {@link #setAllAside}. No node accepts them. */
  @JsonProperty("unconfirmed")
  @JsonInclude(JsonInclude.Include.NON_EMPTY)
  private final SortedMap<String, HashedCredential> unconfirmed = new TreeMap<>();

  public List<HashedCredential> unconfirmed() {
    return List.copyOf(unconfirmed.values());
  }

  public List<HashedCredential> all() {
    return List.copyOf(byName.values());
  }

  public Optional<Credential> named(String name) {
    return Optional.ofNullable(byName.get(name)).map(HashedCredential::credential);
  }

  /** Those that an office needs: its own and those of no office. A voter needs all. */
  public List<HashedCredential> shareOf(String office, Roster roster) {
    return byName.values().stream().filter(it -> needs(office, it.credential(), roster)).toList();
  }

  /** The members whose shares have the credential. */
  public static List<String> holdersOf(Credential credential, Roster roster) {
    return roster.members().keySet().stream()
        .filter(office -> needs(office, credential, roster))
        .toList();
  }

  /** Whether every node can hold a grant of plain writes, so that a credential needs one. */
  public static boolean holdsGrants(Roster roster) {
    return roster.clusterVersion() >= Release.FOURTH_VERSION;
  }

  public CredentialDebts debts() {
    return debts;
  }

  public static String digest(List<HashedCredential> share) {
    return Hashes.sha256Hex(Json.bytes(share));
  }

  /** Short enough to go with every contact. */
  public static int tag(List<HashedCredential> share) {
    return HexFormat.fromHexDigits(digest(share), 0, 8);
  }

  /** The same name and secret again change nothing, so that a request can be repeated. */
  void add(HashedCredential added) {
    String name = added.credential().name();
    HashedCredential known = byName.get(name);
    if (known != null && !known.sha256().equals(added.sha256())) {
      throw new NearjoinException(
          ErrorCode.BAD_INPUT,
          "The cluster already has a credential named " + name + ". Revoke it first.");
    }
    if (known == null && byName.size() == MAX_CREDENTIALS) {
      throw new NearjoinException(
          ErrorCode.OVER_LIMIT, "A cluster has at most " + MAX_CREDENTIALS + " credentials.");
    }
    byName.putIfAbsent(name, added);
    unconfirmed.remove(name);
  }

  void add(Entry.AddCredential entry) {
    add(entry.added());
    if (entry.revocationKey() != null) {
      revocationKeys.putIfAbsent(entry.added().credential().name(), entry.revocationKey());
    }
  }

  /**
   * What shows an earlier state of this table that the credential's secrets so far are revoked. No
   * member can make it up, and it fits no later secret under the name.
   */
  String proofOfRevocation(HashedCredential revoked) {
    String name = revoked.credential().name();
    String proof = derive("proof", revocationKeys.getOrDefault(name, revoked.sha256()));
    revocationKeys.computeIfPresent(name, (_, key) -> derive("next", key));
    return proof;
  }

  /** Revokes what the later roster has revoked, in a table that follows the earlier one. */
  void recall(RevokedCredentials later, RevokedCredentials earlier, Roster roster) {
    for (HashedCredential held : Stream.concat(all().stream(), unconfirmed().stream()).toList()) {
      String name = held.credential().name();
      String key = revocationKeys.get(name);
      if (key == null
          ? later.revokesAfter(earlier, held)
          : later.proofsOf(name).contains(derive("proof", key))) {
        revoke(name, roster);
      }
    }
  }

  private static String derive(String purpose, String key) {
    return Hashes.sha256Hex((purpose + key).getBytes(StandardCharsets.UTF_8))
        .substring(0, PROOF_DIGITS);
  }

  /** No credential could state its lifetime before the third version. */
  void noteUpgrade(Roster before, Roster after) {
    if (before.clusterVersion() < Release.THIRD_VERSION && holdsGrants(after)) {
      byName.replaceAll((_, held) -> held.withoutPresumedLifetime());
    }
    if (before.clusterVersion() < Release.FIFTH_VERSION
        && after.clusterVersion() >= Release.FIFTH_VERSION) {
      byName.replaceAll(
          (name, held) -> mayPresumeLifetime(name) ? held.withUnknownLifetime() : held);
    }
  }

  /**
   * The third version stored a default credential just like an older one of any lifetime. A writer
   * that renews itself keeps the year, since an admin has allowed that.
   */
  public boolean mayPresumeLifetime(String name) {
    Credential credential = require(name).credential();
    return !revocationKeys.containsKey(name)
        && credential.expiry().isPresent()
        && !credential.mayRenewItself()
        && credential.terms().lifetimeMillis() == Terms.DEFAULT_LIFETIME.toMillis();
  }

  /** For a restored table of which nothing shows what was revoked since its backup. */
  void setAllAside() {
    unconfirmed.putAll(byName);
    byName.clear();
  }

  void change(Entry.ChangeCredential entry, Roster roster) {
    HashedCredential changed = toChange(entry.name(), roster).with(entry.change());
    Credential credential = changed.credential();
    if (credential.mayRenewItself() && !credential.terms().hasLifetime()) {
      changed = changed.with(credential.terms().lasting(millisLeft(credential, entry.atMillis())));
    }
    replace(holdsGrants(roster) ? changed : changed.beforeFourthVersion(), roster);
  }

  /** An admin has allowed at least so long a life. */
  private static long millisLeft(Credential credential, @Nullable Long atMillis) {
    if (atMillis == null) {
      throw new NearjoinException(ErrorCode.NOT_READY, "The upgrade has just ended. Try again.");
    }
    long left = credential.expiry().orElseThrow().toEpochMilli() - atMillis;
    if (left <= 0) {
      throw new NearjoinException(
          ErrorCode.BAD_INPUT, credential.name() + " has expired. Renew it with --expires first.");
    }
    return left;
  }

  /** The same secret again changes nothing, so that a request can be repeated. */
  void renew(Entry.RenewCredential entry, Roster roster) {
    HashedCredential held = toChange(entry.name(), roster);
    Renewal renewal = entry.renewal();
    if (held.sha256().equals(renewal.sha256())) {
      return;
    } else if (entry.askedBy() != null
        && !(held.sha256().equals(entry.askedBy())
            && held.credential().role() == Role.WRITER
            && held.credential().terms().renewsItself()
            && held.credential()
                .expiry()
                .filter(Instant.ofEpochMilli(renewal.atMillis())::isAfter)
                .isEmpty())) {
      throw new NearjoinException(
          ErrorCode.NOT_ALLOWED,
          "Only the newest secret of a writer renews it, before its expiry, and unless an admin has ruled that out.");
    } else if (byName.values().stream().anyMatch(it -> it.hasSecret(renewal.sha256()))) {
      throw new NearjoinException(ErrorCode.BAD_INPUT, "That secret is in use. Make another.");
    }
    HashedCredential renewed = held.renewed(renewal);
    boolean expiryIsFinal =
        renewal.lifetimeMillis() != null
            && held.credential().mayRenewItself()
            && roster.clusterVersion() >= Release.FOURTH_VERSION;
    replace(expiryIsFinal ? renewed.with(new Terms.Change(null, false)) : renewed, roster);
  }

  /** Before cluster version 4, voters take missing terms for the widest. */
  private HashedCredential toChange(String name, Roster roster) {
    HashedCredential held = require(name);
    boolean lacksTerms =
        held.credential().role() == Role.WRITER && held.credential().statedTerms() == null;
    return lacksTerms && holdsGrants(roster) ? held.with(new Terms.Change(false, false)) : held;
  }

  /** Offices must hear of it as of a revocation, since it may take a right or a secret away. */
  private void replace(HashedCredential next, Roster roster) {
    if (!next.equals(byName.put(next.credential().name(), next))) {
      debts.add(holdersOf(next.credential(), roster));
    }
  }

  public HashedCredential require(String name) {
    HashedCredential held = byName.get(name);
    if (held == null) {
      throw new NearjoinException(
          ErrorCode.NOT_FOUND, "The cluster has no credential named " + name + ".");
    }
    return held;
  }

  void revoke(String name, Roster roster) {
    HashedCredential revoked = byName.remove(name);
    revocationKeys.remove(name);
    unconfirmed.remove(name);
    if (revoked != null && roster.clusterVersion() >= Release.SECOND_VERSION) {
      debts.add(holdersOf(revoked.credential(), roster));
    }
  }

  /** Throws if the call's credential was one of these, and has been revoked. */
  ClientCall.Origin requireHolder(ClientCall.Origin origin) {
    String hash = origin.credential();
    if (hash != null && byName.values().stream().noneMatch(it -> it.hasSecret(hash))) {
      throw new NearjoinException(ErrorCode.NOT_ALLOWED, "The credential has been revoked.");
    }
    return origin;
  }

  private static boolean needs(String office, Credential credential, Roster roster) {
    return credential.office() == null
        || credential.office().equals(office)
        || roster.hasVoter(office);
  }
}
