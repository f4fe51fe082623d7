/** Downloads. The node streams each file, so the page never holds one. */

import { call } from "./api.js";
import { div, el, failure, fill, menu, span } from "./dom.js";
import { describeFilters, findingStates, findingsOffice } from "./filters.js";
import { counted } from "./format.js";
import { filters, source } from "./place.js";

/** @import { Query, Summary } from "./types.js" */
/** @import { Child } from "./dom.js" */

const SPREADSHEET_ROWS = 1_048_576;

/**
 * One button for each format.
 *
 * @param {() => Query} query what to export from the result on show
 * @param {string} [label]
 */
export function exportButtons(query, label) {
  const problem = span("");
  /** @param {string} format */
  const download = async (format) => {
    try {
      const { url } = await call("POST", "exports", { ...source(), ...query(), format });
      fill(problem);
      el("a", { href: url, download: "" }).click();
    } catch (error) {
      fill(problem, failure(error));
    }
  };
  return span(
    "export",
    problem,
    label && span("label", label),
    el("button", { onclick: () => download("guarded") }, "CSV"),
    el("button", { onclick: () => download("jsonl") }, "JSON Lines"),
  );
}

/**
 * @param {Summary} summary
 * @param {{offices: string[]}} me
 */
export function exportsView({ pairs, new_pairs, gone_pairs, base, kept_runs, interim }, me) {
  const narrowed = describeFilters();
  const comparable = base === undefined || kept_runs.includes(base);
  const fields = el("input", {
    id: "fields",
    placeholder: "Fields of both records, such as: owner, parcel",
    ariaLabel: "Fields",
  });
  const state = Object.assign(
    menu("export-state", findingStates(), "", () => {}),
    { ariaLabel: "Findings" },
  );
  // The same findings as their tab lists.
  const office = findingsOffice();
  const whose = [office, filters().rule && "under all rules"].filter(Boolean).join(" · ");
  const unfiltered = narrowed && ", whatever your filters";
  /** @param {number} count */
  const size = (count) =>
    me.offices.length > 0
      ? "Those of your offices"
      : counted(count, "pair") +
        (count > SPREADSHEET_ROWS ? ": more than a spreadsheet holds" : "");
  return div(
    "card exports",
    el("h2", {}, "Exports"),
    offer(interim ? "All pairs so far" : "All pairs", size(pairs), () => ({})),
    narrowed && offer("Pairs that pass your filters", narrowed, filters),
    offer(
      "Worklist",
      div("worklist", `Pairs with their cluster and verdict${narrowed && `: ${narrowed}`}`, fields),
      () => ({ ...filters(), content: "worklist", fields: fields.value }),
    ),
    comparable &&
      offer("New pairs", (interim ? "So far" : size(new_pairs)) + unfiltered, () => ({
        only: "new",
      })),
    comparable &&
      !interim &&
      offer("Pairs that are gone, and why", size(gone_pairs) + unfiltered, () => ({
        content: "gone",
      })),
    offer(
      "Verdicts",
      `Those that apply to this run, with their notes${narrowed && `: ${narrowed}`}`,
      () => ({
        ...filters(),
        content: "verdicts",
      }),
    ),
    !interim &&
      offer("Entities", "Each record, with the lasting id of its entity", () => ({
        content: "entities",
      })),
    offer("Findings", span("", state, whose && ` ${whose}`), () => ({
      content: "findings",
      state: state.value,
      office,
    })),
    el(
      "p",
      { className: "muted" },
      "A file's name says its run and what it holds. In CSV, an apostrophe precedes any text that a ",
      "spreadsheet might take for a formula. JSON Lines keeps text exact.",
    ),
  );
}

/**
 * @param {string} title
 * @param {Child} detail
 * @param {() => Query} query
 */
function offer(title, detail, query) {
  return div("offer", div("", div("title", title), div("muted", detail)), exportButtons(query));
}
