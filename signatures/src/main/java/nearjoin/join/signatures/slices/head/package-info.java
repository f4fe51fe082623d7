/**
 * The head's side of a sliced cell, behind {@link nearjoin.join.signatures.slices.head.Slices}.
 *
 * <p>The {@code Catalog}, in the manifest, says which segments there are. Where they lie is not
 * stored: {@code HubPool} asks the hubs in every run. {@code SegmentPlacer} sends new batches to
 * hubs. A {@code Wave} has them joined by a {@code JoinPlan}, and counts what has met. Between
 * runs, {@code Upkeep} keeps two copies of each segment, evenly spread, and {@code Merges} keeps
 * them few.
 */
package nearjoin.join.signatures.slices.head;
