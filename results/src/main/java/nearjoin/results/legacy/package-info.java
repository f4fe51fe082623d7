/** Readers of results in the form that earlier releases stored. */
package nearjoin.results.legacy;
