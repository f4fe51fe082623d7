/** What a run found, how far the review has come, and what the nights cost. */

import { get } from "./api.js";
import { chart, total } from "./bars.js";
import { div, el, eventually, fill, span } from "./dom.js";
import { bytes, count, score, share, time } from "./format.js";
import { linkToClusters, source } from "./place.js";
import { lowestPercent } from "./rules.js";
import { session } from "./session.js";

/** @import { Query, Run, Summary } from "./types.js" */
/** @import { Bar } from "./bars.js" */

const MOST_SCORE_BARS = 11;
const OFFICES_WITHOUT_SEARCH = 14;
const NIGHTS = 14;
const BUDGET = 0.1;

/** @param {Summary} summary */
export function chartsView(summary) {
  const pairs = Object.entries(summary.pairs_by_office).map(([office, value]) => ({
    office,
    values: [value],
  }));
  const scope =
    session.offices.length > 0 ? "; all offices’ pairs, of which a bar opens only yours" : "";
  return div(
    "charts",
    div("card", ...chart("Pairs by score", `Jaccard similarity${scope}`, byScore(summary))),
    div("card", byOffice("Pairs by office", `a pair counts for both${scope}`, pairs)),
    !summary.interim && eventually("card", progressByOffice()),
    eventually("card", lastNights(summary.kept_runs)),
    !summary.interim && div("card", ...byPhase(summary)),
  );
}

/**
 * @param {string} label
 * @param {Query} filter
 */
function clustersLink(label, filter) {
  return el("a", { href: linkToClusters(filter) }, label);
}

/** @param {Summary} summary */
function byScore(summary) {
  const least = lowestPercent(summary);
  const step = Math.max(1, Math.ceil((100 - least) / (MOST_SCORE_BARS - 1)));
  /** @type {(label: string, from: number, to?: number) => Bar} */
  const bar = (label, from, to) => {
    const value = Object.entries(summary.pairs_by_percent)
      .filter(([percent]) => Number(percent) >= from && Number(percent) < (to ?? Infinity))
      .reduce((sum, [, pairs]) => sum + pairs, 0);
    return {
      label: clustersLink(label, { min_percent: from, below_percent: to }),
      values: [value],
      text: count(value),
    };
  };
  const bars = [];
  for (let from = least; from < 100; from += step) {
    const to = Math.min(100, from + step);
    bars.push(bar(`${score(from)} to under ${score(to)}`, from, to));
  }
  return [...bars, bar("Identical", 100)];
}

/**
 * The largest first. A long list can be searched.
 *
 * @param {string} title
 * @param {Node | string} caption
 * @param {{office: string, values: number[]}[]} figures
 */
function byOffice(title, caption, figures) {
  const box = div("");
  const search = el("input", {
    type: "search",
    placeholder: "Find an office",
    ariaLabel: "Find an office",
  });
  const draw = () => {
    const bars = figures
      .filter(({ office }) => office.toLowerCase().includes(search.value.trim().toLowerCase()))
      .map(({ office, values }) => ({
        label: clustersLink(office, { office }),
        values,
        text: values.map(count).join(" · "),
      }))
      .sort((a, b) => total(b) - total(a));
    fill(box, ...chart(title, caption, bars));
  };
  search.oninput = draw;
  draw();
  return div("searchable", box, figures.length > OFFICES_WITHOUT_SEARCH && search);
}

async function progressByOffice() {
  /** @type {{offices: Record<string, Record<string, number>>}} */
  const { offices } = await get("progress", source());
  const rare = ["pending", "unpaired"].filter((state) =>
    Object.values(offices).some((it) => it[state] > 0),
  );
  const states = ["open", "confirmed", "fixed", ...rare];
  const figures = Object.entries(offices).map(([office, it]) => ({
    office,
    values: states.map((state) => it[state]),
  }));
  const key = states.map((name, at) => span(`key part-${at}`, name));
  return [byOffice("Findings by office", span("", ...key), figures)];
}

/** @param {Summary} summary */
function byPhase({ bytes_by_phase, bytes_moved, data_bytes }) {
  /** @type {[string, number][]} */
  const phases = [
    ["All phases", bytes_moved],
    ...Object.entries(bytes_by_phase).sort(([, a], [, b]) => b - a),
  ];
  const bars = phases.map(([label, value]) => ({
    label,
    values: [value],
    text: `${bytes(value)} · ${share(value, data_bytes)}`,
  }));
  return chart("Bytes moved by phase", `of ${bytes(data_bytes)} of data`, bars, {
    limit: BUDGET * data_bytes,
  });
}

/** @param {number[]} kept the runs that can still be opened */
async function lastNights(kept) {
  /** @type {{runs: Run[]}} */
  const { runs } = await get("runs", { limit: NIGHTS });
  const bars = runs.map(
    ({ run, state, failure, requested_at, new_pairs, bytes_moved, data_bytes }) => {
      const label = span("", `Run ${run}`, span("muted", ` · ${time(requested_at).split(",")[0]}`));
      return state === "complete"
        ? {
            label: kept.includes(run) ? el("a", { href: `#run=${run}&view=charts` }, label) : label,
            values: [data_bytes && bytes_moved / data_bytes],
            text: `${share(bytes_moved, data_bytes)} · ${count(new_pairs)} new`,
          }
        : { label: span("", label, failure && div("reason", failure)), values: [], text: state };
    },
  );
  // A first run moves many times what a night does, and would flatten the nights.
  const shares = bars
    .map(total)
    .filter(Boolean)
    .sort((a, b) => a - b);
  const longest = 4 * (shares[Math.floor((shares.length - 1) / 2)] ?? Infinity);
  return chart("The last nights", "share of the data moved, and new pairs", bars, {
    limit: BUDGET,
    longest,
  });
}
