/**
 * An office's side of the filters. It keeps a {@link nearjoin.join.postings.office.PrefixIndex} of
 * its own records, answers each shard's owner from it ({@link
 * nearjoin.join.postings.office.ShardSession}), and checks its postings against guests from other
 * offices ({@link nearjoin.join.postings.office.LocalProbe}).
 *
 * <p>On disk the index is a {@link nearjoin.join.postings.office.StoredIndex} of one or two {@link
 * nearjoin.join.postings.office.IndexSegment}s, so that a night writes little more than what is
 * new. A layer holds each record's {@link nearjoin.join.postings.office.Profiles profile}, and
 * sorted postings that point into those. Dead versions stay until a {@link
 * nearjoin.join.postings.office.IndexCompaction} drops them.
 */
package nearjoin.join.postings.office;
