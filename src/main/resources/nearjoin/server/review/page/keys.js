/** Single keys that step through the clusters and judge them. */

import { stepCluster } from "./clusters.js";
import { judge } from "./verdict.js";

/** @type {Record<string, string>} */
const FINDING_OF_KEY = { d: "duplicate", x: "distinct", u: "unsure" };

/** While a key's work lasts, others are dropped: they would hit a pair that nobody has seen. */
let working = false;

export function listenForKeys() {
  addEventListener("keydown", async (event) => {
    const typing =
      event.target instanceof Element &&
      event.target.closest("input:not([type=radio]), select, dialog");
    const modified = event.ctrlKey || event.metaKey || event.altKey;
    if (event.key === "Escape" && typing instanceof HTMLElement) {
      typing.blur();
    }
    if (working || typing || modified || event.repeat || !document.getElementById("clusters")) {
      return;
    }
    working = true;
    try {
      await act(event.key.toLowerCase(), event.shiftKey);
    } catch {
      // The list fails in the same way, and says why.
      dispatchEvent(new HashChangeEvent("hashchange"));
    } finally {
      working = false;
    }
  });
}

/**
 * @param {string} key
 * @param {boolean} wholeCluster
 */
async function act(key, wholeCluster) {
  if (key === "n" || key === "p") {
    return stepCluster(key === "n" ? 1 : -1);
  }
  const large = document.getElementById("cluster-verdict") !== null;
  const address = location.hash;
  const saved =
    key in FINDING_OF_KEY &&
    (await judge(large && wholeCluster ? "cluster" : "pair", FINDING_OF_KEY[key]));
  if (!saved || address !== location.hash) {
    return;
  }
  if (large && !wholeCluster) {
    const next = document.querySelector(".partners .row[aria-current=true] + .row");
    return next instanceof HTMLElement ? next.click() : undefined;
  }
  return stepCluster(1);
}
