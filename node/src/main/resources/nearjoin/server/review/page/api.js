/** Calls to the node that served this page. */

import { keepReceipts, presentedReceipts } from "./receipts.js";
import { credential, signOut } from "./session.js";

/** @import { Query } from "./types.js" */

const PATIENCE_SECONDS = 60;
const REFUSED =
  "This node does not accept that credential. It may be mistyped, have expired, or been revoked. " +
  "Or this is the wrong node: auditors and clerks sign in at a voter, and checkers at their own office’s node.";

/** How many calls the auditor is waiting for. */
let awaited = 0;

export class ApiError extends Error {
  /**
   * @param {number} status 0 if the node did not answer
   * @param {string} message
   */
  constructor(status, message) {
    super(message);
    this.status = status;
  }
}

/**
 * @param {unknown} error
 * @param {number} status
 */
export function hasStatus(error, status) {
  return error instanceof ApiError && error.status === status;
}

/**
 * Whether a write that failed so may have been carried out all the same.
 *
 * @param {unknown} error
 */
export function mayHaveTakenEffect(error) {
  return !(error instanceof ApiError) || error.status === 0 || error.status >= 500;
}

/**
 * Leaves out what is empty.
 *
 * @param {Query} query
 */
export function encode(query) {
  const given = Object.entries(query).filter(([, value]) => value !== undefined && value !== "");
  return new URLSearchParams(given.map(([name, value]) => [name, String(value)])).toString();
}

/**
 * A call that the auditor waits for. The page shows that it is waiting. A 404 raises the event
 * `missing`, since the whole result may be gone.
 *
 * @param {string} method
 * @param {string} resource the path under /v1
 * @param {Query} query
 * @param {object} [body]
 */
export async function call(method, resource, query, body) {
  document.body.classList.toggle("awaiting", ++awaited > 0);
  try {
    return await send(method, resource, query, body);
  } catch (error) {
    if (hasStatus(error, 404)) {
      dispatchEvent(new Event("missing"));
    }
    throw error;
  } finally {
    document.body.classList.toggle("awaiting", --awaited > 0);
  }
}

/**
 * @param {string} resource
 * @param {Query} query
 */
export function get(resource, query = {}) {
  return call("GET", resource, query);
}

/**
 * A call in the background, which shows no wait.
 *
 * @param {string} resource
 * @param {Query} query
 */
export function poll(resource, query = {}) {
  return send("GET", resource, query);
}

/**
 * @param {string} method
 * @param {string} resource
 * @param {Query} query
 * @param {object} [body]
 * @returns {Promise<any>}
 */
async function send(method, resource, query, body) {
  const signal = AbortSignal.timeout(PATIENCE_SECONDS * 1000);
  const silent = () => {
    const what = signal.aborted
      ? `This node has not answered for ${PATIENCE_SECONDS} seconds.`
      : "This node does not answer.";
    throw new ApiError(0, `${what} Try again, or open the page on another voter.`);
  };
  const response = await fetch(`/v1/${resource}?${encode(query)}`, {
    method,
    headers: { Authorization: `Bearer ${credential()}`, ...presentedReceipts() },
    body: body && JSON.stringify(body),
    signal,
  }).catch(silent);
  keepReceipts(response);
  const answer = await response.json().catch(silent);
  if (response.status === 401) {
    signOut(REFUSED);
  }
  if (!response.ok) {
    throw new ApiError(response.status, answer.error.message);
  }
  return answer;
}
