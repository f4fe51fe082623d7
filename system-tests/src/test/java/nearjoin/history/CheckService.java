package nearjoin.history;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** Checks of unsaved records, as a client sees them. */
public interface CheckService {
  /**
   * One record's answer.
   *
   * @param cutoffs of the run, if it was still open and a voter could tell them
   * @param behind the cutoffs that it names in place of those
   * @param compared whether it says that a rule compared the record
   * @param cut whether it says that it is cut
   * @param missing each a rule and an office. The office is empty for a cell, or for all
   */
  record Answer(
      long run,
      Optional<Map<String, Long>> cutoffs,
      Map<String, Long> behind,
      List<Partner> partners,
      boolean compared,
      boolean cut,
      Set<List<String>> missing) {}

  record Partner(String rule, String office, String id, int overlap, int union) {}

  Answer check(String office, Edit unsaved) throws InterruptedException;
}
