package nearjoin.join.signatures.leader;

import static org.assertj.core.api.Assertions.assertThat;

import nearjoin.join.signatures.messages.Amendment;
import org.junit.jupiter.api.Test;

class AmendmentPagesTest {
  private final KeptValues log = new KeptValues();

  @Test
  void aPlanThatIsLearntAgainDoesNotInheritItsOldPages() throws InterruptedException {
    amend(1, 1, 12);
    amend(2, 13, 13);

    Amendments again = amend(1, 21, 28);

    assertThat(new Amendments(log, 1).orderAt(28).digest()).isEqualTo(again.orderAt(28).digest());
  }

  private Amendments amend(long plan, int firstRun, int lastRun) throws InterruptedException {
    Amendments amendments = new Amendments(log, plan);
    for (int run = firstRun; run <= lastRun; run++) {
      amendments.log(new Amendment(run, new int[] {run}));
    }
    return amendments;
  }
}
