/** Single keys that step through the clusters and judge them. */

import { clusterPane, pairOnShow, revealRecords } from "./cluster.js";
import { judge } from "./verdict.js";
import { afterCluster, afterPair, beforeCluster, pastCluster } from "./walk.js";

/** @type {Record<string, string>} */
const FINDING_OF_KEY = { d: "duplicate", x: "distinct", u: "unsure" };

/** A letter or digit that is no key of the page belongs to words that have missed their field. */
const STRAY = /^(?![npdxu])[\p{L}\p{N}]$/iu;

const FIELD = "input:not([type=checkbox], [type=password])";

/** While a key's work lasts, others are dropped: they would hit a pair that nobody has seen. */
let working = false;

/** Only the auditor ends this. A field that the page takes away may still be typed at. */
let inField = false;

export function listenForKeys() {
  addEventListener("focusin", ({ target }) => (inField = matches(target, FIELD)));
  addEventListener("input", ({ target }) => (inField = matches(target, FIELD)));
  addEventListener("pointerdown", (event) => (inField = mayAimAtAField(event)));
  addEventListener("keydown", async (event) => {
    const typing = inField || matches(event.target, `${FIELD}, select`);
    const modified = event.ctrlKey || event.metaKey || event.altKey;
    inField ||= !typing && !modified && STRAY.test(event.key) && !matches(event.target, "input");
    if (event.key === "Escape" && typing && event.target instanceof HTMLElement) {
      inField = false;
      event.target.blur();
    }
    const listed = document.getElementById("clusters") && !document.querySelector("dialog[open]");
    if (working || typing || modified || event.repeat || !listed) {
      return;
    }
    working = true;
    const address = location.hash;
    try {
      const next = await act(event.key.toLowerCase(), event.shiftKey);
      if (next && address === location.hash) {
        location.hash = next;
      }
    } catch {
      // The list fails in the same way, and says why.
      dispatchEvent(new HashChangeEvent("hashchange"));
    } finally {
      working = false;
    }
  });
}

/**
 * The cluster that is leaving still shows its fields, but they take no click.
 *
 * @param {PointerEvent} event
 */
function mayAimAtAField({ target, x, y }) {
  const { left, right, top, bottom } = clusterPane.getBoundingClientRect();
  const within = left <= x && x <= right && top <= y && y <= bottom;
  return matches(target, FIELD) || (clusterPane.inert && within);
}

/**
 * @param {EventTarget | null} target
 * @param {string} selector
 */
function matches(target, selector) {
  return target instanceof Element && target.matches(selector);
}

/**
 * Resolves to the address at which to go on, if any.
 *
 * @param {string} key
 * @param {boolean} wholeCluster
 */
async function act(key, wholeCluster) {
  if (key === "n" || key === "p") {
    return key === "n" ? afterCluster() : beforeCluster();
  }
  const open = key in FINDING_OF_KEY ? pairOnShow() : undefined;
  // A key that had to bring the records into view was pressed before they were read.
  if (!open || revealRecords()) {
    return undefined;
  }
  const address = location.hash;
  const saved = await judge(open.large && wholeCluster ? "cluster" : "pair", FINDING_OF_KEY[key]);
  if (!saved || address !== location.hash) {
    return undefined;
  }
  try {
    const nextPair = open.large && !wholeCluster ? await afterPair(open.pair) : undefined;
    return nextPair ?? (await afterCluster()) ?? pastCluster("last");
  } catch {
    return pastCluster("failed");
  }
}
