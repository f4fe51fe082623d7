/** Downloads. The node streams each file, so the page never holds one. */

import { call } from "./api.js";
import { div, el, failure, fill, span } from "./dom.js";
import { counted, score } from "./format.js";
import { filters, place } from "./place.js";

/** @import { Query, Summary } from "./types.js" */

const SPREADSHEET_ROWS = 1_048_576;

/**
 * @param {string} label
 * @param {Query} query what to export from the run on show
 */
export function exportButton(label, query) {
  const problem = span("");
  const onclick = async () => {
    try {
      const { url } = await call("POST", "exports", { run: place().run, ...query });
      fill(problem);
      el("a", { href: url, download: "" }).click();
    } catch (error) {
      fill(problem, failure(error));
    }
  };
  return span("export", problem, el("button", { onclick }, label));
}

/** @param {Summary} summary */
export function exportsView({ pairs, new_pairs, gone_pairs }) {
  const { office, kind, min_percent } = filters();
  const narrowed = [office, kind, min_percent && `${score(Number(min_percent))} or more`]
    .filter(Boolean)
    .join(" · ");
  return div(
    "card exports",
    el("h2", {}, "Exports"),
    offer("All pairs", size(pairs), {}),
    narrowed && offer("Pairs that pass your filters", narrowed, filters()),
    offer("New pairs", size(new_pairs), { only: "new" }),
    offer("Pairs that are gone", size(gone_pairs), { only: "gone" }),
    offer("Verdicts", "Those that apply to this run, with their notes", { content: "verdicts" }),
    el(
      "p",
      { className: "muted" },
      "A file's first line names its run, cutoff time, threshold and offices. In CSV, an apostrophe ",
      "precedes any text that a spreadsheet might take for a formula. JSON Lines keeps text exact.",
    ),
  );
}

/** @param {number} pairs */
function size(pairs) {
  return (
    counted(pairs, "pair") + (pairs > SPREADSHEET_ROWS ? ": more than a spreadsheet holds" : "")
  );
}

/**
 * @param {string} title
 * @param {string} detail
 * @param {Query} query
 */
function offer(title, detail, query) {
  return div(
    "offer",
    div("", div("title", title), div("muted", detail)),
    exportButton("CSV", { ...query, format: "csv" }),
    exportButton("JSON Lines", { ...query, format: "jsonl" }),
  );
}
