/**
 * Finds a result's records by their words, at their own offices.
 *
 * <p>Only voters know which records matched, and only offices have their text. So at the first
 * search of a result, a voter sends each office a list of its matched versions, and the office
 * keeps a filter of each one's words in memory. It answers with places in that list, after it has
 * read each record that passes its filter. Nothing is written to a disk.
 */
package nearjoin.server.search;
