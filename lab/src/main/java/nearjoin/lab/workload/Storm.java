package nearjoin.lab.workload;

/**
 * Two huge clusters: exact copies of one deed, and drifting copies of another. Members are evenly
 * spaced among the records of all offices, and later days add more at the same rate.
 */
final class Storm {
  private static final int BRANCHES = 8;
  private static final int TWIGS = 256;

  private final WorkloadSpec spec;
  private final History history;
  private final Draft exact;
  private final Draft drifting;

  Storm(WorkloadSpec spec, History history, Originals originals) {
    this.spec = spec;
    this.history = history;
    Dice dice = Dice.of(spec.seed(), "storm", 0, 0);
    exact = originals.deed(history.drawOffice(0, dice), 9_999_998, dice);
    drifting = originals.deed(history.drawOffice(0, dice), 9_999_999, dice);
  }

  boolean includes(int office, int index) {
    return spec.stormSize() > 0 && membersBefore(office, index + 1) > membersBefore(office, index);
  }

  Draft member(int office, int index) {
    return membersBefore(office, index) % 2 == 0 ? new Draft(exact) : drifted(office, index);
  }

  /** A copy of a copy of a copy: it shares some slips with its relatives, and has its own. */
  private Draft drifted(int office, int index) {
    Dice own = Dice.of(spec.seed(), "drift", office, index);
    int twig = own.below(TWIGS);
    Dice branchDice = Dice.of(spec.seed(), "branch", twig % BRANCHES, 0);
    Dice twigDice = Dice.of(spec.seed(), "twig", twig, 0);
    Draft grandparent = Slips.several(drifting, branchDice.between(0, 1), branchDice);
    Draft parent = Slips.several(grandparent, twigDice.between(0, 2), twigDice);
    return Slips.several(parent, own.between(1, 4), own);
  }

  private long membersBefore(int office, int index) {
    return (history.addedBefore(office, 0) + index) * 2 * spec.stormSize() / spec.records();
  }
}
