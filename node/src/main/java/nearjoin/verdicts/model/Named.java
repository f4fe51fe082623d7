package nearjoin.verdicts.model;

import java.util.List;

/** The records of a pair or cluster, by their offices and ids alone. */
public interface Named {
  /** The first records, which ascend by office. */
  List<Subject.Name> firstNames();

  List<Subject.Name> names();

  int size();

  /** See {@link Subject.Key#records}. */
  long records();
}
