package nearjoin.client.sync;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import nearjoin.client.Connection;
import nearjoin.client.Target;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.common.json.Json;
import nearjoin.records.sources.FollowedLog;
import nearjoin.records.sources.GoodPass;
import nearjoin.records.sources.LogReport;
import nearjoin.records.sources.MachineClaim;
import nearjoin.records.sources.PassUnderWay;
import nearjoin.records.sources.Source;

/** An office's register of its sources. */
public record SourceClient(String office, Connection connection) {
  public void forget(String name) throws InterruptedException {
    connection.send("DELETE", Target.of("offices", office, "sources", name), new byte[0]);
  }

  List<Source> list() throws InterruptedException {
    return connection
        .get(Target.of("offices", office, "sources"))
        .path("sources")
        .valueStream()
        .map(source -> Json.MAPPER.convertValue(source, Source.class))
        .toList();
  }

  /** Without its checkpoint if the office has lost any of the writes on which that rests. */
  FollowedLog log(String name) throws InterruptedException {
    try {
      return Json.MAPPER.convertValue(connection.get(logOf(name)), FollowedLog.class);
    } catch (NearjoinException e) {
      if (e.code() != ErrorCode.NOT_FOUND) {
        throw e;
      }
      throw new NearjoinException(
          ErrorCode.UNSUPPORTED_VERSION,
          "Upgrade the node of " + office + " before you use --follow.",
          e);
    }
  }

  /** How many records a name with its origin has. An older node vouches for none. */
  long records(String owner) throws InterruptedException {
    Target size = Target.of("offices", office, "sources", owner, "size");
    return unlessUnknown(() -> connection.get(size)).path("records").asLong();
  }

  /** The network cards that are noted for the source. An older node notes none. */
  List<String> machine(String name) throws InterruptedException {
    return cardsOf(() -> connection.get(machineOf(name)));
  }

  List<String> claim(String name, MachineClaim claim) throws InterruptedException {
    return cardsOf(() -> connection.send("PUT", machineOf(name), claim));
  }

  private Target machineOf(String name) {
    return Target.of("offices", office, "sources", name, "machine");
  }

  private static List<String> cardsOf(Call call) throws InterruptedException {
    return unlessUnknown(call).path("cards").valueStream().map(JsonNode::asText).toList();
  }

  private interface Call {
    JsonNode answer() throws InterruptedException;
  }

  /** An empty answer if the node does not know the call. */
  private static JsonNode unlessUnknown(Call call) throws InterruptedException {
    try {
      return call.answer();
    } catch (NearjoinException e) {
      if (e.code() != ErrorCode.NOT_FOUND) {
        throw e;
      }
      return Json.object();
    }
  }

  /** The replication slot that the source is known to have. */
  public Optional<String> slot(String name) throws InterruptedException {
    try {
      return Optional.ofNullable(log(name).slot());
    } catch (NearjoinException e) {
      if (e.code() != ErrorCode.UNSUPPORTED_VERSION) {
        throw e;
      }
      return Optional.empty();
    }
  }

  void noteLog(String name, LogReport report) throws InterruptedException {
    connection.send("PUT", logOf(name), report);
  }

  private Target logOf(String name) {
    return Target.of("offices", office, "sources", name, "log");
  }

  void underWay(String name, PassUnderWay pass) throws InterruptedException {
    connection.send("POST", Target.of("offices", office, "sources", name, "passes"), pass);
  }

  /** False if another pass of the source was noted first. */
  boolean passed(String name, GoodPass pass) throws InterruptedException {
    try {
      return !connection
          .send("PUT", Target.of("offices", office, "sources", name), pass)
          .path("overtaken")
          .asBoolean();
    } catch (NearjoinException e) {
      // The paddings may be too long for a proxy.
      if (e.code() != ErrorCode.OVER_LIMIT || pass.shortened().equals(pass)) {
        throw e;
      }
      return passed(name, pass.shortened());
    }
  }

  void failed(String name) throws InterruptedException {
    connection.send("POST", Target.of("offices", office, "sources", name, "failure"), Map.of());
  }
}
