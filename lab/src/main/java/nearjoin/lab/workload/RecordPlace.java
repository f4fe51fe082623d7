package nearjoin.lab.workload;

/** A generated record, by its office's number and its index there. */
public record RecordPlace(int office, int index) {}
