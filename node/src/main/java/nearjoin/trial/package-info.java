/**
 * Says what a run under other settings or rules would find and cost, and publishes nothing.
 *
 * <p>For each rule, a voter learns a plan as a leader would, and draws some covered records evenly:
 * the <em>probes</em>. Every office compares all its records with them by the audit's plain scan,
 * which gives each probe's true number of partners. For some probes it also counts the signatures
 * that the join could not tell from theirs, and it codes some of its own signatures to see their
 * size. {@link nearjoin.trial.Tally} scales such counts up, and {@link nearjoin.trial.ByteForecast}
 * prices them.
 */
package nearjoin.trial;
