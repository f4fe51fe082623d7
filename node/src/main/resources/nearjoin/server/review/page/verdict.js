/** The form that gives, changes and withdraws a verdict. */

import { inheritedNote, pairBadges } from "./badges.js";
import { div, el, fill, span, submitting } from "./dom.js";
import { refreshForms, showUnsaved } from "./drafts.js";
import { counted, time } from "./format.js";
import { historyOf } from "./history.js";
import { Judgement } from "./judgement.js";
import { offerUndo } from "./undo.js";

/** @import { JudgedPairs, Query, Standing } from "./types.js" */

export const FINDINGS = { duplicate: "Duplicate", distinct: "Distinct", unsure: "Unsure" };

/** @type {WeakMap<Element, (finding: string) => Promise<boolean>>} */
const savers = new WeakMap();

/**
 * It has no limit, since a browser cuts pasted text silently. The node refuses a long note.
 *
 * @param {string} noun
 */
export function noteInput(noun) {
  return el("input", {
    id: `${noun}-note`,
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
  return form !== null && (await savers.get(form)?.(finding));
}

/**
 * @param {"pair" | "cluster"} noun
 * @param {Query} subject the result, and the cluster or both records
 * @param {Standing & {pairs?: number, judged_earlier?: object}} loaded
 * @param {() => void} onSaved
 */
export function verdictForm(noun, subject, loaded, onSaved) {
  const judgement = new Judgement(subject, loaded);
  const note = noteInput(noun);
  const radios = Object.keys(FINDINGS).map((value) =>
    el("input", { id: `${noun}-${value}`, type: "radio", name: "finding", value }),
  );
  // It is always there, so that a second click on Save can never land on it.
  const withdraw = el(
    "button",
    { id: `${noun}-withdraw`, className: "writes", type: "button", onclick: () => send(false) },
    "Withdraw",
  );
  // A box saves nothing by itself, so no repeated click or key can replace a colleague's verdict.
  const replace = el("input", { id: `${noun}-replace`, type: "checkbox" });
  const consent = el("label", { className: "replace" }, replace, "Replace");
  // The rest of a note would otherwise act as the page's keys.
  let wasInNote = false;
  consent.onpointerdown = () => (wasInNote = document.activeElement === note);
  replace.onchange = () => {
    if (wasInNote || note.value !== "") {
      note.focus();
    }
    wasInNote = false;
  };
  const status = span("");
  const history = span("");
  /** @type {number | undefined} */
  let shownRevision;
  const ofPairs = div("pairs");
  let judgedPairs = loaded.judged_pairs;

  const render = () => {
    const { draft, own, rival, standing } = judgement;
    if (standing.revision !== shownRevision) {
      shownRevision = standing.revision;
      replace.checked = false;
      fill(history, (standing.revision > 0 || loaded.judged_earlier) && historyOf(subject));
    }
    judgedPairs = standing.judged_pairs ?? judgedPairs;
    fill(ofPairs, pairBadges(judgedPairs, "Pairs that keep a verdict of their own:"));
    // A colleague's words stay out of the fields, or they would be saved under another name.
    const shown = draft ?? own;
    note.value = shown?.note ?? "";
    radios.forEach((radio) => (radio.checked = radio.value === shown?.finding));
    withdraw.disabled = standing.verdict === null && !standing.pending;
    consent.hidden = rival === undefined;
    fill(
      status,
      draft && (draft.saving ? "Saving… " : "Not saved yet. "),
      describe(standing, shown === own && own !== null),
      inheritedNote(standing),
    );
  };
  const keepDraft = () => {
    const finding = radios.find((radio) => radio.checked)?.value;
    return judgement.enter({ finding, note: note.value, form });
  };

  /** @param {boolean} giving false to withdraw */
  const send = async (giving) => {
    if (judgement.draft?.saving) {
      return false;
    }
    const draft = keepDraft();
    const doubt = giving && judgedPairs && contradiction(draft.finding, judgedPairs, loaded.pairs);
    if (doubt && !confirm(`${doubt} Mark the cluster ${draft.finding} all the same?`)) {
      render();
      return false;
    }
    const { standing: before } = judgement;
    const address = location.hash;
    const saving = judgement.save(draft, giving, replace.checked);
    render();
    const saved = await saving;
    if (saved) {
      offerUndo({ noun, subject, address, before, after: judgement.standing });
    }
    render();
    showUnsaved();
    if (!form.isConnected) {
      refreshForms();
    }
    onSaved();
    return saved;
  };

  const oninput = (/** @type {Event} */ event) => {
    if (event.target !== replace) {
      keepDraft();
      render();
    }
  };
  // A save with nothing changed, as by a double click, would only add to the history.
  const onsubmit = submitting(() => judgement.draft && send(true));
  /** @type {HTMLElement} */
  const form = el(
    "form",
    { id: `${noun}-verdict`, className: "verdict", onsubmit, oninput },
    span("label", `This ${noun} is`),
    ...Object.values(FINDINGS).map((label, at) => el("label", {}, radios[at], label)),
    note,
    el("button", { id: `${noun}-save`, className: "primary" }, "Save"),
    withdraw,
    noun === "cluster" && ofPairs,
    div("status muted", consent, status, history),
  );
  form.addEventListener("refresh", () => {
    render();
    judgement.reread().then(render);
  });
  savers.set(form, async (finding) => {
    if (judgement.draft?.saving) {
      return false;
    }
    radios.forEach((radio) => (radio.checked = radio.value === finding));
    return send(true);
  });
  if (judgement.draft) {
    judgement.draft.form = form;
  }
  render();
  return form;
}

/**
 * Why a cluster's verdict would not mean what it says. A few exceptions to it are usual.
 *
 * @param {string | undefined} finding
 * @param {JudgedPairs} judged
 * @param {number | undefined} pairs how many the cluster has
 */
function contradiction(finding, { duplicate, distinct, unsure }, pairs) {
  if (finding !== "duplicate" && duplicate > 0) {
    const unless = finding === "distinct" ? ", unless confirmed as a cluster of two" : "";
    return `${counted(duplicate, "pair")} of it will stay confirmed as duplicate, and give findings${unless}.`;
  }
  const differing = (finding === "distinct" ? 0 : distinct) + (finding === "unsure" ? 0 : unsure);
  return differing === pairs && "Each of its pairs has another verdict, and will keep it.";
}

/**
 * @param {Standing} standing
 * @param {boolean} inFields whether the form's fields show the verdict
 */
function describe({ verdict, pending, conflict }, inFields) {
  if (conflict) {
    const said = conflict.map((it) => `${it.finding} by ${it.by}`).join(", and ");
    return `Its verdicts are in conflict: ${said}. Judge it again. `;
  } else if (!verdict) {
    return (
      pending &&
      "Its verdict is not known yet: an office has still to confirm its records, or its History has verdicts that differ. "
    );
  }
  const words = inFields ? "" : `: ${verdict.finding}${verdict.note && `, “${verdict.note}”`}`;
  return `Saved by ${verdict.by} on ${time(verdict.at)}, in run ${verdict.run}${words}. `;
}
