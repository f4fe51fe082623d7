package nearjoin.join.signatures.owner;

import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import nearjoin.join.shared.VersionId;
import nearjoin.join.signatures.messages.FindingsPage;
import nearjoin.join.signatures.signature.SignatureId;
import nearjoin.join.signatures.verify.Match;

/** Puts a page of findings in the leader's terms: versions, where the owner has signatures. */
record FindingsWriter(CellState state, List<String> members) {
  private record Pair(long first, long second, int overlap, int union) {}

  byte[] encode(FindingsLog.Page page) {
    FindingsLog.Content content = state.findings.read(page);
    List<Pair> pairs =
        content.matches().stream()
            .map(this::pairOf)
            .sorted(Comparator.comparingLong(Pair::first))
            .toList();
    List<long[]> groups =
        content.groups().stream()
            .map(
                ids ->
                    Arrays.stream(ids)
                        .map(id -> version(id, state.clusters.nameOf(id)))
                        .sorted()
                        .toArray())
            .toList();
    return new FindingsPage(
            new FindingsPage.Pairs(
                pairs.stream().mapToLong(Pair::first).toArray(),
                pairs.stream().mapToLong(Pair::second).toArray(),
                pairs.stream().mapToInt(Pair::overlap).toArray(),
                pairs.stream().mapToInt(Pair::union).toArray()),
            groups)
        .encode();
  }

  private Pair pairOf(Match match) {
    long a = version(match.idA(), match.nameA());
    long b = version(match.idB(), match.nameB());
    return new Pair(Math.min(a, b), Math.max(a, b), match.overlap(), match.union());
  }

  private long version(long id, long name) {
    String office = state.sources.numbered(SignatureId.office(id)).office;
    return VersionId.of(Collections.binarySearch(members, office), name);
  }
}
