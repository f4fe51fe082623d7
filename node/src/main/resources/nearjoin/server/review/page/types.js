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
 * @typedef {object} RunDetails
 * @property {Interim} [interim]
 * @property {string} [digest] of a complete run's result
 * @property {number[]} kept_runs
 * @property {string[]} auditors
 * @property {string} threshold
 * @property {string} tokeniser
 * @property {string[]} fields
 * @property {Rule[]} [rules]
 * @property {Record<string, number>} [pairs_by_rule]
 * @property {Record<string, number>} cutoff
 * @property {number} records
 * @property {number} clusters
 * @property {number} gone_pairs
 * @property {string[]} kinds
 * @property {{office: string, accepted_at: string}[]} [losses]
 * @property {Record<string, number>} bytes_by_phase
 * @property {Record<string, number>} pairs_by_percent
 * @property {Record<string, number>} pairs_by_office
 */

/** @typedef {Run & RunDetails} Summary */

/**
 * @typedef {object} Rule what it leaves out comes from the run's settings
 * @property {string} name
 * @property {Record<string, string[]>} [where]
 * @property {Record<string, string[]>} [except]
 * @property {string[]} [fields]
 * @property {string[]} [roles]
 * @property {(string | string[])[]} [same]
 * @property {string} [tokeniser]
 * @property {string} [threshold]
 */

/**
 * @typedef {object} Interim
 * @property {string} id
 * @property {number} run
 * @property {number} pairs
 * @property {string} made_at
 * @property {string[]} lacking_offices
 * @property {Record<string, string>} lacking_cells each cell's owner
 * @property {string[]} rules_afresh
 */

/** @typedef {{name: string, role: string, offices: string[]}} Me */

/**
 * @template T
 * @typedef {object} Page
 * @property {number} run
 * @property {Interim} [interim]
 * @property {number} total
 * @property {number} offset
 * @property {T[]} items
 * @property {number} [previous_from]
 * @property {number} [next_from]
 * @property {string} [notice]
 */

/** @typedef {{finding: string, note: string, by: string, at: string, run: number}} Verdict */
/** @typedef {{from: "cluster" | "part", verdict: Verdict | null}} Inherited what counts for a pair without a verdict */
/** @typedef {{verdict: Verdict | null, pending?: boolean, conflict?: Verdict[], inherited?: Inherited}} Judged pending if a verdict may yet be carried to it */
/** @typedef {{duplicate: number, distinct: number, unsure: number, pending: number}} JudgedPairs */
/** @typedef {Judged & {revision: number, judged_pairs?: JudgedPairs}} Standing */
/** @typedef {{kind: string, at: string, by: string, run: number, rule?: string, verdict: (Verdict & {assignee?: string}) | null}} Change */

/**
 * @typedef {object} Finding
 * @property {string} [rule]
 * @property {"confirmed" | "reopened" | "fixed" | "unpaired" | "pending"} state
 * @property {string} [cause] why it is unpaired
 * @property {string} office
 * @property {string} id
 * @property {string | null} other_office
 * @property {string | null} other_id
 * @property {number} records
 * @property {Verdict} verdict
 */

/**
 * @typedef {object} RecordRow
 * @property {string} [rule]
 * @property {string} office
 * @property {string} id
 * @property {string} kind
 * @property {boolean} fresh
 * @property {number} cluster
 * @property {number} partners
 * @property {string} [earlier]
 */

/**
 * @typedef {object} ClusterRow
 * @property {string} [rule]
 * @property {number} cluster
 * @property {number} records
 * @property {number} pairs
 * @property {boolean} fresh
 * @property {number} lowest_percent
 * @property {number} highest_percent
 * @property {Record<string, number>} offices
 * @property {RecordRow} first
 * @property {Verdict | null} verdict
 * @property {number} revision
 * @property {string | null} assignee
 * @property {{note: string, by: string, at: string}} [assignment]
 * @property {JudgedPairs} [judged_pairs]
 * @property {string} [all_pairs] set if it has no verdict of its own, but all its pairs have one
 * @property {Partial<JudgedPairs>} [judged_earlier] counts records
 */

/** @typedef {Page<ClusterRow> & {revision: number}} ClusterList */

/**
 * @typedef {object} ClusterDetail
 * @property {ClusterRow} summary
 * @property {Page<RecordRow>} members
 * @property {{office_a: string, id_a: string, office_b: string, id_b: string}} suggested
 * @property {boolean} fits whether the suggested pair passes the filters
 */

/** @typedef {Judged & {record: RecordRow, jaccard: number}} PartnerRow */
/** @typedef {{text: string, differs: boolean, moved: boolean}} Part */
/** @typedef {{name: string, columns: string[], counted: boolean, same: boolean, parts: Part[]}} Field */
/** @typedef {{office: string, id: string, sequence: number, fields: Field[], disagreeing: string[], notice: string | null}} Side */

/**
 * @typedef {object} Comparison
 * @property {string} rule the one on show; empty in a run without rules
 * @property {{rule: string, jaccard: number | null, why_not: string | null}[]} rules
 * @property {{notice: string}[]} gone
 * @property {number | null} overlap
 * @property {number | null} union
 * @property {number | null} jaccard
 * @property {string | null} why_not
 * @property {string | null} notice
 * @property {number} revision
 * @property {number | null} cluster
 * @property {[Side, Side]} sides
 * @property {Verdict | null} verdict
 */

/** @typedef {{office: string, id: string}} RecordName */
/** @typedef {{entity: string, size: number, conflict: boolean, records: RecordName[]}} EntityRow */
/** @typedef {{a: RecordName, b: RecordName, by: string, at: string, note: string, revision: number, state: "waiting" | "active" | "dormant"}} Link */
/** @typedef {{a: RecordName, b: RecordName, path: (RecordName & {via?: string, rule?: string})[]}} Conflict */

/**
 * @typedef {object} EntityDetails
 * @property {number} run
 * @property {"live" | "ended"} state
 * @property {number} offset
 * @property {{rule?: string, cluster: number}[]} clusters
 * @property {Link[]} links
 * @property {Conflict[]} conflicts
 */

/** @typedef {EntityRow & EntityDetails} Entity */

/** @typedef {Record<string, string | number | undefined>} Query */

export {};
