package nearjoin.faults;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import nearjoin.cluster.erasure.TextSearch;
import nearjoin.history.Disks;
import nearjoin.history.History;

/** Searches all but what docs/erasure.md says may stay. */
public record NodeDisks(Cluster cluster, Predicate<String> wasGivenOldFiles, History history)
    implements Disks {
  private static final Pattern TO_DELETE = Pattern.compile("Delete (.*)\\.$");

  @Override
  public void deleteWhatItNames(String reason) {
    deleteFoldersIn(reason);
  }

  static void deleteFoldersIn(String reason) {
    Matcher folders = TO_DELETE.matcher(reason);
    if (folders.find()) {
      List.of(folders.group(1).split(" and ", -1)).forEach(it -> Folders.wipe(Path.of(it)));
    }
  }

  @Override
  public List<String> filesWith(String word) {
    List<String> files = new ArrayList<>();
    List<String> hubs = cluster.offices().stream().filter(cluster::isHub).toList();
    for (String office : Stream.concat(history.members().stream(), hubs.stream()).toList()) {
      if (!wasGivenOldFiles.test(office)) {
        search(word, cluster.mirrorFolder(office))
            .forEach(it -> files.add(office + "'s mirror/" + it));
        search(word, cluster.dataFolder(office)).forEach(it -> files.add(office + "'s " + it));
      }
    }
    return files;
  }

  private static List<String> search(String word, Path folder) {
    try {
      return TextSearch.filesWith(word, folder);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
