/** Who is signed in. The credential lives only as long as the tab. */

const CREDENTIAL = "nearjoin-credential";
const REFUSAL = "nearjoin-refusal";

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
  if (replacing) {
    location.reload();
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
  sessionStorage.setItem(REFUSAL, refusal);
  location.reload();
}

/** Why the last credential was dropped. It is told once. */
export function takeRefusal() {
  const refusal = sessionStorage.getItem(REFUSAL);
  sessionStorage.removeItem(REFUSAL);
  return refusal;
}
