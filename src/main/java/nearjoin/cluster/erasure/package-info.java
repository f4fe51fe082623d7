/** Takes one record's text off every node's disk. A voter drives it, and the run log orders it. */
package nearjoin.cluster.erasure;
