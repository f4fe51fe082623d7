package nearjoin.server.enrolment;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.PublicKey;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import nearjoin.cluster.coordinator.Owners;
import nearjoin.cluster.log.ClientCall;
import nearjoin.cluster.log.Member;
import nearjoin.cluster.log.Roster;
import nearjoin.cluster.resultstore.Turns;
import nearjoin.common.disk.DiskErrors;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.config.BootstrapConfig;
import nearjoin.config.ConfigFile;
import nearjoin.config.NodeConfig;
import nearjoin.config.Protocol;
import nearjoin.config.access.HashedCredential;
import nearjoin.config.enrolment.EnrolmentAnswer;
import nearjoin.config.enrolment.EnrolmentRequest;
import nearjoin.config.enrolment.EnrolmentToken;
import nearjoin.net.pki.Authority;
import nearjoin.net.pki.Certificates;
import nearjoin.net.pki.KeyRequest;
import nearjoin.net.pki.Revocations;
import nearjoin.net.transport.Address;
import nearjoin.server.node.Node;
import org.jspecify.annotations.Nullable;

/** Makes tokens, and certifies the keys of the offices that show them. */
final class Invitations {
  static final Duration CERTIFICATE_LIFE = Duration.ofDays(Authority.DEFAULT_DAYS);

  private final Authority authority;
  private final Node node;
  private final NodeConfig config;
  private final TokenCheck check;
  private final InvitationFiles files;

  /** One for each office, so that none waits behind another that needs a quorum. */
  private final Map<String, Turns> turns = new ConcurrentHashMap<>();

  Invitations(Authority authority, Node node, NodeConfig config, Inviters inviters) {
    this.authority = authority;
    this.node = node;
    this.config = config;
    files = new InvitationFiles(config);
    check = new TokenCheck(authority, node, inviters);
  }

  /** Returns the token. It replaces the office's last one. */
  String invite(SigningCalls.Invite asked) throws InterruptedException {
    if (asked.joining() == null) {
      member(asked.office());
    }
    String secret = HashedCredential.newSecret();
    long expires = Instant.now().plusSeconds(asked.lifetimeSeconds()).toEpochMilli();
    Invitation invitation =
        new Invitation(
            List.of(HashedCredential.hash(secret)),
            ClientCall.current().map(call -> call.origin().key()).orElse(null),
            asked.by(),
            expires,
            asked.joining(),
            check.basisFor(asked),
            null);
    turnsOf(asked.office())
        .take(
            () -> {
              // Within the turn, so that a request that was given up replaces no later token.
              ClientCall.current().ifPresent(ClientCall::requireClient);
              return files.save(
                  asked.office(),
                  files.read(asked.office()).map(invitation::after).orElse(invitation));
            });
    String key =
        config.https() == null
            ? null
            : Certificates.keyHash(Certificates.read(config.https().certificate()));
    return new EnrolmentToken(
            asked.office(), URI.create(member(config.office()).api()), key, secret)
        .text();
  }

  /** Who invited the office, if this is the secret of its last token. */
  Optional<String> inviter(String office, String secret) {
    return find(office, secret).map(Invitation::by);
  }

  EnrolmentAnswer redeem(String office, String secret, EnrolmentRequest request)
      throws InterruptedException {
    return turnsOf(office)
        .take(
            () -> {
              Invitation invitation = find(office, secret).orElseThrow(Invitations::unknownToken);
              Instant expires = Instant.ofEpochMilli(invitation.expiresAtMillis());
              Invitation.Use use = invitation.used();
              if (Instant.now().isAfter(expires)) {
                throw refusal(
                    "The token expired at "
                        + expires.truncatedTo(ChronoUnit.SECONDS)
                        + ". Ask for another.");
              }
              check.requireOpen(office, invitation);
              if (use == null) {
                use = certify(office, invitation.joining(), request);
                files.save(office, invitation.usedAs(use));
              } else if (!use.request().equals(request)) {
                throw refusal(
                    "The token has been used, with other keys. If that was not this office, have its certificates revoked.");
              }
              // After the use is saved, so that a member and an unused token mean a disk that went
              // back.
              Member joining = invitation.joining();
              if (joining != null && !use.joined()) {
                if (invitation.used() == null || !check.hasJoined(joining)) {
                  node.control().putMember(joining);
                }
                files.save(office, invitation.usedAs(use.afterJoining()));
              }
              return answer(Objects.requireNonNullElseGet(joining, () -> member(office)), use);
            });
  }

  static NearjoinException unknownToken() {
    return refusal("The cluster does not know this token. A later one for the office replaces it.");
  }

  /** The host that a member's API needs a certificate for, unless it is plain HTTP. */
  static Optional<String> httpsHost(Member member) {
    return Optional.of(URI.create(member.api()))
        .filter(api -> "https".equals(api.getScheme()))
        .map(api -> api.getHost().replaceAll("[\\[\\]]", ""));
  }

  private Invitation.Use certify(String office, @Nullable Member joining, EnrolmentRequest request)
      throws InterruptedException {
    // First, so that a revocation during the rest covers the new certificate too.
    int generation =
        Math.max(
            authority.generation(office),
            new Revocations(node.peering().roster().get().revoked()).generation(office));
    PublicKey nodeKey = KeyRequest.nodeKeyIn(request.node());
    PublicKey serverKey = KeyRequest.serverKeyIn(request.https());
    String https =
        httpsHost(joining == null ? member(office) : joining)
            .map(
                host ->
                    Certificates.pem(
                        authority.certifyServer(List.of(host), serverKey, CERTIFICATE_LIFE)))
            .orElse(null);
    return new Invitation.Use(
        request,
        Certificates.pem(authority.certifyNode(office, generation, nodeKey, CERTIFICATE_LIFE)),
        https,
        false);
  }

  private EnrolmentAnswer answer(Member member, Invitation.Use use) {
    return new EnrolmentAnswer(
        member.address(),
        URI.create(member.api()),
        use.node(),
        use.https(),
        text(authority.nodesRoot()),
        text(authority.httpsRoot()),
        founding(),
        text(config.credentials()),
        member.hub());
  }

  /** By this node's own roster, so that founders can enrol before there is a quorum. */
  private Member member(String office) {
    Member member = node.peering().roster().get().members().get(office);
    if (member == null) {
      throw new NearjoinException(
          ErrorCode.BAD_INPUT,
          office + " is not a member. Invite it with its --address and --api.");
    }
    return member;
  }

  /** The first day's file may name no node that is still there. */
  private String founding() {
    BootstrapConfig first = BootstrapConfig.read(config.founding());
    Roster roster = node.peering().roster().get();
    Set<String> fit = Set.copyOf(Owners.among(roster.members().keySet(), roster));
    List<BootstrapConfig.Member> members =
        roster.members().values().stream()
            .map(
                it ->
                    new BootstrapConfig.Member(
                        it.office(),
                        Address.parse(it.address()),
                        URI.create(it.api()),
                        it.voter(),
                        fit.contains(it.office()),
                        it.hub(),
                        it.site()))
            .toList();
    BootstrapConfig now =
        (roster.hubs().isEmpty() ? first : first.with(Protocol.SIGNATURES)).among(members);
    return roster.version() == 0 || Set.copyOf(now.voters()).equals(Set.copyOf(first.voters()))
        ? text(config.founding())
        : ConfigFile.text(config.founding(), now);
  }

  private Optional<Invitation> find(String office, String secret) {
    return files.read(office).filter(it -> it.isFor(secret));
  }

  private Turns turnsOf(String office) {
    return turns.computeIfAbsent(office, _ -> new Turns());
  }

  private static String text(Path file) {
    try {
      return Files.readString(file);
    } catch (IOException e) {
      throw DiskErrors.cannotRead(file, e);
    }
  }

  private static NearjoinException refusal(String message) {
    return new NearjoinException(ErrorCode.NOT_ALLOWED, message);
  }
}
