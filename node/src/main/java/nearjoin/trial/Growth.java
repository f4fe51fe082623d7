package nearjoin.trial;

import java.util.Collection;

/**
 * How the planned registry differs from the loaded one, if the loaded offices are like the rest.
 *
 * @param records the factor by which the records grow
 * @param strangers the factor by which the records outside a record's own office grow
 */
record Growth(double records, double strangers) {
  static final Growth NONE = new Growth(1, 1);

  /** Takes the planned offices to be equal in size. */
  static Growth of(Collection<Long> coveredByOffice, Size loaded, Size planned) {
    double records = (double) planned.records() / (double) loaded.records();
    double covered = coveredByOffice.stream().mapToLong(Long::longValue).sum();
    double elsewhere =
        1 - coveredByOffice.stream().mapToDouble(it -> Math.pow(it / covered, 2)).sum();
    // With all in one office, no partner was seen that could be multiplied.
    double strangers = elsewhere > 0 ? records * (1 - 1.0 / planned.offices()) / elsewhere : 1;
    return new Growth(records, Math.max(1, strangers));
  }
}
