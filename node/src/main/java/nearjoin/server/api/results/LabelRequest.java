package nearjoin.server.api.results;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import nearjoin.cluster.log.Release;
import nearjoin.cluster.log.Roster;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.config.access.Credential;
import nearjoin.records.tokens.ValidRecord;
import nearjoin.server.api.http.JsonBinding;
import nearjoin.server.api.http.Request;
import nearjoin.server.node.Node;
import nearjoin.server.review.Review;
import nearjoin.server.review.VerdictLabels;
import nearjoin.trial.Label;
import nearjoin.trial.RecordPair;
import org.jspecify.annotations.Nullable;

/** What the body of a trial or a suggestion says of labels. */
record LabelRequest(
    @Nullable List<Given> labels, @Nullable Boolean verdicts, @Nullable Integer questions) {
  static final List<String> KEYS = List.of("labels", "verdicts", "questions");

  /** For a body that may have labels. */
  static final int MAX_BYTES = 4 << 20;

  record Given(String officeA, String idA, String officeB, String idB, boolean same) {}

  static LabelRequest in(ObjectNode body) {
    return JsonBinding.bind(body.deepCopy().retain(KEYS), LabelRequest.class);
  }

  /** The routes that labels and suggestions need came with cluster version 3. */
  static void requireEveryNodeKnows(String what, Node node) {
    requireEveryNodeKnows(what, node, Release.THIRD_VERSION);
  }

  static void requireEveryNodeKnows(String what, Node node, int needed) {
    int version = node.peering().roster().get().clusterVersion();
    if (version < needed) {
      throw new NearjoinException(
          ErrorCode.UNSUPPORTED_VERSION,
          "%s need cluster version %d, and this cluster is at %d. Upgrade every node first."
              .formatted(what, needed, version));
    }
  }

  int questionCount() {
    int count = Objects.requireNonNullElse(questions, 0);
    if (count < 0 || count > Label.MOST_QUESTIONS) {
      throw Request.badInput(
          "There can be up to %d questions; found %d.".formatted(Label.MOST_QUESTIONS, count));
    }
    return count;
  }

  /** A given label comes before a verdict, and a later one before an earlier. */
  List<Label> all(Node node, Credential caller) throws InterruptedException {
    List<Given> given = Objects.requireNonNullElse(labels, List.of());
    if (given.size() > Label.MOST) {
      throw new NearjoinException(
          ErrorCode.OVER_LIMIT,
          "There can be %d labels; found %d.".formatted(Label.MOST, given.size()));
    }
    Map<RecordPair, Label> all = new LinkedHashMap<>();
    if (Boolean.TRUE.equals(verdicts)) {
      VerdictLabels.of(Review.of(node.openResult(OptionalLong.empty()), node.control(), caller))
          .forEach(it -> all.put(it.pair(), it));
      if (all.isEmpty()) {
        throw Request.badInput("No pair of the latest run is judged as duplicate or distinct.");
      }
    }
    Set<String> offices = Set.copyOf(Roster.founding(node.control().members()).offices());
    for (Given it : given) {
      if (!offices.containsAll(List.of(it.officeA(), it.officeB()))
          || it.officeA().equals(it.officeB())) {
        throw Request.badInput(
            "A label needs two different offices of this cluster; found '%s' and '%s'."
                .formatted(it.officeA(), it.officeB()));
      }
      RecordPair pair =
          RecordPair.of(
              it.officeA(),
              ValidRecord.checkId(it.idA()),
              it.officeB(),
              ValidRecord.checkId(it.idB()));
      all.put(pair, new Label(pair, it.same()));
    }
    return List.copyOf(all.values());
  }
}
