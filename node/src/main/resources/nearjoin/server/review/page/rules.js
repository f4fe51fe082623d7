/** A run's rules: what each says, and how two records fare under each. */

import { div, el, span } from "./dom.js";
import { counted } from "./format.js";
import { linkTo, linkToClusters } from "./place.js";
import { session } from "./session.js";

/** @import { Comparison, Rule, Summary } from "./types.js" */

/** @param {string | undefined} rule */
export function ruleBadge(rule) {
  return rule ? span("badge rule", rule) : null;
}

/**
 * The least score that any pair of the run can have, in whole percent.
 *
 * @param {Summary} summary
 */
export function lowestPercent({ threshold, rules }) {
  const thresholds = rules?.map((rule) => rule.threshold ?? threshold) ?? [threshold];
  return Math.floor(Math.round(Math.min(...thresholds.map(Number)) * 10_000) / 100);
}

/**
 * One line for each rule, whose name leads to its clusters. Nothing in a run without rules.
 *
 * @param {Summary} summary
 */
export function ruleList(summary) {
  const lines = summary.rules?.map((rule) =>
    div(
      "",
      el("a", { href: linkToClusters({ rule: rule.name }) }, rule.name),
      ` ${counted(summary.pairs_by_rule?.[rule.name] ?? 0, "pair")} `,
      span("muted", `· ${describe(rule, summary)}`),
    ),
  );
  return lines ? div("card rules", ...lines) : null;
}

/**
 * @param {Rule} rule
 * @param {Summary} defaults
 */
function describe({ threshold, tokeniser, fields, roles, same = [], where, except }, defaults) {
  /** @type {(word: string, values?: Record<string, string[]>) => string[]} */
  const conditions = (word, values = {}) =>
    Object.entries(values).map(
      ([field, some]) =>
        `${word} ${field} is ${some.map((it) => (it === "*" ? "given" : it || "empty")).join(" or ")}`,
    );
  return [
    `from ${threshold ?? defaults.threshold}`,
    tokeniser ?? defaults.tokeniser,
    (roles ?? fields ?? defaults.fields).join(", ") || "all fields",
    ...same.map((names) => `same ${[names].flat().join("/")}`),
    ...conditions("where", where),
    ...conditions("except where", except),
  ].join(" · ");
}

/**
 * The two records under the rules that are not on show. Each name opens them under that rule,
 * except for a clerk, who has no Compare.
 *
 * @param {Comparison} comparison
 */
export function otherRules({ rule: shown, rules, sides: [one, other] }) {
  const records = {
    view: "compare",
    one_office: one.office,
    one_id: one.id,
    other_office: other.office,
    other_id: other.id,
  };
  const lines = rules
    .filter(({ rule }) => rule !== shown)
    .map(({ rule, why_not, jaccard }) =>
      div(
        "",
        "Under ",
        session.role === "clerk"
          ? rule
          : el("a", { href: linkTo({ ...records, under: rule }) }, rule),
        why_not ? `: no pair. ${why_not}` : `: a pair, at ${jaccard?.toFixed(4)}.`,
      ),
    );
  return lines.length > 0 && div("rules other-rules muted", ...lines);
}
