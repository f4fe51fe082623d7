package nearjoin.results;

import static nearjoin.common.disk.Failures.assertFails;
import static org.assertj.core.api.Assertions.assertThat;

import java.lang.ref.Reference;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.stream.IntStream;
import nearjoin.common.SmallHeap;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.records.tokens.Threshold;
import nearjoin.results.ResultDelta.BlockChange;
import nearjoin.results.ResultDelta.Member;
import nearjoin.results.query.Result;
import nearjoin.results.update.ResultUpdate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SmallVoterHeapTest {
  /** A voter that the launcher starts with this heap runs out on so many ordinary members. */
  @Test
  void clustersThatEndSuchAVoterAreRefused() {
    ResultHeap heap = new ResultHeap(80 << 20);
    long bytes = ResultHeap.bytesFor(0, 2_000 * 60);

    assertFails(ErrorCode.OVER_LIMIT, "of heap", () -> heap.require(bytes, "The clusters"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"usualMembers", "membersThatLackManyWords", "oneBlockOfOwnWords"})
  void asManyMembersAsAreAdmittedCanBePublished(String scenario, @TempDir Path folder)
      throws Exception {
    SmallHeap.run(80, getClass(), scenario, folder);
  }

  @Test
  void newMembersCountWithTheOldClusterThatTheyJoin(@TempDir Path folder) throws Exception {
    SmallHeap.run(80, getClass(), "aClusterGrowsUntilItIsRefused", folder);
  }

  static void aClusterGrowsUntilItIsRefused(Path unused) {
    int nightly = 60_000;
    List<String> pivot = IntStream.range(0, 30).mapToObj(it -> "word" + it).toList();
    Result result = Result.EMPTY;
    int night = 0;
    try {
      for (; ; night++) {
        List<Member> added =
            IntStream.range(night * nightly, (night + 1) * nightly)
                .mapToObj(it -> member(it + 1, 0, 1))
                .toList();
        List<Integer> joined = night == 0 ? List.of() : List.of(result.blocks().blockOf("b", 1));
        ResultDelta delta =
            new ResultDelta(
                false,
                Set.of(),
                Map.of(),
                ListedPairs.NONE,
                List.of(new BlockChange(joined, pivot, added)));
        try {
          result = ResultUpdate.prepare(result, delta, Threshold.DEFAULT).result();
        } finally {
          Reference.reachabilityFence(delta);
        }
      }
    } catch (NearjoinException e) {
      assertThat(e.code()).isEqualTo(ErrorCode.OVER_LIMIT);
      // The cluster alone would fit for a night more.
      assertThat(night).isBetween(1, 3);
    }
  }

  @Test
  void aMembersLongIdCounts() {
    RecordRef record = new RecordRef("a", 1, "i".repeat(256), "");

    assertThat(ResultHeap.bytesFor(new Member(record, new int[0], List.of()))).isGreaterThan(512);
  }

  static void usualMembers(Path unused) {
    publish(allThatFit(1, 2), 60);
  }

  static void membersThatLackManyWords(Path unused) {
    publish(allThatFit(300, 2), 60);
  }

  static void oneBlockOfOwnWords(Path unused) {
    publish(allThatFit(0, 20), 1_000_000);
  }

  private static List<Member> allThatFit(int lacked, int own) {
    List<Member> members = new ArrayList<>();
    long bytes = 0;
    try {
      while (true) {
        Member member = member(members.size() + 1, lacked, own);
        bytes += ResultHeap.bytesFor(0, 1) + ResultHeap.bytesFor(member);
        ResultHeap.OF_THIS_NODE.require(bytes, "The clusters");
        members.add(member);
      }
    } catch (NearjoinException e) {
      assertThat(e.code()).isEqualTo(ErrorCode.OVER_LIMIT);
      return members;
    }
  }

  private static void publish(List<Member> members, int blockSize) {
    List<String> pivot = IntStream.range(0, 400).mapToObj(it -> "word" + it).toList();
    List<BlockChange> blocks = new ArrayList<>();
    for (int from = 0; from < members.size(); from += blockSize) {
      List<Member> added = members.subList(from, Math.min(members.size(), from + blockSize));
      blocks.add(new BlockChange(List.of(), pivot, added));
    }
    ResultDelta delta = Deltas.adding(List.of(), blocks);

    Result result = ResultUpdate.prepare(Result.EMPTY, delta, Threshold.DEFAULT).result();

    assertThat(result.summary().pairs()).isGreaterThan(delta.blocks().size());
  }

  private static Member member(int number, int lacked, int own) {
    return new Member(
        new RecordRef(number % 2 == 0 ? "a" : "b", number, new UUID(0, number).toString(), ""),
        IntStream.range(0, lacked).toArray(),
        IntStream.range(0, own).mapToObj(it -> Integer.toString(number * own + it, 36)).toList());
  }
}
