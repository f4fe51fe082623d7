/** Bar charts made of plain elements. Every bar carries its exact figure as text. */

import { get } from "./api.js";
import { div, el, eventually, span } from "./dom.js";
import { bytes, count, score, share, time } from "./format.js";
import { NO_RECORD, linkTo } from "./place.js";

/** @import { Run, Summary } from "./types.js" */
/** @typedef {{label: Node | string, value: number, text: string}} Bar */

const MOST_SCORE_BARS = 11;
const NIGHTS = 14;
const BUDGET = 0.1;
/** A trial on a few records moves many times its data, and would flatten every other bar. */
const LONGEST_NIGHT_BAR = 3 * BUDGET;

/** @param {Summary} summary */
export function chartsView(summary) {
  return div(
    "charts",
    div("card", ...chart("Pairs by score", "Jaccard similarity", byScore(summary))),
    div("card", ...chart("Pairs by office", "a pair counts for both", byOffice(summary))),
    div("card", ...byPhase(summary)),
    eventually("card", lastNights()),
  );
}

/** @param {Summary} summary */
function byScore({ threshold, pairs_by_percent }) {
  const least = Math.floor(Math.round(Number(threshold) * 10_000) / 100);
  const step = Math.max(1, Math.ceil((100 - least) / (MOST_SCORE_BARS - 1)));
  /** @type {(label: string, from: number, to: number) => Bar} */
  const bar = (label, from, to) => {
    const value = Object.entries(pairs_by_percent)
      .filter(([percent]) => Number(percent) >= from && Number(percent) < to)
      .reduce((sum, [, pairs]) => sum + pairs, 0);
    return { label, value, text: count(value) };
  };
  const bars = [];
  for (let from = least; from < 100; from += step) {
    const to = Math.min(100, from + step);
    bars.push(bar(`${score(from)} to under ${score(to)}`, from, to));
  }
  return [...bars, bar("Identical", 100, 101)];
}

/** @param {Summary} summary */
function byOffice({ pairs_by_office }) {
  const reset = {
    ...NO_RECORD,
    view: undefined,
    cluster: undefined,
    from: undefined,
    find: undefined,
  };
  return largestFirst(pairs_by_office).map(([office, value]) => ({
    label: el("a", { href: linkTo({ ...reset, office }) }, office),
    value,
    text: count(value),
  }));
}

/** @param {Summary} summary */
function byPhase({ bytes_by_phase, bytes_moved, data_bytes }) {
  /** @type {[string, number][]} */
  const phases = [["All phases", bytes_moved], ...largestFirst(bytes_by_phase)];
  const bars = phases.map(([label, value]) => ({
    label,
    value,
    text: `${bytes(value)} · ${share(value, data_bytes)}`,
  }));
  return chart(
    "Bytes moved by phase",
    `the line is 10% of ${bytes(data_bytes)} of data`,
    bars,
    BUDGET * data_bytes,
  );
}

async function lastNights() {
  /** @type {{runs: Run[]}} */
  const { runs } = await get("runs", { limit: NIGHTS });
  const bars = runs.map(({ run, state, requested_at, new_pairs, bytes_moved, data_bytes }) => {
    const label = span("", `Run ${run}`, span("muted", ` · ${time(requested_at).split(",")[0]}`));
    return state === "complete"
      ? {
          label: el("a", { href: `#run=${run}&view=charts` }, label),
          value: data_bytes && Math.min(bytes_moved / data_bytes, LONGEST_NIGHT_BAR),
          text: `${share(bytes_moved, data_bytes)} · ${count(new_pairs)} new`,
        }
      : { label, value: 0, text: state };
  });
  return chart("The last nights", "share of the data moved, and new pairs", bars, BUDGET);
}

/** @param {Record<string, number>} figures */
function largestFirst(figures) {
  return Object.entries(figures).sort(([, a], [, b]) => b - a);
}

/**
 * @param {string} title
 * @param {string} caption
 * @param {Bar[]} bars
 * @param {number} [limit] where to draw a line
 */
function chart(title, caption, bars, limit = 0) {
  const full = Math.max(1.1 * limit, ...bars.map((bar) => bar.value)) || 1;
  /** @type {(className: string, value: number) => HTMLElement} */
  const reaching = (className, value) => {
    const shape = div(className);
    shape.style.width = `${(100 * value) / full}%`;
    return shape;
  };
  const rows = bars.flatMap(({ label, value, text }) => [
    span("", label),
    div(
      "track",
      value > 0 && reaching(limit > 0 && value > limit ? "bar over" : "bar", value),
      limit > 0 && reaching("limit", limit),
    ),
    span("figure", text),
  ]);
  return [div("heading", el("h2", {}, title), span("muted", caption)), div("bars", ...rows)];
}
