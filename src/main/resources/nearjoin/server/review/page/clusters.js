/** The main view: filters and a list of clusters, beside the cluster that is open. */

import { get } from "./api.js";
import { closeCluster, clusterPane, describeCluster, showCluster } from "./cluster.js";
import { div, el, failure, fill, pager, rowLink, span } from "./dom.js";
import { filterBar } from "./filters.js";
import { counted } from "./format.js";
import { NO_RECORD, amend, filters, linkTo, place } from "./place.js";
import { badges } from "./verdict.js";

/** @import { ClusterRow, Page, RecordRow, Summary } from "./types.js" */
/** @import { Child } from "./dom.js" */

const PAGE_SIZE = 12;

const controls = div("controls");
const list = el("section", { id: "clusters", className: "card", ariaLabel: "Clusters" });

export const clustersView = div("", controls, div("panes", list, clusterPane));

/** @type {Summary | undefined} */
let shown;

/** What the filter bar was last built for. Building it again would lose a half-typed id. */
let controlsKey = "";

/** @param {Summary} summary */
export async function showClusters(summary) {
  if (summary !== shown) {
    shown = summary;
    fill(list);
    closeCluster();
  }
  showControls(summary);
  const address = location.hash;
  const first = await showList();
  if (address === location.hash) {
    // The open cluster stays open when a verdict takes it off the list.
    amend({ cluster: place().cluster ?? (first || undefined) });
    await showCluster(showList);
  }
}

/** @param {Summary} summary */
function showControls(summary) {
  const key = JSON.stringify([summary.run, filters(), place().show, place().find]);
  if (key !== controlsKey) {
    controlsKey = key;
    const focused = document.activeElement?.id;
    fill(controls, filterBar(summary));
    document.getElementById(focused ?? "")?.focus();
  }
}

/** Resolves to the number of the first cluster listed, or 0. */
async function showList() {
  const address = location.hash;
  const { first, content } = await (place().find ? lookUp() : clusters()).catch((error) => ({
    first: 0,
    content: [failure(error)],
  }));
  if (address === location.hash) {
    fill(list, ...content);
  }
  return first;
}

/** @returns {Promise<{first: number, content: Child[]}>} */
async function clusters() {
  const { run, show, from, cluster } = place();
  /** @type {Page<ClusterRow>} */
  const page = await get("clusters", { run, show, ...filters(), offset: from, limit: PAGE_SIZE });
  const first = page.items[0]?.cluster ?? 0;
  const rows = page.items.map((row) =>
    rowLink(
      linkTo({ ...NO_RECORD, cluster: row.cluster }),
      row.cluster === Number(cluster ?? first),
      div("title", span("id", row.first.id), ...badges(row.fresh, row.verdict)),
      div("muted", describeCluster(row)),
    ),
  );
  const heading = el("h2", {}, counted(page.total, "cluster"), span("muted", " · new first"));
  return { first, content: [heading, ...rows, pager(page, PAGE_SIZE, "from")] };
}

/** @returns {Promise<{first: number, content: Child[]}>} */
async function lookUp() {
  const address = location.hash;
  const { run, find, from, office_a } = place();
  /** @type {Page<RecordRow>} */
  const page = await get("lookup", { run, id: find, offset: from, limit: PAGE_SIZE });
  /** @param {RecordRow} row */
  const link = (row) =>
    linkTo({ ...NO_RECORD, cluster: row.cluster, office_a: row.office, id_a: row.id });
  if (address === location.hash && page.items.length > 0 && place().cluster === undefined) {
    location.replace(link(page.items[0]));
  }
  const rows = page.items.map((row) =>
    rowLink(
      link(row),
      row.office === office_a,
      div("title", span("id", row.id), ...badges(row.fresh, null)),
      div("muted", `${row.office} · ${counted(row.partners, "partner")}`),
    ),
  );
  const heading = page.total === 0 ? "No pair has a record" : counted(page.total, "record");
  const back = el(
    "a",
    { href: linkTo({ ...NO_RECORD, find: "", from: "", cluster: "" }) },
    "Back to all clusters",
  );
  return {
    first: 0,
    content: [
      el("h2", {}, `${heading} with the id “${find}”`),
      ...rows,
      pager(page, PAGE_SIZE, "from"),
      div("pager", back),
    ],
  };
}
