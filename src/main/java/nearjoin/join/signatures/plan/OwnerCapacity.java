package nearjoin.join.signatures.plan;

/** The link and the machine of an office that could own a cell. */
public record OwnerCapacity(
    String office, long linkBitsPerSecond, int cores, long memoryBytes, long diskBytes) {}
