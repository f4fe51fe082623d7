/** Times a cell's slices alone, on real hubs, with generated signatures in place of offices. */
package nearjoin.lab.hubs;
