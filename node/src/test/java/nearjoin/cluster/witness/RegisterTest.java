package nearjoin.cluster.witness;

import static nearjoin.common.disk.Failures.assertFails;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Random;
import nearjoin.common.codec.Fuzz;
import nearjoin.common.disk.Disk;
import nearjoin.common.disk.FaultyDisk;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.common.identity.ClusterId;
import nearjoin.common.identity.Stamp;
import nearjoin.records.store.BranchPosition;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RegisterTest {
  private static final Stamp STAMP = new Stamp(new ClusterId(1), "witness");

  @TempDir Path folder;

  @Test
  void aConfirmedPositionOutlastsAPowerCutAtAnyStep() throws Exception {
    for (int seed = 0; seed < 100; seed++) {
      Random random = new Random(seed);
      Path file = folder.resolve("register-" + seed);
      Map<String, Long> confirmed = new HashMap<>();
      FaultyDisk disk = new FaultyDisk(seed);
      long sequence = 0;
      for (int life = 0; life < 3; life++, disk = disk.restarted()) {
        try (Register register = open(disk, file)) {
          confirmed.forEach(
              (office, least) ->
                  assertThat(register.positionsOf(office).getFirst().sequence())
                      .isGreaterThanOrEqualTo(least));
          disk.crashAfter(1 + random.nextInt(20));
          while (true) {
            String office = "office-" + random.nextInt(3);
            advance(register, office, at(++sequence));
            confirmed.put(office, sequence);
          }
        } catch (NearjoinException e) {
          assertThat(disk.hasCrashed()).isTrue();
        }
      }
    }
  }

  @Test
  void touchesOutlastARestart() throws Exception {
    Path file = folder.resolve("register");
    Map<String, BranchPosition> held =
        Map.of("north", at(1).withTouches(3), "south", at(2), "east", at(3).withTouches(200));
    for (String office : held.keySet()) {
      try (Register register = open(Disk.REAL, file)) {
        advance(register, office, at(1));
        advance(register, office, held.get(office));
      }
    }
    try (Register register = open(Disk.REAL, file)) {
      held.forEach((office, it) -> assertThat(register.positionsOf(office)).containsExactly(it));
    }
  }

  @Test
  void aFullDiskConfirmsNothingAndLosesNothing() throws Exception {
    FaultyDisk disk = new FaultyDisk(1);
    Path file = folder.resolve("register");
    try (Register register = open(disk, file)) {
      advance(register, "north", at(1));
      disk.limitRoom(folder, 0);
      assertFails(ErrorCode.DISK_FAILED, "register", () -> advance(register, "south", at(2)));
      disk.heal();
      advance(register, "east", at(3));
    }
    try (Register register = open(Disk.REAL, file)) {
      assertThat(register.positionsOf("north")).containsExactly(at(1));
      assertThat(register.positionsOf("east")).containsExactly(at(3));
    }
  }

  @Test
  void aRepeatedOrLateReportChangesNothing() throws Exception {
    try (Register register = open(Disk.REAL, folder.resolve("register"))) {
      int first = tagOf(register, "north");
      assertThat(register.advance("north", first, at(1))).isEmpty();
      advance(register, "north", at(2));

      assertThat(register.advance("north", first, at(1))).isPresent();
      assertThat(register.positionsOf("north")).containsExactly(at(2));
    }
  }

  @Test
  void whatItLearnsReplacesNothingUntilTheOfficeHasSeenIt() throws Exception {
    try (Register register = open(Disk.REAL, folder.resolve("register"))) {
      advance(register, "north", at(5));
      int before = tagOf(register, "north");
      register.learn("north", List.of(at(3), at(9)));

      assertThat(register.advance("north", before, at(10))).isPresent();
      assertThat(register.positionsOf("north")).containsExactly(at(9), at(5), at(3));
      advance(register, "north", at(10));
      assertThat(register.positionsOf("north")).containsExactly(at(10));
    }
  }

  @Test
  void eachOfficeIsToldThatAFellowHasCaughtUp() throws Exception {
    try (Register register = open(Disk.REAL, folder.resolve("register"))) {
      int before = tagOf(register, "north");
      var _ = register.forFellow();

      assertThat(register.advance("north", before, at(1))).isPresent();
    }
  }

  @Test
  void aDamagedOrForeignFileGivesNoFalsePosition() throws Exception {
    Path file = folder.resolve("register");
    try (Register register = open(Disk.REAL, file)) {
      advance(register, "north", at(1));
      advance(register, "north", at(2));
    }
    byte[] whole = Files.readAllBytes(file);
    assertThat(new RegisterFile(Disk.REAL, file, new Stamp(new ClusterId(2), "witness")).read())
        .isEmpty();
    for (int bit = 0; bit < whole.length * Byte.SIZE; bit += 3) {
      byte[] damaged = whole.clone();
      damaged[bit / Byte.SIZE] ^= (byte) (1 << (bit % Byte.SIZE));
      Files.write(file, damaged);
      assertThat(new RegisterFile(Disk.REAL, file, STAMP).read())
          .isIn(Map.of(), Map.of("north", List.of(at(1))));
    }
  }

  @Test
  void aMangledMessageIsReadOrRefused() {
    WitnessReport report = new WitnessReport(at(50_000), -3, 7);
    assertThat(WitnessReport.decode(report.encode())).isEqualTo(report);
    Fuzz.DEFAULT.check(report.encode(), WitnessReport::decode);
    for (WitnessReceipt receipt :
        List.of(
            new WitnessReceipt.Held(OptionalInt.empty()),
            new WitnessReceipt.Held(OptionalInt.of(-5)),
            new WitnessReceipt.HoldsOthers(-9, List.of(at(1), at(2)), null),
            new WitnessReceipt.HoldsOthers(-9, List.of(at(1)), -7L),
            new WitnessReceipt.RosterIsOld())) {
      assertThat(WitnessReceipt.decode(receipt.encode())).isEqualTo(receipt);
      Fuzz.DEFAULT.check(receipt.encode(), WitnessReceipt::decode);
    }
  }

  private static Register open(Disk disk, Path file) {
    return new Register(new RegisterFile(disk, file, STAMP));
  }

  private static void advance(Register register, String office, BranchPosition position)
      throws InterruptedException {
    assertThat(register.advance(office, tagOf(register, office), position)).isEmpty();
  }

  /** As an office learns it: from a refusal. */
  private static int tagOf(Register register, String office) throws InterruptedException {
    Optional<WitnessReceipt> refusal = register.advance(office, 0, at(0));
    WitnessReceipt.HoldsOthers held = (WitnessReceipt.HoldsOthers) refusal.orElseThrow();
    return WitnessReport.tag(held.epoch(), held.positions());
  }

  private static BranchPosition at(long sequence) {
    return BranchPosition.of(0, sequence, -sequence, 77);
  }
}
