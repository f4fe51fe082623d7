/**
 * A result on disk: a {@link nearjoin.results.segment.Manifest} of immutable files.
 *
 * <p>A {@link nearjoin.results.segment.Segment} holds whole clusters, with their indexes. A cluster
 * that changes gets a {@link nearjoin.results.segment.Tombstones tombstone} there, and is written
 * anew into the night's segment. So no reading of a cluster needs a second segment, and a night
 * costs the clusters that it touches. While they are worked on, those are a {@link
 * nearjoin.results.segment.Graph} on the heap.
 */
package nearjoin.results.segment;
