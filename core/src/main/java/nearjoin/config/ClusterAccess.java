package nearjoin.config;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import org.jspecify.annotations.Nullable;

/**
 * What a client needs to reach a cluster: the file that {@code --cluster DIR} reads.
 *
 * @param offices each office's API
 * @param voters the nodes to ask first about runs and results
 * @param tokenFile holds the bearer token
 * @param authority the certificate that HTTPS servers must be signed by; absent means the system's
 * @param hubs each hub's API
 */
public record ClusterAccess(
    SortedMap<String, URI> offices,
    List<String> voters,
    Path tokenFile,
    @Nullable Path authority,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) SortedMap<String, URI> hubs) {
  public static final String FILE_NAME = "cluster.json";

  public ClusterAccess {
    offices =
        Collections.unmodifiableSortedMap(new TreeMap<>(ConfigFile.require("offices", offices)));
    offices.forEach((office, api) -> ConfigFile.require("offices." + office, api));
    voters = List.copyOf(Objects.requireNonNullElse(voters, List.of()));
    ConfigFile.require("token_file", tokenFile);
    hubs =
        Collections.unmodifiableSortedMap(
            new TreeMap<>(Objects.requireNonNullElse(hubs, Map.of())));
    hubs.forEach((hub, api) -> ConfigFile.require("hubs." + hub, api));
    if (offices.isEmpty() || !merged(offices, hubs).keySet().containsAll(voters)) {
      throw ConfigFile.refusal(
          "'offices' must list at least one office, and all of 'voters' that 'hubs' does not.");
    }
  }

  /** The APIs of offices and hubs. */
  public SortedMap<String, URI> nodes() {
    return merged(offices, hubs);
  }

  private static SortedMap<String, URI> merged(Map<String, URI> offices, Map<String, URI> hubs) {
    SortedMap<String, URI> nodes = new TreeMap<>(offices);
    nodes.putAll(hubs);
    return nodes;
  }

  public static ClusterAccess read(Path clusterFolder) {
    Path file = clusterFolder.resolve(FILE_NAME);
    if (Files.notExists(file)) {
      throw new NearjoinException(
          ErrorCode.NOT_FOUND,
          clusterFolder + " is not a cluster's folder: it has no " + FILE_NAME + ".");
    }
    return ConfigFile.read(file, ClusterAccess.class);
  }

  public void write(Path clusterFolder) {
    ConfigFile.write(clusterFolder.resolve(FILE_NAME), this);
  }

  public String readToken() {
    try {
      return Files.readString(tokenFile).strip();
    } catch (IOException e) {
      throw new NearjoinException(ErrorCode.BAD_INPUT, "Cannot read the API token: " + e, e);
    }
  }
}
