package nearjoin.join.signatures.owner;

import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.stream.Gatherers;
import nearjoin.join.shared.VersionId;
import nearjoin.join.signatures.messages.FindingsPage;
import nearjoin.join.signatures.signature.SignatureId;
import nearjoin.join.signatures.verify.Match;

/** Puts a page of findings in the leader's terms: versions, where the owner has signatures. */
record FindingsWriter(CellState state, List<String> members) {
  /** Beyond its {@link FindingsLog.Page#codingBytes}. */
  private static final long PAGE_BYTES = 64 << 20;

  /** Each turn's pages fit in the work room together. Throws if one does not fit alone. */
  static List<List<FindingsLog.Page>> inTurns(List<FindingsLog.Page> pages, OwnerHeap.Share heap) {
    long most = pages.stream().mapToLong(FindingsLog.Page::codingBytes).max().orElse(0);
    if (most > heap.workBytes()) {
      throw heap.refusalOfWork("a page of pairs", most);
    }
    int atOnce =
        Math.clamp(
            heap.workBytes() / (most + PAGE_BYTES), 1, Runtime.getRuntime().availableProcessors());
    return pages.stream().gather(Gatherers.windowFixed(atOnce)).toList();
  }

  List<StatusBoard.Page> encode(List<FindingsLog.Page> pages) {
    return pages.parallelStream().map(it -> new StatusBoard.Page(it.mark(), encode(it))).toList();
  }

  private byte[] encode(FindingsLog.Page page) {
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
