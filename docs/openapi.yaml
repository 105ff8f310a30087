openapi: 3.1.0
info:
  title: Wavefront
  version: 0.7.0
  license: {name: Apache-2.0, identifier: Apache-2.0}
  description: |
    Write to a Wavefront cluster, read its values and follow their changes. Every node serves the whole API.
    `http.md` has examples, the rules for retrying and resuming, and the limits.

    A *signal* is a named value in the cluster's graph. Clients write to *sources*, and *reactors* compute the other
    signals. The cluster applies writes in numbered steps called *waves*. A client that subscribes is a *sink*.

    A cluster with TLS needs a token. Each operation's `x-role` says which: `Public` needs none, `AnyToken` any,
    `WriteSome` and `ReadSome` one that covers the signals named, `ReadAll` one that reads `*`, and `Admin` an admin's.
servers:
  - url: http://127.0.0.1:7400
security:
  - {}
  - token: []

paths:
  /v1/write:
    post:
      operationId: write
      summary: Save one batch of updates, all in one wave
      description: >-
        After a 4xx, this request saved nothing. After a 5xx, a time-out or a broken connection, send the same batch
        again with the same `seq`, to any node.
      x-role: WriteSome
      parameters:
        - $ref: "#/components/parameters/holds"
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/Batch"}
            example: {writer: gw-7, seq: 1, updates: [{source: tx/17, key: 3, value: 812}]}
      responses:
        "200":
          description: The batch is saved, by this request or an earlier one.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Receipt"}
        "202":
          description: With `Wavefront-Holds`, while a new leader takes over. Blank lines come first, and then the real answer.
          content:
            application/json:
              schema:
                type: object
                required: [status, body]
                properties:
                  status: {type: integer}
                  body:
                    oneOf: [{$ref: "#/components/schemas/Receipt"}, {$ref: "#/components/schemas/Error"}]
        "409":
          description: "`sequence_gap`, `sequence_reused`, `already_saved` or `name_taken`."
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Error"}
        default: {$ref: "#/components/responses/Refused"}

  /v1/read:
    get:
      operationId: read
      summary: Read the values of signals, all from one wave
      x-role: ReadSome
      parameters:
        - $ref: "#/components/parameters/signals"
        - $ref: "#/components/parameters/keys"
        - $ref: "#/components/parameters/only"
        - name: wave
          in: query
          description: A past wave. By default, one no older than any that was acknowledged or emitted before.
          schema: {$ref: "#/components/schemas/Count"}
        - $ref: "#/components/parameters/at"
      responses:
        "200":
          description: All matching signals.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Frame"}
        "410": {$ref: "#/components/responses/HistoryGone"}
        default: {$ref: "#/components/responses/Refused"}

  /v1/series:
    get:
      operationId: series
      summary: A source's readings, a running total's growth, a level's values, or the statements of a close or an invoice
      x-role: ReadSome
      parameters:
        - {name: signal, in: query, required: true, schema: {type: string}, example: tx/17}
        - name: key
          in: query
          description: Without it, a keyed signal has rows for each key.
          schema: {$ref: "#/components/schemas/Key"}
        - {name: from_ms, in: query, required: true, schema: {$ref: "#/components/schemas/Count"}, example: 0}
        - {name: to_ms, in: query, required: true, schema: {$ref: "#/components/schemas/Count"}, example: 4102444800000}
        - name: step_ms
          in: query
          description: For a running total, or a level, which needs it. There may be 100,000 steps.
          schema: {$ref: "#/components/schemas/Count"}
      responses:
        "200":
          description: The rows that begin in those times, as of a wave that is as fresh as a read's.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Series"}
        default: {$ref: "#/components/responses/Refused"}

  /v1/gaps:
    get:
      operationId: gaps
      summary: The times for which the keys of a source with `per` and merge `last` have no actual reading
      x-role: ReadSome
      parameters:
        - {name: signal, in: query, required: true, schema: {type: string}, example: wh}
        - name: key
          in: query
          description: Without it, each key that has gaps has rows.
          schema: {$ref: "#/components/schemas/Key"}
          example: 7
        - {name: from_ms, in: query, required: true, schema: {$ref: "#/components/schemas/Count"}, example: 0}
        - {name: to_ms, in: query, required: true, schema: {$ref: "#/components/schemas/Count"}, example: 4102444800000}
        - name: every_ms
          in: query
          description: The most that a reading without an end covers.
          schema: {$ref: "#/components/schemas/Count"}
      responses:
        "200":
          description: The gaps, cut to those times, as of a wave that is as fresh as a read's.
          content:
            application/json:
              schema:
                type: object
                required: [wave]
                properties:
                  wave: {$ref: "#/components/schemas/Count"}
                  rows: {$ref: "#/components/schemas/Gaps"}
                  keys: {type: object, additionalProperties: {$ref: "#/components/schemas/Gaps"}}
                  forgotten_until_ms: {$ref: "#/components/schemas/Count"}
        default: {$ref: "#/components/responses/Refused"}

  /v1/names:
    post:
      operationId: saveNames
      summary: Save names of a key space, and get their keys
      description: The token must allow writing a source of that space, or one that maps to it.
      x-role: WriteSome
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [space, names]
              additionalProperties: false
              properties:
                space: {type: string}
                names: {type: array, items: {type: string}, maxItems: 1000}
            example: {space: meter, names: [F-12]}
      responses:
        "200":
          description: All are saved. A text that is a number is that key.
          content:
            application/json:
              schema:
                type: object
                required: [keys]
                properties:
                  keys: {type: array, items: {$ref: "#/components/schemas/Count"}}
        default: {$ref: "#/components/responses/Refused"}
    get:
      operationId: readNames
      summary: The names of some keys, as fresh as a read
      description: The token must allow reading a signal of that space, or one whose values are its keys.
      x-role: ReadSome
      parameters:
        - {name: space, in: query, required: true, schema: {type: string}, example: meter}
        - {name: keys, in: query, required: true, description: "At most 1,000 numbers, with commas.", schema: {type: string}, example: "7,9"}
      responses:
        "200":
          description: A key without a name has null.
          content:
            application/json:
              schema:
                type: object
                required: [names]
                properties:
                  names: {type: array, items: {type: [string, "null"]}}
        default: {$ref: "#/components/responses/Refused"}

  /v1/subscribe:
    get:
      operationId: subscribe
      summary: Follow signals
      x-role: ReadSome
      parameters:
        - $ref: "#/components/parameters/signals"
        - $ref: "#/components/parameters/keys"
        - $ref: "#/components/parameters/only"
        - name: after
          in: query
          description: Go on after this wave, in place of a first snapshot.
          schema: {$ref: "#/components/schemas/Count"}
        - $ref: "#/components/parameters/holds"
        - name: Last-Event-ID
          in: header
          description: Like `after`, and overrides it. A second number is as in `Wavefront-Quiet-After`.
          schema: {type: string, pattern: "^[0-9]+(/[0-9]+)?$"}
        - name: Wavefront-Quiet-After
          in: header
          description: The named sink commits no empty frames, and has had only such after this wave.
          schema: {type: string, pattern: "^([0-9]+|start)$"}
        - name: empty
          in: query
          description: Send a frame for every wave, even without values.
          schema: {type: boolean, default: false}
        - name: parts
          in: query
          description: A frame with many keys may come as several events. All but the last have `more`, and no `id`.
          schema: {type: boolean, default: false}
        - name: sink
          in: query
          description: Go on after this named sink's committed wave, or after `after` if that is later.
          schema: {$ref: "#/components/schemas/ClientName"}
      responses:
        "200":
          description: An endless stream of unnamed events. Each has a wave as its `id` and a `Frame` as its `data`.
          content:
            text/event-stream:
              schema:
                type: object
                properties:
                  id: {type: string}
                  data:
                    type: string
                    contentMediaType: application/json
                    contentSchema: {$ref: "#/components/schemas/Frame"}
        "410": {$ref: "#/components/responses/HistoryGone"}
        default: {$ref: "#/components/responses/Refused"}

  /v1/sinks/{name}/commit:
    post:
      operationId: commitSink
      summary: Raise a named sink's position, and keep the history after it
      x-role: ReadSome
      parameters:
        - $ref: "#/components/parameters/sinkName"
        - $ref: "#/components/parameters/asOf"
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [wave]
              additionalProperties: false
              properties:
                wave: {$ref: "#/components/schemas/Count"}
            example: {wave: 1}
      responses:
        "200": {$ref: "#/components/responses/Done"}
        default: {$ref: "#/components/responses/Refused"}

  /v1/sinks/{name}:
    delete:
      operationId: dropSink
      summary: Forget a named sink
      x-role: ReadSome
      parameters:
        - $ref: "#/components/parameters/sinkName"
        - $ref: "#/components/parameters/asOf"
      responses:
        "200": {$ref: "#/components/responses/Done"}
        default: {$ref: "#/components/responses/Refused"}

  /v1/graph/log:
    get:
      operationId: listChanges
      summary: The latest changes of the graph, the newest first
      x-role: ReadAll
      responses:
        "200":
          description: At most 1,000 changes, within 1 MiB.
          content:
            application/json:
              schema:
                type: object
                required: [changes]
                properties:
                  changes:
                    type: array
                    items:
                      type: object
                      required: [id, base, wave, time_ms, holder, from_ms, edit, undo]
                      properties:
                        id: {$ref: "#/components/schemas/Count", description: The id of the new graph.}
                        base: {$ref: "#/components/schemas/Count", description: The id of the graph before.}
                        wave: {$ref: "#/components/schemas/Count", description: The new graph's first wave.}
                        time_ms: {$ref: "#/components/schemas/Count"}
                        holder: {type: [string, "null"], description: The token's holder. Null without TLS.}
                        from_ms: {oneOf: [{$ref: "#/components/schemas/Count"}, {type: "null"}]}
                        edit:
                          description: Null if it or its undo has over 64 KiB.
                          oneOf: [{$ref: "#/components/schemas/Edit"}, {type: "null"}]
                        undo: {oneOf: [{$ref: "#/components/schemas/Edit"}, {type: "null"}]}
        default: {$ref: "#/components/responses/Refused"}
  /v1/graph:
    get:
      operationId: showGraph
      summary: The graph in force
      x-role: ReadAll
      responses:
        "200":
          description: The graph, and the id that stands for it.
          content:
            application/json:
              schema:
                type: object
                required: [id, graph]
                properties:
                  id: {$ref: "#/components/schemas/Count"}
                  graph: {$ref: "#/components/schemas/Graph"}
        default: {$ref: "#/components/responses/Refused"}
    post:
      operationId: changeGraph
      summary: Edit the graph or put another in force, at one wave
      x-role: Admin
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              oneOf: [{required: [edit]}, {required: [graph]}, {required: [revert]}]
              additionalProperties: false
              properties:
                edit: {$ref: "#/components/schemas/Edit"}
                graph:
                  description: The whole new graph, or the text of its JSON or TOML file.
                  oneOf: [{$ref: "#/components/schemas/Graph"}, {type: string}]
                revert: {$ref: "#/components/schemas/Count", description: "The id of a change in the log, which is taken back."}
                dry_run: {type: boolean, default: false, description: Return the plan and change nothing.}
                base:
                  description: Refuse the change unless the graph in force has this id.
                  oneOf: [{$ref: "#/components/schemas/Count"}, {type: "null"}]
                from_ms:
                  description: >-
                    When the change holds from for running totals and prices, in Unix milliseconds. 0 is for all times.
                    By default it is the clock of its wave.
                  oneOf: [{$ref: "#/components/schemas/Count"}, {type: "null"}]
                drop_state:
                  $ref: "#/components/schemas/Names"
                  description: Patterns of the signals that may lose their state.
            example: {graph: {sources: [{name: tx/17, merge: sum_by_key}]}, dry_run: true}
      responses:
        "200":
          description: What changed, or would change.
          content:
            application/json:
              schema:
                type: object
                required: [base, id, plan]
                properties:
                  base: {$ref: "#/components/schemas/Count", description: The id of the graph before.}
                  id: {$ref: "#/components/schemas/Count", description: The id of the new graph.}
                  wave: {$ref: "#/components/schemas/Count", description: The new graph's first wave. A dry run has none.}
                  edit:
                    $ref: "#/components/schemas/Edit"
                    description: From a dry run of a whole graph. After a dated revert, the removals to send next, without a date.
                  plan:
                    type: object
                    required: [added, removed, replaced, migrated, rewired, retuned, drops_state]
                    properties:
                      mends_from_ms:
                        $ref: "#/components/schemas/Count"
                        description: Periods from before the upgrade are worked out again from here.
                      dates:
                        type: array
                        items:
                          type: object
                          required: [signal, from_ms]
                          properties:
                            signal: {type: string}
                            inputs: {$ref: "#/components/schemas/Names"}
                            from_ms:
                              description: 0 is for all times. A dry run has null for the clock of the wave.
                              oneOf: [{$ref: "#/components/schemas/Count"}, {type: "null"}]
                            always_if_unused: {type: boolean}
                    additionalProperties: {$ref: "#/components/schemas/Names"}
        default: {$ref: "#/components/responses/Refused"}

  /v1/explain:
    get:
      operationId: explain
      summary: Why a signal changed in a wave
      x-role: ReadAll
      parameters:
        - {name: signal, in: query, required: true, schema: {type: string}, example: grid/load}
        - name: key
          in: query
          description: A signal with `per` needs it.
          schema: {$ref: "#/components/schemas/Key"}
        - name: wave
          in: query
          description: By default, that of the signal's last change.
          schema: {$ref: "#/components/schemas/Count"}
        - name: through
          in: query
          description: Explain the last change up to this wave. `at` does the same for a time.
          schema: {$ref: "#/components/schemas/Count"}
        - $ref: "#/components/parameters/at"
      responses:
        "200":
          description: The inputs that changed, down to the updates and their writers.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Explanation"}
        "410": {$ref: "#/components/responses/HistoryGone"}
        default: {$ref: "#/components/responses/Refused"}

  /v1/set-aside:
    get:
      operationId: setAside
      summary: The readings that were saved but do not count
      description: Of the signals that the token may read, and the sources that it may write.
      x-role: AnyToken
      parameters:
        - name: signals
          in: query
          description: Patterns, separated by commas.
          schema: {type: string, default: "*"}
      responses:
        "200":
          description: The signals that have set some reading aside, as of a wave that is as fresh as a read's.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/SetAside"}
        default: {$ref: "#/components/responses/Refused"}

  /v1/export:
    get:
      operationId: export
      summary: Part of the log, for `wavefront replay`
      x-role: Admin
      parameters:
        - name: after
          in: query
          description: A wave, or a time that is not a plain number. By default, the oldest wave that is kept.
          schema: {type: string}
        - name: to
          in: query
          description: A wave or a time, as for `after`. By default, the newest wave.
          schema: {type: string}
        - $ref: "#/components/parameters/at"
      responses:
        "200": {$ref: "#/components/responses/Archive"}
        "410": {$ref: "#/components/responses/HistoryGone"}
        default: {$ref: "#/components/responses/Refused"}

  /v1/backup:
    get:
      operationId: backup
      summary: A full backup, from which a new cluster can be restored
      x-role: Admin
      responses:
        "200": {$ref: "#/components/responses/Archive"}
        default: {$ref: "#/components/responses/Refused"}
    post:
      operationId: backupAddingToEarlier
      summary: An incremental backup, without the chunks that earlier backups have
      x-role: Admin
      requestBody:
        description: The hashes of those chunks, 16 bytes each
        content:
          application/octet-stream: {}
      responses:
        "200": {$ref: "#/components/responses/Archive"}
        default: {$ref: "#/components/responses/Refused"}

  /v1/status:
    get:
      operationId: status
      summary: This node's view of the cluster, even when it is not ready
      x-role: AnyToken
      responses:
        "200":
          description: The status.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Status"}
        default: {$ref: "#/components/responses/Refused"}

  /v1/drain:
    post:
      operationId: drain
      summary: Move all work off a node, and take it out of the cluster
      description: The answer comes once the node has left.
      x-role: Admin
      parameters:
        - $ref: "#/components/parameters/asOf"
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [node]
              additionalProperties: false
              properties:
                node: {type: string}
                id:
                  type: [string, "null"]
                  description: Its `id` in the status. A retry then cannot drain a new node of the same name, and gets 200.
            example: {node: n3}
      responses:
        "200": {$ref: "#/components/responses/Done"}
        default: {$ref: "#/components/responses/Refused"}

  /v1/dismiss:
    post:
      operationId: dismiss
      summary: Take evicted nodes out of the status
      x-role: Admin
      parameters:
        - $ref: "#/components/parameters/asOf"
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [node]
              additionalProperties: false
              properties:
                node: {type: string, description: "A name, in which `*` stands for any run of characters."}
            example: {node: "*"}
      responses:
        "200": {$ref: "#/components/responses/Done"}
        default: {$ref: "#/components/responses/Refused"}

  /v1/upgrade:
    post:
      operationId: upgrade
      summary: Raise the cluster's version
      description: No node can go back afterwards. It is refused while a member is down, or its program lacks the version.
      x-role: Admin
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [version]
              additionalProperties: false
              properties:
                version: {type: integer, minimum: 0, maximum: 255, description: The present one or an earlier one changes nothing.}
            example: {version: 4}
      responses:
        "200": {$ref: "#/components/responses/Done"}
        default: {$ref: "#/components/responses/Refused"}

  /v1/recover:
    post:
      operationId: recover
      summary: Vouch that disks were never wiped or rolled back
      description: If that is untrue, acknowledged updates may be lost.
      x-role: Admin
      requestBody:
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              properties:
                nodes:
                  description: >-
                    The nodes to vouch for, from the `stall` in this node's status, which is then renewed. By default,
                    this node alone.
                  type: array
                  items: {type: string}
                accept_loss: {type: boolean, description: Also vouch for disks that are known to be damaged.}
            example: {nodes: []}
      responses:
        "200": {$ref: "#/components/responses/Done"}
        default: {$ref: "#/components/responses/Refused"}

  /healthz:
    get:
      operationId: health
      summary: Whether this node's process works, whatever the others do
      x-role: Public
      responses:
        "200": {$ref: "#/components/responses/Done"}
        default: {$ref: "#/components/responses/Refused"}

  /readyz:
    get:
      operationId: readiness
      summary: Whether this node serves, and its vote counts
      x-role: Public
      responses:
        "200":
          description: The node is ready.
          content:
            application/json:
              schema: {type: object, properties: {cluster_id: {type: string}}}
        default: {$ref: "#/components/responses/Refused"}

  /metrics:
    get:
      operationId: metrics
      summary: This node's metrics
      x-role: AnyToken
      responses:
        "200":
          description: Prometheus's text format.
          content:
            text/plain:
              schema: {type: string}
        default: {$ref: "#/components/responses/Refused"}

  /:
    get:
      operationId: page
      summary: The dashboard
      x-role: Public
      responses:
        "200":
          description: The page.
          content:
            text/html:
              schema: {type: string}
        default: {$ref: "#/components/responses/Refused"}

  /assets/{file}:
    get:
      operationId: asset
      summary: A file of the dashboard
      x-role: Public
      parameters:
        - {name: file, in: path, required: true, schema: {type: string}, example: style.css}
      responses:
        "200":
          description: The file.
          content: {text/css: {}, text/javascript: {}, image/svg+xml: {}}
        default: {$ref: "#/components/responses/Refused"}

  /v1/pulse:
    get:
      operationId: pulse
      summary: The time that a fresh read from every cell takes, and this node's counts of writes
      x-role: ReadAll
      responses:
        "200":
          description: The counts are of this node, since its start.
          content:
            application/json:
              schema:
                type: object
                required: [wave, time_ms, latency_ms, updates, writes, writes_within_ms]
                properties:
                  wave: {$ref: "#/components/schemas/Count"}
                  time_ms: {$ref: "#/components/schemas/Count"}
                  latency_ms: {type: number}
                  updates: {$ref: "#/components/schemas/Count"}
                  writes: {$ref: "#/components/schemas/Count"}
                  writes_within_ms:
                    description: Pairs of a bound and the number of writes that were answered within it.
                    type: array
                    items: {type: array, items: {type: number}, minItems: 2, maxItems: 2}
        default: {$ref: "#/components/responses/Refused"}

  /v1/alarms:
    get:
      operationId: alarms
      summary: The reactors of type bool that are true or show an error
      x-role: ReadAll
      parameters:
        - $ref: "#/components/parameters/search"
        - name: also
          in: query
          description: The numbers of alarms to list even if they are not among the first 200, with commas.
          schema: {type: string, pattern: "^([0-9]{1,9}(,[0-9]{1,9})*)?$"}
      responses:
        "200":
          description: Counts, and the first 200 that match, errors first.
          content:
            application/json:
              schema:
                type: object
                required: [wave, graph, total, active, failed, matching, alarms]
                properties:
                  wave: {type: [integer, "null"], description: Null if the graph has no alarm.}
                  graph: {type: integer, description: The graph's `id`.}
                  total: {$ref: "#/components/schemas/Count"}
                  active: {$ref: "#/components/schemas/Count"}
                  failed: {$ref: "#/components/schemas/Count"}
                  matching: {$ref: "#/components/schemas/Count"}
                  keyed: {type: array, items: {type: string}, description: "The alarms with `per`, which the counts leave out."}
                  alarms:
                    type: array
                    items: {$ref: "#/components/schemas/NamedValue", properties: {number: {type: integer}}}
        default: {$ref: "#/components/responses/Refused"}

  /v1/signals:
    get:
      operationId: findSignals
      summary: Search the signals' names
      x-role: ReadAll
      parameters:
        - $ref: "#/components/parameters/search"
        - $ref: "#/components/parameters/limit"
      responses:
        "200":
          description: The shortest names that match.
          content:
            application/json:
              schema:
                type: object
                required: [matching, signals]
                properties:
                  matching: {$ref: "#/components/schemas/Count"}
                  spaces:
                    description: The key spaces, each with a signal of it.
                    type: array
                    items: {type: object, properties: {name: {type: string}, signal: {type: string}, named: {type: boolean}}}
                  signals:
                    type: array
                    items:
                      type: object
                      required: [name, kind]
                      properties: {name: {type: string}, kind: {type: string}}
        default: {$ref: "#/components/responses/Refused"}

  /v1/signal:
    get:
      operationId: describeSignal
      summary: A signal, with a page of its inputs and one of its readers
      x-role: ReadAll
      parameters:
        - {name: name, in: query, required: true, schema: {type: string}, example: grid/load}
        - $ref: "#/components/parameters/search"
        - $ref: "#/components/parameters/limit"
        - {name: key, in: query, description: "Of keyed signals, only this key. It is 0 by default if some signal has `per`.", schema: {$ref: "#/components/schemas/Key"}}
        - {name: inputs_from, in: query, schema: {$ref: "#/components/schemas/Count"}}
        - {name: readers_from, in: query, schema: {$ref: "#/components/schemas/Count"}}
      responses:
        "200":
          description: All values are of one wave.
          content:
            application/json:
              schema:
                type: object
                required: [wave, time_ms, signal, inputs, readers]
                properties:
                  wave: {$ref: "#/components/schemas/Count"}
                  time_ms: {$ref: "#/components/schemas/Count"}
                  graph: {type: integer, description: The graph's `id`.}
                  signal: {$ref: "#/components/schemas/Signal"}
                  inputs: {$ref: "#/components/schemas/SignalPage"}
                  readers: {$ref: "#/components/schemas/SignalPage"}
        default: {$ref: "#/components/responses/Refused"}

  /v1/key:
    get:
      operationId: describeKey
      summary: One key in the first 200 signals of its space
      x-role: ReadAll
      parameters:
        - {name: per, in: query, required: true, description: The key space., schema: {type: string}, example: meter}
        - {name: key, in: query, required: true, schema: {$ref: "#/components/schemas/Key"}, example: 7}
      responses:
        "200":
          description: All values are of one wave. An unknown space has no signals.
          content:
            application/json:
              schema:
                type: object
                required: [wave, matching, signals]
                properties:
                  wave: {type: [integer, "null"]}
                  key: {oneOf: [{$ref: "#/components/schemas/Key"}, {type: "null"}], description: "Its name, if it has one."}
                  matching: {$ref: "#/components/schemas/Count"}
                  signals: {type: array, items: {$ref: "#/components/schemas/Signal"}}
        default: {$ref: "#/components/responses/Refused"}

  /v1/top:
    get:
      operationId: rankKeys
      summary: A signal's highest or lowest keys, or those in error
      description: It reads every key. A signal without keys has none to rank.
      x-role: ReadAll
      parameters:
        - {name: name, in: query, required: true, schema: {type: string}, example: grid/load}
        - {name: order, in: query, schema: {enum: [highest, lowest, errors], default: highest}}
        - $ref: "#/components/parameters/limit"
      responses:
        "200":
          description: All values are of one wave.
          content:
            application/json:
              schema:
                type: object
                required: [wave, keys, active, failed, top]
                properties:
                  wave: {$ref: "#/components/schemas/Count"}
                  keys: {$ref: "#/components/schemas/Count"}
                  active: {$ref: "#/components/schemas/Count", description: The keys that are true.}
                  failed: {$ref: "#/components/schemas/Count", description: The keys that are errors.}
                  top: {type: array, description: Pairs of a key and its value., items: {type: array, minItems: 2, maxItems: 2}}
                  error: {type: [string, "null"], description: The error of the signal as a whole.}
        default: {$ref: "#/components/responses/Refused"}

components:
  securitySchemes:
    token: {type: http, scheme: bearer}

  parameters:
    holds:
      name: Wavefront-Holds
      in: header
      description: Send a sign of life every 100 ms while a new leader takes over.
      schema: {type: boolean}
    signals:
      name: signals
      in: query
      required: true
      description: Patterns, separated by commas. `*` stands for any run of characters, and each must match a signal.
      schema: {type: string}
      example: grid/*,tx/17
    only:
      name: only
      in: query
      description: Only the keys and the plain signals whose value is true, or an error.
      schema: {type: string, enum: ["true", error, "true,error"]}
    keys:
      name: keys
      in: query
      description: Of keyed signals, only these keys, by number or name. They are separated by commas, and at most 1,000.
      schema: {type: string}
      example: 7,9
    at:
      name: at
      in: query
      description: The last wave that is not after this time, in RFC 3339, in Unix milliseconds, or like `90m ago`.
      schema: {type: string}
    asOf:
      name: as_of
      in: query
      description: A wave that was saved before this request was sent. It keeps a late copy from taking effect.
      schema: {$ref: "#/components/schemas/Count"}
    sinkName:
      name: name
      in: path
      required: true
      schema: {$ref: "#/components/schemas/ClientName"}
      example: billing
    search:
      name: search
      in: query
      description: Only the names that hold all of these words, in any letter case.
      schema: {type: string}
    limit:
      name: limit
      in: query
      schema: {type: integer, minimum: 1, maximum: 200, default: 200}

  responses:
    Done:
      description: An empty object.
      content:
        application/json:
          schema: {type: object}
    Archive:
      description: An archive. A failure after its start breaks the connection.
      content: {application/octet-stream: {}}
    HistoryGone:
      description: That wave is no longer kept.
      content:
        application/json:
          schema: {$ref: "#/components/schemas/Error"}
    Refused:
      description: Send the request again after 429 (more slowly), 421 (to another address) or 5xx (to any node). Other refusals are final.
      content:
        application/json:
          schema: {$ref: "#/components/schemas/Error"}

  schemas:
    Count: {type: integer, minimum: 0, maximum: 18446744073709551615}
    Key:
      description: A number, or a name if its key space has a source of type `name`.
      oneOf: [{$ref: "#/components/schemas/Count"}, {type: string, minLength: 1, maxLength: 128}]
    Names: {type: array, items: {type: string}}
    ClientName:
      description: Of up to 256 bytes, less the name of the token's holder and a colon.
      type: string
      minLength: 1
      maxLength: 256
    Value:
      description: >-
        An integer (exact to 64 bits), a float, a bool, or the JSON form of a program's own type. A signal that has no
        value shows `{"error": "<cause>"}`, which cannot be written. A keyed signal shows `{"keys": {"7": 120}}` in a
        snapshot, and `{"changed": {"7": 125, "9": null}}` in other frames.
    NamedValue:
      type: object
      required: [name, value]
      properties:
        name: {type: string}
        value: {$ref: "#/components/schemas/Value"}

    Batch:
      type: object
      required: [writer, seq, updates]
      additionalProperties: false
      properties:
        writer: {$ref: "#/components/schemas/ClientName"}
        seq:
          description: A writer numbers its batches 1, 2, 3 and so on, and has one outstanding at a time.
          type: integer
          minimum: 1
          maximum: 18446744073709551615
        updates: {type: array, maxItems: 100000, items: {$ref: "#/components/schemas/Update"}}
    Update:
      type: object
      required: [source]
      oneOf: [{required: [value]}, {required: [values, at_ms, step_ms]}]
      additionalProperties: false
      properties:
        source: {type: string}
        values:
          description: A series, with one reading for each step from `at_ms` on, and none where there is a null.
          type: array
          maxItems: 1000000
          items: {$ref: "#/components/schemas/Value"}
        step_ms: {type: integer, minimum: 1}
        intervals: {type: boolean, description: Whether each reading of a series lasts until the next step.}
        value: {$ref: "#/components/schemas/Value", description: "With `at_ms`, null withdraws the reading."}
        key: {$ref: "#/components/schemas/Key", description: "A keyed source needs it. For any other it is 0 if left out."}
        at_ms:
          description: >-
            When the reading was taken, or its interval began, in Unix milliseconds. A time before 2000 or after 2200
            gets 400, which names the unit that it is likely to be in.
          type: [integer, "null"]
          minimum: 946684800000
          maximum: 7258118400000
        until_ms:
          description: The end of the reading's interval. It must be after `at_ms`.
          type: [integer, "null"]
          minimum: 946684800001
          maximum: 7258118400000
        revision:
          type: integer
          minimum: 0
          maximum: 9223372036854775807
          description: >-
            Of readings with one source, key, `at_ms` and quality, the highest revision stands, and among equals the
            latest. It is 0 if left out, and any other needs an `at_ms`.
        quality:
          enum: [actual, estimated]
          default: actual
          description: >-
            Every actual reading ranks above every estimate. An estimate needs an `at_ms`, a source whose merge is not
            `sum`.
    Gaps:
      type: array
      items:
        description: The start, the end and the cause.
        type: array
        prefixItems:
          - {$ref: "#/components/schemas/Count"}
          - {$ref: "#/components/schemas/Count"}
          - {enum: [missing, estimated, forgotten]}
    Receipt:
      type: object
      required: [wave, time_ms, index]
      properties:
        wave: {$ref: "#/components/schemas/Count"}
        time_ms: {$ref: "#/components/schemas/Count"}
        index: {$ref: "#/components/schemas/Count", description: The batch's place in the wave.}
    Frame:
      description: The matching signals that changed in one wave, or all of them in a snapshot.
      type: object
      required: [wave, time_ms, values]
      properties:
        wave: {$ref: "#/components/schemas/Count"}
        time_ms: {$ref: "#/components/schemas/Count"}
        clock_ms: {$ref: "#/components/schemas/Count", description: "The median of the nodes' clocks, if it is not `time_ms`. Never in a snapshot."}
        snapshot: {type: boolean, default: false}
        values: {type: object, additionalProperties: {$ref: "#/components/schemas/Value"}}
        removed: {$ref: "#/components/schemas/Names", description: The signals that a change of the graph took away.}
        more: {type: boolean, default: false, description: The frame goes on in the next event.}

    Series:
      type: object
      required: [wave]
      oneOf: [{required: [rows]}, {required: [keys]}]
      properties:
        wave: {$ref: "#/components/schemas/Count"}
        rows: {$ref: "#/components/schemas/Rows"}
        keys: {type: object, additionalProperties: {$ref: "#/components/schemas/Rows"}}
        forgotten_until_ms: {$ref: "#/components/schemas/Count", description: Updates from before this may be missing.}
    Rows:
      type: array
      items:
        oneOf:
          - description: A reading's time and value, or a step's start and a total's growth or a level's value.
            type: array
            prefixItems:
              - {$ref: "#/components/schemas/Count"}
              - {$ref: "#/components/schemas/Value"}
              - description: Only an estimate has this.
                type: object
                required: [quality]
                properties:
                  quality: {const: estimated}
                  until_ms: {$ref: "#/components/schemas/Count"}
          - description: A statement. That of an `invoice` also has `difference` and `lines`, and with a `meter` `complete`, `missing_ms` and `estimated_ms`.
            type: object
            required: [start_ms, end_ms, amount, revision]

    Graph:
      description: "`graphs.md` has the kinds and their params."
      type: object
      additionalProperties: false
      properties:
        keys:
          description: The key spaces, by name. See `keys.md`.
          type: object
          additionalProperties:
            type: object
            required: [expected, retain_days]
            additionalProperties: false
            properties:
              expected: {$ref: "#/components/schemas/Count"}
              retain_days: {type: integer, minimum: 1, maximum: 36500}
              parts: {type: integer, minimum: 1, maximum: 4096}
        sources:
          type: array
          items:
            type: object
            required: [name]
            additionalProperties: false
            properties:
              name: {type: string}
              per: {type: string, description: "Its key space, if it has a value for each key."}
              maps_to: {type: string, description: "The key space whose keys its values are."}
              type: {type: string, default: int}
              merge: {enum: [last, sum, sum_by_key], default: last}
              initial: {$ref: "#/components/schemas/Value"}
              starts_empty: {type: boolean, default: false}
              ahead_ms: {type: integer, default: 0}
              remember: {type: integer}
        reactors:
          type: array
          items:
            type: object
            required: [name, kind]
            additionalProperties: false
            properties:
              name: {type: string}
              kind: {type: string}
              per: {type: string, description: "Its key space, if it has a value for each key."}
              inputs: {$ref: "#/components/schemas/Names"}
              params: {}

    Edit:
      description: "`changes.md` says what each part does."
      type: object
      additionalProperties: false
      properties:
        keys: {$ref: "#/components/schemas/Graph/properties/keys"}
        remove_keys: {$ref: "#/components/schemas/Names"}
        sources: {$ref: "#/components/schemas/Graph/properties/sources"}
        reactors: {$ref: "#/components/schemas/Graph/properties/reactors"}
        remove: {$ref: "#/components/schemas/Names"}
        afresh: {$ref: "#/components/schemas/Names"}
        rewire:
          type: array
          items:
            type: object
            required: [name]
            additionalProperties: false
            properties:
              name: {type: string}
              remove: {$ref: "#/components/schemas/Names"}
              add: {$ref: "#/components/schemas/Names"}
              replace: {type: object, additionalProperties: {type: string}, description: "Inputs, each with its replacement."}
        retune:
          type: array
          items:
            type: object
            required: [name, params]
            additionalProperties: false
            properties:
              name: {type: string}
              params: {type: object}

    Error:
      type: object
      required: [error, message]
      properties:
        error:
          enum: [malformed, invalid, unauthenticated, forbidden, not_found, method_not_allowed, timeout, too_large,
                 sequence_gap, sequence_reused, already_saved, outdated, history_gone, other_cluster, overloaded,
                 unavailable, name_taken]
        message: {type: string, description: The cause and the remedy.}
        expected: {$ref: "#/components/schemas/Count", description: "With `sequence_gap`: the writer's next `seq`."}
        oldest: {$ref: "#/components/schemas/Count", description: "With `history_gone`: the oldest wave to resume after."}
        as_of: {$ref: "#/components/schemas/Count", description: "With `outdated`: the wave to send the command as of."}

    Status:
      type: object
      required: [name, ready, health, problems, evicted, leader, saved_wave, checkpoint_wave, history_wave, can_lose, nodes, quarantined, usage]
      properties:
        name: {type: string}
        id: {type: string, description: This node's `id` in `nodes`.}
        ready: {type: boolean, description: Whether this node can take writes and serve frames now.}
        cluster_version: {type: [integer, "null"], description: "The version of the protocol, formats and rules that the nodes use."}
        settled: {type: boolean, description: Whether the next node may be restarted.}
        differing:
          description: Each node whose program computes otherwise, as its name and what has differed.
          type: array
          items: {type: array, items: {type: string}}
        health: {enum: [healthy, degraded, stalled, cut_off]}
        problems: {type: array, items: {type: string}, description: Why it is not healthy.}
        waiting_for: {type: [string, "null"], description: Why it is not ready.}
        stall:
          description: "While no leader can be elected, the members whose votes are missing or do not count."
          type: object
          properties:
            silent: {type: array, items: {type: string}}
            unverified: {type: array, items: {type: string}}
            damaged: {type: array, items: {type: string}}
            remedy: {enum: [vouch, accept_loss, none]}
        leader: {type: [string, "null"]}
        saved_wave: {$ref: "#/components/schemas/Count"}
        output_wave: {$ref: "#/components/schemas/Count", description: The newest saved wave that every cell has run.}
        output_age_ms: {type: [integer, "null"], description: How long ago that wave was made.}
        checkpoint_wave: {$ref: "#/components/schemas/Count"}
        history_wave: {$ref: "#/components/schemas/Count", description: The oldest wave to resume after.}
        missing_history:
          description: The first and last of the oldest waves of which this node has yet to get its share.
          type: [array, "null"]
          items: {$ref: "#/components/schemas/Count"}
        sinks_at_risk: {$ref: "#/components/schemas/Names", description: Named sinks that are about to stop writes or lose their history.}
        sinks_without_history: {$ref: "#/components/schemas/Names", description: Named sinks that are behind the history.}
        time_ahead_ms: {type: integer, description: Wave time less the median of the nodes' clocks.}
        can_lose: {$ref: "#/components/schemas/Count", description: "How many more nodes can be lost, disks and all."}
        days_until_full: {type: [number, "null"], description: "Until writes are refused, if the disks go on filling."}
        reactors: {$ref: "#/components/schemas/Count"}
        cells: {$ref: "#/components/schemas/Count"}
        cells_without_twin: {$ref: "#/components/schemas/Count", description: Those that run on fewer than two nodes.}
        nodes: {type: array, items: {$ref: "#/components/schemas/Node"}}
        evicted:
          description: Former members, until they return or are dismissed.
          type: array
          items:
            type: object
            required: [name, zone, time_ms]
            properties:
              name: {type: string}
              zone: {type: string}
              time_ms: {$ref: "#/components/schemas/Count"}
        sinks:
          description: Only on the leader. The 100 named sinks that are furthest behind.
          type: array
          items:
            type: object
            required: [name, wave, lag_ms]
            properties:
              name: {type: string}
              wave: {$ref: "#/components/schemas/Count"}
              lag_ms: {$ref: "#/components/schemas/Count"}
        readings_set_aside: {$ref: "#/components/schemas/Count", description: Only on the leader. How many readings do not count.}
        storage:
          description: >-
            Only on the leader. The state's hot and cold bytes, the number of stripes of old readings, the bytes in
            stripes that only history needs, and the bytes that still need repair.
          type: object
          required: [hot_bytes, cold_bytes, history_bytes, stripes, repair_bytes]
          additionalProperties: {$ref: "#/components/schemas/Count"}
        lost_stripes: {$ref: "#/components/schemas/Count", description: The stripes of old readings that cannot be rebuilt.}
        quarantined:
          type: array
          items:
            type: object
            required: [reactor, from_wave, cause]
            properties:
              reactor: {type: string}
              key:
                type: [integer, "null"]
                description: If set, only this key of a reactor with `per` is stopped.
              parts:
                type: [array, "null"]
                items: {type: integer}
                description: If set, only the keys in these parts are stopped, from the first to the last.
              from_wave: {$ref: "#/components/schemas/Count"}
              withheld_through_wave:
                type: [integer, "null"]
                description: If set, signals that depend on the reactor cannot be read for the waves from `from_wave` to this one.
              cause: {type: string}
        largest_states:
          description: The 10 signals with the most state on this node, as of its last checkpoint.
          type: array
          items:
            type: object
            required: [signal, bytes]
            properties:
              signal: {type: string}
              bytes: {$ref: "#/components/schemas/Count"}
        usage:
          description: The bytes that this node holds in memory and on disk.
          type: object
          additionalProperties: {$ref: "#/components/schemas/Count"}
        cluster_id:
          type: [string, "null"]
          description: Send it as `Wavefront-Cluster` with any request, and no other cluster will serve that.
        cpu_s: {type: number, description: The CPU time that this process has used.}
        resident_bytes: {$ref: "#/components/schemas/Count"}
    Node:
      type: object
      required: [name, http, zone, up, replica, keeper, draining, reactors, cells]
      properties:
        name: {type: string}
        id: {type: string, description: Distinguishes it from other nodes that have had the same name.}
        http: {type: string, description: "host:port"}
        zone: {type: string}
        release:
          description: The release that it runs or last ran, and the cluster versions which that supports.
          type: [object, "null"]
          properties: {name: {type: string}, oldest: {type: integer}, newest: {type: integer}}
        up: {type: boolean}
        replica: {type: boolean, description: "Whether its vote counts, and it has its share of the history and the stripes."}
        keeper: {type: boolean, description: Whether it stores whole blocks of the log.}
        draining: {type: boolean}
        disk_failing: {type: boolean, description: "Whether its disk is full, failing or frozen."}
        memory: {enum: [ample, low, exhausted], description: How much memory it has left.}
        clock_wrong: {type: boolean, description: Whether its clock is more than two seconds from the median.}
        reactors: {$ref: "#/components/schemas/Count"}
        cells: {type: array, items: {$ref: "#/components/schemas/Count"}}

    Signal:
      type: object
      required: [name, kind, cell, inputs, readers, value]
      properties:
        keyed: {type: boolean}
        per: {type: [string, "null"], description: Its key space.}
        named: {type: boolean, description: Whether its keys may have names.}
        series: {enum: [readings, growth, values, statements, null], description: What the rows of its series are.}
        name: {type: string}
        kind: {type: string}
        cell: {$ref: "#/components/schemas/Count"}
        inputs: {$ref: "#/components/schemas/Count"}
        readers: {$ref: "#/components/schemas/Count"}
        value: {$ref: "#/components/schemas/Value"}
    SignalPage:
      type: object
      required: [matching, from, signals]
      properties:
        matching: {$ref: "#/components/schemas/Count"}
        from: {$ref: "#/components/schemas/Count"}
        signals: {type: array, items: {$ref: "#/components/schemas/Signal"}}

    SetAside:
      type: object
      required: [wave, signals]
      properties:
        wave: {$ref: "#/components/schemas/Count"}
        signals:
          type: array
          items:
            type: object
            required: [name, count, readings]
            properties:
              name: {type: string}
              count: {$ref: "#/components/schemas/Count"}
              readings:
                description: The latest, oldest first.
                type: array
                items:
                  type: object
                  required: [wave, key, at_ms, value, cause]
                  properties:
                    wave: {$ref: "#/components/schemas/Count"}
                    key: {$ref: "#/components/schemas/Key"}
                    at_ms: {$ref: "#/components/schemas/Count"}
                    value: {}
                    cause: {enum: [too_far_ahead, forgotten, conflict, overlap, corrected, doubted]}

    Explanation:
      type: object
      required: [signal, wave, time_ms, changed, signals]
      properties:
        signal: {type: string}
        key: {$ref: "#/components/schemas/Key"}
        wave: {$ref: "#/components/schemas/Count"}
        time_ms: {$ref: "#/components/schemas/Count"}
        changed:
          type: boolean
          description: Without a `wave` in the request, false means that it never has, or that its last change is not available.
        unsearched: {type: integer, description: "If the search for a key's last change gave up: the wave to go on from, with `through`."}
        last_change: {type: [integer, "null"], description: The last wave up to this one in which it changed.}
        alarm:
          description: Only for a reactor whose value is a bool.
          type: object
          required: [params, rose, crossed]
          properties:
            params: {description: "The alarm's params, which include its limits."}
            rose:
              type: [object, "null"]
              properties:
                wave: {$ref: "#/components/schemas/Count"}
                time_ms: {$ref: "#/components/schemas/Count"}
            params_wave: {$ref: "#/components/schemas/Count", description: A wave in which it had `params`.}
            present_params: {description: "Those in force, if they differ."}
            crossed:
              type: [object, "null"]
              required: [wave, time_ms, input, value]
              properties:
                wave: {$ref: "#/components/schemas/Count"}
                time_ms: {$ref: "#/components/schemas/Count"}
                input: {type: string}
                value: {$ref: "#/components/schemas/Value"}
                why: {$ref: "#/components/schemas/Explanation"}
        signals:
          description: The signal itself, then its causes and theirs, each once.
          type: array
          items: {$ref: "#/components/schemas/Account"}
    Account:
      description: What happened to one signal in the wave.
      type: object
      required: [name, kind, before, value, causes, steady, updates, left_out]
      properties:
        name: {type: string}
        key: {$ref: "#/components/schemas/Count", description: "Of a signal with `per`, if its values are those of one key."}
        kind: {type: string}
        before: {$ref: "#/components/schemas/Value"}
        value: {$ref: "#/components/schemas/Value"}
        causes: {type: array, items: {type: string}, description: "The inputs that changed, were written, or passed on a change of their past. With none, time or an edit woke the reactor."}
        steady: {type: array, items: {$ref: "#/components/schemas/NamedValue"}, description: The first 16 other inputs.}
        updates:
          type: array
          items:
            type: object
            required: [writer, seq, index, key, value]
            properties:
              writer: {type: string}
              seq: {$ref: "#/components/schemas/Count"}
              index: {$ref: "#/components/schemas/Count"}
              key: {$ref: "#/components/schemas/Key"}
              value: {$ref: "#/components/schemas/Value"}
              at_ms: {type: [integer, "null"]}
              until_ms: {type: integer}
              revision: {type: integer}
              quality: {const: estimated, description: It is left out for any other update.}
        left_out: {$ref: "#/components/schemas/Count", description: Inputs or updates that the limits cut off.}
