package nearjoin.records.rows;

import nearjoin.records.tokens.ValidRecord;

/** Takes one office's changes, in the order in which they apply. */
public interface ChangeSink {
  void put(ValidRecord record) throws InterruptedException;

  void delete(String id) throws InterruptedException;
}
