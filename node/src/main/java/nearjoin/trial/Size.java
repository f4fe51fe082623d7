package nearjoin.trial;

/** How large a registry is, or will be. */
public record Size(long records, int offices) {}
