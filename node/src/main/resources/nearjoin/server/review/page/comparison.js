/** Two records side by side, field by field, with the words that only one has marked. */

import { get } from "./api.js";
import { pairBadges, verdictBadge } from "./badges.js";
import { div, el, notice, span } from "./dom.js";
import { count } from "./format.js";
import { linkBetween } from "./links.js";
import { linkToClusters, source } from "./place.js";
import { otherRules, ruleBadge } from "./rules.js";
import { session } from "./session.js";
import { verdictForm } from "./verdict.js";

/** @import { ClusterDetail, Comparison, Field, Query, Side } from "./types.js" */
/** @typedef {{name: string, fields: (Field | undefined)[]}} Row */

/** @type {Record<string, string>} */
const ROLE_LABELS = {
  name_sound: "sound of the name, as Soundex codes",
  longest_name: "longest word of the name",
};

/**
 * @param {Query} pair the result and both records
 * @param {() => void} [onVerdict] without it, no verdict can be given
 * @param {boolean} alone whether their cluster is not on show
 */
export async function comparison(pair, onVerdict, alone = false) {
  /** @type {Comparison} */
  const found = await get("comparison", pair);
  const { rule, sides, overlap, union, jaccard, why_not } = found;
  // The node may have found an id without the spaces around it.
  const subject = { ...pair, id_a: sides[0].id, id_b: sides[1].id, rule: rule || undefined };
  const cluster = alone && session.role !== "clerk" && found.cluster;
  const table = el(
    "table",
    { className: sides.some((side) => side.sequence === 0) ? "unfetched" : "" },
    el("thead", {}, el("tr", {}, el("td", {}), ...sides.map(columnHead))),
    el("tbody", {}, ...fieldsByRow(sides).map((row) => fieldRow(row, sides))),
  );
  /** @type {(selector: string, sample: Node, meaning: string) => Node | null} */
  const legend = (selector, sample, meaning) =>
    table.querySelector(selector) && span("", sample, ` ${meaning}`);
  return [
    jaccard !== null &&
      div(
        "heading",
        el("h2", { id: "fraction" }, `${overlap} / ${union} = ${jaccard.toFixed(4)}`),
        ruleBadge(rule),
        span("muted", "tokens in both / tokens in either"),
        span(
          "legend muted",
          legend("mark", el("mark", {}, "marked"), "not in the other record"),
          legend(".moved", span("moved", "underlined"), "in another field there"),
          legend(".unequal", span("unequal", "≠"), "written differently"),
        ),
      ),
    why_not && notice(`No pair${rule && ` under ${rule}`}. ${why_not}`),
    ...found.gone.map((it) => notice(it.notice)),
    found.notice && notice(found.notice),
    ...sides.map((side) => side.notice !== null && notice(side.notice)),
    cluster ? await clusterLine(cluster) : null,
    table,
    otherRules(found),
    alone && onVerdict && linkBetween(sides[0], sides[1], Boolean(why_not)),
    onVerdict && !why_not && verdictForm("pair", subject, found, onVerdict),
  ];
}

/**
 * Leads to a pair's cluster, and says its verdict, which a pair without its own takes.
 *
 * @param {number} cluster
 */
async function clusterLine(cluster) {
  /** @type {ClusterDetail} */
  const { summary } = await get(`clusters/${cluster}`, { ...source(), limit: 0 });
  const href = linkToClusters({ cluster, from: cluster });
  return div(
    "heading",
    el("a", { id: "its-cluster", href }, `Open their cluster of ${count(summary.records)}`),
    summary.records > 2 && verdictBadge(summary),
    pairBadges(summary.judged_pairs),
  );
}

/** @param {Side} side */
function columnHead({ office, id }) {
  return el("th", { scope: "col" }, span("muted", `${office} `), span("id", id));
}

/**
 * Offices spell a field's name in their own letter case, so `Owner` goes beside `owner`. A role goes
 * beside the same role, whatever its columns are called.
 *
 * @param {Side[]} sides
 */
function fieldsByRow(sides) {
  /** @type {Map<string, Row[]>} */
  const byName = new Map();
  sides.forEach((side, column) => {
    for (const field of side.fields) {
      const key = `${field.columns.length > 0} ${field.name.toLowerCase()}`;
      const rows = byName.get(key) ?? [];
      byName.set(key, rows);
      let row = rows.find(({ fields }) => fields[column] === undefined);
      if (row === undefined) {
        row = { name: field.name, fields: sides.map(() => undefined) };
        rows.push(row);
      }
      row.fields[column] = field;
    }
  });
  const rows = [...byName.values()].flat();
  // A rule may count three fields of ninety.
  return [...rows.filter((row) => !isIgnored(row)), ...rows.filter(isIgnored)];
}

/** @param {Row} row */
function isIgnored({ fields }) {
  return fields.some((field) => field?.counted === false && !field.same);
}

/**
 * @param {Row} row
 * @param {Side[]} sides
 */
function fieldRow({ name, fields }, sides) {
  const ignored = isIgnored({ name, fields });
  const note = fields.some((field) => field?.same) ? " (must agree)" : ignored && " (not counted)";
  const texts = fields.map((field) => field?.parts.map((part) => part.text).join(""));
  const agrees = fields.every(
    (field, at) => field?.same && !sides[at].disagreeing.includes(field.name),
  );
  const isRole = fields.some((field) => field?.columns.length);
  const label = isRole ? (ROLE_LABELS[name] ?? name.replaceAll("_", " ")) : name;
  const unequal = !agrees && !texts.includes(undefined) && texts[0] !== texts[1];
  return el(
    "tr",
    { className: ignored ? "muted" : "" },
    el("th", { scope: "row" }, label, note, unequal && span("unequal", "≠")),
    ...fields.map(cell),
  );
}

/** @param {Field | undefined} field */
function cell(field) {
  const parts = (field?.parts ?? []).map(({ text, differs, moved }) =>
    differs ? el("mark", {}, text) : moved ? span("moved", text) : text,
  );
  const columns = field?.columns.join(", ");
  return el(
    "td",
    {},
    ...parts,
    columns
      ? div(
          "muted source-columns",
          `from ${field?.columns.length === 1 ? "column" : "columns"} ${columns}`,
        )
      : null,
  );
}
