/** One cluster: its records, the chosen record's partners, and the chosen pair. */

import { get } from "./api.js";
import { comparison } from "./comparison.js";
import { div, el, eventually, failure, fill, pager, rowLink, span } from "./dom.js";
import { exportButton } from "./exports.js";
import { count, counted, score } from "./format.js";
import { NO_PARTNER, linkTo, place } from "./place.js";
import { badges, verdictForm } from "./verdict.js";

/** @import { ClusterRow, Page, PartnerRow, Query, RecordRow } from "./types.js" */
/** @import { Child } from "./dom.js" */
/** @typedef {{card: HTMLElement, pair: Query, onPairVerdict: () => void}} OpenCluster */

const PAGE_SIZE = 5;

export const clusterPane = el("section", { id: "cluster", ariaLabel: "Open cluster" });

/** @type {OpenCluster | undefined} */
let shown;

/** @param {ClusterRow} cluster */
export function describeCluster({ records, offices, lowest_percent, highest_percent }) {
  const range = [...new Set([lowest_percent, highest_percent])].map(score).join("–");
  return `${counted(records, "record")} · ${counted(Object.keys(offices).length, "office")} · ${range}`;
}

/**
 * Shows the cluster that the address names, if any.
 *
 * @param {() => void} onVerdict
 */
export async function showCluster(onVerdict) {
  const address = location.hash;
  const cluster = Number(place().cluster);
  const loaded = cluster ? await load(cluster, onVerdict).catch(failure) : undefined;
  if (address !== location.hash) {
    return;
  }
  if (loaded && "card" in loaded) {
    display(loaded);
  } else {
    closeCluster(loaded);
  }
}

/** @param {Child} [reason] */
export function closeCluster(reason) {
  shown = undefined;
  fill(clusterPane, reason);
}

/**
 * A pair that is on show stays in place: she may be reading it, or typing a note on it.
 *
 * @param {OpenCluster} next
 */
function display(next) {
  if (shown && JSON.stringify(shown.pair) === JSON.stringify(next.pair)) {
    shown.card.replaceWith(next.card);
  } else {
    const sides = comparison(next.pair, () => shown?.onPairVerdict());
    fill(clusterPane, next.card, eventually("card comparison", sides));
  }
  shown = next;
}

/**
 * @param {number} cluster
 * @param {() => void} onVerdict
 * @returns {Promise<OpenCluster>}
 */
async function load(cluster, onVerdict) {
  const at = place();
  /** @type {{summary: ClusterRow, members: Page<RecordRow>}} */
  const { summary, members } = await get(`clusters/${cluster}`, {
    run: at.run,
    offset: at.members_from,
    limit: PAGE_SIZE,
  });
  const a = { office: at.office_a ?? summary.first.office, id: at.id_a ?? summary.first.id };
  /** @returns {Promise<Page<PartnerRow>>} */
  const fetchPartners = () =>
    get("partners", { run: at.run, ...a, offset: at.partners_from, limit: PAGE_SIZE });
  const partners = await fetchPartners();
  const best = partners.items[0]?.record;
  const pair = {
    office_a: a.office,
    id_a: a.id,
    office_b: at.office_b ?? best?.office,
    id_b: at.id_b ?? best?.id,
  };
  const partnerBox = div("partners", ...partnerList(cluster, partners, pair));
  const onPairVerdict = async () => {
    onVerdict();
    fill(partnerBox, ...partnerList(cluster, await fetchPartners(), pair));
  };
  // A cluster of two is its one pair, and shares that pair's verdict.
  const large = summary.records > 2;
  const card = div(
    "card",
    heading(summary),
    large && div("lists", div("members", ...memberList(cluster, members, pair)), partnerBox),
    large && verdictForm("cluster", { run: at.run, cluster }, summary.verdict, onVerdict),
  );
  return { card, pair: { run: at.run, ...pair }, onPairVerdict };
}

/** @param {ClusterRow} summary */
function heading(summary) {
  return div(
    "heading",
    el("h2", {}, `Cluster ${count(summary.cluster)}`, ...badges(summary.fresh, null)),
    span("muted", `${describeCluster(summary)} · ${counted(summary.pairs, "pair")}`),
    exportButton("Export pairs", { cluster: summary.cluster, format: "csv" }),
  );
}

/**
 * @param {number} cluster
 * @param {Page<RecordRow>} members
 * @param {Query} pair
 */
function memberList(cluster, members, pair) {
  const rows = members.items.map((row) =>
    rowLink(
      linkTo({ ...NO_PARTNER, cluster, office_a: row.office, id_a: row.id }),
      row.office === pair.office_a && row.id === pair.id_a,
      ...recordCells(row),
      ...badges(row.fresh, null),
      span("figure muted", counted(row.partners, "partner")),
    ),
  );
  return [el("h3", {}, "Records"), ...rows, pager(members, PAGE_SIZE, "members_from")];
}

/**
 * @param {number} cluster
 * @param {Page<PartnerRow>} partners
 * @param {Query} pair
 */
function partnerList(cluster, partners, pair) {
  const rows = partners.items.map(({ record, jaccard, verdict }) =>
    rowLink(
      linkTo({ ...pair, cluster, office_b: record.office, id_b: record.id }),
      record.office === pair.office_b && record.id === pair.id_b,
      ...recordCells(record),
      ...badges(false, verdict),
      span("figure", jaccard.toFixed(4)),
    ),
  );
  return [
    el("h3", {}, `Partners of ${pair.id_a}`),
    ...rows,
    pager(partners, PAGE_SIZE, "partners_from"),
  ];
}

/** @param {RecordRow} record */
function recordCells(record) {
  return [span("muted", record.office), span("id", record.id)];
}
