package nearjoin.join.postings;

/** The work that the leader hands to owners. */
enum TaskKind {
  COUNT,
  SHARD,
  JUDGE
}
