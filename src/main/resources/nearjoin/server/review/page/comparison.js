/** Two records side by side, field by field, with the words that only one has marked. */

import { get } from "./api.js";
import { div, el, notice, span } from "./dom.js";
import { verdictForm } from "./verdict.js";

/** @import { Comparison, Field, Query, Side } from "./types.js" */
/** @typedef {{name: string, fields: (Field | undefined)[]}} Row */

/**
 * @param {Query} pair the run and both records
 * @param {() => void} onVerdict
 */
export async function comparison(pair, onVerdict) {
  /** @type {Comparison} */
  const { sides, overlap, union, jaccard, verdict } = await get("comparison", pair);
  const whole = sides.every((side) => side.notice === null);
  return [
    div(
      "heading",
      el("h2", { id: "fraction" }, `${overlap} / ${union} = ${jaccard.toFixed(4)}`),
      span("muted", "tokens in both / tokens in either"),
      whole &&
        overlap < union &&
        span("legend muted", el("mark", {}, "marked"), " words are not in the other record"),
    ),
    ...sides.map((side) => side.notice !== null && notice(side.notice)),
    el(
      "table",
      {},
      el("thead", {}, el("tr", {}, el("td", {}), ...sides.map(columnHead))),
      el("tbody", {}, ...fieldsByRow(sides).map(fieldRow)),
    ),
    verdictForm("pair", pair, verdict, onVerdict),
  ];
}

/** @param {Side} side */
function columnHead({ office, id }) {
  return el("th", { scope: "col" }, span("muted", `${office} `), span("id", id));
}

/**
 * Offices spell a field's name in their own letter case, so `Owner` goes beside `owner`.
 *
 * @param {Side[]} sides
 */
function fieldsByRow(sides) {
  /** @type {Map<string, Row[]>} */
  const byName = new Map();
  sides.forEach((side, column) => {
    for (const field of side.fields) {
      const rows = byName.get(field.name.toLowerCase()) ?? [];
      byName.set(field.name.toLowerCase(), rows);
      let row = rows.find(({ fields }) => fields[column] === undefined);
      if (row === undefined) {
        row = { name: field.name, fields: sides.map(() => undefined) };
        rows.push(row);
      }
      row.fields[column] = field;
    }
  });
  return [...byName.values()].flat();
}

/** @param {Row} row */
function fieldRow({ name, fields }) {
  const ignored = fields.some((field) => field?.counted === false);
  return el(
    "tr",
    { className: ignored ? "muted" : "" },
    el("th", { scope: "row" }, name, ignored && " (not counted)"),
    ...fields.map(cell),
  );
}

/** @param {Field | undefined} field */
function cell(field) {
  const parts = field?.parts ?? [];
  return el("td", {}, ...parts.map(({ text, differs }) => (differs ? el("mark", {}, text) : text)));
}
