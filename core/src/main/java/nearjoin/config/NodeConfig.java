package nearjoin.config;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.nio.file.Path;
import java.util.Objects;
import java.util.Optional;
import nearjoin.common.identity.ClusterId;
import nearjoin.common.identity.Stamp;
import nearjoin.net.pki.Authority;
import nearjoin.net.pki.Certificates;
import nearjoin.net.pki.Identity;
import nearjoin.net.pki.KeyFiles;
import nearjoin.net.pki.RenewableIdentity;
import nearjoin.net.transport.Address;
import nearjoin.net.transport.Link;
import nearjoin.net.transport.Peers;
import nearjoin.net.transport.Rate;
import nearjoin.net.transport.Shaper;
import nearjoin.net.transport.TlsTransport;
import nearjoin.net.transport.Traffic;
import org.jspecify.annotations.Nullable;

/**
 * What {@code nearjoin node --config} reads.
 *
 * @param data the folder of the node's records and all its other state
 * @param mirror the folder of the records' second copy, meant for another disk. A hub needs it too,
 *     for its audit trail, which no other node has
 * @param founding the cluster's {@link BootstrapConfig} file
 * @param listen where other nodes connect
 * @param authority the certificate of the authority that signs nodes' certificates
 * @param authorityFolder on one voter at most: the authority itself, with which it enrols offices
 *     and renews their certificates
 * @param identity the node's certificate, which must name {@code office}, and its key
 * @param http where the API listens
 * @param https the API's certificate and key; required unless {@code http} is on loopback
 * @param credentials the file of the credentials that the API accepts
 * @param rateCap the most that the nodes of this site together may use of its link, in each
 *     direction
 * @param link a thin link to imitate, for trials
 * @param hub whether the node has no records
 */
public record NodeConfig(
    String office,
    Path data,
    Path mirror,
    Path founding,
    Address listen,
    Path authority,
    @Nullable Path authorityFolder,
    KeyFiles identity,
    Address http,
    @Nullable KeyFiles https,
    Path credentials,
    @Nullable Rate rateCap,
    @Nullable Link link,
    Timing timeouts,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean hub) {
  public static final String FILE_NAME = "node.json";

  public NodeConfig {
    OfficeName.check(ConfigFile.require("office", office));
    ConfigFile.require("founding", founding);
    ConfigFile.require("listen", listen);
    ConfigFile.require("authority", authority);
    ConfigFile.require("identity", identity);
    ConfigFile.require("http", http);
    if (ConfigFile.require("data", data).equals(ConfigFile.require("mirror", mirror))) {
      throw ConfigFile.refusal("'mirror' must be another folder than 'data'.");
    }
    if (https == null && !http.isLoopback()) {
      throw ConfigFile.refusal("'https' is needed, because " + http + " is not on loopback.");
    }
    ConfigFile.require("credentials", credentials);
    timeouts = Objects.requireNonNullElse(timeouts, Timing.DEFAULT);
  }

  public static NodeConfig read(Path file) {
    return ConfigFile.read(file, NodeConfig.class);
  }

  /**
   * The node's certificate and key, once it is sure that its peers would take them for its office.
   */
  public Identity readIdentity() {
    Identity own = Identity.read(identity);
    String named = Certificates.office(own.certificate());
    if (!named.equals(office)) {
      throw ConfigFile.refusal(
          identity.certificate() + " is the certificate of " + named + ", not of " + office + ".");
    }
    Certificates.checkIssued(identity.certificate(), authority);
    Certificates.checkCurrent(identity.certificate());
    return own;
  }

  /** Empty unless this node signs certificates. */
  public Optional<Authority> openAuthority() {
    Optional<Authority> opened = Optional.ofNullable(authorityFolder).map(Authority::open);
    opened.ifPresent(it -> Certificates.checkIssued(it.nodesRoot(), authority));
    return opened;
  }

  public Stamp stamp() {
    return new Stamp(ClusterId.of(Certificates.read(authority).getPublicKey()), office);
  }

  /** Starts to listen for other nodes. */
  public TlsTransport openTransport(Peers peers, Traffic traffic) {
    Shaper shaper = new Shaper(rateCap, link);
    return TlsTransport.open(
        new TlsTransport.Options(
            new RenewableIdentity(identity, this::readIdentity), authority, listen, shaper),
        peers,
        traffic);
  }

  public void write(Path file) {
    ConfigFile.write(file, this);
  }
}
