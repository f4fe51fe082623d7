/** One verdict, or one assignee, for every cluster that the filters select. */

import { call } from "./api.js";
import { div, el, failure, fill, menu, submitting } from "./dom.js";
import { describeFilters } from "./filters.js";
import { counted } from "./format.js";
import { filters, source } from "./place.js";
import { FINDINGS, noteInput } from "./verdict.js";

/** Clusters in one call: few enough to be saved within seconds. */
const STEP = 20_000;

/**
 * @param {number} total how many clusters the filters select
 * @param {string[]} auditors
 * @param {() => void} onSaved
 */
export function bulkButton(total, auditors, onSaved) {
  // Taken now, so that the dialog acts on what was counted.
  const selection = { ...source(), ...filters() };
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
      const [part, value] = action.value.split(":");
      save.disabled = true;
      fill(status, "Saving…");
      try {
        const body = { [part]: value, note: note.value };
        let saved = 0;
        // Closing the dialog stops it after the step under way.
        for (let from = 0; from !== null && dialog.open;) {
          const step = await call("POST", "verdicts", { ...selection, from, limit: STEP }, body);
          saved += step.saved;
          from = step.next_from;
          fill(status, `Saved for ${counted(saved, "cluster")}${from === null ? "." : " so far…"}`);
        }
      } catch (error) {
        fill(status, failure(error), "Some may be saved. Applying it again is safe.");
        save.disabled = false;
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
