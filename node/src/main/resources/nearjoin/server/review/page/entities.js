/** The list of entities beside the one that is open, or the list of links. */

import { get } from "./api.js";
import { div, el, eventually, menu, notice, pager, rowLink, span, submitting } from "./dom.js";
import { conflictBadge, entityPane } from "./entity.js";
import { exportButtons } from "./exports.js";
import { counted } from "./format.js";
import { linkRow, recordName } from "./links.js";
import { NO_ENTITY, amend, linkTo, place, source } from "./place.js";
import { latestRunLink } from "./result-link.js";

/** @import { EntityRow, Link, Page, Query } from "./types.js" */

const PAGE_SIZE = 12;
const LISTS = [
  ["", "All entities"],
  ["conflicts", "In conflict"],
  ["links", "Links"],
];

export function entitiesView() {
  if (source().interim) {
    return div("", notice("An interim result has no entities."), latestRunLink());
  }
  const { entities: list, entities_from, of_office, of_id } = place();
  const conflict = list === "conflicts" ? "true" : undefined;
  const part = { offset: entities_from, limit: PAGE_SIZE };
  const id = el("input", { id: "entity-id", type: "search", autocomplete: "off", required: true });
  return div(
    "",
    div(
      "filters",
      el(
        "label",
        {},
        "Show",
        menu("entity-list", LISTS, list, (entities) => startOver({ entities })),
      ),
      list !== "links" &&
        exportButtons(
          () => ({ content: "entities", conflict }),
          conflict ? "Export these" : "Export all",
        ),
      el(
        "form",
        { className: "find", onsubmit: submitting(() => startOver({ entity: id.value.trim() })) },
        el("label", {}, "Entity id", id),
        el("button", {}, "Open"),
      ),
    ),
    list === "links"
      ? eventually("card exports", get("links", part).then(links))
      : eventually(
          "panes",
          get("entities", { ...source(), ...part, conflict, office: of_office, id: of_id }).then(
            panes(location.hash),
          ),
        ),
  );
}

/** @param {Query} changes */
function startOver(changes) {
  location.hash = linkTo({ ...NO_ENTITY, ...changes });
}

/** @param {Page<Link>} page */
function links(page) {
  return [
    el("h2", {}, counted(page.total, "link")),
    ...page.items.map((it) => linkRow(it)),
    pager(page, PAGE_SIZE, "entities_from"),
    el(
      "p",
      { className: "muted" },
      "To link two records that no rule pairs, open them under Compare.",
    ),
  ];
}

/** @param {string} address for which the list was asked */
function panes(address) {
  return (/** @type {Page<EntityRow>} */ page) => {
    if (address !== location.hash) {
      return [];
    }
    const { entity = page.items[0]?.entity, of_office, of_id } = place();
    amend({ entity });
    const rows = page.items.map((row, at) =>
      rowLink(
        `entity-${at}`,
        linkTo({ entity: row.entity, entity_from: undefined }),
        row.entity === entity,
        div("title", span("id", row.entity), conflictBadge(row.conflict)),
        div(
          "muted",
          `${counted(row.size, "record")}`,
          row.records[0] && span("", " · ", recordName(row.records[0])),
        ),
      ),
    );
    const title = !of_id
      ? counted(page.total, "entity", "entities")
      : page.total > 0
        ? `The entity of ${of_office} ${of_id}`
        : `${of_office} ${of_id} is in no entity`;
    const all = linkTo({ of_office: undefined, of_id: undefined });
    return [
      el(
        "section",
        { id: "entities", className: "card", ariaLabel: "Entities" },
        el("h2", {}, title),
        ...rows,
        pager(page, PAGE_SIZE, "entities_from"),
        of_id && div("pager", el("a", { href: all }, "Back to all entities")),
      ),
      entity && entityPane(entity, page.items[0]?.entity),
    ];
  };
}
