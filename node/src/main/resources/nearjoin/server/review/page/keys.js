/** Keys that step through the clusters and judge them. */

import { clusterPane, pairOnShow, revealRecords } from "./cluster.js";
import { part } from "./dom.js";
import { judge } from "./verdict.js";
import { afterCluster, afterPair, beforeCluster, pastCluster } from "./walk.js";

/** @type {Record<string, string>} */
const FINDING_OF_KEY = { d: "duplicate", x: "distinct", u: "unsure" };

/** A letter or digit that is no key of the page belongs to words that have missed their field. */
const STRAY = /^(?![npdxu])[\p{L}\p{N}]$/iu;

/** Any key that writes or corrects text. */
const TYPED = /^(.|Backspace|Dead|Process)$/u;

const FIELD = "input:not([type=checkbox], [type=password])";

const STATES = {
  on: "Keys are on.",
  off: "Keys are off. Esc turns them on.",
  moving: "Keys are on.",
  waiting: "Enter saves:",
  saving: "Saving…",
};

/**
 * While a key's work lasts, others are dropped: they would hit a pair that nobody has seen.
 *
 * @type {keyof typeof STATES | undefined}
 */
let work;

/** Only the auditor ends this. A field that the page takes away may still be typed at. */
let off = false;

/** @type {((confirmed: boolean) => void) | undefined} */
let endWait;

/** The verdict that waits for Enter. */
let proposal = "";

export function listenForKeys() {
  for (const type of ["focusin", "focusout", "input"]) {
    addEventListener(type, ({ target }) =>
      turnOff(off || (type !== "focusout" && matches(target, FIELD))),
    );
  }
  addEventListener("submit", () => turnOff(true));
  addEventListener("click", ({ target }) => turnOff(off || matches(target, "button.writes")));
  addEventListener("pointerdown", (event) => turnOff(mayAimAtAField(event)));
  for (const type of ["pointerdown", "hashchange", "focusin", "blur"]) {
    addEventListener(type, () => endWait?.(false));
  }
  addEventListener("keydown", onKey);
  showState();
}

/** @param {KeyboardEvent} event */
function onKey(event) {
  const { key, target, repeat } = event;
  if (event.ctrlKey || event.metaKey || event.altKey || repeat) {
    return;
  } else if (key === "Enter" && work === "waiting") {
    // Or it would also follow the link that has the focus.
    event.preventDefault();
    return endWait?.(true);
  } else if (key === "Escape") {
    endWait?.(false);
    if (isTyping() && target instanceof HTMLElement) {
      target.blur();
    }
    return turnOff(false);
  }
  const judging = work !== undefined && work !== "moving";
  if (judging ? TYPED.test(key) : STRAY.test(key) && !matches(target, "input, select")) {
    endWait?.(false);
    turnOff(true);
  }
  const listed = document.getElementById("clusters") && !document.querySelector("dialog[open]");
  if (!work && !isTyping() && listed) {
    follow(key.toLowerCase(), event.shiftKey);
  }
}

/**
 * @param {string} key
 * @param {boolean} wholeCluster
 */
async function follow(key, wholeCluster) {
  begin("moving");
  const address = location.hash;
  try {
    const next = await act(key, wholeCluster);
    if (next && address === location.hash) {
      location.hash = next;
    }
  } catch {
    // The list fails in the same way, and says why.
    dispatchEvent(new HashChangeEvent("hashchange"));
  } finally {
    begin(undefined);
  }
}

/**
 * Resolves to whether Enter came next. A letter alone may begin a word, however long the pause.
 *
 * @param {string} verdict
 */
function isConfirmed(verdict) {
  proposal = verdict;
  begin("waiting");
  return new Promise((resolve) => {
    endWait = resolve;
  });
}

function isTyping() {
  return off || matches(document.activeElement, `${FIELD}, select`);
}

/** @param {boolean} value */
function turnOff(value) {
  off = value;
  showState();
}

/** @param {keyof typeof STATES | undefined} next */
function begin(next) {
  work = next;
  showState();
}

function showState() {
  const state = work ?? (isTyping() ? "off" : "on");
  const textContent = state === "waiting" ? `${STATES[state]} ${proposal}` : STATES[state];
  Object.assign(part("keys"), { className: state, textContent });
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
  const noun = open.large && wholeCluster ? "cluster" : "pair";
  const confirmed = await isConfirmed(`this ${noun} is ${FINDING_OF_KEY[key]}.`);
  if (!confirmed || address !== location.hash || !pairOnShow()) {
    return undefined;
  }
  begin("saving");
  const saved = await judge(noun, FINDING_OF_KEY[key]);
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
