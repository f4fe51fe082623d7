/** Names the result on show. An interim one says what it lacks. */

import { div, el, fillIfChanged, notice, part, popup, span } from "./dom.js";
import { count, counted, time } from "./format.js";
import { latestRunLink } from "./result-link.js";
import { ruleList } from "./rules.js";

/** @import { Interim, Summary } from "./types.js" */

const NAMED = 8;

/** @param {Summary} summary */
export function banner(summary) {
  const { run, interim, base } = summary;
  const offices = Object.keys(summary.cutoff);
  return el(
    "section",
    { ariaLabel: "Run" },
    div(
      "card facts",
      fact("Run", interim ? `${run}, incomplete` : String(run)),
      fact("Cutoff", time(summary.requested_at)),
      !summary.rules && fact("Threshold", summary.threshold),
      fact("Offices", popup(count(offices.length), offices.join(", "))),
      !interim && fact("Records", count(summary.records)),
      fact(interim ? "Clusters so far" : "Clusters", count(summary.clusters)),
      fact(interim ? "Pairs so far" : "Pairs", count(summary.pairs)),
      !interim &&
        base !== undefined &&
        fact(
          `Since run ${base}`,
          `${count(summary.new_pairs)} new, ${count(summary.gone_pairs)} gone`,
        ),
    ),
    ruleList(summary),
  );
}

/**
 * What a result lacks, which must stay in view for as long as it is on show.
 *
 * @param {Pick<Summary, "interim" | "losses">} result
 */
export function showCaveats({ interim, losses = [] }) {
  const lost = losses.map(
    ({ office, accepted_at }) => `${office} (accepted on ${time(accepted_at)})`,
  );
  fillIfChanged(
    part("caveats"),
    interim && incomplete(interim),
    lost.length > 0 && notice("Offices that lost records: ", listing(lost, "office"), "."),
  );
}

/**
 * The first few items in a sentence, and the rest a click away.
 *
 * @param {string[]} items
 * @param {string} noun
 */
export function listing(items, noun) {
  const rest = items.slice(NAMED);
  return span(
    "",
    items.slice(0, NAMED).join(", "),
    rest.length > 0 && " and ",
    rest.length > 0 && popup(counted(rest.length, `other ${noun}`), rest.join(", ")),
  );
}

/** @param {Interim} interim */
function incomplete({ run, made_at, lacking_offices, lacking_cells, rules_afresh = [] }) {
  const changed = rules_afresh.map((rule) => (rule ? `rule ${rule}` : "the settings"));
  const cells = Object.entries(lacking_cells).map(([cell, owner]) => `${cell} (at ${owner})`);
  return el(
    "div",
    { className: "notice incomplete", role: "status" },
    el("strong", {}, "Incomplete. "),
    `This is the interim result of run ${run}, as of ${time(made_at)}. Its pairs are verified, but others are missing. `,
    latestRunLink(),
    lacking_offices.length > 0 &&
      div("", "Offices that it lacks: ", listing(lacking_offices, "office")),
    cells.length > 0 && div("", "Cells that it lacks: ", listing(cells, "cell")),
    changed.length > 0 &&
      div("", `Even their old pairs may be missing, after a change of: ${changed.join(", ")}`),
  );
}

/**
 * @param {string} label
 * @param {Node | string} value
 */
function fact(label, value) {
  return div("fact", span("label", label), value);
}
