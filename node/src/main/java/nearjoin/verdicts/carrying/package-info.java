/** The leader's work of finding out, from the offices, whether a verdict holds in another run. */
package nearjoin.verdicts.carrying;
