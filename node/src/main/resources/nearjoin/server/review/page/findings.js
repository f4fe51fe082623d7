/** Confirmed duplicates, as an office's list of records to correct, and those that it has fixed. */

import { get, poll } from "./api.js";
import { showCaveats } from "./banner.js";
import { comparison } from "./comparison.js";
import { div, el, eventually, fill, menu, notice, pager, rowLink, span } from "./dom.js";
import { exportButtons } from "./exports.js";
import { findingStates, findingsOffice } from "./filters.js";
import { counted, time } from "./format.js";
import { linkTo, place, source, visit } from "./place.js";
import { latestRunLink } from "./result-link.js";
import { ruleBadge } from "./rules.js";
import { session } from "./session.js";

/** @import { Finding, Me, Page, Query } from "./types.js" */

const PAGE_SIZE = 12;
const MEANING = {
  confirmed:
    "Correct or delete the record where your office keeps it. The next run then closes this finding.",
  reopened:
    "These records still match, but one was edited, or their cluster lost a record. An auditor must judge them again.",
  fixed: "These records no longer match: one was corrected or deleted.",
  unpaired: "These records no longer match, but they may still be duplicates: ",
  pending: "These records no longer match. An office has yet to tell why.",
};

/** @type {Record<string, string>} */
const CAUSES = {
  settings_changed: "the settings are stricter, or read them otherwise.",
  not_compared: "the rules can no longer read one of them, or one of its columns.",
  office_retired: "the other office has retired.",
  records_lost: "an office has lost records.",
};

/** @type {{query: Query, page: Promise<Page<Finding>>} | undefined} */
let shown;

/** Shows the list anew if it has changed, as by an erasure. The news tells of a silent node. */
export async function refreshFindings() {
  if (shown) {
    const both = await Promise.all([shown.page, poll("findings", shown.query)]).catch(() => []);
    if (new Set(both.map((page) => JSON.stringify(page.items))).size > 1) {
      visit(location.hash);
    }
  }
}

/**
 * @param {Me} me
 * @param {string[]} allOffices
 */
export function findingsView(me, allOffices) {
  const { state, findings_from } = place();
  const office = findingsOffice();
  const offices = (me.offices.length > 0 ? me.offices : allOffices).map((name) => [name, name]);
  /** @type {(parameter: string) => (value: string) => void} */
  const choose = (parameter) => (value) => {
    location.hash = linkTo({ [parameter]: value, findings_from: undefined, finding: undefined });
  };
  const query = { ...source(), state, office, offset: findings_from, limit: PAGE_SIZE };
  /** @type {Promise<Page<Finding>>} */
  const page = get("findings", query);
  shown = { query, page };
  // A clerk has no banner.
  const about = div("");
  if (me.role === "clerk") {
    page.then(
      ({ interim }) => about.isConnected && showCaveats({ interim }),
      () => fill(about, latestRunLink()),
    );
  }
  return div(
    "",
    about,
    div(
      "filters",
      el("label", {}, "Findings", menu("state", findingStates(), state, choose("state"))),
      offices.length > 1 &&
        el(
          "label",
          {},
          "Office",
          menu("office", [["", "Any office"], ...offices], office, choose("office")),
        ),
      exportButtons(() => ({ content: "findings", state, office }), "Export this list"),
    ),
    !state && !source().interim && reopenedNotice(office),
    eventually("panes", page.then(panes)),
  );
}

/**
 * Findings that leave the list without being fixed must not go unnoticed.
 *
 * @param {string | undefined} office
 */
function reopenedNotice(office) {
  const box = div("");
  const href = linkTo({ state: "reopened", findings_from: undefined, finding: undefined });
  poll("findings", { ...source(), state: "reopened", office, limit: 0 }).then(
    ({ total }) =>
      fill(
        box,
        total > 0 &&
          notice(
            `Not fixed, but back with the auditors: ${counted(total, "earlier finding")}. `,
            el("a", { id: "reopened", href }, "Show"),
          ),
      ),
    (error) => fill(box, notice(`Earlier findings cannot be listed now. ${error.message}`)),
  );
  return box;
}

/** @param {Page<Finding>} page */
function panes(page) {
  const chosen = place().finding;
  const open = chosen ? page.items.find((it) => nameOf(it) === chosen) : page.items[0];
  const rows = page.items.map((it, at) =>
    rowLink(
      `finding-${at}`,
      linkTo({ finding: nameOf(it) }),
      it === open,
      div("title", span("id", it.id), span("muted", it.office), ruleBadge(it.rule)),
      div("muted", `duplicates ${partnerOf(it)}`),
    ),
  );
  const heading = el(
    "h2",
    {},
    counted(page.total, "finding"),
    place().rule && span("muted", " · under all rules"),
    span("muted", ` · as of run ${page.run}${page.interim ? ", incomplete" : ""}`),
  );
  return [
    el(
      "section",
      { id: "findings", className: "card" },
      heading,
      page.notice && notice(page.notice),
      ...rows,
      pager(page, PAGE_SIZE, "findings_from", { finding: undefined }),
    ),
    open ? details(open, page) : chosen && notice("That finding is no longer on this page."),
  ];
}

/** @param {Finding} finding */
function partnerOf({ other_office, other_id }) {
  return other_id === null ? "a member of its cluster" : `${other_office} ${other_id}`;
}

/**
 * A place in the list would not do, since verdicts change the list within one run.
 *
 * @param {Finding} finding
 */
function nameOf({ office, id, rule }) {
  return [office, rule ?? "", id].join("/");
}

/**
 * @param {Finding} finding
 * @param {Page<Finding>} page
 */
function details(
  { state, cause, office, id, other_office, other_id, records, verdict, rule },
  { run, interim },
) {
  const result = interim ? { interim: interim.id } : { run };
  // The other office's record may have a text by now that no auditor has handed to this clerk.
  const withheld = state === "reopened" && session.role === "clerk";
  const pair = {
    ...result,
    office_a: office,
    id_a: id,
    office_b: other_office ?? undefined,
    id_b: other_id ?? undefined,
    rule,
  };
  return el(
    "section",
    { id: "cluster" },
    div(
      "card",
      el(
        "h2",
        {},
        `Confirmed by ${verdict.by} on ${time(verdict.at)}`,
        records > 2 && `, in a cluster of ${records}`,
      ),
      verdict.note && el("p", {}, `“${verdict.note}”`),
      el("p", { className: "muted" }, MEANING[state], cause && CAUSES[cause]),
    ),
    withheld && notice("The records are shown again once an auditor has confirmed them."),
    ["confirmed", "reopened"].includes(state) &&
      !withheld &&
      eventually("card comparison", comparison(pair, undefined, true)),
  );
}
