package nearjoin.audit;

/** Two records, and the sizes of the intersection and union of their token sets. */
public record AuditedPair(
    String office, String id, String otherOffice, String otherId, int overlap, int union) {
  @Override
  public String toString() {
    return "%s %s and %s %s, sharing %d of %d tokens"
        .formatted(office, id, otherOffice, otherId, overlap, union);
  }
}
