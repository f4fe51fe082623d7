/**
 * What offices, owners and the leader say to each other during a join, and the one shape of all its
 * work: {@link nearjoin.join.postings.messages.RetryingOfficeClient} asks every office and waits
 * for every answer.
 *
 * <p>A posting is named by its <em>rank</em>: its place among the office's postings of one shard,
 * sorted by key and then by age. The census gives the owner exact counts, so both ends know every
 * rank and no record id is sent until a posting has survived all filters.
 */
package nearjoin.join.postings.messages;
