/** The main view: filters and a list of clusters, beside the cluster that is open. */

import { get } from "./api.js";
import { newBadge, pairBadges, verdictBadge } from "./badges.js";
import { bulkButton } from "./bulk.js";
import { closeCluster, clusterPane, describeCluster, showCluster } from "./cluster.js";
import { div, el, failure, fill, pager, rowLink, span } from "./dom.js";
import { filterBar } from "./filters.js";
import { counted } from "./format.js";
import { lookUp } from "./look-up.js";
import { NO_RECORD, amend, filters, linkTo, place, source } from "./place.js";
import { ruleBadge } from "./rules.js";

/** @import { ClusterList, Me, Summary } from "./types.js" */
/** @import { Child } from "./dom.js" */
/** @typedef {{first: number, content: Child[]}} Listing */

const PAGE_SIZE = 12;
const KEYS =
  "Keys: N next, P previous, D duplicate, X distinct, U unsure, then Enter. With Shift, the whole cluster. Esc turns them on.";

const controls = div("controls");
const list = el("section", { id: "clusters", className: "card", ariaLabel: "Clusters" });

export const clustersView = div(
  "",
  controls,
  div("panes", div("", list, el("p", { className: "muted keys" }, KEYS)), clusterPane),
);

/** @type {Summary | undefined} */
let shown;

/** What the filter bar was last built for. Building it again would lose a half-typed id. */
let controlsKey = "";

/** Counts the lists that were asked for, so that a slow answer cannot replace a later one. */
let listings = 0;

/**
 * @param {Summary} summary
 * @param {Me} me
 */
export async function showClusters(summary, me) {
  if (summary !== shown) {
    shown = summary;
    fill(list);
    closeCluster();
  }
  if (place().find) {
    // A look-up covers all clusters, so no filter may seem to hold.
    amend(Object.fromEntries(Object.keys(filters()).map((name) => [name, undefined])));
  }
  const key = JSON.stringify([source(), filters(), place().find]);
  if (key !== controlsKey) {
    controlsKey = key;
    fill(controls, filterBar(summary, me));
  }
  const address = location.hash;
  const listed = showList();
  // The open cluster stays open when a verdict takes it off the list.
  const cluster = place().cluster ?? ((await listed) || undefined);
  if (address === location.hash) {
    amend({ cluster });
    await showCluster(summary.auditors, showList);
  }
}

/** Resolves to the number of the first cluster listed, or 0. */
async function showList() {
  const ticket = ++listings;
  const asked = JSON.stringify([source(), filters(), place().find, place().from]);
  const { first, content } = await (
    place().find ? lookUp().then((content) => ({ first: 0, content })) : clusters()
  ).catch((error) => ({
    first: 0,
    content: [failure(error)],
  }));
  if (
    ticket === listings &&
    asked === JSON.stringify([source(), filters(), place().find, place().from])
  ) {
    fill(list, ...content);
  }
  return first;
}

/** @returns {Promise<Listing>} */
async function clusters() {
  /** @type {ClusterList} */
  const page = await get("clusters", {
    ...source(),
    ...filters(),
    from: place().from,
    limit: PAGE_SIZE,
  });
  const first = page.items[0]?.cluster ?? 0;
  const rows = page.items.map((row) =>
    rowLink(
      `cluster-${row.cluster}`,
      linkTo({ ...NO_RECORD, cluster: row.cluster }),
      row.cluster === Number(place().cluster ?? first),
      div(
        "title",
        span("id", row.first.id),
        ruleBadge(row.rule),
        newBadge(row.fresh, "new or changed"),
        verdictBadge(row),
        row.all_pairs && span("muted", "all pairs judged"),
      ),
      div("muted", describeCluster(row), row.assignee && ` · for ${row.assignee}`),
      pairBadges(row.judged_pairs),
      pairBadges(row.judged_earlier, "Records judged earlier:"),
    ),
  );
  const onJudged = () => {
    closeCluster();
    dispatchEvent(new HashChangeEvent("hashchange"));
  };
  const heading = div(
    "heading",
    el("h2", {}, counted(page.total, "cluster")),
    page.total > 0 && bulkButton(page, shown?.auditors ?? [], onJudged),
  );
  return { first, content: [heading, ...rows, pager(page, PAGE_SIZE, "from")] };
}
