/**
 * What both protocols use: names of versions, the scan that tokenises an office's records, power
 * sums, and the questions that turn a version into what a result stores.
 */
package nearjoin.join.shared;
