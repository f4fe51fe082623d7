/**
 * Judges a cluster by what its clients sent and got back, and by nothing else. {@link
 * nearjoin.history.Clients} act on a {@link nearjoin.history.Service} and fill a {@link
 * nearjoin.history.History}; the {@link nearjoin.history.Checker} holds it against the promises.
 *
 * <p>No tokeniser, filter or checksum of the product takes part in a verdict: records are made from
 * known token sets, and the right pairs come from comparing every two of them.
 *
 * <p>The checker lets a verdict be pending on the very records that were judged only where a note
 * from a rule's other name may be newer. Once the faults end, nothing may stay pending in the
 * latest run.
 */
package nearjoin.history;
