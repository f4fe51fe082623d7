/** One cluster: its records, the chosen record's partners, and the chosen pair. */

import { get } from "./api.js";
import { assigneeMenu, assignmentNote } from "./assignment.js";
import { newBadge } from "./badges.js";
import { comparison } from "./comparison.js";
import { div, el, eventually, failure, fill, keepingFocus, notice, span } from "./dom.js";
import { refreshForms } from "./drafts.js";
import { exportButtons } from "./exports.js";
import { count, counted, score } from "./format.js";
import { LIST_SIZE, memberList, partnerList } from "./members.js";
import { coveredTop } from "./notices.js";
import { linkTo, linkToEntityOf, pairFilters, place, source } from "./place.js";
import { ruleBadge } from "./rules.js";
import { verdictForm } from "./verdict.js";
import { judgedInList } from "./walk.js";

/** @import { ClusterDetail, ClusterRow, Page, PartnerRow, Query, RecordName } from "./types.js" */
/** @import { Child } from "./dom.js" */
/** @typedef {{cluster: number, large: boolean, card: HTMLElement, remarks: HTMLElement, pair: Query, onPairVerdict: () => void}} OpenCluster */

const LEAST_PIXELS_IN_VIEW = 50;

export const clusterPane = el("section", { id: "cluster", ariaLabel: "Open cluster" });

/** @type {OpenCluster | undefined} */
let shown;

/** The address for which it is on show. The next is set well before its pair arrives. */
let shownAt = "";

/** The first pair leaves the page at its top, where the tabs are. */
let anyArrived = false;

/** The open cluster, if its pair has arrived and is the one that the address names. */
export function pairOnShow() {
  const arrived = !clusterPane.inert && clusterPane.querySelector("#pair-verdict");
  return arrived && shownAt === location.hash ? shown : undefined;
}

/** Scrolls to the two records if none of their text is in view. Returns whether it did. */
export function revealRecords() {
  const table = clusterPane.querySelector("table");
  const form = clusterPane.querySelector("#pair-verdict");
  if (!table?.tHead || !form) {
    return false;
  }
  const { top, bottom } = table.tBodies[0].getBoundingClientRect();
  const cover = Math.min(innerHeight, form.getBoundingClientRect().top);
  const before = scrollY;
  if (
    bottom < coveredTop() + LEAST_PIXELS_IN_VIEW ||
    Math.min(bottom, top + LEAST_PIXELS_IN_VIEW) > cover + 1
  ) {
    table.tHead.scrollIntoView({ block: "center" });
  }
  return scrollY !== before;
}

/** A pair that has just arrived is shown from its first notice on, which may explain it. */
function revealPair() {
  if (anyArrived) {
    revealRecords();
  }
  anyArrived = true;
  clusterPane.querySelector(".notice")?.scrollIntoView({ block: "nearest" });
}

/** @param {ClusterRow} cluster */
export function describeCluster({ records, offices, lowest_percent, highest_percent }) {
  const range = [...new Set([lowest_percent, highest_percent])].map(score).join("–");
  return `${counted(records, "record")} · ${counted(Object.keys(offices).length, "office")} · ${range}`;
}

/**
 * Shows the cluster that the address names, if any.
 *
 * @param {string[]} auditors
 * @param {() => void} onVerdict
 */
export async function showCluster(auditors, onVerdict) {
  const address = location.hash;
  const cluster = Number(place().cluster);
  if (place().past) {
    clusterPane.inert = false;
    return closeCluster(pastNotice());
  }
  // On a slow link the last cluster stays on show for a while, and must not be judged by mistake.
  clusterPane.inert = cluster !== shown?.cluster;
  const loaded = cluster ? await load(cluster, auditors, onVerdict).catch(failure) : undefined;
  if (address !== location.hash) {
    return;
  }
  clusterPane.inert = false;
  if (loaded && "card" in loaded) {
    display(loaded);
    shownAt = address;
  } else {
    closeCluster(loaded);
  }
}

function pastNotice() {
  return notice(
    place().past === "last"
      ? "Saved. That was the last cluster of this list. "
      : "Saved, but the node did not say what comes next. ",
    el("a", { href: linkTo({ past: undefined }) }, "Show it again"),
  );
}

/** @param {Child} [reason] */
export function closeCluster(reason) {
  shown = undefined;
  fill(clusterPane, reason);
}

/**
 * A pair that is on show stays in place: the auditor may be reading it, or typing a note on it.
 * One that could not be fetched is asked for again.
 *
 * @param {OpenCluster} next
 */
function display(next) {
  const last = shown;
  const lacking = clusterPane.querySelector(".comparison > :is(.failed, .unfetched)");
  if (last && !lacking && JSON.stringify(last.pair) === JSON.stringify(next.pair)) {
    keepingFocus(() => last.card.replaceWith(next.card));
    last.remarks.replaceWith(next.remarks);
    refreshForms();
  } else {
    const sides = comparison(next.pair, () => shown?.onPairVerdict());
    fill(clusterPane, next.card, next.remarks, eventually("card comparison", sides, revealPair));
  }
  shown = next;
}

/**
 * @param {number} cluster
 * @param {string[]} auditors
 * @param {() => void} onVerdict
 * @returns {Promise<OpenCluster>}
 */
async function load(cluster, auditors, onVerdict) {
  const { members_from, member_office, member_id, office_a, id_a, office_b, id_b, partners_from } =
    place();
  const result = source();
  const members = { offset: members_from, limit: LIST_SIZE, member_office, member_id };
  /** @type {ClusterDetail} */
  const detail = await get(`clusters/${cluster}`, { ...result, ...pairFilters(), ...members });
  const { summary, suggested } = detail;
  // A cluster of two is its one pair, and shares that pair's verdict.
  const large = summary.records > 2;
  const a = { office: office_a ?? suggested.office_a, id: id_a ?? suggested.id_a };
  /** @returns {Promise<Page<PartnerRow>>} */
  const fetchPartners = () =>
    get("partners", {
      ...result,
      ...a,
      rule: summary.rule,
      offset: partners_from,
      limit: LIST_SIZE,
    });
  const partners = large || id_a ? await fetchPartners() : undefined;
  const b = id_a ? partners?.items[0]?.record : { office: suggested.office_b, id: suggested.id_b };
  const pair = {
    office_a: a.office,
    id_a: a.id,
    office_b: office_b ?? b?.office,
    id_b: id_b ?? b?.id,
  };
  const partnerBox = div("partners", ...(partners ? partnerList(cluster, partners, pair) : []));
  const subject = { ...result, cluster };
  const judged = judgedInList();
  const onAnyVerdict = () => {
    judged.add(cluster);
    onVerdict();
  };
  const refreshPartners = async () => {
    const rows = await fetchPartners().then(
      (page) => partnerList(cluster, page, pair),
      (error) => [failure(error)],
    );
    fill(partnerBox, ...rows);
  };
  const onClusterVerdict = () => {
    onAnyVerdict();
    clusterPane.querySelector("#pair-verdict")?.dispatchEvent(new Event("refresh"));
    refreshPartners();
  };
  const clusterForm = large && verdictForm("cluster", subject, summary, onClusterVerdict);
  const onPairVerdict = () => {
    onAnyVerdict();
    if (clusterForm) {
      clusterForm.dispatchEvent(new Event("refresh"));
      refreshPartners();
    }
  };
  const onAssigned = () => {
    closeCluster();
    dispatchEvent(new HashChangeEvent("hashchange"));
  };
  const card = div(
    "card",
    heading(summary, a, assigneeMenu(subject, summary.assignee, auditors, onAssigned)),
    large && div("lists", div("members", ...memberList(detail, pair)), partnerBox),
    clusterForm,
  );
  // They stand right above the records, so that a small window shows both.
  const remarks = div(
    "remarks",
    assignmentNote(subject, summary),
    !detail.fits &&
      !id_a &&
      notice("No pair that fits the filters was found here, so the best one is shown."),
  );
  return {
    cluster,
    large,
    card,
    remarks,
    pair: { ...result, ...pair, rule: summary.rule },
    onPairVerdict,
  };
}

/**
 * @param {ClusterRow} summary
 * @param {RecordName} chosen
 * @param {Child} assignee
 */
function heading(summary, chosen, assignee) {
  return div(
    "heading",
    el(
      "h2",
      {},
      `Cluster ${count(summary.cluster)}`,
      ruleBadge(summary.rule),
      newBadge(summary.fresh, "new or changed"),
    ),
    span("muted", `${describeCluster(summary)} · ${counted(summary.pairs, "pair")}`),
    el("a", { id: "its-entity", href: linkToEntityOf(chosen) }, "Entity"),
    assignee,
    exportButtons(() => ({ cluster: summary.cluster }), "Export pairs"),
  );
}
