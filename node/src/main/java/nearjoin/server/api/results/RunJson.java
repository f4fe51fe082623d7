package nearjoin.server.api.results;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import nearjoin.cluster.coordinator.Progress;
import nearjoin.cluster.log.AcceptedLoss;
import nearjoin.cluster.log.RunReport;
import nearjoin.cluster.log.RunTraffic;
import nearjoin.common.json.Json;
import nearjoin.records.tokens.MatchSettings;
import nearjoin.records.tokens.RuleBook;

/** A run as the API shows it: flat, with ISO times, and without what is not known yet. */
public final class RunJson {
  private RunJson() {}

  public static ObjectNode of(RunReport report) {
    ObjectNode json = Json.object();
    json.put("run", report.run());
    json.put("state", report.state().name().toLowerCase(Locale.ROOT));
    json.put("requested_at", time(report.requestedAtMillis()));
    json.put("deadline_at", time(report.deadlineAtMillis()));
    json.setAll(match(report.settings()));
    if (report.base() > 0) {
      json.put("base", report.base());
    }
    if (report.finished()) {
      json.put("finished_at", time(report.finishedAtMillis()));
      json.put("seconds", (report.finishedAtMillis() - report.requestedAtMillis()) / 1000.0);
    }
    if (report.published() != null) {
      addFindings(json, report.published());
    } else if (report.finished()) {
      // Null, not 0: a failed run found no number, and no script should read it as "no pairs".
      json.put("failure", report.failure());
      List.of("records", "pairs", "data_bytes", "bytes_moved", "bytes_between_sites")
          .forEach(json::putNull);
    }
    json.setAll(InputJson.of(report));
    ObjectNode cutoff = json.putObject("cutoff");
    report.cutoffs().forEach((office, position) -> cutoff.put(office, position.sequence()));
    return json;
  }

  /** For lists, which leave out the parts that grow with the number of offices. */
  public static ObjectNode brief(RunReport report) {
    return of(report)
        .without(
            List.of(
                "cutoff",
                "sources",
                "records_without_tokens",
                "unread",
                "bytes_by_node",
                "estimated_nodes"));
  }

  public static ObjectNode of(Progress progress) {
    ObjectNode json = Json.object().put("run", progress.run()).put("phase", progress.phase());
    json.put("detail", progress.detail());
    ArrayNode awaited = json.putArray("awaited");
    for (Progress.Awaited office : progress.awaited()) {
      awaited
          .addObject()
          .put("office", office.office())
          .put("reason", office.reason())
          .put("since", time(office.sinceMillis()));
    }
    return json;
  }

  public static ObjectNode of(AcceptedLoss loss) {
    ObjectNode json = Json.MAPPER.valueToTree(loss);
    json.remove("accepted_at_millis");
    return json.put("accepted_at", time(loss.acceptedAtMillis()));
  }

  static ObjectNode match(MatchSettings settings) {
    ObjectNode json = Json.object();
    json.put("threshold", settings.threshold().toString()).put("tokeniser", settings.tokeniser());
    json.put("values", settings.values().toString());
    json.put("tokeniser_revision", settings.revision());
    json.putPOJO("fields", settings.fields());
    if (settings.readsRoles()) {
      json.put("columns_digest", settings.columnsDigest());
    }
    return settings.rules().isEmpty() ? json : json.setAll(RuleBook.of(settings).toJson());
  }

  private static void addFindings(ObjectNode json, RunReport.Published found) {
    RunTraffic traffic = found.traffic();
    json.put("records", found.records())
        .put("pairs", found.pairs())
        .put("new_pairs", found.newPairs())
        .put("gone_pairs", found.gonePairs())
        .put("largest_cluster", found.largestCluster())
        .put("digest", found.digest())
        .put("data_bytes", found.dataBytes())
        .put("bytes_moved", traffic.bytesMoved())
        .put("bytes_between_sites", traffic.bytesBetweenSites())
        .put("failed_runs_bytes", traffic.failedRunsBytes())
        .put("other_bytes", traffic.otherBytes())
        .putPOJO("bytes_by_phase", traffic.byPhase())
        .putPOJO("bytes_by_node", traffic.byNode())
        .putPOJO("estimated_nodes", traffic.estimatedNodes())
        .putPOJO("notes", found.notes())
        .putPOJO("losses", found.losses().stream().map(RunJson::of).toList());
  }

  private static String time(long epochMillis) {
    return Instant.ofEpochMilli(epochMillis).toString();
  }
}
