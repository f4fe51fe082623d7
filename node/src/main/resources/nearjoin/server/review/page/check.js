/** Checks a record that is not saved yet. It shows at an office's own node. */

import { call, get } from "./api.js";
import { div, el, eventually, failure, fill, notice, span, submitting } from "./dom.js";
import { untilAnErasure } from "./erasures.js";
import { session } from "./session.js";

/**
 * @typedef {object} Partner
 * @property {string} office
 * @property {string} id
 * @property {number} overlap
 * @property {number} union
 * @property {number} jaccard
 * @property {string} [rule]
 *
 * @typedef {{office?: string, cell?: number, rule?: string, reason: string}} Missing
 * @typedef {{rule?: string, reason: string}} Skipped
 * @typedef {{whole: boolean, compared: boolean, cut: boolean, partners: Partner[], missing: Missing[], skipped: Skipped[], unknown_fields: string[], respelt_fields: string[], readings: number}} Answer
 * @typedef {{run: number, state: string, behind: {office: string, run: number}[], rules: string[], answers: Answer[]}} Checked
 */

const FEWEST_ROWS = 4;
/** Further fields are offered as the clerk types a name. */
const MOST_NAMED_ROWS = 30;
const KNOWN_FIELDS = "check-known";
const LABEL = "unsaved";

/**
 * It is kept, so that a look at another view loses nothing that was typed.
 *
 * @type {HTMLElement | undefined}
 */
let shown;

export function checkView() {
  shown ??= eventually(
    "check",
    get("node")
      .then(({ office }) => checkForm(office))
      .catch((error) => {
        shown = undefined;
        throw error;
      }),
  );
  return shown;
}

/** @param {string} office */
async function checkForm(office) {
  if (session.offices.length > 0 && !session.offices.includes(office)) {
    const own = session.offices.join(" or ");
    return [
      notice(
        `This is the node of ${office}. To check records, open this page at the node of ${own}.`,
      ),
    ];
  }
  const path = `offices/${encodeURIComponent(office)}`;
  /** @type {string[]} */
  const known = (await get(`${path}/fields`)).fields;
  const named = known.slice(0, MOST_NAMED_ROWS);
  const length = Math.max(FEWEST_ROWS, named.length + 1);
  const rows = Array.from({ length }, (_, at) => fieldRow(named[at]));
  const fields = div("check-fields", ...rows.flat());
  const pasted = el("textarea", { id: "check-json", rows: 4, spellcheck: false });
  const answer = el("div", { id: "check-answer", ariaLive: "polite" });
  const addField = () => {
    const row = fieldRow();
    rows.push(row);
    fields.append(...row);
    row[0].focus();
  };
  const check = () => {
    try {
      const record = recordOf(rows, pasted.value);
      fill(
        answer,
        untilAnErasure(
          "card",
          async () => describe(await call("POST", `${path}/checks`, {}, record), office),
          () => answer.scrollIntoView(),
        ),
      );
    } catch (error) {
      fill(answer, failure(error));
    }
  };
  const form = el(
    "form",
    // An answer must not stand beside a record that has changed since.
    { className: "card", onsubmit: submitting(check), oninput: () => fill(answer) },
    el("h2", {}, `Check a record before ${office} files it`),
    el("p", { className: "muted" }, "Nothing is saved. Give every value that the record has."),
    fields,
    el("datalist", { id: KNOWN_FIELDS }, ...known.map((value) => el("option", { value }))),
    el("label", {}, "Or paste the record as JSON", pasted),
    div(
      "buttons",
      el("button", { id: "check", className: "primary" }, "Check"),
      el("button", { type: "button", onclick: addField }, "Add a field"),
    ),
  );
  return [form, answer];
}

/** @param {string} [name] one of the office's, which Tab then passes over */
function fieldRow(name) {
  const [field, value] = ["Field", "Value"].map((label) =>
    el("input", { placeholder: label, ariaLabel: label, autocomplete: "off" }),
  );
  field.setAttribute("list", KNOWN_FIELDS);
  if (name !== undefined) {
    Object.assign(field, { value: name, readOnly: true, tabIndex: -1 });
    value.ariaLabel = name;
  }
  return [field, value];
}

/**
 * @param {HTMLInputElement[][]} rows
 * @param {string} json
 */
function recordOf(rows, json) {
  const fields = new Map(json.trim() === "" ? [] : Object.entries(parseRecord(json)));
  for (const [field, value] of rows.filter((row) => row[1].value.trim() !== "")) {
    const name = field.readOnly ? field.value : field.value.trim();
    if (name === "" || fields.has(name)) {
      throw new Error(name === "" ? "Name the field of each value." : `“${name}” is given twice.`);
    }
    fields.set(name, value.value);
  }
  fields.set("id", LABEL);
  if (fields.size === 1) {
    throw new Error("Give a value. An id alone matches nothing.");
  }
  return Object.fromEntries(fields);
}

/**
 * Numbers stay as they are written, since a long one would lose digits.
 *
 * @param {string} json
 * @returns {object}
 */
function parseRecord(json) {
  if (!json.trim().startsWith("{")) {
    throw new Error("Paste one record, as a JSON object in braces.");
  }
  /** @type {(key: string, value: unknown, context?: {source: string}) => unknown} */
  const asWritten = (_, value, context) =>
    typeof value === "number" ? /** @type {any} */ (JSON).rawJSON(context?.source) : value;
  try {
    return JSON.parse(json, asWritten);
  } catch (cause) {
    throw cause instanceof SyntaxError
      ? new Error("What you pasted is not valid JSON. Copy one whole record again.", { cause })
      : cause;
  }
}

/**
 * @param {Checked} checked
 * @param {string} office
 */
function describe({ run, state, behind, rules, answers: [answer] }, office) {
  const skipped = answer.skipped.map(({ rule, reason }) =>
    notice(`Not compared${rule ? ` under ${rule}` : ""}. ${reason}`),
  );
  const unknown = answer.unknown_fields.map((name) => notice(`${office} has no field “${name}”.`));
  if (!answer.compared) {
    return [el("h2", {}, "No rule could compare this record"), ...unknown, ...skipped];
  }
  const records = byRecord(answer.partners);
  const count = records.length;
  const found = `${count === 0 ? "No" : count.toLocaleString("en")} partner${count > 1 ? "s" : ""}`;
  const under =
    skipped.length > 0 ? ` under ${rules.length - skipped.length} of ${rules.length} rules` : "";
  const asOf = `As of run ${run} (${state}), and with all that ${office} has saved until now.`;
  return [
    el("h2", {}, answer.whole ? found + under : `${found} so far: the answer is not whole`),
    el("p", { className: "muted" }, asOf, describeRespelling(answer, office)),
    behind.length > 0 &&
      el(
        "details",
        { className: "muted" },
        el("summary", {}, `Offices that count as of an earlier run: ${behind.length}`),
        behind.map((it) => `${it.office} (run ${it.run})`).join(", "),
      ),
    ...unknown,
    answer.cut && notice("The answer is cut, since too many records are alike."),
    ...[...new Set(answer.missing.map(describeMissing))].map((text) => notice(text)),
    count > 0 && partnerTable(records, rules.length > 0),
    ...skipped,
  ];
}

/**
 * @param {Answer} answer
 * @param {string} office
 */
function describeRespelling({ respelt_fields: fields, readings }, office) {
  const ways = readings > 1 ? " Those were read in several ways, so each was searched." : "";
  return (
    fields.length > 0 &&
    ` Respelt or left out, as in the records of ${office}: ${fields.join(", ")}.${ways}`
  );
}

/**
 * Each saved record once, with its matches under all rules. The most similar come first.
 *
 * @param {Partner[]} partners
 */
function byRecord(partners) {
  /** @type {Map<string, Partner[]>} */
  const records = new Map();
  for (const partner of [...partners].sort((one, other) => other.jaccard - one.jaccard)) {
    const key = JSON.stringify([partner.office, partner.id]);
    records.set(key, [...(records.get(key) ?? []), partner]);
  }
  return [...records.values()];
}

/** @param {Missing} missing */
function describeMissing({ office = "any office", rule, reason }) {
  return `Partners in ${office} may be missing${rule ? ` under ${rule}` : ""}. ${reason}`;
}

/**
 * @param {Partner[][]} records each with its best match first
 * @param {boolean} withRule
 */
function partnerTable(records, withRule) {
  const titles = [
    "Office",
    "Record",
    "Similarity",
    "Shared tokens",
    ...(withRule ? ["Rules"] : []),
  ];
  const rows = records.map(([{ office, id, jaccard, overlap, union, rule }, ...others]) => {
    const rules = [rule, ...others.map((it) => `${it.rule} (${it.jaccard.toFixed(4)})`)];
    return el(
      "tr",
      {},
      ...[office, span("id", id), jaccard.toFixed(4), `${overlap} of ${union}`, rules.join(", ")]
        .slice(0, titles.length)
        .map((cell) => el("td", {}, cell)),
    );
  });
  return el(
    "table",
    {},
    el("thead", {}, el("tr", {}, ...titles.map((title) => el("th", { scope: "col" }, title)))),
    el("tbody", {}, ...rows),
  );
}
