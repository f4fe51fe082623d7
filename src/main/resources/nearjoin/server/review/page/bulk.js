/** One verdict, or one assignee, for every cluster that the filters select. */

import { call, hasStatus } from "./api.js";
import { div, el, failure, fill, menu, submitting } from "./dom.js";
import { describeFilters } from "./filters.js";
import { count, counted } from "./format.js";
import { filters, source } from "./place.js";
import { FINDINGS, noteInput } from "./verdict.js";

/** @import { ClusterList } from "./types.js" */

/** Clusters in one call: few enough to be saved within seconds. */
const STEP = 20_000;

/**
 * @param {ClusterList} list the one on show
 * @param {string[]} auditors
 * @param {() => void} onSaved
 */
export function bulkButton({ total, revision }, auditors, onSaved) {
  // Taken now, so that the dialog acts on what was counted.
  const selection = { ...source(), ...filters(), revision };
  const title = `${counted(total, "cluster")}: ${describeFilters() || "no filter"}`;
  const onclick = () => {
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
    const note = noteInput("bulk");
    const status = div("status");
    const save = el("button", { className: "primary" }, "Apply");
    const onsubmit = submitting(async () => {
      const [part, value] = action.value.split(/:(.*)/s);
      save.disabled = true;
      fill(status, "Saving…");
      let saved = 0;
      let beyondScope = 0;
      try {
        const body = { [part]: value, note: note.value };
        // Closing the dialog stops it after the step under way.
        for (let from = 0; from !== null && dialog.open;) {
          const step = await call("POST", "verdicts", { ...selection, from, limit: STEP }, body);
          saved += step.saved;
          beyondScope += step.beyond_scope ?? 0;
          from = step.next_from;
          fill(
            status,
            `Saved for ${counted(saved, "cluster")}${from === null ? "." : " so far…"}`,
            beyondScope > 0 &&
              ` Left out: ${count(beyondScope)} with records of several offices that are not yours.`,
          );
        }
      } catch (error) {
        const outdated = hasStatus(error, 409) || hasStatus(error, 404);
        const advice = outdated
          ? "No cluster that has changed was touched. Close this, and look at the list again."
          : "Some may be saved. Applying it again is safe.";
        fill(status, failure(error), advice);
        save.disabled = outdated;
      }
      onSaved();
    });
    const dialog = el(
      "dialog",
      { className: "card", onclose: () => dialog.remove() },
      el(
        "form",
        { className: "bulk", onsubmit },
        el("h2", {}, title),
        el(
          "p",
          { className: "muted" },
          "This is about each whole cluster, also its pairs outside the filters. Those that have a verdict keep it.",
        ),
        action,
        note,
        status,
        div(
          "buttons",
          el("button", { type: "button", onclick: () => dialog.close() }, "Close"),
          save,
        ),
      ),
    );
    document.body.append(dialog);
    dialog.showModal();
  };
  return el("button", { id: "bulk", className: "figure", onclick }, "Judge all…");
}
