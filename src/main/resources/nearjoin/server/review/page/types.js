/** The shapes of the API's answers. This file is read by type checkers only. */

/**
 * @typedef {object} Run
 * @property {number} run
 * @property {"queued" | "running" | "complete" | "failed"} state
 * @property {string} requested_at
 * @property {number} [base]
 * @property {string} [failure]
 * @property {number} pairs
 * @property {number} new_pairs
 * @property {number} bytes_moved
 * @property {number} data_bytes
 * @property {{phase: string, awaited: {office: string, since: string}[]}} [progress]
 */

/**
 * @typedef {object} Findings
 * @property {string} threshold
 * @property {Record<string, number>} cutoff
 * @property {number} records
 * @property {number} clusters
 * @property {number} gone_pairs
 * @property {string[]} kinds
 * @property {{office: string, accepted_at: string}[]} losses
 * @property {Record<string, number>} bytes_by_phase
 * @property {Record<string, number>} pairs_by_percent
 * @property {Record<string, number>} pairs_by_office
 */

/** @typedef {Run & Findings} Summary */

/**
 * @template T
 * @typedef {{run: number, total: number, offset: number, items: T[]}} Page
 */

/** @typedef {{finding: string, note: string, by: string, at: string, run: number}} Verdict */

/**
 * @typedef {object} RecordRow
 * @property {string} office
 * @property {string} id
 * @property {string} kind
 * @property {boolean} fresh
 * @property {number} cluster
 * @property {number} partners
 */

/**
 * @typedef {object} ClusterRow
 * @property {number} cluster
 * @property {number} records
 * @property {number} pairs
 * @property {boolean} fresh
 * @property {number} lowest_percent
 * @property {number} highest_percent
 * @property {Record<string, number>} offices
 * @property {RecordRow} first
 * @property {Verdict | null} verdict
 */

/** @typedef {{record: RecordRow, jaccard: number, verdict: Verdict | null}} PartnerRow */
/** @typedef {{name: string, counted: boolean, parts: {text: string, differs: boolean}[]}} Field */
/** @typedef {{office: string, id: string, fields: Field[], notice: string | null}} Side */

/**
 * @typedef {object} Comparison
 * @property {number} overlap
 * @property {number} union
 * @property {number} jaccard
 * @property {[Side, Side]} sides
 * @property {Verdict | null} verdict
 */

/** @typedef {Record<string, string | number | undefined>} Query */

export {};
