/**
 * Duplicate clusters as token sets, and ways to count and list their pairs without storing them.
 */
package nearjoin.results.blocks;
