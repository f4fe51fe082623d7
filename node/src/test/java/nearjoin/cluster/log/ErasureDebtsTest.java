package nearjoin.cluster.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import nearjoin.cluster.log.ErasureDebts.Debt;
import org.junit.jupiter.api.Test;

class ErasureDebtsTest {
  private static final long ROUND = 7;

  private final ErasureDebts debts = new ErasureDebts();

  @Test
  void anAnswerFromBeforeARetirementDoesNotSettleWhatAHubTookOver() {
    debts.add(owedBy("x", "y"), hubs("x", "y"));
    debts.release("x", List.of("x", "y"));

    debts.settle(new Entry.SettleErasures(Set.of(ROUND), Set.of("y"), Set.of("y")));

    assertThat(debts.all().getFirst().signatures()).containsExactly("y");
  }

  @Test
  void theDebtOfAHubThatWasRetiredDuringTheErasurePassesToTheOthers() {
    debts.add(owedBy("x"), hubs("y", "z"));

    assertThat(debts.all().getFirst().signatures()).containsExactly("y", "z");
    assertThat(debts.all().getFirst().files()).isEmpty();
  }

  private static Debt owedBy(String... members) {
    return new Debt(ROUND, "a", "key", 0, Set.of(members), Set.of(members));
  }

  private static Roster hubs(String... names) {
    return Roster.founding(
        Stream.of(names)
            .map(it -> new Member(it, it + ":1", "http://" + it + ":2", false, true, true, null))
            .toList());
  }
}
