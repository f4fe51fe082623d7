/** Readers of verdicts and notes in the forms that earlier releases stored. */
package nearjoin.verdicts.legacy;
