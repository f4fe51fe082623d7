/** The controls above the list of clusters. */

import { el } from "./dom.js";
import { score } from "./format.js";
import { NO_RECORD, linkTo, place } from "./place.js";

/** @import { Query, Summary } from "./types.js" */

const SCORE_STEPS = [50, 60, 70, 80, 85, 90, 95, 100];

/** @param {Summary} summary */
export function filterBar(summary) {
  const find = el("input", {
    id: "find",
    type: "search",
    value: place().find ?? "",
    placeholder: "Exact id",
  });
  /** @param {SubmitEvent} event */
  const onsubmit = (event) => {
    event.preventDefault();
    startOver({ find: find.value });
  };
  /** @param {string[]} names */
  const asChoices = (names) => names.filter(Boolean).map((name) => [name, name]);
  const scores = SCORE_STEPS.filter((percent) => percent / 100 > Number(summary.threshold)).map(
    (percent) => [String(percent), percent === 100 ? "Identical" : `${score(percent)} or more`],
  );
  return el(
    "form",
    { className: "filters", onsubmit },
    choice("Show", "show", "All clusters", [
      ["new", "New or changed"],
      ["unreviewed", "Without a verdict"],
    ]),
    choice("Office", "office", "Any office", asChoices(Object.keys(summary.cutoff))),
    choice("Record kind", "kind", "Any kind", asChoices(summary.kinds)),
    choice("Best score", "min_percent", "Any score", scores),
    el("label", { className: "find" }, "Look up a record", find),
    el("button", {}, "Find"),
  );
}

/**
 * @param {string} label
 * @param {string} parameter
 * @param {string} unfiltered the text of the choice that takes everything
 * @param {string[][]} choices each a value and its text
 */
function choice(label, parameter, unfiltered, choices) {
  const options = [["", unfiltered], ...choices].map(([value, text]) =>
    el("option", { value }, text),
  );
  const select = el("select", { id: parameter }, ...options);
  select.value = place()[parameter] ?? "";
  select.onchange = () => startOver({ find: undefined, [parameter]: select.value });
  return el("label", {}, label, select);
}

/** @param {Query} changes */
function startOver(changes) {
  location.hash = linkTo({ ...NO_RECORD, cluster: undefined, from: undefined, ...changes });
}
