/** Who is signed in. The credential lives only as long as the tab. */

const CREDENTIAL = "nearjoin-credential";
const REFUSAL = "nearjoin-refusal";
const VISIT = "nearjoin-visit";

/** The user, once the node has said who that is. */
export const session = { name: "", role: "", offices: /** @type {string[]} */ ([]) };

/** Whether the page is loading itself anew. */
export let restarting = false;

export function restart() {
  restarting = true;
  location.reload();
}

export function credential() {
  return sessionStorage.getItem(CREDENTIAL);
}

/**
 * In place of another user it loads the page anew, as signing out does, so that nothing of theirs
 * is left.
 *
 * @param {string} secret
 */
export function signIn(secret) {
  const replacing = credential() !== null;
  sessionStorage.setItem(CREDENTIAL, secret);
  sessionStorage.setItem(VISIT, String(Math.random()));
  if (replacing) {
    restart();
  } else {
    dispatchEvent(new HashChangeEvent("hashchange"));
  }
}

/** @param {string} [refusal] why, for the sign-in form */
export function signOut(refusal = "") {
  // Calls that are still under way fail too, and must not replace the first reason.
  if (credential() === null) {
    return;
  }
  sessionStorage.removeItem(CREDENTIAL);
  sessionStorage.removeItem(VISIT);
  sessionStorage.setItem(REFUSAL, refusal);
  restart();
}

/** Marks the tab's present history entry as this user's, for its address may name records. */
export function claimAddress() {
  history.replaceState(sessionStorage.getItem(VISIT), "");
}

/** Empties the address if it is from before the last sign-in or sign-out, as after Back. */
export function dropForeignAddress() {
  if (history.state !== null && history.state !== sessionStorage.getItem(VISIT)) {
    history.replaceState(null, "", location.pathname);
  }
}

// Back can also bring a whole page out of the browser's cache, with all that it showed.
addEventListener("pageshow", (event) => {
  if (event.persisted) {
    document.body.replaceChildren();
    restart();
  }
});

/** Why the last credential was dropped. It is told once. */
export function takeRefusal() {
  const refusal = sessionStorage.getItem(REFUSAL);
  sessionStorage.removeItem(REFUSAL);
  return refusal;
}
