package nearjoin.history;

import java.util.List;

/** The nodes' disks, for an admin who follows docs/erasure.md. */
public interface Disks {
  Disks OUT_OF_REACH =
      new Disks() {
        @Override
        public void deleteWhatItNames(String reason) {}

        @Override
        public List<String> filesWith(String word) {
          return List.of();
        }
      };

  /** Deletes the folders that a line of a receipt asks to have deleted, if any. */
  void deleteWhatItNames(String reason);

  /** Of the files that a complete erasure must have cleared. */
  List<String> filesWith(String word);
}
