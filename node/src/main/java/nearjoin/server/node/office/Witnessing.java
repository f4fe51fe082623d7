package nearjoin.server.node.office;

import nearjoin.cluster.log.Panel;
import nearjoin.cluster.log.Roster;
import nearjoin.cluster.log.WitnessChoice;

/** What an office's writes wait for under one roster. */
record Witnessing(Roster roster, Kind kind, Panel panel) {
  enum Kind {
    PANEL,
    /** Before cluster version 3, and at a node that has no other to turn to. */
    RUN_LOG,
    /** The setting is 0. The position is logged now and then. */
    NOTHING
  }

  static Witnessing of(String office, Roster roster) {
    Panel panel = WitnessChoice.of(roster).panelOf(office);
    Kind without = Integer.valueOf(0).equals(roster.witnesses()) ? Kind.NOTHING : Kind.RUN_LOG;
    return new Witnessing(roster, panel.needed() > 0 ? Kind.PANEL : without, panel);
  }
}
