package nearjoin.join.signatures.owner;

import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import nearjoin.join.shared.VersionId;
import nearjoin.join.signatures.messages.FindingsPage;
import nearjoin.join.signatures.signature.SignatureId;
import nearjoin.join.signatures.verify.Match;

/** Puts a page of findings in the leader's terms: versions, where the owner has signatures. */
record FindingsWriter(CellState state, List<String> members) {
  byte[] encode(FindingsLog.Page page) {
    FindingsLog.Content content = state.findings.read(page);
    List<Match> pairs = content.matches();
    List<long[]> groups =
        content.groups().stream()
            .map(
                ids ->
                    Arrays.stream(ids)
                        .map(id -> version(id, state.clusters.nameOf(id)))
                        .sorted()
                        .distinct()
                        .toArray())
            // A record that was signed again has two signatures and one name.
            .filter(versions -> versions.length > 1)
            .toList();
    return new FindingsPage(
            new FindingsPage.Pairs(
                pairs.stream().mapToLong(it -> version(it.idA(), it.nameA())).toArray(),
                pairs.stream().mapToLong(it -> version(it.idB(), it.nameB())).toArray(),
                pairs.stream().mapToInt(Match::overlap).toArray(),
                pairs.stream().mapToInt(Match::union).toArray()),
            groups)
        .encode();
  }

  private long version(long id, long name) {
    String office = state.sources.numbered(SignatureId.office(id)).office;
    return VersionId.of(Collections.binarySearch(members, office), name);
  }
}
