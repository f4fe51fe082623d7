package nearjoin.cluster.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RosterHistoryTest {
  private static final String ASKER = "office-0";

  private final RosterHistory history = new RosterHistory();
  private final Roster first =
      Roster.founding(IntStream.range(0, 300).mapToObj(it -> member(it, 1)).toList())
          .at(Release.THIRD_VERSION);

  @Test
  void aDeltaTurnsEachRememberedRosterIntoTheLatest() {
    Random random = new Random(1);
    List<Roster> rosters = new ArrayList<>(List.of(first));
    history.see(first);
    for (int step = 0; step < 200; step++) {
      Roster last = rosters.getLast();
      int other = 1 + random.nextInt(400);
      Roster now =
          switch (random.nextInt(4)) {
            case 0 -> last.without("office-" + other);
            case 1 -> last.revoking("f" + other % 5);
            case 2 -> last.suspending(Set.of("office-" + other));
            default -> last.with(member(other, step));
          };
      rosters.add(now);
      Roster known = rosters.get(Math.max(0, rosters.size() - 1 - random.nextInt(30)));
      byte[] sent =
          ControlCodec.encode(
              history.since(RosterHistory.digestToAskBy(known), ASKER, now).orElseThrow());

      assertThat(ControlCodec.decode(sent, RosterDelta.class).appliedTo(known)).contains(now);
      assertThat(sent.length).isLessThan(ControlCodec.encode(now).length / 3);
      assertThat(history.recent(ASKER, now).orElseThrow().appliedTo(known)).contains(now);
    }
  }

  @Test
  void anotherRosterUnderTheSameVersionTakesNoDelta() {
    history.see(first);
    history.see(first.with(member(1, 2)));
    Roster lost = first.with(member(2, 2));
    Roster now = first.with(member(1, 2)).with(member(3, 2));

    assertThat(history.since(RosterHistory.digestToAskBy(lost), ASKER, now)).isEmpty();
    assertThat(history.recent(ASKER, now).orElseThrow().appliedTo(lost)).isEmpty();
  }

  @Test
  void anOutsiderIsSentNoDelta() {
    history.see(first);

    assertThat(history.since(RosterHistory.digestToAskBy(first), ASKER, first.without(ASKER)))
        .isEmpty();
  }

  private static Member member(int number, int port) {
    return new Member(
        "office-" + number, "host" + number + ":" + port, "http://host:1", false, true);
  }
}
