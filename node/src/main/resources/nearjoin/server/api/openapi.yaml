openapi: 3.1.0
info:
  title: nearjoin
  version: "0.6.0"
  description: |
    Every node serves this API, and this document at `/openapi.yaml`. Off loopback, nodes serve only HTTPS. docs/scripting.md has examples.

    Paths under `/v1/offices/{office}` are served by that office's own node, which answers reads even while it is cut off, for up to 7 days.
    Results and changes to the cluster are served by any voter. Other nodes answer `NOT_LEADER` and name the voters. Any node serves the rest.
    Every `GET` but that of a one-time link also answers `HEAD`.

    ## Access

    Send a credential as `Authorization: Bearer SECRET`. An admin may make every call. A call's `x-access` says who else may.

    | Access | Who |
    |---|---|
    | `PUBLIC` | Anyone, without a credential |
    | `TICKET` | Whoever has the one-time link |
    | `ANY_ROLE` | Any credential |
    | `MONITOR` | Monitors and auditors |
    | `READ_POSITION` | Those, and the office's writers |
    | `READ_RECORDS`, `WRITE_RECORDS` | The office's writers |
    | `CHECK_RECORDS` | The office's checkers |
    | `READ_RESULTS` | Auditors |
    | `READ_FINDINGS` | Auditors and clerks |
    | `ADMIN` | Nobody else |

    ## Errors and retries

    An error is `{"error": {"code": ..., "message": ...}}`. Codes are stable, and messages are for people.

    | Status | Code | Meaning |
    |---|---|---|
    | 400, 405 | `BAD_INPUT` | The request is malformed. That includes a query parameter that is unknown or given twice |
    | 401 | `NOT_ALLOWED` | The credential is unknown |
    | 403 | `NOT_ALLOWED` | The credential has the wrong role, or ended during the call |
    | 404 | `NOT_FOUND` | What the call names does not exist |
    | 409 | `SUPERSEDED` | A retry or another change came first |
    | 410 | `CURSOR_EXPIRED` | Start the feed of changes again from an export |
    | 413 | `OVER_LIMIT` | See docs/limits.md |
    | 428 | `FENCING_TOKEN_REQUIRED` | Repeat the write with the answer's `fencing_token` |
    | 429 | | Too many checks. Try again after `Retry-After` seconds |
    | 503 | `NOT_READY`, `NOT_LEADER`, `UNREACHABLE` | Try again after `Retry-After` seconds, or try another voter. A refused write may have been saved |
    | 507 | `DISK_FAILED` | A disk is full or failing |
    | 500 | `RECORDS_LOST`, `DAMAGED` and others | See docs/runbook.md |

    Every call is safe to repeat. Keep its `Idempotency-Key`: under another, an invitation replaces the last one, and an erasure also takes the writes since.
    Repeat an unanswered write of records as it was, with its fencing token. If the first try was saved, the repeat gets that answer and changes nothing. A single write is also known by its key.
    An office remembers about 8,000 writes, and none after a restart. If the repeat gets `SUPERSEDED`, the first try may still have been saved. Under a new token it is a new write, so make that conditional.
    Once an attempt with `Nearjoin-Attempt: 2` begins, attempt 1 under the same `Idempotency-Key` writes nothing more, and so on.
    That holds across voters too: they remember the last 1,000 repeated calls, and answer an older attempt with `NOT_READY`.
    A change whose client has closed the connection, or half of it, is dropped, so it cannot undo a later change.

    A call that needs a leader waits a minute for one, and then gets 503. `Nearjoin-Leader-Wait-Ms: 3000` shortens that.

    After a crash, some first part of an unanswered bulk write may be saved.

    Audits, trials, suggestions and erasures answer 202 while they work. Send the same request again.
    A streamed answer that fails midway ends without its last HTTP chunk, so clients report an error.

    ## Late and conditional writes

    A write that you gave up may still wait in a paused node's socket or in a proxy, and arrive after your next one.
    So replacing, deleting or reviving a record takes a fencing token. Creating a record, or repeating a write that changes nothing, needs none.
    Take a token from `POST /v1/offices/{office}/fencing-tokens`, or from the 428 that refuses a write without one.

    A token serves one write and its repeats. The write gets `SUPERSEDED` if a write that began later has reached one of its records.
    It gets the same if the token has lapsed, which happens at a restart, or after about 100,000 later writes. If you still want the write, take a new token.

    To send a bulk write before the last one is answered, name the last one's token in `follows`. The new write is saved after all of the last.
    It gets `SUPERSEDED` if the last one fails, or keeps it waiting for 10 seconds. If you repeat a write under a new token, repeat those behind it too.

    Deleting an absent id is logged too, so that a late create cannot follow it. With `after`, a deletion since then is enough.
    An office knows its deletions since the oldest kept run, and a hash of the id for 60,000 before that. Once it has forgotten any, creating a record takes a token too.

    ### Writing only over what you have seen

    Read `GET /v1/offices/{office}` first. Pass its `sequence` as the write's `after`, and its `mark` as `mark`.
    A record that was written or deleted since is then left as it is. A single write gets `SUPERSEDED`. A bulk write saves its other lines, and counts that one in `left`.
    A save of the same text counts as written, though only the mark shows it.
    Of two equal single writes that change a record, the second gets `SUPERSEDED`. A bulk write takes such a line as saved, so that a file can be sent again. With `exclusive=true` it counts in `left`.

    An office whose history no longer holds the mark answers `RECORDS_LOST`. So does one that has gone back past a save of the same text since the mark, or else it leaves the record alone.
    Once a compaction has dropped a deletion that came after `after`, the office cannot tell which absent records were deleted since.
    A write of an absent record then gets `RECORDS_LOST` too or, without a mark, is left out. After a restart, any compaction past `after` has this effect.

    ### Plain writes

    A credential to which an admin has given plain writes needs no token, so a write that is held up on its way can undo a later one. The node refuses only those that it can tell are late:

    | The node sees | Outcome |
    |---|---|
    | The client has closed its side of the connection, so don't half-close | `SUPERSEDED`. The first 5 MiB of a bulk write are read before any line is saved |
    | A write that arrived later has reached one of the records. A request arrives with its connection, or on a used one with its first byte | `NOT_READY`, so try again |
    | The same, once a bulk write of over 2,048 lines or 256 KiB has begun | With a `Content-Length`, that line is left out and counted in `left`. Without one, it is saved, unless the body had stalled for 2 s by then: `NOT_READY` |
    | The request has taken 10 s or has stalled, and writes of over 32,000 ids have come since | `NOT_READY` |

    ## Receipts

    An answer may have the header `Nearjoin-Receipt`, with `SCOPE=RANK.TEXT` for each history and commas between. Keep the highest rank of each scope, comparing them as text, and send those back in the same header.
    An office whose history lacks a receipt from one of its writers, or from an admin, answers `RECORDS_LOST` until it is restored or the loss is accepted.
    Voters whose run log lacks a receipt from an auditor or admin answer `NOT_READY` until an admin trusts them.

    ## Pages and revisions

    A page of a list is `{run, total, offset, items}`. Pass its `run` to the next call, so that paging stays on one run.
    While verdicts are being given, page through clusters by passing `next_from` as `from`.
    For the interim result, pass `interim=true` instead of `run`, and in later calls its `id`.

    A verdict should name the `revision` that its author saw: that of the pair or cluster, or for `POST /v1/verdicts` that of the list of clusters.
    If a colleague's work came between, the verdict gets 409. An erasure renumbers the clusters of the runs that had the record, so pass on the list's `digest` too.

    ## Limits

    A node that is too busy answers `NOT_READY`, and the commands try again. docs/limits.md has the limits of records and results.

    | What | Limit |
    |---|---|
    | A request's headers | 32 KiB |
    | A body other than records | 256 KiB |
    | An idempotency key | 128 ASCII characters |
    | Silence | 5 seconds before a request, and 10 minutes during one. Then the connection is closed |
    | Open requests on one node | 64 downloads and 64 other calls |
    | Open writes | An eighth of the heap, at 48 to 96 KiB each |
    | Open writes over 16 KiB | From 2, in a heap of 128 MB, to 16, from 1.3 GB. One that has sent nothing for 30 seconds gives way to another |
    | Searches | At an office, about 170 bytes of heap for each paired record of the last two results that were searched. Once their filters fill an eighth of the heap, further records take 20, and are read at every search |
    | Pages of over 1,000 rows | A quarter of the heap together, until they are read |
    | Downloads of pairs and worklists | Another quarter together, and always one. Each counts up to 5 MB, up to 1 KB for each record of the largest cluster, and 10 MB more if it explains gone pairs. Beyond that, a new one gets 503 until another ends, or its reader has taken nothing for 2 minutes |
    | Exports that wait to be fetched | 64, for a minute each |
    | Connections that have sent nothing, or wait to be read (the API reads 64 new requests at once) | 4,096 on each port, and fewer with a small heap or under 32,768 open files. The source with the most loses its oldest |
    | Requests that have shown no credential | 128, for 10 seconds each. One source cannot keep others out, but 16 can |

    ## Proxies

    Behind nginx, set `proxy_http_version 1.1`, because over HTTP/1.0 a node must make each answer twice to announce its length.
    Also set `proxy_read_timeout 24h`, because a filter that passes over billions of pairs sends nothing meanwhile.
    `client_max_body_size` need only fit the largest record: the commands send smaller batches after a proxy's 413.
    After its 429 they wait as long as `Retry-After` asks, up to 5 minutes.

    ## Readiness and metrics

    `/ready` answers 200 once the node can do its part. A voter that has lost its quorum answers 503, and so does an office that refuses writes for want of witnesses.
    Both still serve their own records. `/metrics` is Prometheus text about this node alone. `/metrics/runs` is about the runs, so scrape it on the voters.
    `deploy/alerts.yml` has alert rules.

    A client that hears nothing can ask whether its request is still moving. Name the request with a random `Nearjoin-Call` header.
    Then send that name as `Nearjoin-Progress-Of` with `GET /ready`. While the request is under way, the answer's `Nearjoin-Progress` header grows with the bytes of its body that have arrived, and with the pairs that a filter has passed over.
security:
  - bearer: []
paths:
  /ready:
    get:
      operationId: getReadiness
      summary: Whether this node can do its part
      x-access: PUBLIC
      security: []
      responses:
        "200":
          description: Ready. Otherwise the status is 503.
          content:
            application/json:
              schema: {type: object, properties: {ready: {type: boolean}}}
        default: {$ref: "#/components/responses/Error"}
  /openapi.yaml:
    get:
      operationId: getOpenApi
      summary: This document
      x-access: PUBLIC
      security: []
      responses:
        "200":
          description: The document.
          content:
            application/yaml:
              schema: {type: string}
        default: {$ref: "#/components/responses/Error"}
  /metrics:
    get:
      operationId: getMetrics
      summary: This node's metrics
      x-access: ANY_ROLE
      responses:
        "200":
          description: Prometheus text.
          content:
            text/plain:
              schema: {type: string}
        default: {$ref: "#/components/responses/Error"}
  /metrics/runs:
    get:
      operationId: getRunMetrics
      summary: Metrics of the latest runs, from the leader
      x-access: MONITOR
      responses:
        "200":
          description: Prometheus text.
          content:
            text/plain:
              schema: {type: string}
        default: {$ref: "#/components/responses/Error"}
  /v1/node:
    get:
      operationId: getNode
      summary: The name of this node's office
      x-access: ANY_ROLE
      responses:
        "200":
          description: The name.
          content:
            application/json:
              schema: {type: object, properties: {office: {type: string}, erasure_mark: {type: string, description: "Changes whenever an erasure reaches this node, and at each start."}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/offices/{office}:
    get:
      operationId: getOffice
      summary: The office's position
      x-access: READ_POSITION
      parameters:
        - $ref: "#/components/parameters/office"
      responses:
        "200":
          description: The position.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Position"}
        default: {$ref: "#/components/responses/Error"}
  /v1/offices/{office}/sequence:
    get:
      operationId: getEarlierSequence
      summary: The office's sequence number of a short while ago
      x-access: READ_POSITION
      parameters:
        - $ref: "#/components/parameters/office"
        - {name: millis_ago, in: query, description: "Good to 100 ms, for at least a quarter of an hour, and back to the node's start.", schema: {type: integer}}
      responses:
        "200":
          description: That number, or a later one where the node no longer knows.
          content:
            application/json:
              schema: {type: object, properties: {sequence: {type: integer}, touch: {type: string, description: The office's `touch` at that time.}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/offices/{office}/digests:
    get:
      operationId: listDigests
      summary: List the ids of the live records, each with a digest of its content
      x-access: READ_RECORDS
      parameters:
        - $ref: "#/components/parameters/office"
        - {name: after, in: query, description: "Only records written after this sequence number, each with its own.", schema: {type: integer}}
        - {name: limit, in: query, description: Only the first so many., schema: {type: integer}}
      responses:
        "200":
          description: One record a line.
          content:
            application/jsonl:
              schema: {type: string, format: binary}
              x-itemSchema: {$ref: "#/components/schemas/RecordDigest"}
        default: {$ref: "#/components/responses/Error"}
    post:
      summary: List the live records that have some ids, each with its digest, sequence number and source
      operationId: findDigests
      x-access: WRITE_RECORDS
      parameters:
        - $ref: "#/components/parameters/office"
      requestBody:
        content:
          application/json:
            schema: {type: object, required: [ids], properties: {ids: {type: array, items: {type: string}}}}
      responses:
        "200":
          description: One record a line.
          content:
            application/jsonl:
              schema: {type: string, format: binary}
              x-itemSchema: {$ref: "#/components/schemas/RecordDigest"}
        default: {$ref: "#/components/responses/Error"}
  /v1/offices/{office}/differences:
    post:
      operationId: findDifferences
      summary: Show the records that a write would replace
      x-access: WRITE_RECORDS
      parameters:
        - $ref: "#/components/parameters/office"
      requestBody:
        content:
          application/json:
            schema:
              type: object
              required: [digests]
              properties:
                digests: {type: object, additionalProperties: {type: string}, description: "For each id, the digest of what would be written, as in the list of digests; empty for a deletion."}
                after: {type: integer, description: "Only records with a higher sequence number."}
      responses:
        "200":
          description: What differs.
          content:
            application/json:
              schema: {type: object, properties: {records: {type: array, items: {$ref: "#/components/schemas/Record"}, description: The live ones whose digest differs.}, absent: {type: array, items: {type: string}, description: The ids that have none.}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/offices/{office}/checks:
    post:
      operationId: checkRecords
      summary: Find the partners of unsaved records
      description: It saves nothing. A credential may check 100 records a second, after a burst of 1,000. Beyond that the answer is 429, with `Retry-After`.
      x-access: CHECK_RECORDS
      parameters:
        - $ref: "#/components/parameters/office"
        - {name: as_written, in: query, schema: {type: boolean}, description: "Without it, a record is read with the options of the office's loads and sources."}
      requestBody:
        description: Up to 100 records, one a line, in up to 1.5 MiB. An id only labels its answer.
        content:
          text/plain:
            schema: {type: string, description: JSON Lines. The node takes it under any media type.}
            x-itemSchema: {$ref: "#/components/schemas/Record"}
      responses:
        "200":
          description: One answer for each record, in their order, all as of one run.
          content:
            application/json:
              schema:
                type: object
                required: [run, state, behind, rules, whole, answers]
                properties:
                  run: {type: integer}
                  state: {enum: [complete, interim]}
                  behind:
                    type: array
                    description: The offices that count as of an earlier run, since they have been away. Each has that run, and its cutoff in it.
                    items: {type: object, required: [office, run, cutoff], properties: {office: {type: string}, run: {type: integer}, cutoff: {type: integer, format: int64}}}
                  rules: {type: array, items: {type: string}, description: "The names of the run's rules."}
                  whole: {type: boolean, description: Whether every answer is.}
                  answers: {type: array, items: {$ref: "#/components/schemas/CheckAnswer"}}
        default: {$ref: "#/components/responses/Error"}
  /v1/offices/{office}/fields:
    get:
      operationId: listFields
      summary: List the fields that the office's records have
      x-access: CHECK_RECORDS
      parameters:
        - $ref: "#/components/parameters/office"
      responses:
        "200":
          description: Up to 5,000, the most common first. The first call after a start reads all records.
          content:
            application/json:
              schema: {type: object, required: [fields], properties: {fields: {type: array, items: {type: string}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/offices/{office}/layouts:
    post:
      operationId: reportLayout
      summary: Note how a table's rows become records, so that checks read drafts alike
      x-access: WRITE_RECORDS
      parameters:
        - $ref: "#/components/parameters/office"
      requestBody:
        content:
          application/json:
            schema:
              type: object
              required: [origin]
              properties:
                origin: {type: string, description: A name for the table.}
                fields: {type: array, items: {type: string}}
                left_out: {type: array, items: {type: string}, description: The columns that are no fields.}
                cells:
                  type: object
                  description: As the options of `load`.
                  properties:
                    nulls: {type: array, items: {type: string}}
                    dates: {type: [string, "null"], description: "`dmy` or `mdy`."}
                    date_columns: {type: array, items: {type: string}}
                    years_from: {type: [integer, "null"]}
                    dotted: {type: [string, "null"], description: "`dates` or `times`."}
                    decimal_comma: {type: boolean}
                    decimal_columns: {type: array, items: {type: string}}
                    strip_zeros: {type: array, items: {type: string}}
                    booleans: {type: array, items: {type: string}}
                    number_lists: {type: array, items: {type: string}}
                records: {type: [integer, "null"], description: "Once all rows are saved, their number. The note then replaces those of its origin, or all if the office has no other records."}
                replaces: {type: array, items: {type: string}, description: Further origins whose notes it then replaces.}
      responses:
        "200": {description: Saved.}
        default: {$ref: "#/components/responses/Error"}
  /v1/offices/{office}/sources:
    get:
      operationId: listSources
      summary: List the tables and queries that the office follows
      x-access: WRITE_RECORDS
      parameters:
        - $ref: "#/components/parameters/office"
      responses:
        "200":
          description: The sources.
          content:
            application/json:
              schema: {type: object, properties: {sources: {type: array, items: {$ref: "#/components/schemas/Source"}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/offices/{office}/sources/{source}:
    put:
      operationId: putSource
      summary: Note a source's good pass
      x-access: WRITE_RECORDS
      parameters:
        - $ref: "#/components/parameters/office"
        - {name: source, in: path, required: true, schema: {type: string}}
      requestBody:
        content:
          application/json:
            schema:
              type: object
              required: [id_prefix, duration_millis, replaces]
              properties:
                id_prefix: {type: string}
                duration_millis: {type: integer, description: Since the pass began to read.}
                max_age_seconds: {type: [integer, "null"], description: "Once the pass is older, the office counts as absent. Null keeps the source's limit."}
                mark: {type: string, description: "The position after the pass's last write. If the office has lost it, the pass does not count."}
                replaces: {type: array, items: {type: string}, description: Sources to forget.}
                checkpoint: {$ref: "#/components/schemas/Checkpoint"}
                clashes: {type: integer, description: "How many rows it skipped, since others' records have their ids. The office's status shows that."}
                unverified: {type: boolean, description: "It read only the rows named by a log that may lack changes. The source's age then still counts from its last other pass."}
                follows_millis: {type: [integer, "null"], description: "The source's `read_at_millis` before this pass, or 0 if it had no good pass. If another has been noted since, this one does not count."}
      responses:
        "200":
          description: Saved, unless it was overtaken.
          content:
            application/json:
              schema: {type: object, properties: {overtaken: {type: boolean}}}
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: deleteSource
      summary: Forget a source, and keep its records
      x-access: WRITE_RECORDS
      parameters:
        - $ref: "#/components/parameters/office"
        - {name: source, in: path, required: true, schema: {type: string}}
      responses:
        "200": {description: Forgotten.}
        default: {$ref: "#/components/responses/Error"}
  /v1/offices/{office}/sources/{source}/passes:
    post:
      operationId: beginSourcePass
      summary: Note that a source's pass is under way, so that the office knows it from its first try
      x-access: WRITE_RECORDS
      parameters:
        - $ref: "#/components/parameters/office"
        - {name: source, in: path, required: true, schema: {type: string}}
      requestBody:
        content:
          application/json:
            schema:
              type: object
              required: [id_prefix, writing]
              properties:
                id_prefix: {type: string}
                max_age_seconds: {type: [integer, "null"], description: "Null keeps the source's limit."}
                former_name: {type: string, description: The name that an older release gave it.}
                writing: {type: boolean, description: "The pass is about to write. If it is the source's first, the office counts as absent until it ends."}
                replaces: {type: array, items: {type: string}, description: "Sources to forget, whose records become this one's."}
      responses:
        "200": {description: Saved.}
        default: {$ref: "#/components/responses/Error"}
  /v1/offices/{office}/sources/{source}/size:
    get:
      summary: Count a source's records
      operationId: getSourceSize
      x-access: WRITE_RECORDS
      parameters:
        - $ref: "#/components/parameters/office"
        - {name: source, in: path, required: true, description: As its writes name it., schema: {type: string}}
      responses:
        "200":
          description: The live records that were last written for it.
          content:
            application/json:
              schema: {type: object, properties: {records: {type: integer}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/offices/{office}/sources/{source}/machine:
    get:
      summary: Show which machine has a source's database
      operationId: getSourceMachine
      x-access: WRITE_RECORDS
      parameters:
        - $ref: "#/components/parameters/office"
        - {name: source, in: path, required: true, schema: {type: string}}
      responses:
        "200":
          description: The addresses of its network cards, if any are noted.
          content:
            application/json:
              schema: {type: object, properties: {cards: {type: array, items: {type: string}}}}
        default: {$ref: "#/components/responses/Error"}
    put:
      summary: Note that machine, so that its clones can tell that they are not it
      operationId: claimSourceMachine
      x-access: WRITE_RECORDS
      parameters:
        - $ref: "#/components/parameters/office"
        - {name: source, in: path, required: true, schema: {type: string}}
      requestBody:
        content:
          application/json:
            schema:
              type: object
              required: [cards, replaces]
              properties:
                cards: {type: array, items: {type: string}, description: In hexadecimal. The first 64 are kept.}
                replaces: {type: array, items: {type: string}, description: Nothing changes unless these are the noted ones.}
      responses:
        "200":
          description: Those that are noted now.
          content:
            application/json:
              schema: {type: object, properties: {cards: {type: array, items: {type: string}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/offices/{office}/sources/{source}/log:
    get:
      summary: Show how far a source has followed its database's log
      operationId: getSourceLog
      x-access: WRITE_RECORDS
      parameters:
        - $ref: "#/components/parameters/office"
        - {name: source, in: path, required: true, schema: {type: string}}
      responses:
        "200":
          description: It has no checkpoint if the office has lost a write on which that rests.
          content:
            application/json:
              schema: {type: object, properties: {slot: {type: [string, "null"]}, bytes: {type: integer}, read_at_millis: {type: integer}, checkpoint: {$ref: "#/components/schemas/Checkpoint"}}}
        default: {$ref: "#/components/responses/Error"}
    put:
      summary: Note a source's replication slot, and how much of the log it has yet to read
      operationId: noteSourceLog
      x-access: WRITE_RECORDS
      parameters:
        - $ref: "#/components/parameters/office"
        - {name: source, in: path, required: true, schema: {type: string}}
      requestBody:
        content:
          application/json:
            schema: {type: object, required: [bytes], properties: {slot: {type: [string, "null"]}, bytes: {type: integer}}}
      responses:
        "200": {description: Saved.}
        default: {$ref: "#/components/responses/Error"}
  /v1/offices/{office}/sources/{source}/failure:
    post:
      operationId: reportSourceFailure
      summary: Note that a source's pass failed
      x-access: WRITE_RECORDS
      parameters:
        - $ref: "#/components/parameters/office"
        - {name: source, in: path, required: true, schema: {type: string}}
      responses:
        "200": {description: Saved.}
        default: {$ref: "#/components/responses/Error"}
  /v1/offices/{office}/loads:
    get:
      operationId: getEarlyLoads
      summary: Ask until when files were loaded, and whether an older release loaded any
      x-access: WRITE_RECORDS
      parameters:
        - $ref: "#/components/parameters/office"
      responses:
        "200":
          description: The sequence numbers after the last load, and after an older release's first and last, if the office remembers any.
          content:
            application/json:
              schema: {type: object, properties: {loaded_until: {type: integer}, older_release_since: {type: integer}, older_release_until: {type: integer}}}
        default: {$ref: "#/components/responses/Error"}
    post:
      operationId: reportLoad
      summary: Note that a file is being loaded, or has been
      x-access: WRITE_RECORDS
      parameters:
        - $ref: "#/components/parameters/office"
      requestBody:
        content:
          application/json:
            schema:
              type: object
              required: [digest, modified_millis, sequence]
              properties:
                digest: {type: string}
                modified_millis: {type: integer, description: "For the client. `load` keeps the office's `touch` here."}
                sequence: {type: integer}
      responses:
        "200": {description: Saved.}
        default: {$ref: "#/components/responses/Error"}
  /v1/offices/{office}/loads/{digest}:
    get:
      operationId: getLoad
      summary: Ask whether files were loaded before
      x-access: WRITE_RECORDS
      parameters:
        - $ref: "#/components/parameters/office"
        - {name: digest, in: path, required: true, schema: {type: string}}
      responses:
        "200":
          description: What was noted.
          content:
            application/json:
              schema: {type: object, properties: {digest: {type: string}, modified_millis: {type: integer}, sequence: {type: integer}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/offices/{office}/backup:
    get:
      operationId: backUpOffice
      summary: Stream every write acknowledged so far
      description: "`nearjoin backup` seals this stream into the file that `nearjoin restore` reads."
      x-access: WRITE_RECORDS
      parameters:
        - $ref: "#/components/parameters/office"
        - {name: unchecked, in: query, schema: {type: boolean}, description: "Without it, an office that may be on old disks answers 503. With it, the stream may lack acknowledged writes."}
      responses:
        "200":
          description: A description of the office's log, then the log.
          content:
            application/octet-stream: {schema: {type: string, format: binary}}
        default: {$ref: "#/components/responses/Error"}
  /v1/offices/{office}/fencing-tokens:
    post:
      operationId: createFencingToken
      summary: Take a token for one write, which then cannot land on a write that began later
      x-access: WRITE_RECORDS
      parameters:
        - $ref: "#/components/parameters/office"
      responses:
        "200":
          description: The token.
          content:
            application/json:
              schema: {type: object, properties: {fencing_token: {type: string}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/offices/{office}/records:
    post:
      operationId: writeRecords
      summary: Write many records, one a line
      description: Stops at the first line that is bad or needs a fencing token. The error then has `line`, and the fields of Saved. After a crash, some first part of an unanswered request may be saved.
      x-access: WRITE_RECORDS
      parameters:
        - $ref: "#/components/parameters/office"
        - $ref: "#/components/parameters/key"
        - $ref: "#/components/parameters/attempt"
        - $ref: "#/components/parameters/fencingToken"
        - $ref: "#/components/parameters/follows"
        - $ref: "#/components/parameters/writeAfter"
        - $ref: "#/components/parameters/mark"
        - $ref: "#/components/parameters/touch"
        - $ref: "#/components/parameters/exclusive"
        - $ref: "#/components/parameters/writeSource"
      requestBody:
        content:
          text/plain:
            schema: {type: string, description: JSON Lines. The node takes it under any media type.}
            x-itemSchema: {$ref: "#/components/schemas/Record"}
      responses:
        "200":
          description: All lines are synced.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Saved"}
        default: {$ref: "#/components/responses/Error"}
  /v1/offices/{office}/deletions:
    get:
      operationId: listDeletions
      summary: List the ids that were deleted, as far back as the log keeps them
      x-access: WRITE_RECORDS
      parameters:
        - $ref: "#/components/parameters/office"
        - {name: after, in: query, description: "Only deletions after this sequence number.", schema: {type: integer}}
      responses:
        "200":
          description: One deletion a line. The id may have a record again. If erasure or compaction may have dropped some, a last line has `incomplete`.
          content:
            application/jsonl:
              schema: {type: string, format: binary}
              x-itemSchema: {type: object, properties: {id: {type: string}, incomplete: {type: boolean}}}
        default: {$ref: "#/components/responses/Error"}
    post:
      operationId: deleteRecords
      summary: Delete many records, one id a line as a JSON string
      x-access: WRITE_RECORDS
      parameters:
        - $ref: "#/components/parameters/office"
        - $ref: "#/components/parameters/key"
        - $ref: "#/components/parameters/attempt"
        - $ref: "#/components/parameters/fencingToken"
        - $ref: "#/components/parameters/follows"
        - $ref: "#/components/parameters/writeAfter"
        - $ref: "#/components/parameters/mark"
        - $ref: "#/components/parameters/touch"
        - $ref: "#/components/parameters/exclusive"
        - $ref: "#/components/parameters/writeSource"
      requestBody:
        content:
          text/plain:
            schema: {type: string, description: JSON Lines. The node takes it under any media type.}
            x-itemSchema: {type: string}
      responses:
        "200":
          description: All lines are synced.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Saved"}
        default: {$ref: "#/components/responses/Error"}
  /v1/offices/{office}/records/{id}:
    get:
      operationId: getRecord
      summary: Read a record
      x-access: READ_RECORDS
      parameters:
        - {name: run, in: query, description: "As this run saw it. Default: as it is now.", schema: {type: integer}}
        - $ref: "#/components/parameters/office"
        - $ref: "#/components/parameters/id"
      responses:
        "200":
          description: The record. The header Nearjoin-Sequence names its version.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Record"}
        default: {$ref: "#/components/responses/Error"}
    put:
      operationId: putRecord
      summary: Write a record
      x-access: WRITE_RECORDS
      parameters:
        - $ref: "#/components/parameters/office"
        - $ref: "#/components/parameters/key"
        - $ref: "#/components/parameters/attempt"
        - $ref: "#/components/parameters/fencingToken"
        - $ref: "#/components/parameters/writeAfter"
        - $ref: "#/components/parameters/mark"
        - $ref: "#/components/parameters/touch"
        - $ref: "#/components/parameters/exclusive"
        - $ref: "#/components/parameters/writeSource"
        - $ref: "#/components/parameters/id"
      requestBody:
        content:
          application/json:
            schema: {$ref: "#/components/schemas/Record"}
      responses:
        "200":
          description: It is synced.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Saved"}
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: deleteRecord
      summary: Delete a record, if it exists
      x-access: WRITE_RECORDS
      parameters:
        - $ref: "#/components/parameters/office"
        - $ref: "#/components/parameters/key"
        - $ref: "#/components/parameters/attempt"
        - $ref: "#/components/parameters/fencingToken"
        - $ref: "#/components/parameters/writeAfter"
        - $ref: "#/components/parameters/mark"
        - $ref: "#/components/parameters/touch"
        - $ref: "#/components/parameters/exclusive"
        - $ref: "#/components/parameters/writeSource"
        - $ref: "#/components/parameters/id"
      responses:
        "200":
          description: It is synced.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Saved"}
        default: {$ref: "#/components/responses/Error"}
  /v1/erasures:
    post:
      operationId: eraseRecord
      summary: Remove a record's text from every node's disk. It fails unfinished runs. Voters only
      description: |
        An erasure never deletes a record that was written after its first request was answered or given up, so a repeat needs a new key.
        The voters remember the last 1,000 keys. If the record's office is away, nothing is done.

        The leader goes on asking members that were away, so they need not all be up together. A repeat then fails no run, unless a voter
        or the record's office was away. A retired office's record can be erased once a run has completed without it. Kept runs' counts of
        pairs are corrected, and their counts of records are not.
      x-access: ADMIN
      parameters:
        - $ref: "#/components/parameters/key"
      requestBody:
        content:
          application/json:
            schema:
              type: object
              required: [office, id]
              properties:
                office: {type: string}
                id: {type: string}
                unlisted_notes: {type: boolean, description: "Also erase the notes that an earlier release saved without listing all their records, and that may be about this one."}
      responses:
        "200":
          description: The receipt of a complete erasure.
          content:
            application/json:
              schema:
                type: object
                properties:
                  office: {type: string}
                  id: {type: string}
                  complete: {type: boolean}
                  versions: {type: integer}
                  rewritten_runs: {type: array, items: {type: integer}}
                  failed_runs: {type: array, items: {type: integer}}
                  notes_erased: {type: integer}
                  not_reached: {type: object, additionalProperties: {type: string}}
        "202":
          description: Still under way. Ask again with the same key, which this call requires.
        "207":
          description: The same receipt, but `not_reached` names nodes. Ask again later, with a new key.
        default: {$ref: "#/components/responses/Error"}
  /v1/audits:
    post:
      operationId: auditRun
      summary: Check a complete run on a random sample. Voters only
      x-access: ADMIN
      parameters:
        - $ref: "#/components/parameters/key"
      requestBody:
        content:
          application/json:
            schema:
              type: object
              properties:
                run: {type: integer, description: "Default: the latest."}
                sample: {type: integer, minimum: 1, maximum: 10000, default: 1000}
                seed: {type: integer, description: "Default: a random one."}
                partial: {type: boolean, default: false, description: "Go on without the offices that cannot answer, in place of failing."}
      responses:
        "200":
          description: The report.
          content:
            application/json:
              schema:
                type: object
                properties:
                  run: {type: integer}
                  seed: {type: integer}
                  records: {type: integer}
                  agrees: {type: boolean}
                  unchecked:
                    type: array
                    description: The offices that could not answer. The rest of the report is of the others.
                    items: {type: object, required: [office, reason], properties: {office: {type: string}, reason: {type: string}}}
                  disagreement_count: {type: integer}
                  sampled_with_partners: {type: integer}
                  pairs_compared: {type: integer}
                  pairs_rescored: {type: integer}
                  data_bytes: {type: integer}
                  seconds: {type: number}
                  disagreements: {type: array, items: {type: string}}
                  sampled: {type: integer}
                  wrong_records_bound: {type: number}
                  miss_rate_bound: {type: number}
                  bytes_moved: {type: integer}
        "202":
          description: Still under way. Ask again with the same key, which this call requires.
        default: {$ref: "#/components/responses/Error"}
  /v1/profile:
    get:
      operationId: getProfile
      summary: Count what the offices' records have in the roles and fields that the rules name. Voters only
      x-access: ADMIN
      parameters:
        - {name: office, in: query, schema: {type: string}, description: "Default: all."}
      responses:
        "200":
          description: The counts of the records as they are now.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Profile"}
        default: {$ref: "#/components/responses/Error"}
  /v1/profile/accept:
    post:
      operationId: acceptUnreadColumns
      summary: Take unread columns for usual, so that runs and the status no longer name them. Voters only
      x-access: ADMIN
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [office]
              properties:
                office: {type: string, description: "Or `*` for all that answer."}
                name: {type: string, description: "A role or column. Default: all."}
      responses:
        "200":
          description: The counts, and what is still unread.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Profile"}
        default: {$ref: "#/components/responses/Error"}
  /v1/suggestions:
    post:
      operationId: suggestRules
      summary: Propose the roles of offices' columns, and rules, and change nothing. Voters only
      x-access: ADMIN
      parameters:
        - $ref: "#/components/parameters/key"
      requestBody:
        content:
          application/json:
            schema:
              type: object
              required: [kind]
              properties:
                kind: {enum: [owners, deeds]}
                sample: {type: integer, minimum: 1, maximum: 10000, default: 5000}
                seed: {type: integer, default: 1}
                labels: {$ref: "#/components/schemas/Labels"}
                verdicts: {type: boolean, description: Also take the verdicts on the latest run as labels.}
                questions: {type: integer, maximum: 100, description: How many pairs to name that would be worth a label.}
      responses:
        "200":
          description: The suggestion. PUT /v1/rules takes its `rules` and `columns`.
          content:
            application/json:
              schema:
                type: object
                properties:
                  columns: {$ref: "#/components/schemas/ColumnMaps"}
                  rules: {type: array, items: {$ref: "#/components/schemas/Rule"}}
                  unplaced: {type: object, description: "By office, the columns without a role.", additionalProperties: {type: array, items: {type: string}}}
                  absent: {type: object, description: "The offices that were left out, each with the reason.", additionalProperties: {type: string}}
                  seed: {type: integer}
                  records: {type: integer}
                  sampled: {type: integer}
                  labels_used: {type: integer}
                  labels_left_out: {type: integer, description: Those of which a record was not found.}
                  expected:
                    type: [object, "null"]
                    description: What the rules should find. A trial with labels measures how much of it is right. Null if there were too few duplicates, so that the rules are stock ones.
                    properties: {duplicates_in_sample: {type: integer}, pairs: {type: integer, description: Of records.}, pairs_in_crowds: {type: integer, description: Those of records with over 30 partners.}}
                  questions: {$ref: "#/components/schemas/Questions"}
        "202":
          description: Still under way. Ask again with the same key, which this call requires.
        default: {$ref: "#/components/responses/Error"}
  /v1/trials:
    post:
      operationId: runTrial
      summary: Estimate a run under other settings or rules, and publish nothing. Voters only
      x-access: ADMIN
      parameters:
        - $ref: "#/components/parameters/key"
      requestBody:
        content:
          application/json:
            schema:
              type: object
              description: Settings and rules that are left out, null or empty are the cluster's.
              properties:
                reset: {type: array, items: {type: string}, description: "With fields, all fields count. With rules, there are none."}
                threshold: {type: string}
                tokeniser: {type: string}
                fields: {type: array, items: {type: string}}
                values: {type: string, enum: [canonical, as-written]}
                rules: {type: array, items: {$ref: "#/components/schemas/Rule"}}
                columns: {$ref: "#/components/schemas/ColumnMaps"}
                sample: {type: integer, minimum: 1, maximum: 10000, default: 2000}
                seed: {type: integer, description: "Default: a random one."}
                records: {type: integer, description: Estimate for a registry of this size.}
                offices: {type: integer, description: "With records. Default: the members."}
                random_labels: {type: boolean, description: "The duplicates among the labels are a random sample of all, found without rules. Refused with verdicts or questions."}
                labels: {$ref: "#/components/schemas/Labels"}
                verdicts: {type: boolean, description: Also take the verdicts on the latest run as labels.}
                questions: {type: integer, maximum: 100, description: How many pairs to name that would be worth a label.}
      responses:
        "200":
          description: The report.
          content:
            application/json:
              schema:
                type: object
                properties:
                  seed: {type: integer}
                  loaded: {$ref: "#/components/schemas/RegistrySize"}
                  planned: {$ref: "#/components/schemas/RegistrySize"}
                  data_bytes: {type: integer}
                  pairs: {$ref: "#/components/schemas/Estimate", description: "Of records, however many rules find each."}
                  pairs_of_rules: {$ref: "#/components/schemas/Estimate", description: "The sum of the rules' pairs, which a run stores."}
                  first_run: {$ref: "#/components/schemas/EstimatedCost"}
                  night: {$ref: "#/components/schemas/EstimatedCost"}
                  accuracy: {$ref: "#/components/schemas/Accuracy"}
                  questions: {$ref: "#/components/schemas/Questions"}
                  bottleneck: {type: string}
                  rules: {type: array, items: {$ref: "#/components/schemas/RuleEstimate"}}
                  seconds: {type: number, description: Of the trial itself.}
                  absent: {type: object, description: "The offices that are left out, and why."}
                  bytes_moved: {type: integer, description: By the trial itself.}
        "202":
          description: Still under way. Ask again with the same key, which this call requires.
        default: {$ref: "#/components/responses/Error"}
  /v1/runs:
    post:
      operationId: startRun
      summary: Start a run
      x-access: ADMIN
      parameters:
        - $ref: "#/components/parameters/key"
      requestBody:
        content:
          application/json:
            schema: {type: object, properties: {deadline_seconds: {type: integer, minimum: 1}}}
      responses:
        "202":
          description: The run. The same key gives the same run again.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Run"}
        default: {$ref: "#/components/responses/Error"}
    get:
      operationId: listRuns
      summary: List runs, newest first
      x-access: MONITOR
      parameters:
        - {name: limit, in: query, description: "How many.", schema: {type: integer, default: 20, maximum: 1000}}
      responses:
        "200":
          description: Runs, without their parts by office.
          content:
            application/json:
              schema: {type: object, properties: {runs: {type: array, items: {$ref: "#/components/schemas/Run"}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/runs/latest:
    get:
      operationId: getLatestRun
      summary: The latest complete run, confirmed with a quorum
      x-access: MONITOR
      responses:
        "200":
          description: The run.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Run"}
        default: {$ref: "#/components/responses/Error"}
  /v1/runs/{run}:
    get:
      operationId: getRun
      summary: Watch a run
      x-access: MONITOR
      parameters:
        - $ref: "#/components/parameters/run"
        - {name: wait, in: query, description: "Seconds to wait for its end.", schema: {type: integer, default: 0, maximum: 30}}
      responses:
        "200":
          description: The run.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Run"}
        default: {$ref: "#/components/responses/Error"}
  /v1/runs/{run}/cancel:
    post:
      operationId: cancelRun
      summary: Fail a run that is not finished
      x-access: ADMIN
      parameters:
        - $ref: "#/components/parameters/run"
      responses:
        "200":
          description: The run.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Run"}
        default: {$ref: "#/components/responses/Error"}
  /v1/status:
    get:
      operationId: getStatus
      summary: Every node, the run under way, and what to do next
      x-access: MONITOR
      responses:
        "200":
          description: The status.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Status"}
        default: {$ref: "#/components/responses/Error"}
  /v1/settings:
    get:
      operationId: getSettings
      summary: The cluster's settings
      x-access: ANY_ROLE
      responses:
        "200":
          description: The settings.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Settings"}
        default: {$ref: "#/components/responses/Error"}
    patch:
      operationId: updateSettings
      summary: Change the settings that the body names
      description: Null and an empty list change nothing. To clear a setting, name it under `reset`.
      x-access: ADMIN
      requestBody:
        content:
          application/json:
            schema: {$ref: "#/components/schemas/Settings"}
      responses:
        "200":
          description: The new settings.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Settings"}
        default: {$ref: "#/components/responses/Error"}
  /v1/rules:
    get:
      operationId: getRules
      summary: The rules that say what a duplicate is
      x-access: ANY_ROLE
      responses:
        "200":
          description: The rules, as they were written.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Rules"}
        default: {$ref: "#/components/responses/Error"}
    put:
      operationId: putRules
      summary: Replace all rules, from the next run on
      x-access: ADMIN
      requestBody:
        content:
          application/json:
            schema: {$ref: "#/components/schemas/Rules"}
      responses:
        "200":
          description: The new rules.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Rules"}
        default: {$ref: "#/components/responses/Error"}
  /v1/members:
    get:
      operationId: listMembers
      summary: List the offices and hubs
      x-access: MONITOR
      responses:
        "200":
          description: The members.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Members"}
        default: {$ref: "#/components/responses/Error"}
  /v1/members/{office}:
    put:
      operationId: putMember
      summary: Join an office or a hub, or change what is known of it
      description: A new member needs `address` and `api`. What is left out stays as it is, and an empty `site` stands for none.
      x-access: ADMIN
      parameters:
        - $ref: "#/components/parameters/office"
      requestBody:
        content:
          application/json:
            schema: {type: object, properties: {address: {type: string}, api: {type: string}, owner_fit: {type: boolean}, hub: {type: boolean}, site: {type: string}}}
      responses:
        "200":
          description: The members.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Members"}
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: retireMember
      summary: Retire an office or a hub
      x-access: ADMIN
      parameters:
        - $ref: "#/components/parameters/office"
      responses:
        "200":
          description: The members.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Members"}
        default: {$ref: "#/components/responses/Error"}
  /v1/members/{office}/accept-loss:
    post:
      operationId: acceptLoss
      summary: Let an office go on without writes that it lost
      x-access: ADMIN
      parameters:
        - $ref: "#/components/parameters/office"
      requestBody:
        content:
          application/json:
            schema: {type: object, required: [reason], properties: {reason: {type: string}}}
      responses:
        "200":
          description: The logged loss.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Loss"}
        default: {$ref: "#/components/responses/Error"}
  /v1/voters/backup:
    get:
      operationId: backUpVoters
      summary: Stream the voters' results, verdicts, settings, members and credentials
      x-access: ADMIN
      responses:
        "200":
          description: A ZIP archive. Its last entry, `state`, is the run log's.
          content:
            application/zip: {schema: {type: string, format: binary}}
        default: {$ref: "#/components/responses/Error"}
    put:
      operationId: uploadVotersBackup
      summary: Hand a voter one file of a backup, before the restore
      x-access: ADMIN
      parameters:
        - {name: name, in: query, required: true, description: Its name in the archive., schema: {type: string}}
      requestBody:
        content:
          application/octet-stream: {schema: {type: string, format: binary}}
      responses:
        "200":
          description: The file matches its name and is on this voter's disk.
          content:
            application/json:
              schema: {type: object, properties: {saved: {type: string, description: Its name.}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/voters/restore:
    post:
      operationId: restoreVoters
      summary: Make a backup's state that of voters which have started empty
      description: The body is the archive's entry `state`. Empty voters are first founded with `for_restore`. Safe to repeat.
      x-access: ADMIN
      parameters:
        - {name: check, in: query, description: Only say whether it would be refused., schema: {type: boolean}}
        - {name: adopt, in: query, description: Take the backup although it is another cluster's., schema: {type: boolean}}
        - {name: lacking, in: query, description: "The runs, with commas between them, whose results the archive lacks. Any other result must be whole on the voters.", schema: {type: string}}
        - {name: Prefer, in: header, description: "With this, the answer is 202 if the other voters' copies take over 20 seconds.", schema: {const: respond-async}}
      requestBody:
        content:
          application/octet-stream: {schema: {type: string, format: binary}}
      responses:
        "200":
          description: A majority of the voters has the state and its files.
          content:
            application/json:
              schema: {type: object, properties: {restored: {type: boolean, description: False under check.}}}
        "202":
          description: The state is logged, and the other voters are still copying. Ask again.
        default: {$ref: "#/components/responses/Error"}
  /v1/voters/found:
    post:
      operationId: foundRunLog
      summary: Begin the run log of voters that are all up and empty
      description: Safe to repeat, since it changes nothing in a founded cluster. It takes an admin's credential from the node's own file.
      x-access: ADMIN
      requestBody:
        content:
          application/json:
            schema:
              type: object
              properties:
                anew: {type: boolean, description: "Go on although the cluster was founded before, without what its voters held."}
                for_restore: {type: boolean, description: "A backup follows. Until it is restored, no run begins and no result is read."}
                voters: {type: array, items: {type: string}, description: "The 1, 3 or 5 members that take an only voter's place."}
      responses:
        "200":
          description: The cluster is founded.
          content:
            application/json:
              schema:
                type: object
                properties:
                  founded_now: {type: boolean, description: False if it was founded before this call.}
                  founding_id: {type: [string, "null"], description: Null until the cluster version is 3.}
                  cluster_version: {type: integer}
                  voters: {type: array, items: {type: string}}
        default: {$ref: "#/components/responses/Error"}
  /v1/voters/confirm-offices:
    post:
      operationId: confirmOffices
      summary: State all offices, after the voters were restored or founded anew
      description: No run completes before that. The list must name every office that is a member. Safe to repeat.
      x-access: ADMIN
      requestBody:
        content:
          application/json:
            schema: {type: object, required: [offices], properties: {offices: {type: array, items: {type: string}}}}
      responses:
        "200":
          description: The list is logged.
          content:
            application/json:
              schema:
                type: object
                properties:
                  disputed: {type: array, items: {type: string}, description: Runs fail until each of these is joined or retired.}
        default: {$ref: "#/components/responses/Error"}
  /v1/voters/add:
    post:
      operationId: addVoters
      summary: Go from three voters to five
      description: Safe to repeat.
      x-access: ADMIN
      requestBody:
        content:
          application/json:
            schema: {type: object, required: [joining], properties: {joining: {type: array, minItems: 2, maxItems: 2, items: {type: string}}}}
      responses:
        "200":
          description: The members.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Members"}
        default: {$ref: "#/components/responses/Error"}
  /v1/voters/replace:
    post:
      operationId: replaceVoter
      summary: Hand a voter's seat to another member
      x-access: ADMIN
      requestBody:
        content:
          application/json:
            schema: {type: object, required: [leaving, joining], properties: {leaving: {type: string}, joining: {type: string}}}
      responses:
        "200":
          description: The members.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Members"}
        default: {$ref: "#/components/responses/Error"}
  /v1/offices/{office}/trust-voter:
    post:
      operationId: trustVoter
      summary: Let this node go on without the voters, members or witnesses that it cannot reach
      x-access: ADMIN
      parameters:
        - $ref: "#/components/parameters/office"
      responses:
        "200":
          description: It takes its disks for current. A node that is no voter, and waits for no check of them, answers 400.
          content:
            application/json:
              schema: {type: object, properties: {trusted: {type: boolean}, outcome: {type: string, description: What it does now.}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/members/{office}/invitation:
    post:
      operationId: inviteMember
      summary: Make a token with which an office enrols
      description: It replaces the office's last token, unless it repeats that request under the same Idempotency-Key. With `address` and `api`, the office becomes a member when it enrols. A voter must have an `authority_folder`.
      x-access: ADMIN
      parameters: [{$ref: "#/components/parameters/office"}]
      requestBody:
        content:
          application/json:
            schema:
              type: object
              properties:
                address: {type: string}
                api: {type: string}
                owner_fit: {type: boolean}
                hub: {type: boolean}
                site: {type: string}
                lifetime_seconds: {type: integer, default: 259200, maximum: 2592000}
      responses:
        "200":
          description: The token, for `nearjoin enrol`.
          content:
            application/json:
              schema: {type: object, properties: {token: {type: string}, expires_at: {type: string, format: date-time}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/members/{office}/enrolment:
    post:
      operationId: enrolMember
      summary: Certify an invited office's keys
      description: What `nearjoin enrol` calls, with the token's secret as the bearer. Only the same body may be sent twice.
      x-access: PUBLIC
      security: []
      parameters: [{$ref: "#/components/parameters/office"}]
      requestBody:
        content:
          application/json:
            schema:
              type: object
              required: [node, https]
              properties:
                node: {type: string, description: "A PKCS #10 request for an Ed25519 key, as PEM."}
                https: {type: string, description: "The same for an EC key."}
      responses:
        "200":
          description: The office's `address` and `api`, the certificates `node`, `https`, `nodes_ca` and `https_ca`, the files `founding` and `credentials`, and for a hub `hub`.
          content:
            application/json:
              schema: {type: object, additionalProperties: {type: [string, boolean, "null"]}}
        default: {$ref: "#/components/responses/Error"}
  /v1/offices/{office}/renew-certificates:
    post:
      operationId: renewCertificates
      summary: Have this node renew its certificates now
      x-access: ADMIN
      parameters: [{$ref: "#/components/parameters/office"}]
      responses:
        "200":
          description: The node's new certificate.
          content:
            application/json:
              schema: {type: object, properties: {serial: {type: string}, expires_at: {type: string, format: date-time}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/revocations:
    post:
      operationId: revokeCertificates
      summary: Revoke nodes' certificates
      description: Give `serial` for one certificate, `office` with `key_sha256` for all with that public key, or `office` alone for all that were issued to it so far.
      x-access: ADMIN
      requestBody:
        content:
          application/json:
            schema: {type: object, properties: {serial: {type: string}, office: {type: string}, key_sha256: {type: string}, generation: {type: integer, description: "With `office` alone, the highest that the authority has issued, in case the cluster has forgotten it."}}}
      responses:
        "200":
          description: It is logged.
          content:
            application/json:
              schema: {type: object, properties: {serial: {type: string}, generation: {type: integer, description: "That of the office's next certificate."}, not_told: {type: array, items: {type: string}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/me:
    get:
      operationId: getOwnCredential
      summary: The caller's credential
      x-access: ANY_ROLE
      responses:
        "200":
          description: The credential.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Credential"}
        default: {$ref: "#/components/responses/Error"}
  /v1/me/renewal:
    post:
      operationId: renewOwnCredential
      summary: Replace a writer's own secret, by the SHA-256 of a random one that it has made and saved
      description: The secret that is shown must be the newest. It goes on working until its expiry, for at most 60 days. Any node that knows it serves this, while the voters have a quorum.
      x-access: ANY_ROLE
      requestBody:
        content:
          application/json:
            schema: {type: object, required: [sha256], properties: {sha256: {type: string}}}
      responses:
        "200":
          description: It is logged. Any caller but a writer gets 403.
          content:
            application/json:
              schema: {type: object, properties: {renewed: {type: string}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/credentials:
    get:
      operationId: listCredentials
      summary: List the cluster's credentials
      x-access: ADMIN
      responses:
        "200":
          description: Those in nodes' own files are not among them.
          content:
            application/json:
              schema: {type: object, properties: {credentials: {type: array, items: {$ref: "#/components/schemas/Credential"}}, unconfirmed: {type: array, description: "Those of a restored backup that may have been revoked since. They work only once confirmed.", items: {$ref: "#/components/schemas/Credential"}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/credentials/{name}:
    put:
      operationId: putCredential
      summary: Add a credential, by the SHA-256 of a random secret that the caller has made
      description: A name that exists is refused with 400, unless this repeats the request that made it, within 15 minutes. So is a secret that has another name.
      x-access: ADMIN
      parameters:
        - {name: name, in: path, required: true, schema: {type: string}}
      requestBody:
        content:
          application/json:
            schema: {type: object, required: [role, sha256], properties: {role: {enum: [writer, clerk, checker, monitor, auditor, admin]}, sha256: {type: string}, offices: {type: array, items: {type: string}}, lifetime_seconds: {type: integer, description: "Default: 365 days."}, plain_writes: {type: boolean, description: "Only for a writer or an admin. Default: false."}, renews_itself: {type: boolean, description: "By default true, until an admin gives lifetime_seconds, here or in a renewal."}}}
      responses:
        "200":
          description: It is logged. Until the cluster version is 3, it has plain writes and cannot renew itself, and a request with renews_itself or against plain writes is refused.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/ChangedCredential"}
        default: {$ref: "#/components/responses/Error"}
    patch:
      operationId: updateCredential
      summary: Change a credential's terms
      x-access: ADMIN
      parameters:
        - {name: name, in: path, required: true, schema: {type: string}}
      requestBody:
        content:
          application/json:
            schema: {type: object, properties: {plain_writes: {type: boolean}, renews_itself: {type: boolean}}}
      responses:
        "200":
          description: It is logged. A repeat tells the offices again.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/ChangedCredential"}
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: revokeCredential
      summary: Revoke a credential
      x-access: ADMIN
      parameters:
        - {name: name, in: path, required: true, schema: {type: string}}
      responses:
        "200":
          description: It is logged. A repeat tells every office again.
          content:
            application/json:
              schema: {type: object, properties: {not_told: {type: array, items: {type: string}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/credentials/{name}/confirmation:
    post:
      operationId: confirmCredential
      summary: Let an unconfirmed credential work again, with the secret that it had
      x-access: ADMIN
      parameters:
        - {name: name, in: path, required: true, schema: {type: string}}
      responses:
        "200":
          description: It works.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/ChangedCredential"}
        default: {$ref: "#/components/responses/Error"}
  /v1/credentials/{name}/renewal:
    post:
      operationId: renewCredential
      summary: Give a credential a new secret and expiry, by the SHA-256 of a random secret that the caller has made
      x-access: ADMIN
      parameters:
        - {name: name, in: path, required: true, schema: {type: string}}
      requestBody:
        content:
          application/json:
            schema: {type: object, required: [sha256], properties: {sha256: {type: string}, lifetime_seconds: {type: integer, description: "Default: as long as its last secret was made for."}, overlap_seconds: {type: integer, description: "How long earlier secrets still work, but not past their expiry. Default: 60 days."}}}
      responses:
        "200":
          description: It is logged.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/ChangedCredential"}
        default: {$ref: "#/components/responses/Error"}
  /v1/webhook:
    get:
      operationId: getWebhook
      summary: The webhook's address, and the messages that its receiver has not accepted
      x-access: ADMIN
      responses:
        "200":
          description: The URL is null if none is set. The secret is never shown.
          content:
            application/json:
              schema: {type: object, properties: {url: {type: [string, "null"]}, problem: {type: [string, "null"]}, waiting: {type: array, items: {type: object, properties: {id: {type: string}, type: {enum: [run.complete, run.interim, run.failed]}, run: {type: integer}, timestamp: {type: string, format: date-time}}}}}}
        default: {$ref: "#/components/responses/Error"}
    put:
      operationId: setWebhook
      summary: Set the address that is told of each complete, interim or failed run
      description: |
        Messages that wait are tried there at once. If only the secret changes, the former one signs too for a day.

        `webhook-signature` lists `v1,` and the base64 of the HMAC-SHA256 of `ID.TIMESTAMP.BODY`, from the headers `webhook-id` and
        `webhook-timestamp`. The key is the base64 after `whsec_`. The `data` of `run.complete` has `run`, `pairs`, `new_pairs` and
        `gone_pairs`. That of `run.interim` has the first two, and that of `run.failed` only `run`.

        After a failure or a redirect, the leader tries again in 5 seconds, and doubles that up to 30 minutes. It heeds a `Retry-After` of
        up to 30 minutes. After a 410 it sends nothing until the address is set again. The newest 1,000 messages wait, also through a
        failover, and no run waits for them. The audit trail and backups hold the address.
      x-access: ADMIN
      requestBody:
        content:
          application/json:
            schema: {type: object, required: [url, secret], properties: {url: {type: string}, secret: {type: string, description: "whsec_, and then 24 to 64 random bytes in base64."}, ca: {type: string, description: "The certificates to trust for the URL, as PEM."}}}
      responses:
        "200":
          description: It is logged.
          content:
            application/json:
              schema: {type: object, properties: {url: {type: string}}}
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: removeWebhook
      summary: Remove the webhook, and drop the messages that wait
      x-access: ADMIN
      responses:
        "200":
          description: It is logged.
          content:
            application/json:
              schema: {type: object, properties: {removed: {type: boolean}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/trail:
    get:
      operationId: getTrail
      summary: Stream this node's audit trail
      x-access: ADMIN
      parameters:
        - {name: since, in: query, description: "An ISO 8601 time in UTC.", schema: {type: string}}
        - {name: by, in: query, description: "A credential's name.", schema: {type: string}}
        - {name: office, in: query, description: "Only reads of this office's records.", schema: {type: string}}
        - {name: id, in: query, description: "With office, only reads of this record.", schema: {type: string}}
      responses:
        "200":
          description: One entry a line, day by day. Changes that have no status yet come last.
          content:
            application/jsonl:
              schema: {type: string, format: binary}
              x-itemSchema: {type: object, properties: {at: {type: string, format: date-time}, by: {type: string}, from: {type: string}, call: {type: string}, status: {type: integer}, change: {type: string, description: "In the files, ties a change's announcement to its answer."}, body: {type: object}, read: {type: object, description: "Ids by office. No ids means all, as in a backup."}, missing_since: {type: string, format: date-time, description: "Marks a gap, whatever the filters. Entries from then up to this one may have been lost with a disk."}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/pairs:
    get:
      operationId: getPairs
      summary: Stream a run's pairs
      x-access: READ_RESULTS
      parameters:
        - $ref: "#/components/parameters/pinnedRun"
        - $ref: "#/components/parameters/interim"
        - $ref: "#/components/parameters/digest"
        - $ref: "#/components/parameters/withOffice"
        - $ref: "#/components/parameters/withKind"
        - $ref: "#/components/parameters/withRule"
        - $ref: "#/components/parameters/minPercent"
        - $ref: "#/components/parameters/belowPercent"
        - $ref: "#/components/parameters/show"
        - $ref: "#/components/parameters/verdict"
        - $ref: "#/components/parameters/assignee"
        - $ref: "#/components/parameters/minSize"
        - $ref: "#/components/parameters/maxSize"
        - $ref: "#/components/parameters/format"
        - $ref: "#/components/parameters/only"
        - $ref: "#/components/parameters/cluster"
        - {name: compression, in: query, description: "Makes the body one zstd stream, which is smaller and arrives sooner.", schema: {enum: [zstd]}}
      responses:
        "200":
          description: Each pair once. The header Nearjoin-Run names the run.
          content:
            text/csv:
              schema: {type: string}
            application/jsonl:
              schema: {type: string}
              x-itemSchema: {$ref: "#/components/schemas/PairLine"}
        default: {$ref: "#/components/responses/Error"}
  /v1/interim:
    get:
      operationId: getInterim
      summary: Whether there is an interim result, what it lacks, and the latest complete run
      x-access: READ_FINDINGS
      responses:
        "200":
          description: Each field is null if there is none.
          content:
            application/json:
              schema: {type: object, properties: {latest_run: {type: [integer, "null"]}, interim: {$ref: "#/components/schemas/Interim"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/summary:
    get:
      operationId: getSummary
      summary: A run's report, with counts by score and by office
      x-access: READ_RESULTS
      parameters:
        - $ref: "#/components/parameters/pinnedRun"
        - $ref: "#/components/parameters/interim"
        - $ref: "#/components/parameters/digest"
      responses:
        "200":
          description: The run, with its counts.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Summary"}
        default: {$ref: "#/components/responses/Error"}
  /v1/clusters:
    get:
      operationId: listClusters
      summary: Groups of connected records, new ones first
      description: |
        A cluster is new if it has gained or lost a record since the night before, or if a record's tokens have changed. That is told by
        32 bits of a hash, so one edit in four billion goes unmarked, though its pairs are exact.
      x-access: READ_RESULTS
      parameters:
        - $ref: "#/components/parameters/pinnedRun"
        - $ref: "#/components/parameters/interim"
        - $ref: "#/components/parameters/digest"
        - $ref: "#/components/parameters/withOffice"
        - $ref: "#/components/parameters/withKind"
        - $ref: "#/components/parameters/withRule"
        - $ref: "#/components/parameters/minPercent"
        - $ref: "#/components/parameters/belowPercent"
        - $ref: "#/components/parameters/show"
        - $ref: "#/components/parameters/verdict"
        - $ref: "#/components/parameters/assignee"
        - $ref: "#/components/parameters/minSize"
        - $ref: "#/components/parameters/maxSize"
        - $ref: "#/components/parameters/offset"
        - $ref: "#/components/parameters/limit"
        - {name: from, in: query, description: "Start at the first with this number or a higher one.", schema: {type: integer}}
        - {name: members, in: query, description: "List this many records of each.", schema: {type: integer, default: 0, maximum: 100}}
      responses:
        "200":
          description: A page of clusters.
          content:
            application/json:
              schema: {allOf: [{$ref: "#/components/schemas/Page"}, {properties: {items: {type: array, items: {$ref: "#/components/schemas/Cluster"}}}}]}
        default: {$ref: "#/components/responses/Error"}
  /v1/clusters/{cluster}:
    get:
      operationId: getCluster
      summary: One cluster, its records, and a pair that fits the filters
      x-access: READ_RESULTS
      parameters:
        - {name: cluster, in: path, required: true, schema: {type: integer}}
        - $ref: "#/components/parameters/pinnedRun"
        - $ref: "#/components/parameters/interim"
        - $ref: "#/components/parameters/digest"
        - $ref: "#/components/parameters/offset"
        - $ref: "#/components/parameters/limit"
        - $ref: "#/components/parameters/withOffice"
        - $ref: "#/components/parameters/withKind"
        - $ref: "#/components/parameters/withRule"
        - $ref: "#/components/parameters/minPercent"
        - $ref: "#/components/parameters/belowPercent"
        - {name: member_office, in: query, description: "List only this office's records.", schema: {type: string}}
        - {name: member_id, in: query, description: "List only records whose id contains this.", schema: {type: string}}
      responses:
        "200":
          description: The cluster.
          content:
            application/json:
              schema:
                type: object
                properties:
                  summary: {$ref: "#/components/schemas/Cluster"}
                  members: {allOf: [{$ref: "#/components/schemas/Page"}, {properties: {items: {type: array, items: {$ref: "#/components/schemas/PairedRecord"}}}}]}
                  suggested: {$ref: "#/components/schemas/PairName"}
                  fits: {type: boolean}
                  interim: {$ref: "#/components/schemas/Interim"}
        default: {$ref: "#/components/responses/Error"}
  /v1/partners:
    get:
      operationId: listPartners
      summary: The records that match one record, each once with its best score
      x-access: READ_RESULTS
      parameters:
        - $ref: "#/components/parameters/withRule"
        - {name: office, in: query, required: true, description: "The record's home.", schema: {type: string}}
        - {name: id, in: query, required: true, description: "Its id.", schema: {type: string}}
        - $ref: "#/components/parameters/pinnedRun"
        - $ref: "#/components/parameters/interim"
        - $ref: "#/components/parameters/digest"
        - $ref: "#/components/parameters/offset"
        - $ref: "#/components/parameters/limit"
      responses:
        "200":
          description: A page of partners, with their scores. For a record that the run did not hold, the status is 404.
          content:
            application/json:
              schema: {allOf: [{$ref: "#/components/schemas/Page"}, {properties: {items: {type: array, items: {$ref: "#/components/schemas/Partner"}}}}]}
        default: {$ref: "#/components/responses/Error"}
  /v1/lookup:
    get:
      operationId: lookUpId
      summary: The records of any office that have an id and a partner, each once
      x-access: READ_RESULTS
      parameters:
        - {name: id, in: query, required: true, description: "The id. If none has it, it is tried without spaces around it.", schema: {type: string}}
        - {name: ask, in: query, description: "With offices, an empty answer has a notice that says whether any office has the record.", schema: {enum: [result, offices], default: result}}
        - $ref: "#/components/parameters/pinnedRun"
        - $ref: "#/components/parameters/interim"
        - $ref: "#/components/parameters/digest"
        - $ref: "#/components/parameters/offset"
        - $ref: "#/components/parameters/limit"
      responses:
        "200":
          description: A page of records.
          content:
            application/json:
              schema: {allOf: [{$ref: "#/components/schemas/Page"}, {properties: {items: {type: array, items: {$ref: "#/components/schemas/PairedRecord"}}, linked: {type: array, description: "With `ask=offices`: records in no pair that a link puts in an entity.", items: {type: object, properties: {office: {type: string}, id: {type: string}}}}}}]}
        default: {$ref: "#/components/responses/Error"}
  /v1/search:
    post:
      operationId: searchRecords
      summary: The records that are in a pair and have all of some words, in any value or the id
      description: |
        It changes nothing. The trail gets the call and the listed ids, but not the words.

        Words count as of the run's cutoff. `2019` and `2019/4512` also find `D-2019/4512`. A search has up to 200 characters, and lists
        up to 10,000 records. A limited auditor searches only their offices.
      x-access: READ_RESULTS
      parameters:
        - {name: office, in: query, description: Only this one is asked., schema: {type: string}}
        - $ref: "#/components/parameters/pinnedRun"
        - $ref: "#/components/parameters/interim"
        - $ref: "#/components/parameters/digest"
        - $ref: "#/components/parameters/offset"
        - $ref: "#/components/parameters/limit"
      requestBody:
        content:
          application/json:
            schema: {type: object, required: [words], properties: {words: {type: string, maxLength: 200}}}
      responses:
        "200":
          description: A page of the first 10,000 records, by office. A record has a row under each rule that pairs it.
          content:
            application/json:
              schema: {allOf: [{$ref: "#/components/schemas/Page"}, {properties: {items: {type: array, items: {$ref: "#/components/schemas/PairedRecord"}}, more: {type: boolean, description: An office has more than the total counts.}, absent: {type: object, additionalProperties: {type: string}, description: "The offices that were not searched, and why."}}}]}
        default: {$ref: "#/components/responses/Error"}
  /v1/comparison:
    get:
      operationId: compareRecords
      summary: Two records as they were in the run, fetched from their homes. Only an admin gets the text of one that is in no pair. An id that no record has is tried without spaces around it
      description: A limited auditor gets 403 for another office's record, unless one of their links, or of their pairs in a kept or interim result, has it.
      x-access: READ_FINDINGS
      parameters:
        - $ref: "#/components/parameters/pinnedRun"
        - $ref: "#/components/parameters/interim"
        - $ref: "#/components/parameters/digest"
        - $ref: "#/components/parameters/officeA"
        - $ref: "#/components/parameters/idA"
        - $ref: "#/components/parameters/officeB"
        - $ref: "#/components/parameters/idB"
        - $ref: "#/components/parameters/pairRule"
      responses:
        "200":
          description: Both sides, with the differing words marked, or a notice in place of one.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Comparison"}
        default: {$ref: "#/components/responses/Error"}
  /v1/verdicts:
    get:
      operationId: getVerdict
      summary: A cluster's or pair's verdict, with its history
      x-access: READ_RESULTS
      parameters:
        - $ref: "#/components/parameters/pinnedRun"
        - $ref: "#/components/parameters/interim"
        - $ref: "#/components/parameters/digest"
        - $ref: "#/components/parameters/cluster"
        - $ref: "#/components/parameters/officeA"
        - $ref: "#/components/parameters/idA"
        - $ref: "#/components/parameters/officeB"
        - $ref: "#/components/parameters/idB"
        - $ref: "#/components/parameters/pairRule"
      responses:
        "200":
          description: Its state, and every change.
          content:
            application/json:
              schema: {allOf: [{$ref: "#/components/schemas/VerdictState"}, {properties: {judged_pairs: {$ref: "#/components/schemas/JudgedPairs"}, parts: {type: array, items: {$ref: "#/components/schemas/JudgedPart"}}, inherited: {$ref: "#/components/schemas/InheritedVerdict"}, history: {type: array, items: {$ref: "#/components/schemas/VerdictChange"}}}}]}
        default: {$ref: "#/components/responses/Error"}
    put:
      operationId: putVerdict
      summary: Give a verdict on a cluster or a pair
      description: |
        A verdict is saved once a majority of the voters has it on disk. It holds in every run in which the records have the judged
        tokens, so it returns if they do. The newest verdict or withdrawal on those tokens counts. A cluster of two and its pair share one
        verdict.

        If a record was written since, the verdict is pending until its office confirms the tokens. It stays pending if the judged text is
        gone and nothing else can tell. A pending pair gives no finding, and cannot be assigned or judged in bulk.

        A verdict is about its records, whatever rules pair them. The tokens that count are those of the rules that had the records together
        when they were judged, or if none of those still does, of all that do. Duplicate on a cluster gets 409 if another rule has one of
        its pairs in a cluster that is judged distinct.
      x-access: READ_RESULTS
      parameters:
        - $ref: "#/components/parameters/pinnedRun"
        - $ref: "#/components/parameters/interim"
        - $ref: "#/components/parameters/digest"
        - $ref: "#/components/parameters/cluster"
        - $ref: "#/components/parameters/officeA"
        - $ref: "#/components/parameters/idA"
        - $ref: "#/components/parameters/officeB"
        - $ref: "#/components/parameters/idB"
        - $ref: "#/components/parameters/pairRule"
        - $ref: "#/components/parameters/revision"
      requestBody:
        content:
          application/json:
            schema: {type: object, required: [finding], properties: {finding: {enum: [duplicate, distinct, unsure]}, note: {type: string}}}
      responses:
        "200":
          description: It is saved. If revision is not the current one, the status is 409.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/VerdictState"}
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: withdrawVerdict
      summary: Withdraw a verdict
      x-access: READ_RESULTS
      parameters:
        - $ref: "#/components/parameters/pinnedRun"
        - $ref: "#/components/parameters/interim"
        - $ref: "#/components/parameters/digest"
        - $ref: "#/components/parameters/cluster"
        - $ref: "#/components/parameters/parts"
        - $ref: "#/components/parameters/officeA"
        - $ref: "#/components/parameters/idA"
        - $ref: "#/components/parameters/officeB"
        - $ref: "#/components/parameters/idB"
        - $ref: "#/components/parameters/pairRule"
        - $ref: "#/components/parameters/revision"
      responses:
        "200":
          description: It is withdrawn. If revision is not the current one, the status is 409. With parts, judged_pairs counts what is left.
          content:
            application/json:
              schema: {allOf: [{$ref: "#/components/schemas/VerdictState"}, {properties: {judged_pairs: {$ref: "#/components/schemas/JudgedPairs"}}}]}
        default: {$ref: "#/components/responses/Error"}
    post:
      operationId: judgeAll
      summary: Judge or assign every selected cluster that has no verdict. None gets a finding from which one of its pairs differs
      x-access: READ_RESULTS
      parameters:
        - $ref: "#/components/parameters/pinnedRun"
        - $ref: "#/components/parameters/interim"
        - $ref: "#/components/parameters/digest"
        - $ref: "#/components/parameters/withOffice"
        - $ref: "#/components/parameters/withKind"
        - $ref: "#/components/parameters/withRule"
        - $ref: "#/components/parameters/minPercent"
        - $ref: "#/components/parameters/belowPercent"
        - $ref: "#/components/parameters/show"
        - $ref: "#/components/parameters/verdict"
        - $ref: "#/components/parameters/assignee"
        - $ref: "#/components/parameters/minSize"
        - $ref: "#/components/parameters/maxSize"
        - {name: from, in: query, description: "Start at this cluster.", schema: {type: integer}}
        - {name: limit, in: query, description: "Stop after so many selected clusters, and give next_from. Default: all.", schema: {type: integer}}
        - {name: revision, in: query, description: "That of the list of clusters that was seen. The call stops with 409 before a cluster that has changed since. Without it, the filters select afresh.", schema: {type: integer, minimum: 0}}
      requestBody:
        content:
          application/json:
            schema: {type: object, properties: {finding: {enum: [duplicate, distinct, unsure]}, note: {type: string}, assignee: {type: string}}}
      responses:
        "200":
          description: They are saved.
          content:
            application/json:
              schema: {type: object, properties: {saved: {type: integer}, saved_earlier: {type: integer, description: "With revision and without from: clusters that the caller has given the same since, if any, as by a call whose answer was lost."}, pairs_differ: {type: integer, description: "Clusters left out, if any, since one of their pairs has another verdict or a pending one."}, beyond_scope: {type: integer, description: "Clusters left out, if any, since a limited auditor may not judge them whole."}, next_from: {type: [integer, "null"]}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/assignments:
    put:
      operationId: putAssignment
      summary: Assign a cluster or a pair to an auditor, or to nobody
      x-access: READ_RESULTS
      parameters:
        - $ref: "#/components/parameters/pinnedRun"
        - $ref: "#/components/parameters/interim"
        - $ref: "#/components/parameters/digest"
        - $ref: "#/components/parameters/cluster"
        - $ref: "#/components/parameters/officeA"
        - $ref: "#/components/parameters/idA"
        - $ref: "#/components/parameters/officeB"
        - $ref: "#/components/parameters/idB"
        - $ref: "#/components/parameters/pairRule"
      requestBody:
        content:
          application/json:
            schema: {type: object, required: [assignee], properties: {assignee: {type: string, description: The empty text stands for nobody.}}}
      responses:
        "200":
          description: It is saved.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/VerdictState"}
        default: {$ref: "#/components/responses/Error"}
  /v1/notes:
    delete:
      operationId: eraseNotes
      summary: Erase every note in a cluster's or pair's history
      description: |
        For a cluster, this includes the earlier clusters that had any of its pairs. For two records, it includes the clusters that had
        both, unless a larger cluster has them now. It changes their revisions.
      x-access: ADMIN
      parameters:
        - $ref: "#/components/parameters/pinnedRun"
        - $ref: "#/components/parameters/interim"
        - $ref: "#/components/parameters/digest"
        - $ref: "#/components/parameters/cluster"
        - $ref: "#/components/parameters/parts"
        - $ref: "#/components/parameters/officeA"
        - $ref: "#/components/parameters/idA"
        - $ref: "#/components/parameters/officeB"
        - $ref: "#/components/parameters/idB"
        - $ref: "#/components/parameters/pairRule"
      responses:
        "200":
          description: They are erased. Findings and their authors stay.
          content:
            application/json:
              schema: {type: object, properties: {erased: {type: boolean}, pairs_with_notes: {type: integer, description: "With `cluster`: how many of its pairs still have notes of their own."}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/auditors:
    get:
      operationId: listAuditors
      summary: Those to whom a cluster can be assigned
      x-access: READ_RESULTS
      responses:
        "200":
          description: Their names.
          content:
            application/json:
              schema: {type: object, properties: {auditors: {type: array, items: {type: string}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/findings:
    get:
      operationId: listFindings
      summary: The records of confirmed duplicates, each once, in one state
      description: |
        In a confirmed cluster, a pair with another verdict of its own gives no finding. Only auditors see a reopened finding's records. A
        finding's state follows from its verdict and the run, so a fixed one is unpaired under stricter settings, unless a record was deleted.
      x-access: READ_FINDINGS
      parameters:
        - $ref: "#/components/parameters/pinnedRun"
        - $ref: "#/components/parameters/interim"
        - $ref: "#/components/parameters/digest"
        - $ref: "#/components/parameters/offset"
        - $ref: "#/components/parameters/limit"
        - $ref: "#/components/parameters/withOffice"
        - $ref: "#/components/parameters/state"
      responses:
        "200":
          description: A page of findings, by office and id.
          content:
            application/json:
              schema: {allOf: [{$ref: "#/components/schemas/Page"}, {properties: {items: {type: array, items: {$ref: "#/components/schemas/Finding"}}}}]}
        default: {$ref: "#/components/responses/Error"}
  /v1/progress:
    get:
      operationId: getProgress
      summary: Each office's records, each once, by how far their review has come
      x-access: READ_RESULTS
      parameters:
        - $ref: "#/components/parameters/pinnedRun"
        - $ref: "#/components/parameters/interim"
        - $ref: "#/components/parameters/digest"
      responses:
        "200":
          description: The counts.
          content:
            application/json:
              schema: {type: object, properties: {run: {type: integer}, offices: {type: object, additionalProperties: {type: object, properties: {open: {type: integer}, pending: {type: integer}, confirmed: {type: integer}, reopened: {type: integer}, fixed: {type: integer}, unpaired: {type: integer}}}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/entities:
    get:
      operationId: listEntities
      summary: List a complete run's entities
      description: |
        An interim result has no entities. An id outlasts changed rules, failovers and restores, but ids that were issued after a restored
        backup are unknown from then on. If an entity splits into equal parts, the id goes to the one with its first record, by office and
        then id. Records of an ended entity get a new id if they match again. While one of its records lacks a column that it had and a
        rule names, an entity loses only the records that are deleted or judged distinct.

        A verdict of distinct parts the pair under all rules. On a cluster, it parts each pair that has no verdict of its own,
        also once the cluster has grown. In a cluster of over 1,000 records, any two count as such a pair. A pending verdict that may be
        distinct parts its records too.

        An auditor who is limited to offices sees the entities with a record there. Of each, they see those records and the ones tied to
        them directly. Their export and feed have only their own offices' records.
      x-access: READ_RESULTS
      parameters:
        - $ref: "#/components/parameters/pinnedRun"
        - $ref: "#/components/parameters/interim"
        - $ref: "#/components/parameters/digest"
        - $ref: "#/components/parameters/offset"
        - $ref: "#/components/parameters/limit"
        - $ref: "#/components/parameters/withOffice"
        - $ref: "#/components/parameters/withId"
        - $ref: "#/components/parameters/inConflict"
        - $ref: "#/components/parameters/minSize"
      responses:
        "200":
          description: One window of them.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/EntityPage"}
        default: {$ref: "#/components/responses/Error"}
  /v1/entities/{entity}:
    get:
      operationId: getEntity
      summary: Show an entity, or the one that it was merged into
      description: A limited auditor is shown an ended entity only while their feed still tells of it.
      x-access: READ_RESULTS
      parameters:
        - {name: entity, in: path, required: true, schema: {type: string}}
        - $ref: "#/components/parameters/pinnedRun"
        - $ref: "#/components/parameters/interim"
        - $ref: "#/components/parameters/digest"
        - $ref: "#/components/parameters/offset"
        - $ref: "#/components/parameters/limit"
      responses:
        "200":
          description: The entity, with one window of its records.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Entity"}
        default: {$ref: "#/components/responses/Error"}
  /v1/changes:
    get:
      operationId: listChanges
      summary: Read what runs have changed in the entities
      description: |
        A record leaves one entity before it joins another. Conflicts are not in the feed. Keep cursors rather than runs' numbers, which a
        restored cluster may use again. A cursor that is older than the kept runs, or younger than a restored backup, gets 410.
      x-access: READ_RESULTS
      parameters:
        - {name: run, in: query, description: "The last run to read. Default: the latest.", schema: {type: integer, minimum: 0}}
        - {name: after, in: query, description: "A cursor, a complete run's number, or 0 for all. One that the feed cannot go on from gets 410. Default: the start of the last run.", schema: {type: string}}
        - {name: limit, in: query, description: "The most changes to return.", schema: {type: integer, minimum: 0, maximum: 10000, default: 1000}}
      responses:
        "200":
          description: The next changes, in their order.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/ChangePage"}
        default: {$ref: "#/components/responses/Error"}
  /v1/links:
    get:
      operationId: listLinks
      summary: List the auditors' links, the newest first
      x-access: READ_RESULTS
      parameters:
        - $ref: "#/components/parameters/offset"
        - $ref: "#/components/parameters/limit"
        - $ref: "#/components/parameters/withOffice"
        - $ref: "#/components/parameters/withId"
      responses:
        "200":
          description: One window of them.
          content:
            application/json:
              schema: {type: object, properties: {total: {type: integer}, offset: {type: integer}, items: {type: array, items: {$ref: "#/components/schemas/Link"}}}}
        default: {$ref: "#/components/responses/Error"}
    put:
      operationId: putLink
      summary: Put two records into one entity, from the next run on
      description: |
        The records may be of one office, and their offices must be up. A link is waiting until a run has taken it in, active while a run
        has both records, and dormant while one is deleted or its office retired. Only its author can replace its note. A limited
        auditor's link needs one record of their offices. If the other is foreign, one of their links, or of their pairs in a kept or
        interim result, must have it. Otherwise the answer is 403, whether or not it exists.
      x-access: READ_RESULTS
      parameters:
        - $ref: "#/components/parameters/officeA"
        - $ref: "#/components/parameters/idA"
        - $ref: "#/components/parameters/officeB"
        - $ref: "#/components/parameters/idB"
      requestBody:
        content:
          application/json:
            schema: {type: object, properties: {note: {type: string, maxLength: 1000}}}
      responses:
        "200":
          description: It is saved, or was there. Another note on a colleague's link gets 409.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Link"}
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: deleteLink
      summary: Withdraw a link, from the next run on
      x-access: READ_RESULTS
      parameters:
        - $ref: "#/components/parameters/officeA"
        - $ref: "#/components/parameters/idA"
        - $ref: "#/components/parameters/officeB"
        - $ref: "#/components/parameters/idB"
        - {name: revision, in: query, description: "That of the link as it was read. If the link has been made anew since, the answer is 409.", schema: {type: integer, minimum: 0}}
      responses:
        "200":
          description: Whether there was one.
          content:
            application/json:
              schema: {type: object, properties: {withdrawn: {type: boolean}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/entity-losses:
    post:
      operationId: acceptEntityLoss
      summary: Give up the entities that no voter has any more
      x-access: ADMIN
      responses:
        "200":
          description: The runs whose entities were given up.
          content:
            application/json:
              schema: {type: object, properties: {runs: {type: array, items: {type: integer}}, links_lost_after: {type: integer, description: "Present if links or withdrawals that came after this run may be lost. With 0, all links may."}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/exports:
    get:
      operationId: exportTable
      summary: Stream a table for a spreadsheet
      x-access: READ_FINDINGS
      parameters:
        - $ref: "#/components/parameters/pinnedRun"
        - $ref: "#/components/parameters/interim"
        - $ref: "#/components/parameters/digest"
        - $ref: "#/components/parameters/withOffice"
        - $ref: "#/components/parameters/withKind"
        - $ref: "#/components/parameters/withRule"
        - $ref: "#/components/parameters/minPercent"
        - $ref: "#/components/parameters/belowPercent"
        - $ref: "#/components/parameters/show"
        - $ref: "#/components/parameters/verdict"
        - $ref: "#/components/parameters/assignee"
        - $ref: "#/components/parameters/minSize"
        - $ref: "#/components/parameters/maxSize"
        - $ref: "#/components/parameters/format"
        - $ref: "#/components/parameters/only"
        - $ref: "#/components/parameters/cluster"
        - {name: content, in: query, description: "What to export. A clerk may export only findings.", schema: {enum: [pairs, gone, worklist, verdicts, findings, entities], default: pairs}}
        - $ref: "#/components/parameters/inConflict"
        - {name: fields, in: query, description: "A worklist's fields, as one line of CSV.", schema: {type: string}}
        - $ref: "#/components/parameters/state"
      responses:
        "200":
          description: The file. One of entities comes with the header Nearjoin-Cursor, from which their feed goes on.
          content:
            text/csv:
              schema: {type: string}
            application/jsonl:
              schema: {type: string}
              x-itemSchema: {$ref: "#/components/schemas/ExportLine"}
        default: {$ref: "#/components/responses/Error"}
    post:
      operationId: prepareExport
      summary: Prepare the same download for a browser
      x-access: READ_FINDINGS
      parameters:
        - $ref: "#/components/parameters/pinnedRun"
        - $ref: "#/components/parameters/interim"
        - $ref: "#/components/parameters/digest"
        - $ref: "#/components/parameters/withOffice"
        - $ref: "#/components/parameters/withKind"
        - $ref: "#/components/parameters/withRule"
        - $ref: "#/components/parameters/minPercent"
        - $ref: "#/components/parameters/belowPercent"
        - $ref: "#/components/parameters/show"
        - $ref: "#/components/parameters/verdict"
        - $ref: "#/components/parameters/assignee"
        - $ref: "#/components/parameters/minSize"
        - $ref: "#/components/parameters/maxSize"
        - $ref: "#/components/parameters/format"
        - $ref: "#/components/parameters/only"
        - $ref: "#/components/parameters/cluster"
        - {name: content, in: query, description: "What to export. A clerk may export only findings.", schema: {enum: [pairs, gone, worklist, verdicts, findings, entities], default: pairs}}
        - $ref: "#/components/parameters/inConflict"
        - {name: fields, in: query, description: "A worklist's fields, as one line of CSV.", schema: {type: string}}
        - $ref: "#/components/parameters/state"
      responses:
        "200":
          description: A link, good once within a minute.
          content:
            application/json:
              schema: {type: object, properties: {url: {type: string}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/exports/{ticket}:
    get:
      operationId: downloadExport
      summary: Take a prepared download
      x-access: TICKET
      security: []
      parameters:
        - {name: ticket, in: path, required: true, schema: {type: string}}
      responses:
        "200":
          description: The file.
          content:
            text/csv:
              schema: {type: string}
            application/jsonl:
              schema: {type: string}
              x-itemSchema: {$ref: "#/components/schemas/ExportLine"}
        default: {$ref: "#/components/responses/Error"}
  /:
    get:
      operationId: redirectToReview
      summary: Leads a browser to the auditors' page
      x-access: PUBLIC
      security: []
      responses:
        "302":
          description: The header Location is /review.
        default: {$ref: "#/components/responses/Error"}
  /review:
    get:
      operationId: getReviewPage
      summary: The auditors' page
      x-access: PUBLIC
      security: []
      responses:
        "200":
          description: The page.
          content:
            text/html:
              schema: {type: string}
        default: {$ref: "#/components/responses/Error"}
  /review/{file}:
    get:
      operationId: getReviewFile
      summary: The page's scripts and styles
      x-access: PUBLIC
      security: []
      parameters:
        - {name: file, in: path, required: true, schema: {type: string}}
      responses:
        "200":
          description: The file.
          content:
            "*/*":
              schema: {type: string}
        default: {$ref: "#/components/responses/Error"}
components:
  securitySchemes:
    bearer: {type: http, scheme: bearer}
  parameters:
    office: {name: office, in: path, required: true, schema: {type: string}}
    id: {name: id, in: path, required: true, description: Percent-encoded UTF-8., schema: {type: string}}
    run: {name: run, in: path, required: true, schema: {type: integer}}
    pinnedRun: {name: run, in: query, description: "A complete run. Default: the latest. Name it to keep pages on one run. Verdicts need it.", schema: {type: integer, minimum: 0}}
    interim: {name: interim, in: query, description: "Instead of run: true for the newest interim result, which is incomplete, or its id to stay on it. Answers then have the field interim, and the header Nearjoin-Incomplete in place of Nearjoin-Run.", schema: {type: string}}
    digest: {name: digest, in: query, description: "The result's, from its summary or a list of its clusters. An erasure replaces a result and renumbers its clusters, and a call with the old digest then gets 404. In such a run, a write that names a cluster's number gets 409 unless it has the new digest, or that cluster's new revision.", schema: {type: string}}
    offset: {name: offset, in: query, description: "Items to skip.", schema: {type: integer, minimum: 0}}
    limit: {name: limit, in: query, description: "Items to return. Default: 50.", schema: {type: integer, minimum: 0}}
    withOffice: {name: office, in: query, description: "Only with a record of this office.", schema: {type: string}}
    withId: {name: id, in: query, description: "Only with this record of that office.", schema: {type: string}}
    inConflict: {name: conflict, in: query, description: "If true, only entities with two records that were judged distinct.", schema: {type: boolean}}
    withRule: {name: rule, in: query, description: "Only under this rule.", schema: {type: string}}
    withKind: {name: kind, in: query, description: "Only with a record of this kind.", schema: {type: string}}
    minPercent: {name: min_percent, in: query, description: "Only with this score or more.", schema: {type: integer, minimum: 0}}
    belowPercent: {name: below_percent, in: query, description: "Only with a score under this.", schema: {type: integer, minimum: 0}}
    show: {name: show, in: query, description: "Only clusters that are new or changed, or have no verdict.", schema: {enum: [all, new, unreviewed]}}
    verdict: {name: verdict, in: query, description: "Only clusters with this verdict on the whole. Of those with none, pairs takes the ones with a verdict on a pair. Under several rules, a cluster whose pairs all have verdicts goes by `all_pairs`. Conflict takes those with verdicts that disagree, also on a pair or part.", schema: {enum: [none, pairs, pending, conflict, duplicate, distinct, unsure]}}
    assignee: {name: assignee, in: query, description: "Only clusters assigned to this auditor.", schema: {type: string}}
    minSize: {name: min_size, in: query, description: "Only clusters of at least so many records.", schema: {type: integer, minimum: 0}}
    maxSize: {name: max_size, in: query, description: "Only clusters of at most so many records.", schema: {type: integer, minimum: 0}}
    state: {name: state, in: query, description: "Which findings.", schema: {enum: [confirmed, reopened, fixed, unpaired, pending], default: confirmed}}
    revision: {name: revision, in: query, description: "The one that was seen. Without it, any verdict is replaced.", schema: {type: integer, minimum: 0}}
    officeA: {name: office_a, in: query, description: "One side of the pair.", schema: {type: string}}
    idA: {name: id_a, in: query, description: "Its id.", schema: {type: string}}
    officeB: {name: office_b, in: query, description: "The other side.", schema: {type: string}}
    pairRule: {name: rule, in: query, description: "A rule that pairs them. Their verdict is the same under all.", schema: {type: string}}
    idB: {name: id_b, in: query, description: "Its id.", schema: {type: string}}
    format: {name: format, in: query, description: "In guarded and spreadsheet CSV, no cell can be a formula. An export's CSV is guarded, except for entities under an explicit `csv`.", schema: {enum: [csv, jsonl, guarded, spreadsheet], default: csv}}
    only: {name: only, in: query, description: "Against the night before, which is the run's `base`.", schema: {enum: [new, gone]}}
    cluster: {name: cluster, in: query, description: "A cluster's number in the run.", schema: {type: integer, minimum: 0}}
    parts: {name: parts, in: query, description: "With `cluster`: act on all its verdicts from before it grew, and not on its own or its pairs'. A cluster of two that was judged below cluster version 4 counts as a pair. It does not go with `revision`.", schema: {type: boolean}}
    key:
      name: Idempotency-Key
      in: header
      description: The client's name for this call, the same in each attempt.
      schema: {type: string, maxLength: 128}
    fencingToken: {name: fencing_token, in: query, description: "Needed to replace, delete or revive a record, unless the credential has plain writes. From a 428 or from /fencing-tokens. After SUPERSEDED, take a new one.", schema: {type: string}}
    follows: {name: follows, in: query, description: "The earlier fencing token of a bulk write that may still be under way. Nothing is saved until all of that one is.", schema: {type: string}}
    writeAfter: {name: after, in: query, description: Leave alone each record whose version has a higher sequence number., schema: {type: integer}}
    exclusive: {name: exclusive, in: query, description: "With `after`: whether the write also loses to an equal one that came since. By default a single write does, and a bulk write does not.", schema: {type: boolean}}
    touch: {name: touch, in: query, description: "Leave alone the records that were saved unchanged since the office gave this `touch`. For an `after` that is older than the mark.", schema: {type: string}}
    mark: {name: mark, in: query, description: "Write nothing unless the office's history holds this position.", schema: {type: string}}
    writeSource: {name: source, in: query, description: "A name, or NAME@ORIGIN with six hexadecimal digits. What is put becomes this source's own, even if it is unchanged. Other sources' records are left alone.", schema: {type: string}}
    attempt:
      name: Nearjoin-Attempt
      in: header
      description: 1, 2, ... Once an attempt begins, earlier ones under its key write nothing more.
      schema: {type: integer, default: 1}
  responses:
    Error:
      description: A failure. Those with status 503 are worth another try.
      content:
        application/json:
          schema:
            type: object
            properties:
              saved_lines: {type: integer, description: "A bulk request's, with the other fields of Saved."}
              fencing_token: {type: string, description: "With status 428: repeat the write with this token."}
              line: {type: integer, description: The line of a bulk request that was refused.}
              error:
                type: object
                properties:
                  code: {type: string, examples: [BAD_INPUT, NOT_READY]}
                  message: {type: string}
  schemas:
    RecordName: {type: object, properties: {office: {type: string}, id: {type: string}}}
    EntityRow:
      type: object
      properties:
        entity: {type: string, description: Its id.}
        size: {type: integer}
        conflict: {type: boolean}
        records: {type: array, items: {$ref: "#/components/schemas/RecordName"}}
    EntityPage:
      type: object
      properties:
        run: {type: integer}
        total: {type: integer}
        offset: {type: integer}
        cursor: {type: string, description: Where the feed goes on after this run.}
        revision: {type: integer, description: That of the verdicts which the entities follow.}
        items: {type: array, description: Each has its first ten records., items: {$ref: "#/components/schemas/EntityRow"}}
    Entity:
      allOf:
        - {$ref: "#/components/schemas/EntityRow"}
        - properties:
            run: {type: integer}
            state: {enum: [live, ended]}
            offset: {type: integer}
            clusters: {type: array, items: {type: object, properties: {rule: {type: string}, cluster: {type: integer}}}}
            links: {type: array, items: {$ref: "#/components/schemas/Link"}}
            conflicts: {type: array, items: {$ref: "#/components/schemas/Conflict"}}
    Conflict:
      type: object
      description: Two records that were judged distinct, and a shortest path from a to b.
      properties:
        a: {$ref: "#/components/schemas/RecordName"}
        b: {$ref: "#/components/schemas/RecordName"}
        path: {type: array, items: {type: object, properties: {office: {type: string}, id: {type: string}, via: {enum: [pair, link]}, rule: {type: string}}}}
    ChangePage:
      type: object
      properties:
        cursor: {type: string, description: Where to go on.}
        more: {type: boolean}
        items: {type: array, items: {$ref: "#/components/schemas/EntityChange"}}
    EntityChange:
      type: object
      properties:
        cursor: {type: string, description: The place just after this change.}
        run: {type: integer}
        kind: {enum: [created, joined, left, merged, split, ended]}
        entity: {type: string}
        into: {type: string, description: "Where the records go, in a merge or a split."}
        records: {type: array, items: {$ref: "#/components/schemas/RecordName"}}
        remaining: {type: array, description: "Only if an erased record leaves too: the entity is to keep no other records than these.", items: {$ref: "#/components/schemas/RecordName"}}
    Link:
      type: object
      properties:
        a: {$ref: "#/components/schemas/RecordName"}
        b: {$ref: "#/components/schemas/RecordName"}
        by: {type: string}
        at: {type: string, format: date-time}
        note: {type: string}
        revision: {type: integer}
        state: {enum: [waiting, active, dormant]}
    Record:
      type: object
      properties:
        id: {type: [string, integer]}
      additionalProperties: true
    Saved:
      type: object
      properties:
        saved_lines: {type: integer, description: Bulk requests only. Lines 1 to this one are synced.}
        changed: {type: integer, description: How many writes changed a record.}
        sequence: {type: integer, description: A cutoff at or past this number includes the writes.}
        mark: {type: string, description: Bulk requests that sent a mark. The position afterwards.}
        left: {type: integer, description: "Bulk requests. How many lines `after` or `source` kept out, if any."}
        left_ids: {type: array, items: {type: string}, description: The first ten of them.}
    Position:
      type: object
      properties:
        office: {type: string}
        incarnation: {type: integer, description: Goes up when a loss is accepted.}
        sequence: {type: integer}
        running_hash: {type: string}
        mark: {type: string, description: "The whole position as one word, for a write's `mark`."}
        touch: {type: string, description: "Stands for the last write that took no sequence number, such as a save of the same text."}
        erased_after: {type: integer, description: "The sequence number when a record that was deleted already was last erased, if ever."}
        records: {type: integer}
        data_bytes: {type: integer}
    Profile:
      type: object
      properties:
        offices:
          type: array
          items:
            type: object
            properties:
              office: {type: string}
              since_run: {type: integer, description: "The last run, or the one before if nothing was written after it."}
              columns: {type: array, items: {$ref: "#/components/schemas/ColumnCount"}}
              unread: {type: array, items: {$ref: "#/components/schemas/UnreadColumn"}}
        away: {type: object, additionalProperties: {type: string}, description: Why each other office did not answer.}
    ColumnCount:
      type: object
      description: Of a role, of one of its columns, or of a field.
      properties:
        role: {type: string}
        column: {type: string, description: In lower case.}
        records: {type: integer, description: Those that a rule which names it is for.}
        filled: {type: integer}
        unreadable: {type: integer, description: Of the filled ones. Counted only for a role.}
        written: {type: integer, description: Filled ones that are new or changed after since_run.}
        change: {type: [integer, "null"], description: How many more values are read than in that run.}
    UnreadColumn:
      type: object
      properties:
        role: {type: string}
        column: {type: string}
        cause: {type: string, enum: [unreadable, stopped, empty]}
        records: {type: integer, description: How many miss their pairs for it.}
        message: {type: string}
    Run:
      type: object
      required: [run, state]
      properties:
        run: {type: integer}
        state: {enum: [queued, running, complete, failed, incomplete], description: Only an interim result's summary is incomplete.}
        base: {type: integer, description: "The complete run that began the night before, against which pairs are new or gone."}
        requested_at: {type: string, format: date-time}
        deadline_at: {type: string, format: date-time}
        finished_at: {type: string, format: date-time}
        seconds: {type: number}
        threshold: {type: string}
        tokeniser: {type: string}
        tokeniser_revision: {type: integer, description: Of the rules for canonical values; 0 if there are none.}
        values: {enum: [canonical, as-written]}
        fields: {type: array, items: {type: string}}
        rules: {type: array, items: {$ref: "#/components/schemas/Rule"}}
        columns: {$ref: "#/components/schemas/ColumnMaps"}
        columns_digest: {type: string, description: "Names the maps, also once the run is no longer kept."}
        progress: {$ref: "#/components/schemas/Progress"}
        failure: {type: string}
        cutoff: {type: object, additionalProperties: {type: integer}}
        sources: {type: object, description: "By office and source, when the last good pass before the cutoff began."}
        records_without_tokens: {type: object, additionalProperties: {type: integer}, description: By office.}
        unread: {type: object, additionalProperties: {type: array, items: {$ref: "#/components/schemas/UnreadColumn"}}, description: By office.}
        fields_in_no_record: {type: array, items: {type: string}}
        records: {type: [integer, "null"], description: "Null in a failed run, as are the next three."}
        pairs: {type: [integer, "null"]}
        data_bytes: {type: [integer, "null"]}
        bytes_moved: {type: [integer, "null"]}
        bytes_between_sites: {type: [integer, "null"], description: The part of `bytes_moved` that left a site.}
        new_pairs: {type: integer}
        gone_pairs: {type: integer}
        largest_cluster: {type: integer}
        digest: {type: string}
        failed_runs_bytes: {type: integer, description: Sent by failed runs since the base.}
        other_bytes: {type: integer, description: Sent between runs since the base.}
        bytes_by_phase: {type: object, additionalProperties: {type: integer}}
        bytes_by_node:
          type: object
          additionalProperties:
            type: object
            properties: {sent: {type: integer}, received: {type: integer}}
        estimated_nodes:
          type: array
          description: Nodes that restarted or were down. Their bytes are as their peers counted them.
          items: {type: string}
        notes: {type: object, additionalProperties: {type: string}}
        losses: {type: array, items: {$ref: "#/components/schemas/Loss"}}
    Progress:
      type: [object, "null"]
      properties:
        run: {type: integer}
        phase: {type: string}
        detail: {type: string, description: "Who is at work, how far they are, and how long a run should take."}
        bytes_moved: {type: integer, description: In the status only.}
        awaited:
          type: array
          items:
            type: object
            properties:
              office: {type: string}
              reason: {type: string}
              since: {type: string, format: date-time}
    Loss:
      type: object
      properties:
        office: {type: string}
        incarnation: {type: integer}
        logged_sequence: {type: integer, description: The last lost write that another node knew of.}
        surviving_sequence: {type: integer, description: Every later write was given up.}
        reason: {type: string}
        accepted_at: {type: string, format: date-time}
    Status:
      type: object
      properties:
        leader: {type: [string, "null"]}
        latest_complete: {oneOf: [{$ref: "#/components/schemas/Run"}, {type: "null"}]}
        newest_run: {oneOf: [{$ref: "#/components/schemas/Run"}, {type: "null"}]}
        progress: {$ref: "#/components/schemas/Progress"}
        data_bytes: {type: integer, description: Of the nodes that are up.}
        budget_bytes: {type: integer, description: A tenth of data_bytes.}
        cluster_version: {type: integer, description: The highest that every member has reached.}
        credentials:
          type: array
          description: Those that have plain writes, or that expire within 30 days or have expired.
          items: {type: object, properties: {name: {type: string}, expires_at: {type: [string, "null"], format: date-time, description: Null unless it is that near.}, plain_writes: {type: boolean}, in_file_at: {type: array, items: {type: string}, description: "The nodes whose own files hold it. Empty for one of the cluster's."}}}
        witnesses:
          type: object
          properties:
            needed: {type: integer, description: How many other nodes hold a write's position before it is acknowledged.}
            promise: {type: string, description: Which losses are sure to be noticed.}
        next_steps: {type: array, items: {type: string}}
        nodes:
          type: array
          items:
            type: object
            properties:
              office: {type: string}
              api: {type: string, description: As far as the node that answers knows.}
              up: {type: boolean}
              roles: {type: array, items: {enum: [hub, owner, standby, slice, voter, leader]}}
              sequence: {type: integer}
              records: {type: integer}
              data_bytes: {type: integer}
              sources: {type: object, additionalProperties: {type: string, format: date-time}}
              log_lags: {type: object, description: "By source, how far it is behind its database's log.", additionalProperties: {type: object, properties: {seconds: {type: integer}, bytes: {type: integer}, unlogged: {type: integer}}}}
              problem: {type: [string, "null"]}
              warnings: {type: array, items: {type: string}}
              release: {type: [string, "null"]}
              told: {type: boolean, description: "False while it may not know of a revocation, a retirement, a change of credentials or a voter's new address."}
    Rules:
      type: object
      required: [rules]
      properties:
        rules:
          type: array
          maxItems: 16
          items: {$ref: "#/components/schemas/Rule"}
        columns: {$ref: "#/components/schemas/ColumnMaps"}
    ColumnMaps:
      type: array
      description: The roles of offices' columns. A request without them keeps the cluster's.
      items:
        type: object
        required: [offices, roles]
        properties:
          offices: {type: array, description: "* stands for all that no other map names.", items: {type: string}}
          roles: {type: object, description: Each role's columns., additionalProperties: {type: array, items: {type: string}}}
          dates: {enum: [dmy, mdy]}
    Rule:
      type: object
      description: What a rule leaves out, null or empty comes from the cluster's settings.
      required: [name]
      properties:
        name: {type: string}
        where: {type: object, description: "A covered record has one of the values in each of these fields.", additionalProperties: {type: array, items: {type: string}}}
        except: {type: object, description: "And none of the values in any of these.", additionalProperties: {type: array, items: {type: string}}}
        same: {type: array, maxItems: 8, description: "Fields that must agree, each as its name or a list of its names.", items: {oneOf: [{type: string}, {type: array, items: {type: string}}]}}
        none: {type: array, description: "Placeholders, which count as no value in those fields, or in any role.", items: {type: string}}
        roles: {type: array, description: "In place of fields. Then where, except and same name roles too.", items: {type: string}}
        fields: {type: array, items: {type: string}}
        all_fields: {type: boolean, description: "Every field counts, whatever the cluster's settings say."}
        tokeniser: {type: string}
        threshold: {type: string}
        values: {type: string}
    Settings:
      type: object
      properties:
        threshold: {type: string, examples: ["0.8"]}
        tokeniser: {type: string, examples: [words, "qgram:3"]}
        fields: {type: array, items: {type: string}, description: "In an answer, empty means all."}
        values: {enum: [canonical, as-written]}
        protocol: {enum: [signatures, postings]}
        nightly:
          type: [object, "null"]
          properties:
            time: {type: string, examples: ["02:30"]}
            zone: {type: string, examples: [Europe/Lisbon]}
        keep_runs: {type: integer}
        deadline_seconds: {type: integer}
        witnesses: {type: [integer, "null"], description: "How many other nodes hold a write's position before it is acknowledged, from 0 to 4. In an answer, null means the default."}
        tokeniser_revision: {type: integer, description: "4 in a new cluster. An upgraded one can be raised to that, and its next run then sends all signatures again."}
        remote_copy: {type: boolean, description: "Whether each hub's cells are copied to a hub at another site too."}
        plan_for: {type: integer, description: "The number of records that the registry will reach, or 0. If the present plan is for fewer, the next run with 5,000 records sends all signatures again."}
        reset: {type: array, items: {type: string}, description: "Only in a change: which of fields, nightly and witnesses go back to their defaults. Then all fields count, and there is no schedule."}
        not_told: {type: array, items: {type: string}, description: "Only in the answer to a change of witnesses, if there are any: the offices that may keep their earlier ones until they are back."}
    Members:
      type: object
      properties:
        told: {type: boolean, description: "After a retirement, whether the office itself could be told."}
        disputed: {type: array, items: {type: string}, description: Those whose join or retirement the voters have forgotten.}
        retired_at: {type: object, description: "Former members, in a voter's answer.", additionalProperties: {type: string, format: date-time}}
        members:
          type: array
          items:
            type: object
            properties:
              office: {type: string}
              address: {type: string}
              api: {type: string}
              voter: {type: boolean}
              owner_fit: {type: boolean}
              hub: {type: boolean, description: Only for a hub.}
              site: {type: string, description: Only if it has one.}
    Credential:
      type: object
      properties:
        name: {type: string}
        role: {enum: [writer, clerk, checker, monitor, auditor, admin]}
        offices: {type: array, items: {type: string}, description: Empty means no limit.}
        expires_at: {type: [string, "null"], format: date-time}
        plain_writes: {type: boolean, description: Whether it may overwrite records without a fencing token.}
        renews_itself: {type: boolean}
        renew_in_seconds: {type: [integer, "null"], description: "Only from /v1/me: 0 if its renewal is due, and null if this secret cannot renew itself."}
    ChangedCredential:
      type: object
      properties:
        credential: {$ref: "#/components/schemas/Credential"}
        not_told: {type: array, items: {type: string}}
    Page:
      type: object
      properties:
        run: {type: integer}
        total: {type: integer}
        offset: {type: integer}
        interim: {$ref: "#/components/schemas/Interim"}
        next_from: {type: integer, description: "In a list of clusters, the next page's from."}
        previous_from: {type: integer}
        digest: {type: string, description: "In a list of clusters, the result's."}
        revision: {type: integer, description: "In a list of clusters, what a verdict on them all names."}
        notice: {type: string}
    VerdictState:
      type: object
      properties:
        verdict: {$ref: "#/components/schemas/Verdict"}
        pending: {type: boolean, description: "An earlier verdict may hold, but the offices have yet to tell, or verdicts differ of which none is the newest. Clusters and partners have it too."}
        conflict: {type: array, items: {$ref: "#/components/schemas/Verdict"}, description: "The verdicts that disagree, if it is pending for that reason. Judge it again."}
        revision: {type: integer, description: "Changes with each verdict and withdrawal, and not with an assignment."}
        assignee: {type: [string, "null"]}
        assignment: {type: object, description: "The note that came with the assignment, if any, until there is a verdict.", properties: {note: {type: string}, by: {type: string}, at: {type: string, format: date-time}}}
    InheritedVerdict:
      type: object
      description: The verdict that counts for a pair which has none of its own. Absent if there is none.
      properties:
        from: {enum: [cluster, part], description: "A part is a smaller cluster that was judged before it grew, or another rule's cluster."}
        records: {type: integer}
        verdict: {$ref: "#/components/schemas/Verdict"}
        pending: {type: boolean}
    JudgedPart:
      type: object
      description: A smaller cluster that was judged before this one grew.
      properties:
        records: {type: integer}
        first: {$ref: "#/components/schemas/PairedRecord"}
        verdict: {$ref: "#/components/schemas/Verdict"}
        pending: {type: boolean}
        history: {type: array, items: {$ref: "#/components/schemas/VerdictChange"}}
    JudgedPairs:
      type: object
      description: In a cluster of more than two, how many pairs have each verdict of their own. These come before the cluster's.
      properties: {duplicate: {type: integer}, distinct: {type: integer}, unsure: {type: integer}, pending: {type: integer}}
    Verdict:
      type: [object, "null"]
      properties:
        finding: {enum: [duplicate, distinct, unsure]}
        note: {type: string}
        by: {type: string}
        at: {type: string, format: date-time}
        run: {type: integer}
        assignee: {type: [string, "null"]}
    VerdictChange:
      type: object
      properties:
        revision: {type: integer}
        kind: {enum: [given, withdrawn, assigned, imported, carried, lapsed, notes_erased]}
        verdict: {$ref: "#/components/schemas/Verdict"}
        by: {type: string}
        at: {type: string, format: date-time}
        run: {type: integer}
        rule: {type: string}
        holds: {type: boolean}
    Interim:
      type: [object, "null"]
      description: An answer has it only if it is from an interim result.
      properties:
        id: {type: string}
        run: {type: integer}
        pairs: {type: integer}
        made_at: {type: string, format: date-time}
        lacking_offices: {type: array, items: {type: string}}
        lacking_cells: {type: object, description: "Each cell's owner.", additionalProperties: {type: string}}
        rules_afresh: {type: array, description: "The rules that have changed so that even an absent office's old pairs may be missing. Without rules, the name is empty.", items: {type: string}}
    Summary:
      allOf:
        - {$ref: "#/components/schemas/Run"}
        - properties:
            clusters: {type: integer}
            checksum: {type: string}
            pairs_by_percent: {$ref: "#/components/schemas/Counts"}
            pairs_by_office: {$ref: "#/components/schemas/Counts"}
            pairs_by_rule: {$ref: "#/components/schemas/Counts"}
            kinds: {type: array, items: {type: string}}
            kept_runs: {type: array, items: {type: integer}}
            interim: {$ref: "#/components/schemas/Interim"}
    Counts: {type: object, additionalProperties: {type: integer}}
    PairedRecord:
      type: object
      properties:
        office: {type: string}
        id: {type: string}
        kind: {type: string}
        rule: {type: string}
        fresh: {type: boolean, description: New since the night before.}
        cluster: {type: integer}
        partners: {type: integer}
        earlier: {enum: [duplicate, distinct, unsure, pending], description: "What a verdict from before its cluster grew, or on another rule's, says of it."}
    PairName:
      type: object
      properties: {office_a: {type: string}, id_a: {type: string}, office_b: {type: string}, id_b: {type: string}, rule: {type: string}}
    PairLine:
      allOf:
        - {$ref: "#/components/schemas/PairName"}
        - {$ref: "#/components/schemas/Score"}
    ExportLine:
      type: object
      description: One row, with a field for each column of the same export as CSV.
      additionalProperties: true
    Score:
      type: object
      properties: {overlap: {type: [integer, "null"]}, union: {type: [integer, "null"]}, jaccard: {type: [number, "null"]}}
    Cluster:
      allOf:
        - {$ref: "#/components/schemas/VerdictState"}
        - properties:
            cluster: {type: integer}
            rule: {type: string}
            records: {type: integer}
            pairs: {type: integer}
            fresh: {type: boolean, description: New since the night before.}
            all_pairs: {enum: [duplicate, distinct, unsure, pending], description: "Under several rules, set if it has no verdict of its own but all its pairs have one. It is the least settled of those, and distinct only if all are."}
            lowest_percent: {type: integer}
            highest_percent: {type: integer}
            offices: {$ref: "#/components/schemas/Counts"}
            first: {$ref: "#/components/schemas/PairedRecord"}
            judged_pairs: {$ref: "#/components/schemas/JudgedPairs"}
            judged_earlier: {type: object, additionalProperties: {type: integer}, description: How many of its records have each value of `earlier`.}
            members: {type: array, items: {$ref: "#/components/schemas/PairedRecord"}}
    Partner:
      allOf:
        - {$ref: "#/components/schemas/Score"}
        - properties:
            record: {$ref: "#/components/schemas/PairedRecord"}
            verdict: {$ref: "#/components/schemas/Verdict"}
            pending: {type: boolean}
            conflict: {type: array, items: {$ref: "#/components/schemas/Verdict"}}
            inherited: {$ref: "#/components/schemas/InheritedVerdict"}
    Finding:
      type: object
      properties:
        state: {enum: [confirmed, reopened, fixed, unpaired, pending]}
        office: {type: string}
        id: {type: string}
        other_office: {type: [string, "null"], description: "Null, like `other_id`, if none of the record's former partners is known."}
        other_id: {type: [string, "null"]}
        cause: {enum: [settings_changed, not_compared, office_retired, records_lost], description: Why it is unpaired.}
        records: {type: integer}
        rule: {type: string}
        verdict: {$ref: "#/components/schemas/Verdict"}
    Comparison:
      allOf:
        - {$ref: "#/components/schemas/Score"}
        - {$ref: "#/components/schemas/VerdictState"}
        - properties:
            run: {type: integer}
            rule: {type: string}
            inherited: {$ref: "#/components/schemas/InheritedVerdict"}
            why_not: {type: [string, "null"]}
            notice: {type: [string, "null"]}
            interim: {$ref: "#/components/schemas/Interim"}
            cluster: {type: [integer, "null"], description: "Theirs, if they are a pair."}
            sides: {type: array, items: {$ref: "#/components/schemas/Side"}}
            rules:
              type: array
              items:
                allOf:
                  - {$ref: "#/components/schemas/Score"}
                  - properties:
                      rule: {type: string}
                      threshold: {type: string}
                      why_not: {type: [string, "null"]}
                      only_a: {type: array, items: {type: string}}
                      only_b: {type: array, items: {type: string}}
            gone:
              type: array
              items:
                type: object
                properties: {rule: {type: string}, base: {type: integer}, why: {type: string}, notice: {type: string}}
    Side:
      type: object
      properties:
        office: {type: string}
        id: {type: string}
        held: {type: boolean}
        sequence: {type: integer}
        disagreeing: {type: array, description: Its fields that must agree and do not., items: {type: string}}
        notice: {type: [string, "null"]}
        fields:
          type: array
          items:
            type: object
            properties:
              name: {type: string}
              columns: {type: array, description: "For a role, the columns that make it.", items: {type: string}}
              counted: {type: boolean}
              same: {type: boolean, description: Whether the field must agree.}
              parts: {type: array, items: {type: object, properties: {text: {type: string}, differs: {type: boolean}, moved: {type: boolean}}}}
    CheckAnswer:
      type: object
      required: [id, whole, compared, cut, partners, missing, skipped]
      properties:
        id: {type: string}
        whole: {type: boolean, description: "The record has no other partner: it was compared, and nothing is cut or missing."}
        compared: {type: boolean, description: False if every rule skipped the record.}
        misread: {type: boolean, description: "The record must be mended, as `missing` says: a field may be misnamed, or `load` would refuse a value."}
        unknown_fields: {type: array, items: {type: string}, description: "Those that no record, table or rule of the office has."}
        respelt_fields: {type: array, items: {type: string}, description: "Those that the options of the office's loads and sources changed or left out."}
        readings: {type: integer, description: "Over 1 if those options differ among the office's records. The partners are then those of every reading."}
        partner_count: {type: integer, description: "How many different records `partners` has."}
        skipped:
          type: array
          description: "The rules that could not compare the record, and why."
          items: {type: object, required: [reason], properties: {rule: {type: string}, reason: {type: string}}}
        cut: {type: boolean, description: "A rule gave over 1,000 partners, or too many candidates to score."}
        partners:
          type: array
          description: "Rule by rule, the most similar first."
          items: {type: object, required: [office, id, overlap, union, jaccard], properties: {office: {type: string}, id: {type: string}, overlap: {type: integer}, union: {type: integer}, jaccard: {type: number}, rule: {type: string}}}
        missing:
          type: array
          description: "Where further partners may be: at an office, in a cell, or with neither, anywhere."
          items: {type: object, required: [reason], properties: {office: {type: string}, cell: {type: integer}, rule: {type: string}, reason: {type: string}}}
    Source:
      type: object
      properties:
        name: {type: string}
        id_prefix: {type: string}
        read_at_millis: {type: integer}
        max_age_seconds: {type: [integer, "null"]}
        failing: {type: boolean}
        stage: {enum: [tried, writing, read], description: It is read once it has had a good pass.}
        replaces: {type: array, items: {type: string}}
    RecordDigest: {type: object, properties: {id: {type: string}, digest: {type: string}, sequence: {type: integer}, source_tag: {type: string, description: "With `after`: for the source whose record it is, if any, ten digits from its name and then its origin."}, edit_of: {type: string, description: "In place of `source_tag`, if another writer has replaced the source's record. The id is still that source's."}}}
    Checkpoint:
      type: [object, "null"]
      description: From where `sync --follow` carries on.
      properties:
        position: {type: string, description: In the database's log.}
        options: {type: string, description: A digest of how rows become records.}
        owner: {type: string, description: The source's name with its origin.}
        mark: {type: string}
        sequence: {type: integer, description: Records that were written after it have yet to be compared.}
        records: {type: integer}
        paddings: {type: [array, "null"], items: {type: array, items: {type: string}}, description: The spaces and zeros that keys lose on becoming ids.}
        full_pass_millis: {type: integer}
        unlogged: {type: integer, description: "Differences that the last scheduled full pass found, and the log lacked."}
    RegistrySize:
      type: [object, "null"]
      properties: {records: {type: integer}, offices: {type: integer}}
    Estimate:
      type: object
      properties: {low: {type: integer}, expected: {type: integer}, high: {type: integer}}
    EstimatedCost:
      type: object
      properties: {bytes: {$ref: "#/components/schemas/Estimate"}, seconds: {$ref: "#/components/schemas/Estimate"}}
    Labels:
      type: array
      maxItems: 5000
      items:
        allOf:
          - {$ref: "#/components/schemas/PairName"}
          - {type: object, required: [same], properties: {same: {type: boolean}}}
    Questions:
      type: array
      items:
        allOf:
          - {$ref: "#/components/schemas/PairName"}
          - {type: object, properties: {fields_a: {type: [object, "null"], additionalProperties: {type: string}}, fields_b: {type: [object, "null"], additionalProperties: {type: string}}}}
    Share:
      type: [object, "null"]
      description: From 0 to 1, with its 95% interval. Null without labels.
      properties: {low: {type: number}, expected: {type: number}, high: {type: number}}
    Accuracy:
      type: [object, "null"]
      description: Null without labels or questions.
      properties:
        labels_used: {type: integer}
        labels_left_out: {type: integer, description: Those of which a record was not found.}
        random_labels: {type: boolean, description: "As in the request. If false, only the `high` of each recall is known: its `low` is 0, and its `expected` counts only the labelled duplicates."}
        precision: {$ref: "#/components/schemas/Share"}
        recall: {$ref: "#/components/schemas/Share"}
        thresholds:
          type: object
          description: By rule.
          additionalProperties:
            type: array
            items:
              type: object
              properties:
                threshold: {type: string}
                pairs: {$ref: "#/components/schemas/Estimate"}
                precision: {$ref: "#/components/schemas/Share"}
                recall: {$ref: "#/components/schemas/Share"}
                largest_cluster: {type: integer, description: A lower bound.}
    RuleEstimate:
      type: object
      properties:
        rule: {type: string}
        threshold: {type: string}
        tokeniser: {type: string}
        fields: {type: array, items: {type: string}}
        by_role: {type: boolean, description: Whether the fields are roles.}
        same: {type: array, items: {type: array, items: {type: string}}}
        records: {type: integer}
        offices: {type: integer}
        sampled: {type: integer}
        sampled_with_partners: {type: integer}
        most_partners: {type: integer}
        unseen_cluster: {type: integer}
        pairs: {$ref: "#/components/schemas/Estimate"}
        bytes: {$ref: "#/components/schemas/Estimate"}
        bytes_by_part: {$ref: "#/components/schemas/Counts"}
        examples:
          type: array
          items:
            allOf:
              - {$ref: "#/components/schemas/PairName"}
              - {$ref: "#/components/schemas/Score"}
              - properties:
                  partners_of_a: {type: integer}
                  fields_a: {type: object, additionalProperties: {type: string}}
                  fields_b: {type: object, additionalProperties: {type: string}}
