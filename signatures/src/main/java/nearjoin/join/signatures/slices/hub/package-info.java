/** A hub's side of a sliced cell: it stores, joins and copies segments as the head tells it. */
package nearjoin.join.signatures.slices.hub;
