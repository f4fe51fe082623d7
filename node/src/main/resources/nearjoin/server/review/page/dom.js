/** Builds elements. Strings only ever become text nodes, so no record can become markup. */

import { count } from "./format.js";
import { linkTo } from "./place.js";

/** @import { Page, Query } from "./types.js" */
/** @typedef {Node | string | false | null | undefined} Child */

/**
 * @template {keyof HTMLElementTagNameMap} Tag
 * @param {Tag} tag
 * @param {Partial<HTMLElementTagNameMap[Tag]>} properties
 * @param {Child[]} children
 * @returns {HTMLElementTagNameMap[Tag]}
 */
export function el(tag, properties, ...children) {
  const element = Object.assign(document.createElement(tag), properties);
  fill(element, ...children);
  return element;
}

/** @param {string} id an element of index.html */
export function part(id) {
  return /** @type {HTMLElement} */ (document.getElementById(id));
}

/**
 * @param {Element} parent
 * @param {Child[]} children
 */
export function fill(parent, ...children) {
  keepingFocus(() =>
    parent.replaceChildren(...children.flatMap((child) => (child ? [child] : []))),
  );
}

/**
 * Unchanged notices stay, or a screen reader would repeat them and a click could miss its link.
 *
 * @param {Element} parent
 * @param {Child[]} children
 */
export function fillIfChanged(parent, ...children) {
  const fresh = div("", ...children);
  if (wording(fresh) !== wording(parent)) {
    fill(parent, ...fresh.childNodes);
  }
}

/** @param {Element} box its words, and where its links lead */
function wording(box) {
  return box.textContent + [...box.querySelectorAll("a")].map((link) => link.hash).join();
}

/**
 * If the change removes the focused element, the focus goes to its successor with the same id.
 *
 * @param {() => void} change
 */
export function keepingFocus(change) {
  const focused = document.activeElement;
  change();
  if (focused?.id && focused !== document.activeElement) {
    const successor = document.getElementById(focused.id);
    successor?.focus({ preventScroll: true });
    if (isSearch(focused) && isSearch(successor)) {
      carryText(focused, successor);
    }
  }
}

/**
 * @param {Element | null} element
 * @returns {element is HTMLInputElement}
 */
function isSearch(element) {
  return element instanceof HTMLInputElement && element.type === "search";
}

/**
 * A search field's default is what was last asked. What was typed since stays, unless the page has
 * moved to another search.
 *
 * @param {HTMLInputElement} from
 * @param {HTMLInputElement} to
 */
function carryText(from, to) {
  if (from.defaultValue.trim() === to.defaultValue.trim()) {
    to.value = from.value;
    to.setSelectionRange(from.selectionStart, from.selectionEnd);
  }
}

/**
 * @param {string} label
 * @param {string} text shown on a click
 */
export function popup(label, text) {
  return el("details", {}, el("summary", {}, label), div("card popup", text));
}

/**
 * @param {string} id
 * @param {string[][]} choices each a value and its text
 * @param {string | undefined} chosen
 * @param {(value: string, byKeys: boolean) => void} onChange
 */
export function menu(id, choices, chosen, onChange) {
  // A bookmark may hold a value that is not on offer. It still applies, so it must show.
  const all =
    !chosen || choices.some(([value]) => value === chosen)
      ? choices
      : [...choices, [chosen, chosen]];
  const select = el("select", { id }, ...all.map(([value, text]) => el("option", { value }, text)));
  select.value = chosen ?? "";
  // A menu with the focus takes the page's keys for choices. Only arrow keys need it to stay.
  let byKeys = false;
  select.onkeydown = () => (byKeys = true);
  select.onpointerdown = () => (byKeys = false);
  select.onchange = () => {
    if (!byKeys) {
      select.blur();
    }
    onChange(select.value, byKeys);
  };
  return select;
}

/**
 * A submit handler that keeps the browser from loading another page. The focus stays in its field,
 * or further letters would act as the page's keys.
 *
 * @param {() => unknown} action
 */
export function submitting(action) {
  return (/** @type {SubmitEvent} */ event) => {
    event.preventDefault();
    if (isSearch(document.activeElement)) {
      document.activeElement.defaultValue = document.activeElement.value;
    }
    action();
  };
}

/**
 * @param {string} className
 * @param {Child[]} children
 */
export function div(className, ...children) {
  return el("div", { className }, ...children);
}

/**
 * @param {string} className
 * @param {Child[]} children
 */
export function span(className, ...children) {
  return el("span", { className }, ...children);
}

/** @param {Child[]} children */
export function notice(...children) {
  return el("div", { className: "notice", role: "status" }, ...children);
}

/** @param {unknown} error */
export function failure(error) {
  return el(
    "p",
    { className: "notice failed", role: "alert" },
    error instanceof Error ? error.message : String(error),
  );
}

/**
 * A box that is filled when its content arrives, or says why it did not.
 *
 * @param {string} className
 * @param {Promise<Child[]>} content
 * @param {() => unknown} [onShown]
 */
export function eventually(className, content, onShown) {
  const box = div(className, el("p", { className: "waiting" }, "Loading…"));
  content.then(
    (children) => {
      fill(box, ...children);
      onShown?.();
    },
    (error) => fill(box, failure(error)),
  );
  return box;
}

/**
 * A row of a list that leads somewhere. A click on the open row reads it again.
 *
 * @param {string} id
 * @param {string} href
 * @param {boolean} chosen
 * @param {Child[]} children
 */
export function rowLink(id, href, chosen, ...children) {
  const onclick = () => {
    if (href === location.hash) {
      dispatchEvent(new HashChangeEvent("hashchange"));
    }
  };
  return el("a", { id, className: "row", href, onclick, ariaCurrent: String(chosen) }, ...children);
}

/**
 * @param {Page<unknown>} page
 * @param {number} size how many items a page holds
 * @param {string} parameter where the address keeps the start of this list's page
 * @param {Query} leaving what else changes in the address with the page
 */
export function pager(
  { offset, total, items, previous_from, next_from },
  size,
  parameter,
  leaving = {},
) {
  const end = offset + items.length;
  /** @type {(label: string, to: number, possible: boolean) => HTMLElement} */
  const step = (label, to, possible) =>
    possible
      ? el(
          "a",
          { id: `${parameter}-${label}`, href: linkTo({ ...leaving, [parameter]: to }) },
          label,
        )
      : span("muted", label);
  return (
    (offset > 0 || end < total) &&
    div(
      "pager",
      span("muted", `${count(Math.min(offset + 1, end))}–${count(end)} of ${count(total)}`),
      step("Previous", previous_from ?? Math.max(0, offset - size), offset > 0),
      step("Next", next_from ?? offset + size, end < total),
    )
  );
}
