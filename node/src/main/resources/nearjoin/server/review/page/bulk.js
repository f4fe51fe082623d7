/** One verdict, or one assignee, for every cluster that the filters select. */

import { call, get, hasStatus } from "./api.js";
import { pairBadges } from "./badges.js";
import { div, el, failure, fill, menu, notice, span, submitting } from "./dom.js";
import { drafts, showUnsaved } from "./drafts.js";
import { describeFilters } from "./filters.js";
import { count, counted } from "./format.js";
import { filters, source } from "./place.js";
import { FINDINGS, noteInput } from "./verdict.js";

/** @import { Draft } from "./drafts.js" */
/** @import { ClusterList, Query } from "./types.js" */

/** Clusters in one call: few enough to be saved within seconds. */
const STEP = 20_000;
const EXAMPLES = 3;

/**
 * @param {ClusterList} list the one on show
 * @param {string[]} auditors
 * @param {() => void} onSaved
 */
export function bulkButton({ total, revision }, auditors, onSaved) {
  // Taken now, so that the dialog acts on what was counted.
  const selection = { ...source(), ...filters() };
  const title = `${counted(total, "cluster")}: ${describeFilters() || "no filter"}`;
  const onclick = () => openDialog(title, selection, revision, auditors, onSaved);
  // It passes over clusters that have a verdict, and such a filter selects no others.
  const allJudged =
    Object.hasOwn(FINDINGS, selection.verdict ?? "") ||
    ["pending", "conflict"].includes(selection.verdict ?? "");
  return !allJudged && el("button", { id: "bulk", className: "figure", onclick }, "Judge all…");
}

/**
 * @param {string} title
 * @param {Query} selection
 * @param {number} revision
 * @param {string[]} auditors
 * @param {() => void} onSaved
 */
function openDialog(title, selection, revision, auditors, onSaved) {
  const key = JSON.stringify({ all: { ...selection, digest: undefined } });
  const choices = [
    ["", "Choose…"],
    ...Object.entries(FINDINGS).map(([value, label]) => [
      `finding:${value}`,
      `Mark as ${label.toLowerCase()}`,
    ]),
    ...auditors.map((name) => [`assignee:${name}`, `Assign to ${name}`]),
  ];
  const action = Object.assign(
    menu("bulk-action", choices, "", () => {}),
    { required: true },
  );
  const note = Object.assign(noteInput("bulk"), { value: drafts.get(key)?.note ?? "" });
  const status = div("status");
  const save = el("button", { className: "primary" }, "Apply");

  const keepDraft = () => {
    const finding = action.value && `${action.selectedOptions[0].text} for all`;
    /** @type {Draft} */
    const draft = drafts.get(key) ?? { finding, note: "", seen: null, address: location.hash };
    drafts.set(key, Object.assign(draft, { finding, note: note.value, form }));
    return draft;
  };
  note.oninput = () => (note.value || drafts.get(key)?.saving ? keepDraft() : drafts.delete(key));

  const onsubmit = submitting(async () => {
    const [part, value] = action.value.split(/:(.*)/s);
    const body = { [part]: value, note: note.value };
    const draft = Object.assign(keepDraft(), { saving: true, failure: undefined });
    save.disabled = note.disabled = true;
    fill(status, "Saving…");
    const problem = await applyInSteps({ ...selection, revision }, body, status).then(
      (ended) => (ended ? undefined : `Judge all was stopped. ${status.textContent}`),
      (error) => {
        const outdated = hasStatus(error, 409) || hasStatus(error, 404);
        const advice = outdated
          ? "No cluster that has changed was touched. Close this, and look at the list again."
          : "Some may be saved. Applying it again is safe.";
        fill(status, failure(error), advice);
        save.disabled = note.disabled = outdated;
        return `Judge all did not finish. ${error.message}`;
      },
    );
    if (problem) {
      Object.assign(draft, { saving: false, failure: problem });
    } else {
      drafts.delete(key);
    }
    showUnsaved();
    onSaved();
  });

  /** @type {HTMLElement} */
  const form = el(
    "form",
    { className: "bulk", onsubmit },
    el("h2", {}, title),
    el(
      "p",
      { className: "muted" },
      "This is about each whole cluster, also its pairs outside the filters. Those that have a verdict keep it.",
    ),
    withJudgedPairs(selection),
    action,
    note,
    status,
    div("buttons", el("button", { type: "button", onclick: () => dialog.close() }, "Close"), save),
  );
  const onclose = () => {
    dialog.remove();
    showUnsaved();
  };
  const dialog = el("dialog", { className: "card", onclose }, form);
  document.body.append(dialog);
  dialog.showModal();
}

/**
 * Resolves to whether it came to the end. Closing the dialog stops it after the step under way.
 *
 * @param {Query} selection
 * @param {object} body
 * @param {HTMLElement} status
 */
async function applyInSteps(selection, body, status) {
  let [saved, pairsDiffer, beyondScope, from] = [0, 0, 0, 0];
  while (from !== null && status.isConnected) {
    const step = await call("POST", "verdicts", { ...selection, from, limit: STEP }, body);
    saved += step.saved + (step.saved_earlier ?? 0);
    pairsDiffer += step.pairs_differ ?? 0;
    beyondScope += step.beyond_scope ?? 0;
    from = step.next_from;
    fill(
      status,
      `Saved for ${counted(saved, "cluster")}${from === null ? "." : " so far…"}`,
      pairsDiffer > 0 && ` Left out: ${count(pairsDiffer)} in which a pair has another verdict.`,
      beyondScope > 0 &&
        ` Left out: ${count(beyondScope)} with records of several offices that are not yours.`,
    );
  }
  return from === null;
}

/**
 * Names the selected clusters that have no verdict, but whose pairs have.
 *
 * @param {Query} selection
 */
function withJudgedPairs(selection) {
  const box = div("");
  const { verdict, show } = selection;
  if (!verdict || verdict === "none" || verdict === "pairs") {
    const query = { ...selection, verdict: "pairs", show: show === "new" ? show : undefined };
    get("clusters", { ...query, limit: EXAMPLES }).then(
      (/** @type {ClusterList} */ { total, items }) =>
        fill(
          box,
          total > 0 &&
            notice(
              `In ${counted(total, "cluster")}, pairs have verdicts of their own. A cluster gets no verdict from which one of those differs.`,
              ...items.map((it) =>
                div("pairs", span("id", it.first.id), pairBadges(it.judged_pairs)),
              ),
            ),
        ),
      (error) => fill(box, failure(error)),
    );
  }
  return box;
}
