/** Giving, changing and withdrawing a verdict. */

import { call } from "./api.js";
import { div, el, failure, fill, span } from "./dom.js";
import { time } from "./format.js";

/** @import { Query, Verdict } from "./types.js" */

const FINDINGS = { duplicate: "Duplicate", distinct: "Distinct", unsure: "Unsure" };
const MAX_NOTE_CHARACTERS = 1000;
const UNSAVED = "Not saved yet.";

/**
 * What was typed and not saved, by subject, so that looking at another page loses nothing.
 *
 * @type {Map<string, {finding?: string, note: string}>}
 */
const drafts = new Map();

/**
 * @param {boolean} fresh
 * @param {Verdict | null} verdict
 */
export function badges(fresh, verdict) {
  return [
    fresh && span("badge new", "new"),
    verdict && span(`badge ${verdict.finding}`, verdict.finding),
  ];
}

/**
 * @param {"pair" | "cluster"} noun
 * @param {Query} subject the run, and the cluster or both records
 * @param {Verdict | null} verdict
 * @param {() => void} onSaved
 */
export function verdictForm(noun, subject, verdict, onSaved) {
  const key = JSON.stringify(subject);
  const shown = drafts.get(key) ?? verdict;
  const note = el("input", {
    value: shown?.note ?? "",
    maxLength: MAX_NOTE_CHARACTERS,
    placeholder: "Note",
    ariaLabel: `Note on this ${noun}`,
  });
  const radios = Object.keys(FINDINGS).map((value) =>
    el("input", {
      type: "radio",
      name: "finding",
      value,
      required: true,
      checked: value === shown?.finding,
    }),
  );
  const status = div(
    "status muted",
    drafts.has(key)
      ? UNSAVED
      : verdict && `Saved by ${verdict.by} on ${time(verdict.at)}, in run ${verdict.run}.`,
  );

  /** @type {(method: string, body?: object) => Promise<void>} */
  const send = async (method, body) => {
    fill(status, "Saving…");
    try {
      const saved = await call(method, "verdicts", subject, body);
      drafts.delete(key);
      form.replaceWith(verdictForm(noun, subject, saved.verdict, onSaved));
      onSaved();
    } catch (error) {
      fill(status, failure(error));
    }
  };
  const entered = () => ({
    finding: radios.find((radio) => radio.checked)?.value,
    note: note.value,
  });
  const oninput = () => {
    drafts.set(key, entered());
    fill(status, UNSAVED);
  };
  /** @param {SubmitEvent} event */
  const onsubmit = (event) => {
    event.preventDefault();
    send("PUT", entered());
  };
  const form = el(
    "form",
    { id: `${noun}-verdict`, className: "verdict", onsubmit, oninput },
    span("label", `This ${noun} is`),
    ...Object.values(FINDINGS).map((label, at) => el("label", {}, radios[at], label)),
    note,
    el("button", { className: "primary" }, "Save"),
    verdict && el("button", { type: "button", onclick: () => send("DELETE") }, "Withdraw"),
    status,
  );
  return form;
}
