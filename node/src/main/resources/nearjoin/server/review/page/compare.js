/** Any two records: their score, and why they are no pair. */

import { comparison } from "./comparison.js";
import { div, el, menu, submitting } from "./dom.js";
import { untilAnErasure } from "./erasures.js";
import { linkTo, place, source, visit } from "./place.js";

/** @import { Summary } from "./types.js" */

/** @param {Summary} summary */
export function compareView({ cutoff }) {
  const at = place();
  const offices = [["", "Choose…"], ...Object.keys(cutoff).map((name) => [name, name])];
  const sides = ["one", "other"].map((side) => ({
    office: Object.assign(
      menu(`${side}-office`, offices, at[`${side}_office`], () => {}),
      { required: true },
    ),
    id: el("input", {
      id: `${side}-id`,
      type: "search",
      defaultValue: at[`${side}_id`] ?? "",
      required: true,
      autocomplete: "off",
    }),
  }));
  const [one, other] = sides;
  const onsubmit = submitting(() => {
    visit(
      linkTo({
        one_office: one.office.value,
        one_id: one.id.value,
        other_office: other.office.value,
        other_id: other.id.value,
        under: undefined,
      }),
    );
  });
  const pair = {
    office_a: at.one_office,
    id_a: at.one_id,
    office_b: at.other_office,
    id_b: at.other_id,
    rule: at.under,
  };
  return div(
    "",
    el(
      "form",
      { className: "filters", onsubmit },
      ...sides.flatMap(({ office, id }) => [
        el("label", {}, "Office", office),
        el("label", {}, "Id", id),
      ]),
      el("button", { id: "compare", className: "primary" }, "Compare"),
    ),
    at.one_id &&
      untilAnErasure("card comparison", () => comparison({ ...source(), ...pair }, () => {}, true)),
  );
}
