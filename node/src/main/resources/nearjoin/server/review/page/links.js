/** Auditors' links, which put two records into one entity from the next run on. */

import { call, get, hasStatus, mayHaveTakenEffect } from "./api.js";
import { div, el, eventually, failure, fill, span, submitting } from "./dom.js";
import { drafts, showUnsaved } from "./drafts.js";
import { time } from "./format.js";
import { linkToComparison } from "./place.js";
import { session } from "./session.js";
import { noteInput } from "./verdict.js";

/** @import { Link, Page, RecordName } from "./types.js" */

const STRIDE = 1000;
const WITHDRAWN = "The link is withdrawn, from the next run on.";
const STATES = {
  waiting: "takes effect in the next run",
  active: "in effect",
  dormant: "not in effect, since a record is gone",
};

/** @param {RecordName} record */
export function recordName({ office, id }) {
  return span("", span("muted", `${office} `), span("id", id));
}

/**
 * @param {Link} link
 * @param {(said: Node) => void} [onWithdrawn]
 * @returns {HTMLElement}
 */
export function linkRow({ a, b, by, at, note, state, revision }, onWithdrawn) {
  const problem = div("");
  const withdraw = el("button", { className: "withdraw-link" }, "Withdraw");
  const row = div(
    "offer link",
    div(
      "",
      el("a", { href: linkToComparison(a, b) }, recordName(a), " and ", recordName(b)),
      div("muted", `Linked by ${by} on ${time(at)} · ${STATES[state]}`),
      note && div("", `“${note}”`),
      problem,
    ),
    withdraw,
  );
  const whose = by === session.name ? "your link" : `the link of ${by}`;
  const question = `Withdraw ${whose}${note && `, with its note “${note}”`}? No history keeps it.`;
  // The second half of a double click was aimed at what stood here before.
  withdraw.onclick = ({ detail: clicks }) =>
    clicks <= 1 &&
    confirm(question) &&
    write(withdraw, problem, async () => {
      try {
        await call("DELETE", "links", { ...bothOf(a, b), revision });
      } catch (error) {
        const newer = hasStatus(error, 409) && (await findLink(a, b));
        if (newer) {
          const shown = linkRow(newer, onWithdrawn);
          shown.firstElementChild?.append(problem);
          row.replaceWith(shown);
        }
        throw error;
      }
      const said = el("p", { role: "status" }, WITHDRAWN);
      fill(row, said);
      onWithdrawn?.(row);
    });
  return row;
}

/**
 * The link between two records, or else a form to make one.
 *
 * @param {RecordName} a
 * @param {RecordName} b
 * @param {boolean} offered whether to show that form
 */
export function linkBetween(a, b, offered) {
  /** @param {Link} link */
  const shown = (link) => linkRow(link, (said) => fill(box, said, offered && form()));
  /** @returns {Node} */
  const form = () => linkForm(a, b, (link) => fill(box, shown(link)));
  /** @type {HTMLElement} */
  const box = eventually(
    "",
    findLink(a, b).then((link) => [link ? shown(link) : offered && form()]),
  );
  return box;
}

/** @param {Link} link as a run had it */
export function linkAsItIsNow({ a, b }) {
  const withdrawn = div(
    "offer link",
    div("", recordName(a), " and ", recordName(b), div("muted", WITHDRAWN)),
  );
  return eventually(
    "",
    findLink(a, b).then((link) => [link ? linkRow(link) : withdrawn]),
  );
}

/**
 * @param {RecordName} a
 * @param {RecordName} b
 */
async function findLink(a, b) {
  // A limited auditor may ask only about a record of their own.
  const [{ office, id }, other] = session.offices.includes(b.office) ? [b, a] : [a, b];
  for (let offset = 0, total = Infinity; offset < total; offset += STRIDE) {
    /** @type {Page<Link>} */
    const page = await get("links", { office, id, offset, limit: STRIDE });
    total = page.total;
    const link = page.items.find((it) =>
      [it.a, it.b].some((end) => end.office === other.office && end.id === other.id),
    );
    if (link) {
      return link;
    }
  }
  return undefined;
}

/**
 * @param {RecordName} a
 * @param {RecordName} b
 * @param {(link: Link) => void} onSaved
 */
function linkForm(a, b, onSaved) {
  const key = JSON.stringify({ linking: [a, b].map(({ office, id }) => [office, id]).sort() });
  const note = Object.assign(noteInput("link"), { ariaLabel: "Note on the link" });
  const save = el("button", { id: "link", className: "primary" }, "Link them");
  const problem = div("status");
  const keepDraft = () =>
    note.value
      ? drafts.set(key, {
          finding: "link",
          note: note.value,
          seen: null,
          address: location.hash,
          form,
        })
      : drafts.delete(key);
  const showDraft = () => (note.value = drafts.get(key)?.note ?? "");
  const onsubmit = submitting(() =>
    write(save, problem, async () => {
      const sent = note.value;
      const link = await call("PUT", "links", bothOf(a, b), { note: sent });
      // What was typed during the save stays a draft.
      if (drafts.get(key)?.note === sent) {
        drafts.delete(key);
      }
      onSaved(link);
      showUnsaved();
    }),
  );
  /** @type {HTMLElement} */
  const form = el(
    "form",
    { className: "link-form", onsubmit, oninput: keepDraft },
    span("label", "One entity all the same?"),
    note,
    save,
    problem,
  );
  form.addEventListener("refresh", showDraft);
  showDraft();
  keepDraft();
  return form;
}

/**
 * @param {HTMLButtonElement} button
 * @param {Element} problem
 * @param {() => Promise<void>} step
 */
async function write(button, problem, step) {
  button.disabled = true;
  try {
    await step();
  } catch (error) {
    const outcome = mayHaveTakenEffect(error)
      ? "The node did not confirm it. Trying again is safe."
      : "It is not saved.";
    fill(problem, failure(`${outcome} ${error instanceof Error ? error.message : error}`));
  } finally {
    button.disabled = false;
  }
}

/**
 * @param {RecordName} a
 * @param {RecordName} b
 */
function bothOf(a, b) {
  return { office_a: a.office, id_a: a.id, office_b: b.office, id_b: b.id };
}
