/** Calls to the node that served this page. The credential lives only as long as the tab. */

/** @import { Query } from "./types.js" */

const CREDENTIAL = "nearjoin-credential";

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

/** @param {string} secret */
export function signIn(secret) {
  sessionStorage.setItem(CREDENTIAL, secret);
}

export function signOut() {
  sessionStorage.removeItem(CREDENTIAL);
}

export function isSignedIn() {
  return sessionStorage.getItem(CREDENTIAL) !== null;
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
 * @param {string} method
 * @param {string} resource the path under /v1
 * @param {Query} query
 * @param {object} [body]
 * @returns {Promise<any>}
 */
export async function call(method, resource, query, body) {
  const response = await fetch(`/v1/${resource}?${encode(query)}`, {
    method,
    headers: { Authorization: `Bearer ${sessionStorage.getItem(CREDENTIAL)}` },
    body: body && JSON.stringify(body),
  }).catch(() => {
    throw new ApiError(0, "This node does not answer. Reload, or open the page on another voter.");
  });
  const answer = await response.json();
  if (!response.ok) {
    throw new ApiError(response.status, answer.error.message);
  }
  return answer;
}

/**
 * @param {string} resource
 * @param {Query} query
 */
export function get(resource, query = {}) {
  return call("GET", resource, query);
}
