package nearjoin.records.store;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import nearjoin.common.disk.DiskErrors;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import org.jspecify.annotations.Nullable;

/**
 * Reads copies of one log side by side, and changes nothing. The log goes on for as long as any
 * copy has the next frame, so an empty copy, an old one, a torn one and a damaged one are all one
 * case.
 */
final class MirrorScan {
  private static final int READ_AHEAD_BYTES = 256 << 10;

  /** A frame of the log, and the copies that do not have it. */
  record Finding(long offset, Frame frame, List<Path> lacking) {}

  private final String office;
  private final List<FrameFile> copies = new ArrayList<>();
  private long offset;
  private int link;

  private MirrorScan(String office) {
    this.office = office;
  }

  static void walk(StoreFolders folders, List<Path> files, Consumer<Finding> visitor) {
    MirrorScan survey = new MirrorScan(folders.office());
    try {
      for (Path file : files) {
        survey.copies.add(new FrameFile(folders.disk(), file, READ_AHEAD_BYTES));
      }
      for (Finding found = survey.next(); found != null; found = survey.next()) {
        visitor.accept(found);
      }
    } finally {
      survey.copies.forEach(FrameFile::close);
    }
  }

  static NearjoinException diverged(String finding) {
    return new NearjoinException(
        ErrorCode.DAMAGED,
        "The copies of the records have diverged: "
            + finding
            + ". Nothing was changed. Move the wrong folder away, and it is rebuilt from the other."
            + " A backup takes the place of another history only with 'restore --replace'.");
  }

  private @Nullable Finding next() {
    Frame agreed = null;
    List<FrameFile> agreeing = new ArrayList<>();
    List<Path> lacking = new ArrayList<>();
    for (FrameFile copy : copies) {
      Frame frame = continuation(copy, offset, link);
      if (frame == null) {
        lacking.add(copy.path());
      } else if (agreed == null || Arrays.equals(agreed.bytes(), frame.bytes())) {
        agreeing.add(copy);
        agreed = frame;
      } else if (endsInTouches(copy)) {
        lacking.add(copy.path());
      } else if (agreeing.stream().allMatch(this::endsInTouches)) {
        agreeing.forEach(other -> lacking.add(other.path()));
        agreeing.clear();
        agreeing.add(copy);
        agreed = frame;
      } else {
        List<Path> files = copies.stream().map(FrameFile::path).toList();
        throw diverged(files + " hold different writes at byte " + offset);
      }
    }
    if (agreed == null) {
      return null;
    }
    Finding finding = new Finding(offset, agreed, lacking);
    offset += agreed.length();
    link = agreed.checksum();
    return finding;
  }

  /**
   * If so, the rest of it changes no record, and yields to a later backup that goes on otherwise.
   */
  private boolean endsInTouches(FrameFile copy) {
    long at = offset;
    Frame frame = continuation(copy, at, link);
    while (frame != null && frame.kind() == Frame.TOUCHES) {
      at += frame.length();
      frame = continuation(copy, at, frame.checksum());
    }
    return at == copy.path().toFile().length();
  }

  private @Nullable Frame continuation(FrameFile copy, long offset, int link) {
    try {
      Frame frame = copy.frameAt(offset, Long.MAX_VALUE);
      if (frame == null || frame.link() != link) {
        return null;
      }
      if (offset == 0) {
        LogHeader.check(frame, office, copy.path());
      }
      return frame;
    } catch (IOException e) {
      throw DiskErrors.cannotRead(copy.path(), e);
    }
  }
}
