package nearjoin.history;

import java.util.List;
import java.util.Optional;

/** What clerks and an operator do in a cluster whose offices lose records. Each call tries once. */
public interface LossService {
  /** It gives up the office's writes after {@code surviving}, up to {@code logged}. */
  record Loss(String office, int incarnation, long surviving, long logged) {}

  /** Saves a new record, and returns its sequence number. */
  long create(String office, String id) throws InterruptedException;

  /** Empty if the cluster knows of no loss there. */
  Optional<Loss> acceptLoss(String office, String reason) throws InterruptedException;

  /** Those that a complete run states. */
  List<Loss> lossesOf(long run) throws InterruptedException;

  void setWitnesses(int needed) throws InterruptedException;
}
