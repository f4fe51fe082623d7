package nearjoin.server.node.status;

import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import nearjoin.config.access.CredentialNotice;
import nearjoin.server.node.context.NodeCalls.CredentialNotices;
import nearjoin.server.node.context.NodeCalls.Health;
import nearjoin.server.node.context.NodeCalls.Overview;
import org.jspecify.annotations.Nullable;

/**
 * A credential that expires soon or writes plainly, as a status names it.
 *
 * @param expiresAt null unless it has expired, or will soon
 * @param inFileAt the nodes whose own files hold it; empty for one of the cluster's
 */
public record NoticedCredential(
    String name, @Nullable Instant expiresAt, boolean plainWrites, List<String> inFileAt) {

  /** The cluster's are those of the voter that has applied most. Equal ones in files count once. */
  static List<NoticedCredential> in(Map<String, Health> answers) {
    Map<CredentialNotice, List<String>> inFiles = new LinkedHashMap<>();
    List<CredentialNotice> ofCluster = List.of();
    long applied = -1;
    for (Map.Entry<String, Health> answer : new TreeMap<>(answers).entrySet()) {
      CredentialNotices notices = answer.getValue().credentialNotices();
      Overview overview = answer.getValue().overview();
      if (notices != null) {
        for (CredentialNotice notice : notices.inFile()) {
          inFiles.computeIfAbsent(notice, _ -> new ArrayList<>()).add(answer.getKey());
        }
        if (notices.ofCluster() != null && overview != null && overview.applied() > applied) {
          ofCluster = notices.ofCluster();
          applied = overview.applied();
        }
      }
    }
    return Stream.concat(
            ofCluster.stream().map(notice -> of(notice, List.of())),
            inFiles.entrySet().stream().map(held -> of(held.getKey(), held.getValue())))
        .toList();
  }

  private static NoticedCredential of(CredentialNotice notice, List<String> inFileAt) {
    Long end = notice.expiresAtMillis();
    return new NoticedCredential(
        notice.name(),
        end == null ? null : Instant.ofEpochMilli(end).truncatedTo(ChronoUnit.SECONDS),
        notice.plainWrites(),
        inFileAt);
  }
}
