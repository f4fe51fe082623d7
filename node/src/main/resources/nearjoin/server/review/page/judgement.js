/** One subject's verdict as the page knows it, the auditor's draft, and saving that. */

import { call, hasStatus, mayHaveTakenEffect, poll } from "./api.js";
import { drafts } from "./drafts.js";
import { session } from "./session.js";

/** @import { Draft } from "./drafts.js" */
/** @import { Query, Standing, Verdict } from "./types.js" */

export class Judgement {
  /** Counts the answers that were asked for, so that a slow one cannot replace a later one. */
  #asked = 0;

  /**
   * @param {Query} subject the result, and the cluster or both records
   * @param {Standing} standing
   */
  constructor(subject, standing) {
    this.subject = subject;
    this.standing = standing;
    // An erasure changes the digest, and with it what a number means, but not what two ids mean.
    this.key = JSON.stringify({ ...subject, digest: subject.cluster && subject.digest });
  }

  get draft() {
    return drafts.get(this.key);
  }

  /** The auditor's own verdict, if that is what stands. */
  get own() {
    const { verdict } = this.standing;
    return verdict?.by === session.name ? verdict : null;
  }

  /** What a save would replace that is not the auditor's to replace in passing, as a sentence. */
  get rival() {
    const { verdict, pending } = this.standing;
    const changed = this.draft !== undefined && !isSame(this.draft.seen, verdict);
    if (verdict && (changed || !this.own)) {
      const note = verdict.note && `: “${verdict.note}”`;
      return `${verdict.by} has marked it ${verdict.finding}${changed ? " meanwhile" : ""}${note}.`;
    } else if (pending) {
      return "An earlier verdict may hold. History has it.";
    }
    return changed ? "Its verdict was withdrawn meanwhile." : undefined;
  }

  /** @param {Pick<Draft, "finding" | "note" | "form">} entered */
  enter(entered) {
    const draft = this.draft ?? { ...entered, seen: this.standing.verdict, address: location.hash };
    drafts.set(this.key, Object.assign(draft, entered));
    return draft;
  }

  /** A failure leaves what is known, for each write is checked against the node's own state. */
  async reread() {
    const ticket = ++this.#asked;
    const standing = await poll("verdicts", this.subject).catch(() => undefined);
    if (standing && ticket === this.#asked) {
      this.standing = standing;
    }
  }

  /**
   * Resolves to whether it is saved. If not, the draft says why.
   *
   * @param {Draft} draft
   * @param {boolean} giving false to withdraw
   * @param {boolean} replacing whether the auditor has agreed to replace the rival
   */
  async save(draft, giving, replacing) {
    // The browser's own check would move the focus out of the note.
    if (giving && !draft.finding) {
      draft.failure = "A verdict is not saved. Choose duplicate, distinct or unsure first.";
      return false;
    } else if (this.#dropErasedNote(draft)) {
      return false;
    } else if (replacing) {
      draft.seen = this.standing.verdict;
    } else if (this.rival) {
      draft.failure = this.#refusal();
      return false;
    }
    const { finding, note } = draft;
    const { revision } = this.standing;
    const unsent = !giving && note !== "" && note !== this.own?.note;
    Object.assign(draft, { saving: true, failure: undefined });
    try {
      const query = { ...this.subject, revision };
      this.standing = await (giving
        ? call("PUT", "verdicts", query, { finding, note })
        : call("DELETE", "verdicts", query));
      this.#asked++;
    } catch (error) {
      const unsure = mayHaveTakenEffect(error);
      if (unsure || hasStatus(error, 409)) {
        await this.reread();
      }
      const { own, standing } = this;
      if (this.#dropErasedNote(draft)) {
        return false;
      }
      const arrived = giving ? own?.finding === finding && own?.note === note : !standing.verdict;
      if (!(unsure && arrived && standing.revision !== revision)) {
        draft.failure = this.#explain(error);
        return false;
      }
    } finally {
      draft.saving = false;
    }
    draft.seen = this.standing.verdict;
    // What was typed during the save stays a draft, as does a new note, which no withdrawal takes.
    if (!unsent && draft.finding === finding && draft.note === note) {
      drafts.delete(this.key);
    }
    return true;
  }

  /**
   * Says whether the draft began from a note that has been erased since. What was added stays.
   *
   * @param {Draft} draft
   */
  #dropErasedNote(draft) {
    const { seen, note } = draft;
    if (note === "" || !seen?.note || !isSame({ ...seen, note: "" }, this.own)) {
      return false;
    }
    const failure = "A verdict is not saved, since its note was erased meanwhile.";
    Object.assign(draft, { note: note.replace(seen.note, "").trim(), seen: this.own, failure });
    return true;
  }

  /** @param {unknown} error */
  #explain(error) {
    const message = error instanceof Error ? error.message : String(error);
    if (mayHaveTakenEffect(error)) {
      return `A verdict may not be saved. Saving it again is safe. ${message}`;
    }
    return hasStatus(error, 409) && this.rival
      ? this.#refusal()
      : `A verdict is not saved. ${message}`;
  }

  #refusal() {
    return `A verdict is not saved. ${this.rival} To overrule that, tick “Replace” first.`;
  }
}

/**
 * @param {Verdict | null} one
 * @param {Verdict | null} other
 */
function isSame(one, other) {
  return (
    one?.finding === other?.finding &&
    one?.note === other?.note &&
    one?.by === other?.by &&
    one?.at === other?.at
  );
}
