# 478. What an auditor has entered is lost without a word

**Found by** using the page of 0.5.0.

**How it shows.** Choose a finding, type a note, and sign out, or save with a revoked credential. The sign-in form appears, and the entry is gone.

**Cause.** Drafts lived only in the page's memory. Signing out loads the page anew, and the question before leaving was switched off once the credential was gone.

**Fix.** A draft ends only by being saved or discarded. Drafts are kept in the tab's session storage under their author's name. Signing out, or opening a link with another credential, asks first. After a refused credential the sign-in form says how many there are and whose, without their text. They come back for that name, and are dropped for any other.

The rest of the kind, found by reading each field and each write:

| Loss | Now |
|---|---|
| A reload, or *Erase notes*, which reloads | The drafts come back |
| The browser cut a pasted note at 1,000 characters | The node refuses it, and it stays a draft |
| *Withdraw* dropped a note that had just been typed | It stays a draft |
| Closing *Judge all* dropped its note, and hid a later failure or that it had stopped half-way | Both are listed |
| An assignment that failed after moving on was reported in an element that was gone | It is listed |
| *Assign to* the same auditor with a new note saved nothing | It saves the note |

**Considered.** Keeping the page on show under a sign-in dialog. A revoked user would go on seeing records. Local storage would outlast the tab, and leave notes on a shared computer's disk.

**Cost.** An unsaved note stays in the tab after its author's credential is refused, until someone signs in or the tab is closed.

**Test.** `UnsavedInputTest`.

Status: fixed
