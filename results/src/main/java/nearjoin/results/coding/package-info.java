/**
 * Entropy codes for what a result is made of: versions, pairs, ids and block members. Findings, the
 * offices' answers to the leader and the voters' copies of a result all travel in them. Each model
 * serves both ends of a {@link nearjoin.common.codec.MixingCoder}, and learns as it goes, so none
 * assumes anything of the records. Nothing that is stored for good uses them.
 */
package nearjoin.results.coding;
