package nearjoin.config;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.net.URI;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.net.transport.Address;
import nearjoin.records.tokens.MatchSettings;
import nearjoin.records.tokens.Threshold;
import nearjoin.records.tokens.Values;
import org.jspecify.annotations.Nullable;

/**
 * How a cluster begins: the same file on every node. The voters start the run log from it. After
 * that the run log rules, and the file only tells a starting node where to find the voters.
 *
 * @param fields the fields that count; empty means all
 * @param witnesses how many other nodes hold each write's position; null for the default
 */
public record BootstrapConfig(
    Threshold threshold,
    String tokeniser,
    List<String> fields,
    Values values,
    Protocol protocol,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Integer witnesses,
    List<Member> members) {
  public static final String FILE_NAME = "founding.json";
  private static final int MOST_WITNESSES = 4;

  public BootstrapConfig {
    threshold = Objects.requireNonNullElse(threshold, MatchSettings.DEFAULT.threshold());
    tokeniser = Objects.requireNonNullElse(tokeniser, MatchSettings.DEFAULT.tokeniser());
    fields = List.copyOf(Objects.requireNonNullElse(fields, List.of()));
    values = Objects.requireNonNullElse(values, MatchSettings.DEFAULT.values());
    protocol = Objects.requireNonNullElse(protocol, Protocol.SIGNATURES);
    members = List.copyOf(ConfigFile.require("members", members));
    Set<String> offices = new HashSet<>();
    for (Member member : members) {
      if (!offices.add(member.office())) {
        throw ConfigFile.refusal("'members' lists " + member.office() + " twice.");
      }
    }
    if (members.stream().noneMatch(Member::voter) || members.stream().noneMatch(Member::ownerFit)) {
      throw ConfigFile.refusal("'members' needs at least one 'voter' and one 'owner_fit'.");
    } else if (members.stream().allMatch(Member::hub)) {
      throw ConfigFile.refusal("'members' needs at least one that is no 'hub'.");
    } else if (members.stream().anyMatch(Member::hub)) {
      protocol.requireHubsAllowed();
    }
  }

  /**
   * A founding member.
   *
   * @param address where the other nodes reach it
   * @param api where clients reach it
   * @param ownerFit whether its link and machine are fit to own a shard
   * @param hub whether it is a node without records
   * @param site shared by the members that are behind one link
   */
  public record Member(
      String office,
      Address address,
      URI api,
      boolean voter,
      boolean ownerFit,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean hub,
      @Nullable String site) {
    public Member {
      OfficeName.check(ConfigFile.require("office", office));
      ConfigFile.require("address", address);
      ConfigFile.require("api", api);
      Optional.ofNullable(site).ifPresent(OfficeName::checkSite);
    }

    /** An office with a link to itself. */
    public Member(String office, Address address, URI api, boolean voter, boolean ownerFit) {
      this(office, address, api, voter, ownerFit, false, null);
    }
  }

  public static BootstrapConfig of(MatchSettings settings, List<Member> members) {
    return new BootstrapConfig(
        settings.threshold(),
        settings.tokeniser(),
        settings.fields(),
        settings.values(),
        Protocol.SIGNATURES,
        null,
        members);
  }

  public BootstrapConfig with(Protocol other) {
    return new BootstrapConfig(threshold, tokeniser, fields, values, other, witnesses, members);
  }

  public BootstrapConfig withWitnesses(@Nullable Integer needed) {
    return new BootstrapConfig(threshold, tokeniser, fields, values, protocol, needed, members);
  }

  /** Throws unless so many members can give each office that many witnesses. */
  public static void checkWitnesses(@Nullable Integer needed, int members) {
    int most = Math.min(MOST_WITNESSES, members - 1);
    if (needed != null && (needed < 0 || needed > most)) {
      throw new NearjoinException(
          ErrorCode.BAD_INPUT,
          "'witnesses' is from 0 to %d, and less than the %d members; found %d."
              .formatted(MOST_WITNESSES, members, needed));
    }
  }

  public BootstrapConfig among(List<Member> others) {
    return new BootstrapConfig(threshold, tokeniser, fields, values, protocol, witnesses, others);
  }

  public static BootstrapConfig read(Path file) {
    return ConfigFile.read(file, BootstrapConfig.class);
  }

  public void write(Path file) {
    ConfigFile.write(file, this);
  }

  public MatchSettings matchSettings() {
    return new MatchSettings(threshold, tokeniser, fields, values);
  }

  public List<Member> voters() {
    return members.stream().filter(Member::voter).toList();
  }
}
