package nearjoin.verdicts.carrying;

import java.util.List;
import java.util.Objects;
import java.util.Optional;
import nearjoin.records.roles.ColumnMap;
import nearjoin.records.roles.ColumnMaps;
import nearjoin.records.roles.ColumnRole;
import nearjoin.verdicts.model.Fact;
import nearjoin.verdicts.model.Reading;

/**
 * What each field's digest shows of a subject's tokens, once the judged text is gone.
 *
 * @param unchanged the readings under which the subject is known to have the judged tokens
 */
record FieldEvidence(Fact.ByField judged, Fact.ByField current, List<Reading> unchanged) {
  /** Empty if the digests cannot tell. */
  Optional<Boolean> sameTokensUnder(Reading now) {
    if (judged.reading().byRole() != null) {
      // These are digests of texts, and another text may give the same tokens.
      return textsVouchFor(now) ? Optional.of(true) : Optional.empty();
    } else if (now.byRole() != null) {
      // A role tells 12.10 from 12.1 and takes Street for St. A field's tokens do the opposite.
      return Optional.empty();
    } else if (!judged.agreesWith(current, now.settings()::readsField)) {
      return Optional.of(false);
    }
    return tokensVouchFor(now) ? Optional.of(true) : Optional.empty();
  }

  /** What each field's set of tokens hides must be shown by a reading whose digest is unchanged. */
  private boolean tokensVouchFor(Reading now) {
    Reading then = judged.reading();
    return then.tokenisesLike(now)
        && (!then.hidesWordsThatMustAgreeIn(now)
            || unchanged.stream().anyMatch(it -> Objects.equals(it.same(), now.same())));
  }

  /** Takes digests of texts. */
  boolean textsVouchFor(Reading now) {
    ColumnMaps maps = now.columns();
    if (maps == null) {
      return judged.agreesWith(current, now.settings()::readsField);
    }
    return maps.offices().stream()
        .allMatch(
            office ->
                now.roles()
                    .allMatch(
                        it -> hasItsText(it, maps.at(office)) || hasItsTokens(it, office, now)));
  }

  private boolean hasItsText(ColumnRole role, ColumnMap map) {
    return judged.agreesWith(current, field -> map.rolesOf(field).contains(role.whole()));
  }

  private boolean hasItsTokens(ColumnRole role, String office, Reading now) {
    Reading then = judged.reading();
    return unchanged.contains(then) && then.vouchesForRole(role, office, now);
  }
}
