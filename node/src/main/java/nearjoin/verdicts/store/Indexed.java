package nearjoin.verdicts.store;

/** An index of verdicts, with a reader that sees exactly the events that went into it. */
public record Indexed<T>(VerdictReader reader, T index) {}
