/** The controls above the list of clusters. */

import { div, el, menu, submitting } from "./dom.js";
import { score } from "./format.js";
import { forgetSearch } from "./look-up.js";
import { START_OVER, filters, linkTo, place, source, visit } from "./place.js";
import { lowestPercent } from "./rules.js";
import { session } from "./session.js";

/** @import { Me, Query, Summary } from "./types.js" */

/** @type {Record<string, string>} */
const VERDICT_FILTERS = {
  none: "without a verdict",
  pairs: "verdicts only on pairs",
  pending: "verdict not known yet",
  conflict: "verdicts in conflict",
};

const SIZES = [
  ["", "Any size"],
  ["-2", "Two records"],
  ["3-10", "3 to 10"],
  ["11-", "More than 10"],
];

/**
 * @param {Summary} summary
 * @param {Me} me
 */
export function filterBar(summary, me) {
  const { find, min_size = "", max_size = "" } = place();
  const id = el("input", {
    id: "find",
    type: "search",
    defaultValue: find ?? "",
    autocomplete: "off",
    placeholder: "Name, number or id",
  });
  /** @param {string[]} names */
  const named = (names) => names.filter(Boolean).map((name) => [name, name]);
  const lowest = lowestPercent(summary);
  const scores = Array.from({ length: 100 - lowest }, (_, at) => lowest + at + 1).map((percent) => [
    String(percent),
    score(percent),
  ]);
  const size = menu(
    "size",
    SIZES,
    min_size || max_size ? `${min_size}-${max_size}` : "",
    (range) => {
      const [least, most] = range.split("-");
      startOver({ min_size: least, max_size: most });
    },
  );
  const onsubmit = submitting(() => {
    forgetSearch();
    visit(linkTo({ ...START_OVER, find: id.value }));
  });
  return el(
    "form",
    { className: "filters", onsubmit },
    summary.rules &&
      choice("Rule", "rule", "Any rule", named(summary.rules.map(({ name }) => name))),
    choice("Show", "show", "All clusters", [["new", "New or changed"]]),
    choice("Verdict", "verdict", "Any or none", [
      ["none", "Without a verdict"],
      ["pairs", "Only on its pairs"],
      ["pending", "Not known yet"],
      ["conflict", "In conflict"],
      ["duplicate", "Duplicate"],
      ["distinct", "Distinct"],
      ["unsure", "Unsure"],
    ]),
    choice(
      "Assigned to",
      "assignee",
      "Anyone",
      named([...new Set([me.name, ...summary.auditors])]),
    ),
    choice("Office", "office", "Any office", named(Object.keys(summary.cutoff))),
    choice("Record kind", "kind", "Any kind", named(summary.kinds)),
    el("label", {}, "Size", size),
    div(
      "range",
      choice("Score from", "min_percent", "Any", scores),
      choice("to under", "below_percent", "Any", scores),
    ),
    div("find", el("label", {}, "Look up a record", id), el("button", {}, "Find")),
  );
}

/** The choices of findings. An interim result has only confirmed ones. */
export function findingStates() {
  const states = [
    ["", "To correct"],
    ["reopened", "Back with the auditors"],
    ["fixed", "Fixed"],
    ["unpaired", "No longer paired"],
    ["pending", "Not known yet"],
  ];
  return source().interim ? states.slice(0, 1) : states;
}

/** The filter of clusters may name an office whose findings are not this user's to see. */
export function findingsOffice() {
  const { office } = place();
  return session.offices.length > 0 ? session.offices.find((it) => it === office) : office;
}

/** The filters in force, in words. Empty if there are none. */
export function describeFilters() {
  const it = filters();
  return [
    it.rule && `rule ${it.rule}`,
    it.show === "new" && "new or changed",
    it.show === "unreviewed" && VERDICT_FILTERS.none,
    it.verdict && (VERDICT_FILTERS[it.verdict] ?? it.verdict),
    it.assignee && `assigned to ${it.assignee}`,
    it.office,
    it.kind,
    it.min_size && `${it.min_size} records or more`,
    it.max_size && `${it.max_size} records at most`,
    it.min_percent && `from ${score(Number(it.min_percent))}`,
    it.below_percent && `under ${score(Number(it.below_percent))}`,
  ]
    .filter(Boolean)
    .join(" · ");
}

/**
 * @param {string} label
 * @param {string} parameter
 * @param {string} unfiltered the text of the choice that takes everything
 * @param {string[][]} choices each a value and its text
 */
function choice(label, parameter, unfiltered, choices) {
  const onChange = (/** @type {string} */ value) => startOver({ [parameter]: value });
  return el(
    "label",
    {},
    label,
    menu(parameter, [["", unfiltered], ...choices], place()[parameter], onChange),
  );
}

/** @param {Query} changes */
function startOver(changes) {
  location.hash = linkTo({ ...START_OVER, ...changes });
}
