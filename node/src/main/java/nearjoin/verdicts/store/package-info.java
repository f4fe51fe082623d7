/** A voter's files of verdicts, and the indexes by which it lists and counts them. */
package nearjoin.verdicts.store;
