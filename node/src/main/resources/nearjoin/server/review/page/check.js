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
 * @typedef {{whole: boolean, compared: boolean, cut: boolean, partners: Partner[], missing: Missing[], skipped: Skipped[]}} Answer
 * @typedef {{run: number, state: string, rules: string[], answers: Answer[]}} Checked
 */

const FIRST_FIELDS = 4;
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
    get("node").then(
      ({ office }) => checkForm(office),
      (error) => {
        shown = undefined;
        throw error;
      },
    ),
  );
  return shown;
}

/** @param {string} office */
function checkForm(office) {
  if (session.offices.length > 0 && !session.offices.includes(office)) {
    const own = session.offices.join(" or ");
    return [
      notice(
        `This is the node of ${office}. To check records, open this page at the node of ${own}.`,
      ),
    ];
  }
  const rows = Array.from({ length: FIRST_FIELDS }, fieldRow);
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
      const checks = `offices/${encodeURIComponent(office)}/checks`;
      fill(
        answer,
        untilAnErasure(
          "card",
          async () => describe(await call("POST", checks, {}, record), office),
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
    el("p", { className: "muted" }, "Nothing is saved. Give all fields, as the office names them."),
    fields,
    el("label", {}, "Or paste the record as JSON", pasted),
    div(
      "buttons",
      el("button", { id: "check", className: "primary" }, "Check"),
      el("button", { type: "button", onclick: addField }, "Add a field"),
    ),
  );
  return [form, answer];
}

function fieldRow() {
  return ["Field", "Value"].map((label) =>
    el("input", { placeholder: label, ariaLabel: label, autocomplete: "off" }),
  );
}

/**
 * @param {HTMLInputElement[][]} rows
 * @param {string} json
 */
function recordOf(rows, json) {
  const fields = new Map(json.trim() === "" ? [] : Object.entries(parseRecord(json)));
  for (const [field, value] of rows.filter((row) => row[1].value.trim() !== "")) {
    const name = field.value.trim();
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
function describe({ run, state, rules, answers: [answer] }, office) {
  const skipped = answer.skipped.map(({ rule, reason }) =>
    notice(`Not compared${rule ? ` under ${rule}` : ""}. ${reason}`),
  );
  if (!answer.compared) {
    return [el("h2", {}, "No rule could compare this record"), ...skipped];
  }
  const count = answer.partners.length;
  const found = `${count === 0 ? "No" : count.toLocaleString("en")} partner${count > 1 ? "s" : ""}`;
  const asOf = `As of run ${run} (${state}), and with all that ${office} has saved until now.`;
  return [
    el("h2", {}, answer.whole ? found : `${found} so far: the answer is not whole`),
    el("p", { className: "muted" }, asOf),
    answer.cut && notice("The answer is cut, since too many records are alike."),
    ...[...new Set(answer.missing.map(describeMissing))].map((text) => notice(text)),
    count > 0 && partnerTable(answer.partners, rules.length > 0),
    ...skipped,
  ];
}

/** @param {Missing} missing */
function describeMissing({ office = "any office", rule, reason }) {
  return `Partners in ${office} may be missing${rule ? ` under ${rule}` : ""}. ${reason}`;
}

/**
 * @param {Partner[]} partners
 * @param {boolean} withRule
 */
function partnerTable(partners, withRule) {
  const titles = ["Office", "Record", "Similarity", "Shared tokens", ...(withRule ? ["Rule"] : [])];
  const rows = partners.map(({ office, id, jaccard, overlap, union, rule }) =>
    el(
      "tr",
      {},
      ...[office, span("id", id), jaccard.toFixed(4), `${overlap} of ${union}`, rule]
        .slice(0, titles.length)
        .map((cell) => el("td", {}, cell)),
    ),
  );
  return el(
    "table",
    {},
    el("thead", {}, el("tr", {}, ...titles.map((title) => el("th", { scope: "col" }, title)))),
    el("tbody", {}, ...rows),
  );
}
