/** Turns a base result and a delta into the next result, with the same outcome on every voter. */
package nearjoin.results.update;
