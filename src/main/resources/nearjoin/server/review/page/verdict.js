/** Giving, changing and withdrawing a verdict. Each write names the revision that was on show. */

import { call, get, hasStatus } from "./api.js";
import { div, el, fill, span, submitting } from "./dom.js";
import { drafts, showFailedSaves } from "./drafts.js";
import { time } from "./format.js";
import { historyOf } from "./history.js";

/** @import { Query, Standing, Verdict } from "./types.js" */

export const FINDINGS = { duplicate: "Duplicate", distinct: "Distinct", unsure: "Unsure" };
const MAX_NOTE_CHARACTERS = 1000;

/** @type {WeakMap<Element, (finding: string) => Promise<boolean>>} */
const savers = new WeakMap();

/**
 * @param {boolean} fresh
 * @param {Verdict | null} verdict
 * @param {string} freshLabel
 */
export function badges(fresh, verdict, freshLabel = "new") {
  return [
    fresh && span("badge new", freshLabel),
    verdict && span(`badge ${verdict.finding}`, verdict.finding),
  ];
}

/** @param {string} noun */
export function noteInput(noun) {
  return el("input", {
    id: `${noun}-note`,
    maxLength: MAX_NOTE_CHARACTERS,
    placeholder: "Note",
    ariaLabel: "Note",
    autocomplete: "off",
  });
}

/**
 * Saves a finding through the form on show. Resolves to whether it was saved.
 *
 * @param {"pair" | "cluster"} noun
 * @param {string} finding
 */
export async function judge(noun, finding) {
  const form = document.getElementById(`${noun}-verdict`);
  return form !== null && !form.closest("[inert]") && (await savers.get(form)?.(finding));
}

/**
 * @param {"pair" | "cluster"} noun
 * @param {Query} subject the result, and the cluster or both records
 * @param {Standing} loaded
 * @param {() => void} onSaved
 */
export function verdictForm(noun, subject, loaded, onSaved) {
  const key = JSON.stringify(subject);
  let standing = loaded;
  let saving = false;
  const note = noteInput(noun);
  const radios = Object.keys(FINDINGS).map((value) =>
    el("input", { id: `${noun}-${value}`, type: "radio", name: "finding", value, required: true }),
  );
  // It is always there, so that a second click on Save can never land on it.
  const withdraw = el(
    "button",
    { id: `${noun}-withdraw`, type: "button", onclick: () => send(false) },
    "Withdraw",
  );
  const status = div("status muted");

  const render = () => {
    const { verdict, revision } = standing;
    const draft = drafts.get(key);
    const shown = draft ?? verdict;
    note.value = shown?.note ?? "";
    radios.forEach((radio) => (radio.checked = radio.value === shown?.finding));
    withdraw.disabled = verdict === null;
    const saved = verdict && `Saved by ${verdict.by} on ${time(verdict.at)}, in run ${verdict.run}`;
    fill(
      status,
      saving ? "Saving… " : draft && "Not saved yet. ",
      saved &&
        (draft
          ? `${saved}: ${verdict.finding}${verdict.note && `, “${verdict.note}”`}. `
          : `${saved}. `),
      revision > 0 && historyOf(subject),
    );
  };
  const keepDraft = () => {
    const finding = radios.find((radio) => radio.checked)?.value;
    const draft = { revision: standing.revision, ...drafts.get(key), finding, note: note.value };
    drafts.set(key, draft);
    return draft;
  };

  /** @param {boolean} giving false to withdraw */
  const send = async (giving) => {
    if (saving) {
      return false;
    }
    const draft = keepDraft();
    const { finding, revision } = draft;
    const address = location.hash;
    saving = true;
    render();
    try {
      const body = giving ? { finding, note: draft.note } : undefined;
      standing = await call(giving ? "PUT" : "DELETE", "verdicts", { ...subject, revision }, body);
      const typedSince = drafts.get(key);
      drafts.delete(key);
      if (typedSince && typedSince !== draft) {
        drafts.set(key, { ...typedSince, revision: standing.revision, failed: undefined });
      }
      return true;
    } catch (error) {
      let message = error instanceof Error ? error.message : String(error);
      if (hasStatus(error, 409)) {
        standing = await get("verdicts", subject).catch(() => standing);
        message = `${describeRival(standing.verdict)} Save again to replace that.`;
      }
      const seen = hasStatus(error, 409) ? standing.revision : revision;
      drafts.set(key, {
        ...(drafts.get(key) ?? draft),
        revision: seen,
        failed: { message, address },
      });
      return false;
    } finally {
      saving = false;
      render();
      showFailedSaves();
      onSaved();
    }
  };

  const oninput = () => {
    keepDraft();
    render();
  };
  // A save with nothing changed, as by a double click, would only add to the history.
  const onsubmit = submitting(() => drafts.has(key) && send(true));
  const form = el(
    "form",
    { id: `${noun}-verdict`, className: "verdict", onsubmit, oninput },
    span("label", `This ${noun} is`),
    ...Object.values(FINDINGS).map((label, at) => el("label", {}, radios[at], label)),
    note,
    el("button", { id: `${noun}-save`, className: "primary" }, "Save"),
    withdraw,
    status,
  );
  savers.set(form, (finding) => {
    radios.forEach((radio) => (radio.checked = radio.value === finding));
    return send(true);
  });
  render();
  return form;
}

/** @param {Verdict | null} verdict */
function describeRival(verdict) {
  return verdict
    ? `${verdict.by} has marked it ${verdict.finding} meanwhile${verdict.note && `: “${verdict.note}”`}.`
    : "Someone has withdrawn its verdict, or assigned it, meanwhile.";
}
