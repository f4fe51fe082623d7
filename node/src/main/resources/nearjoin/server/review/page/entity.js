/** One entity: its conflicts, records and links. */

import { encode, get } from "./api.js";
import { div, el, eventually, notice, pager, span } from "./dom.js";
import { count, counted } from "./format.js";
import { linkAsItIsNow, recordName } from "./links.js";
import { linkTo, linkToClusters, linkToComparison, place, source } from "./place.js";
import { ruleBadge } from "./rules.js";

/** @import { Conflict, Entity } from "./types.js" */

const PAGE_SIZE = 20;

/** @param {boolean} conflict */
export function conflictBadge(conflict) {
  return conflict && span("badge unsure", "conflict");
}

/**
 * @param {string} id which may since have been merged into another
 * @param {string} [home] the entity of the record that the address names, if it names one
 */
export function entityPane(id, home) {
  const query = { ...source(), offset: place().entity_from, limit: PAGE_SIZE };
  const entity = get(`entities/${encodeURIComponent(id)}`, query);
  return Object.assign(
    eventually(
      "",
      entity.then((it) => [departure(it, home), ...cards(id, it)]),
    ),
    { id: "entity" },
  );
}

/**
 * @param {Entity} shown
 * @param {string} [home]
 */
function departure({ entity, run }, home) {
  const { of_office, of_id } = place();
  return (
    of_id &&
    entity !== home &&
    notice(
      `In run ${run}, ${of_office} ${of_id} is not in the entity below. `,
      home &&
        el("a", { href: linkTo({ entity: home, entity_from: undefined }) }, `It is in ${home}.`),
    )
  );
}

/**
 * @param {string} asked
 * @param {Entity} found
 */
function cards(
  asked,
  { entity, run, state, size, conflict, offset, records, clusters, links, conflicts },
) {
  const main = div(
    "card",
    div(
      "heading",
      el("h2", {}, `Entity ${entity}`, conflictBadge(conflict)),
      state === "live" && span("muted", counted(size, "record")),
      el(
        "a",
        { id: "lasting-link", className: "figure", href: `#${encode({ entity })}` },
        "Link that follows the latest run",
      ),
    ),
    asked !== entity && notice(`${asked} was merged into this entity.`),
    state === "ended" &&
      notice(`It has ended: as of run ${run}, none of its records is in it any more.`),
    ...records.map((it) => div("row record", recordName(it))),
    pager({ run, offset, total: size, items: records }, PAGE_SIZE, "entity_from"),
    clusters.length > 0 &&
      div(
        "heading other-rules",
        span("label", "Its records are in"),
        ...clusters.map(({ rule, cluster }) =>
          el(
            "a",
            { className: "its-cluster", href: linkToClusters({ run, cluster, from: cluster }) },
            `Cluster ${count(cluster)} `,
            ruleBadge(rule),
          ),
        ),
      ),
  );
  return [
    main,
    conflicts.length > 0 &&
      div(
        "card",
        el("h2", {}, "Judged distinct, but still joined"),
        ...conflicts.map(conflictRow),
        el(
          "p",
          { className: "muted" },
          "To part them in the next run, judge a pair of each path distinct, or withdraw its link.",
        ),
      ),
    links.length > 0 && div("card", el("h2", {}, "Links"), ...links.map(linkAsItIsNow)),
  ];
}

/** @param {Conflict} conflict */
function conflictRow({ a, b, path }) {
  const steps = path.flatMap((record, at) => [
    at > 0 &&
      el(
        "a",
        { className: "step", href: linkToComparison(path[at - 1], record, record.rule) },
        `— ${record.via}${record.rule ? ` under ${record.rule}` : ""} —`,
      ),
    recordName(record),
  ]);
  return div(
    "row conflict",
    el("a", { href: linkToComparison(a, b) }, recordName(a), " and ", recordName(b)),
    div("path", span("label", "Path"), ...steps),
  );
}
