/** A published result, and every way to read it. */
package nearjoin.results.query;
