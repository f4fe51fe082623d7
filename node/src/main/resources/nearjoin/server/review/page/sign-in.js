/** The form that asks for a credential. */

import { el, failure, submitting } from "./dom.js";
import { describeStoredDrafts } from "./drafts.js";
import { signIn, takeRefusal } from "./session.js";

export function signInForm() {
  const refusal = takeRefusal();
  const unsaved = describeStoredDrafts();
  const secret = el("input", {
    type: "password",
    required: true,
    pattern: "\\s*[!-~]+\\s*",
    autocomplete: "off",
    autofocus: true,
  });
  const onsubmit = submitting(() => signIn(secret.value.trim()));
  return el(
    "form",
    { className: "card sign-in", onsubmit },
    el("h2", {}, "Sign in"),
    el("p", { className: "muted" }, "An admin makes a credential with “nearjoin credential add”."),
    el("label", {}, "Auditor's, clerk's or checker's credential", secret),
    refusal && failure(refusal),
    unsaved && failure(unsaved),
    el("button", { className: "primary" }, "Sign in"),
  );
}
