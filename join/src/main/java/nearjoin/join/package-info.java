/**
 * The join as the rest of the system knows it: a run's input, its outcome and the run log's help.
 */
package nearjoin.join;
