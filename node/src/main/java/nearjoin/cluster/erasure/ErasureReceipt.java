package nearjoin.cluster.erasure;

import java.util.List;
import java.util.SortedMap;

/**
 * What one try at an erasure did.
 *
 * @param complete whether no node's disk holds the record's text
 * @param versions how many the office's store held
 * @param rewrittenRuns the kept runs whose results had the record
 * @param failedRuns those that were unfinished
 * @param notesErased on how many pairs and clusters
 * @param notReached by node, why it may still hold the text
 */
public record ErasureReceipt(
    String office,
    String id,
    boolean complete,
    long versions,
    List<Long> rewrittenRuns,
    List<Long> failedRuns,
    int notesErased,
    SortedMap<String, String> notReached) {}
