package nearjoin.cli.admin;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.net.URI;
import java.util.Optional;
import nearjoin.common.json.Json;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Option;

/** What {@code office join} and {@code office invite} say of a member. */
final class PlaceOptions {
  @ArgGroup(exclusive = false)
  @Nullable Addresses addresses;

  @Option(
      names = "--owner-fit",
      negatable = true,
      description =
          "Its link and machine are fit to own cells. An owner that is not hands its cells to a hub. Default: as before, or only for a hub.")
  @Nullable Boolean ownerFit;

  @Option(
      names = "--hub",
      description = "It has no records, and serves as owner, voter and witness.")
  boolean hub;

  @Option(
      names = "--site",
      paramLabel = "NAME",
      description = "Shared by the members behind one link. An empty name stands for none.")
  @Nullable String site;

  /** Where a node that someone else starts will listen. */
  static final class Addresses {
    @Option(
        names = "--address",
        required = true,
        paramLabel = "HOST:PORT",
        description = "Where other nodes reach it.")
    String address;

    @Option(
        names = "--api",
        required = true,
        paramLabel = "URL",
        description = "Where clients reach it.")
    URI api;
  }

  /** Only what was given. */
  ObjectNode toJson() {
    ObjectNode body = Json.object();
    if (addresses != null) {
      body.put("address", addresses.address).put("api", addresses.api.toString());
    }
    Optional.ofNullable(ownerFit).ifPresent(fit -> body.put("owner_fit", fit));
    Optional.ofNullable(site).ifPresent(name -> body.put("site", name));
    return hub ? body.put("hub", true) : body;
  }
}
