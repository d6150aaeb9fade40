openapi: 3.0.3
info:
  title: flowdisk REST API
  version: "1"
  description: |
    Clients authenticate with a certificate of the cluster's authority. An `admin` certificate may
    call every operation, a `viewer` certificate every GET, a `provisioner` certificate also those
    under /v1/disks, /v1/bulk, /v1/snapshots and /v1/policies, and a `hook` certificate `attach`,
    `detach`, `allow-migration` and `check-restore` of a disk on its own host, without `force`.
    Only the leading manager serves
    requests; the others answer 421 and change nothing, so the client tries `error.leader_url` or
    the next manager. After a 503 with the code `outcome_unknown` a change may have been applied.
    Rates are units (8 KiB) per second. A limit or bandwidth of 0 means none.
paths:
  /v1/manager:
    get:
      summary: Describe the manager that answers. Followers answer too.
      responses:
        "200": {description: The manager., content: {application/json: {schema: {$ref: "#/components/schemas/Manager"}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/status:
    get:
      summary: Summarize the pool.
      responses:
        "200": {description: The status., content: {application/json: {schema: {$ref: "#/components/schemas/Status"}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/status/history:
    get:
      summary: Show the pool's load over the last five minutes of this leader.
      responses:
        "200": {description: The samples from the oldest., content: {application/json: {schema: {$ref: "#/components/schemas/PoolHistory"}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/disks:
    get:
      summary: List disks by name.
      parameters:
        - $ref: "#/components/parameters/Limit"
        - $ref: "#/components/parameters/After"
        - {name: search, in: query, description: "Part of the disk's name, in any case.", schema: {type: string}}
        - {name: state, in: query, schema: {type: string, enum: [attached, detached]}}
      responses:
        "200": {description: One page., content: {application/json: {schema: {$ref: "#/components/schemas/DiskPage"}}}}
        default: {$ref: "#/components/responses/Error"}
    post:
      summary: Create a disk.
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/DiskCreation"}}}}
      responses:
        "201": {description: The disk., content: {application/json: {schema: {$ref: "#/components/schemas/Disk"}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/disks/{name}:
    parameters: [{$ref: "#/components/parameters/Name"}]
    get:
      summary: Show a disk.
      responses:
        "200": {$ref: "#/components/responses/Disk"}
        default: {$ref: "#/components/responses/Error"}
    delete:
      summary: Delete a detached disk. It can be recovered until it is purged.
      requestBody:
        content:
          application/json:
            schema: {type: object, additionalProperties: false, properties: {purge: {type: boolean, description: Drop the data at once.}, expected_id: {$ref: "#/components/schemas/ExpectedId"}}}
      responses:
        "200": {$ref: "#/components/responses/Empty"}
        default: {$ref: "#/components/responses/Error"}
  /v1/disks/{name}/policy:
    parameters: [{$ref: "#/components/parameters/Name"}]
    put:
      summary: Change a disk's policy. Omitted rates keep their values.
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/PolicyChange"}}}}
      responses:
        "200": {$ref: "#/components/responses/Disk"}
        default: {$ref: "#/components/responses/Error"}
  /v1/disks/{name}/resize:
    parameters: [{$ref: "#/components/parameters/Name"}]
    post:
      summary: Grow a disk, attached or not.
      requestBody:
        required: true
        content:
          application/json:
            schema: {type: object, additionalProperties: false, required: [size_bytes], properties: {size_bytes: {type: integer}}}
      responses:
        "200": {$ref: "#/components/responses/Disk"}
        default: {$ref: "#/components/responses/Error"}
  /v1/disks/{name}/attach:
    parameters: [{$ref: "#/components/parameters/Name"}]
    post:
      summary: Attach a disk. Returns once the host serves it. Repeating the request changes nothing, except that `migrate` or `force` to the source of a migration gives it a new socket.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [host]
              properties:
                host: {type: string}
                force: {type: boolean, description: Fence the current owner.}
                expected_id: {$ref: "#/components/schemas/ExpectedId"}
                protocol: {$ref: "#/components/schemas/Protocol"}
                domain_uuid: {type: string, description: The UUID of the libvirt domain. Ignored unless the certificate is a hook's.}
                migrate: {type: boolean, description: Export the disk on `host` as well. Ownership follows the requests until one of the two hosts is detached.}
      responses:
        "200": {description: The export., content: {application/json: {schema: {$ref: "#/components/schemas/Export"}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/disks/{name}/detach:
    parameters: [{$ref: "#/components/parameters/Name"}]
    post:
      summary: Detach a disk from every host, or from `host` alone to end a migration.
      description: Answers 409 while one of these exports has a client, or its host does not answer. With `force`, it answers 503 if the change is stored but the servers have not confirmed it; repeat the request. The reply to a libvirt hook has only `name` and `ended_vhost_user_socket`, which is null if the request ended no export.
      requestBody:
        content:
          application/json:
            schema: {type: object, additionalProperties: false, properties: {host: {type: string}, force: {type: boolean, description: Proceed whatever the clients.}, has_saved_vm: {type: boolean, description: Keep `host` among the fenced hosts.}, if_attached: {type: boolean, description: "Succeed also if only other hosts have the disk, so that the request can be repeated."}, expected_id: {$ref: "#/components/schemas/ExpectedId"}}}
      responses:
        "200": {$ref: "#/components/responses/Disk"}
        default: {$ref: "#/components/responses/Error"}
  /v1/disks/{name}/allow-migration:
    parameters: [{$ref: "#/components/parameters/Name"}]
    post:
      summary: Report that the disk's libvirt domain migrates away from `host`.
      description: If `host` exports the disk, another host's hook may attach it with `migrate` during the next 3 s.
      requestBody:
        required: true
        content:
          application/json:
            schema: {type: object, additionalProperties: false, required: [host], properties: {host: {type: string}}}
      responses:
        "200":
          description: An empty object.
          content:
            application/json:
              schema: {type: object}
        default: {$ref: "#/components/responses/Error"}
  /v1/disks/{name}/check-restore:
    parameters: [{$ref: "#/components/parameters/Name"}]
    post:
      summary: Check that a saved VM of the disk may continue on `host`. Changes nothing.
      description: Answers 409 while a host that has lost the disk by force may have saved its VM.
      requestBody:
        required: true
        content:
          application/json:
            schema: {type: object, additionalProperties: false, required: [host], properties: {host: {type: string}, has_saved_vm: {type: boolean, description: Has no effect.}}}
      responses:
        "200":
          description: The latest export of `host` that ended without force.
          content:
            application/json:
              schema: {type: object, required: [disk_id, detached_export_generation], properties: {disk_id: {type: string, nullable: true, description: Null for a hook without such an export.}, detached_export_generation: {type: integer, nullable: true, description: Null unless a hook has attached the disk and `host` is among the last 32 that were detached.}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/deleted-disks:
    get:
      summary: List the disks that can be recovered, by identifier.
      parameters:
        - $ref: "#/components/parameters/Limit"
        - $ref: "#/components/parameters/After"
      responses:
        "200": {description: One page., content: {application/json: {schema: {$ref: "#/components/schemas/DeletedDiskPage"}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/deleted-disks/{name}:
    parameters: [{$ref: "#/components/parameters/Name"}]
    delete:
      summary: Drop a deleted disk's data. The path has its `id`, or its name if no other deleted disk has that.
      responses:
        "200": {$ref: "#/components/responses/Empty"}
        default: {$ref: "#/components/responses/Error"}
  /v1/deleted-disks/{name}/recover:
    parameters: [{$ref: "#/components/parameters/Name"}]
    post:
      summary: Bring a deleted disk back, detached, with its data and its policy. The path is as above.
      requestBody:
        content:
          application/json:
            schema: {type: object, additionalProperties: false, properties: {name: {type: string, description: A new name.}, release_space: {type: boolean}, allow_overcommit: {type: boolean}}}
      responses:
        "201": {description: The disk., content: {application/json: {schema: {$ref: "#/components/schemas/Disk"}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/bulk/create:
    post:
      summary: Create up to 20,000 disks. One invalid entry refuses them all.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [disks]
              properties:
                disks: {type: array, items: {$ref: "#/components/schemas/DiskCreation"}}
                allow_overcommit: {type: boolean}
      responses:
        "201":
          description: All were created.
          content:
            application/json:
              schema: {type: object, additionalProperties: false, required: [created_count], properties: {created_count: {type: integer}, warning: {type: string}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/bulk/attach:
    post:
      summary: Attach up to 20,000 disks. One invalid entry refuses them all.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [attachments]
              properties:
                attachments:
                  type: array
                  items:
                    type: object
                    additionalProperties: false
                    required: [disk, host]
                    properties: {disk: {type: string}, host: {type: string}, force: {type: boolean}, protocol: {$ref: "#/components/schemas/Protocol"}}
      responses:
        "200":
          description: The exports, in the order of the request.
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [items]
                properties: {items: {type: array, items: {$ref: "#/components/schemas/Export"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/disks/{name}/space:
    parameters: [{$ref: "#/components/parameters/Name"}]
    get:
      summary: Count the data of a disk and its snapshots. Answers 409 while a group has no full copy, and before an upgrade is finalized.
      responses:
        "200":
          description: The bytes of one copy. A clone's exclude those of its origin.
          content:
            application/json:
              schema: {type: object, additionalProperties: false, required: [used_bytes], properties: {used_bytes: {type: integer}}}
        default: {$ref: "#/components/responses/Error"}
    put:
      summary: Reserve or release the space of a disk. Answers 409 unless every server has the room, and while the disk's host is not connected.
      requestBody:
        required: true
        content:
          application/json:
            schema: {type: object, additionalProperties: false, required: [reserve_space], properties: {reserve_space: {type: boolean}}}
      responses:
        "200": {$ref: "#/components/responses/Disk"}
        default: {$ref: "#/components/responses/Error"}
  /v1/snapshots:
    get:
      summary: List snapshots by disk, the oldest first.
      parameters:
        - $ref: "#/components/parameters/Limit"
        - $ref: "#/components/parameters/After"
        - {name: disk, in: query, schema: {type: string}}
      responses:
        "200": {description: One page., content: {application/json: {schema: {$ref: "#/components/schemas/SnapshotPage"}}}}
        default: {$ref: "#/components/responses/Error"}
    post:
      summary: Take a snapshot of each of up to 20,000 disks, or of none; after a 503 for over 20 disks, some may have theirs. The attached disks of one host share an instant.
      requestBody:
        required: true
        content:
          application/json:
            schema: {type: object, additionalProperties: false, required: [snapshots], properties: {snapshots: {type: array, items: {type: string, description: DISK@NAME}}}}
      responses:
        "201":
          description: All were taken. There is a `warning` if the disks are on several hosts.
          content:
            application/json:
              schema: {type: object, additionalProperties: false, required: [created_count], properties: {created_count: {type: integer}, warning: {type: string}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/snapshots/{name}:
    parameters: [{$ref: "#/components/parameters/SnapshotName"}]
    get:
      summary: Show a snapshot.
      responses:
        "200": {description: The snapshot., content: {application/json: {schema: {$ref: "#/components/schemas/Snapshot"}}}}
        default: {$ref: "#/components/responses/Error"}
    delete:
      summary: Delete a snapshot that no attachment uses. Its clones keep their data.
      responses:
        "200": {$ref: "#/components/responses/Empty"}
        default: {$ref: "#/components/responses/Error"}
  /v1/snapshots/{name}/space:
    parameters: [{$ref: "#/components/parameters/SnapshotName"}]
    get:
      summary: Count the data that only this snapshot and its clones hold.
      description: The servers read the index beneath what has changed since the snapshot. Fails if that takes over 9 s.
      responses:
        "200":
          description: The bytes of one copy. Without clones, a deletion frees them.
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [exclusive_bytes]
                properties:
                  exclusive_bytes: {type: integer}
        default: {$ref: "#/components/responses/Error"}
  /v1/snapshots/{name}/rollback:
    parameters: [{$ref: "#/components/parameters/SnapshotName"}]
    post:
      summary: Give the detached disk the snapshot's contents and size. It gets a new `id`, and keeps all its snapshots.
      responses:
        "200": {$ref: "#/components/responses/Disk"}
        default: {$ref: "#/components/responses/Error"}
  /v1/snapshots/{name}/attach:
    parameters: [{$ref: "#/components/parameters/SnapshotName"}]
    post:
      summary: Export a snapshot read-only on a host, as a flow of its own. Repeating the request changes only the policy.
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/SnapshotAttachment"}}}}
      responses:
        "200": {description: The export., content: {application/json: {schema: {$ref: "#/components/schemas/Export"}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/snapshots/{name}/detach:
    parameters: [{$ref: "#/components/parameters/SnapshotName"}]
    post:
      summary: End a snapshot's export on a host.
      description: Answers 409 while the export has a client, or its host does not answer.
      requestBody:
        required: true
        content:
          application/json:
            schema: {type: object, additionalProperties: false, required: [host], properties: {host: {type: string}, force: {type: boolean, description: Proceed whatever the clients.}, expected_id: {$ref: "#/components/schemas/ExpectedId"}}}
      responses:
        "200": {$ref: "#/components/responses/Empty"}
        default: {$ref: "#/components/responses/Error"}
  /v1/bulk/attach-snapshots:
    post:
      summary: Attach up to 20,000 snapshots. One invalid entry refuses them all.
      requestBody:
        required: true
        content:
          application/json:
            schema: {type: object, additionalProperties: false, required: [attachments], properties: {attachments: {type: array, items: {$ref: "#/components/schemas/BulkSnapshotAttachment"}}}}
      responses:
        "200":
          description: The exports, in the order of the request.
          content:
            application/json:
              schema: {type: object, additionalProperties: false, required: [items], properties: {items: {type: array, items: {$ref: "#/components/schemas/Export"}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/orphans:
    get:
      summary: List the data that a metadata restore has left without a disk, by the disk's identifier.
      parameters:
        - $ref: "#/components/parameters/Limit"
        - $ref: "#/components/parameters/After"
      responses:
        "200": {description: One page., content: {application/json: {schema: {$ref: "#/components/schemas/OrphanPage"}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/orphans/{name}/recover:
    parameters: [{$ref: "#/components/parameters/Name"}]
    post:
      summary: Create a detached disk that has the orphan's data. The path has the orphan's `id`.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [name, size_bytes]
              properties:
                name: {type: string}
                size_bytes: {type: integer, description: At least the orphan's `min_size_bytes`.}
                force: {type: boolean, description: Proceed although a disconnected host may be using the disk.}
      responses:
        "201": {description: The disk., content: {application/json: {schema: {$ref: "#/components/schemas/Disk"}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/orphans/{name}/delete:
    parameters: [{$ref: "#/components/parameters/Name"}]
    post:
      summary: Delete an orphan's data. The path has the orphan's `id`.
      requestBody:
        content:
          application/json:
            schema: {type: object, additionalProperties: false, properties: {force: {type: boolean, description: Proceed although a disconnected host may be using the disk.}}}
      responses:
        "200": {$ref: "#/components/responses/Empty"}
        default: {$ref: "#/components/responses/Error"}
  /v1/policies:
    get:
      summary: List named policies.
      parameters:
        - $ref: "#/components/parameters/Limit"
        - $ref: "#/components/parameters/After"
      responses:
        "200": {description: One page., content: {application/json: {schema: {$ref: "#/components/schemas/PolicyPage"}}}}
        default: {$ref: "#/components/responses/Error"}
    post:
      summary: Create a named policy.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [name]
              properties:
                name: {type: string}
                type: {type: string, enum: [dedicated, aggregated], default: dedicated}
                reservation: {type: integer}
                limit: {type: integer}
                bandwidth: {type: integer}
                weight: {type: integer}
                allow_overcommit: {type: boolean}
      responses:
        "201": {$ref: "#/components/responses/Policy"}
        default: {$ref: "#/components/responses/Error"}
  /v1/policies/{name}:
    parameters: [{$ref: "#/components/parameters/Name"}]
    get:
      summary: Show a named policy.
      responses:
        "200": {$ref: "#/components/responses/Policy"}
        default: {$ref: "#/components/responses/Error"}
    put:
      summary: Change a named policy for all its disks. Omitted rates keep their values.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              properties:
                reservation: {type: integer}
                limit: {type: integer}
                bandwidth: {type: integer}
                weight: {type: integer}
                allow_overcommit: {type: boolean}
      responses:
        "200": {$ref: "#/components/responses/Policy"}
        default: {$ref: "#/components/responses/Error"}
    delete:
      summary: Delete a named policy that no disk uses.
      responses:
        "200": {$ref: "#/components/responses/Empty"}
        default: {$ref: "#/components/responses/Error"}
  /v1/disks/{name}/latency:
    parameters: [{$ref: "#/components/parameters/Name"}]
    get:
      summary: Show a disk's latency histograms.
      responses:
        "200": {description: The figures of the last 10 s., content: {application/json: {schema: {$ref: "#/components/schemas/LatencyHistograms"}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/disks/{name}/diagnosis:
    parameters: [{$ref: "#/components/parameters/Name"}]
    get:
      summary: Say what limits a disk now, and what to do about it.
      responses:
        "200": {description: The figures of the last 10 s., content: {application/json: {schema: {$ref: "#/components/schemas/Diagnosis"}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/servers/{name}/latency:
    parameters: [{$ref: "#/components/parameters/Name"}]
    get:
      summary: Show the latency histograms of all hosts' requests to a server. `host` is empty.
      responses:
        "200": {description: The figures of the last 10 s., content: {application/json: {schema: {$ref: "#/components/schemas/LatencyHistograms"}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/flows:
    get:
      summary: List the flows of attached disks.
      parameters:
        - $ref: "#/components/parameters/Limit"
        - $ref: "#/components/parameters/After"
        - {name: order, in: query, description: "`attention` puts unmet flows first, then failing and unknown ones, then the busiest. It returns one page.", schema: {type: string, enum: [name, attention], default: name}}
        - {name: status, in: query, schema: {type: string, enum: [ok, idle, unmet, failing, unknown]}}
        - {name: host, in: query, schema: {type: string}}
        - {name: search, in: query, description: "Part of the disk's name, in any case.", schema: {type: string}}
      responses:
        "200": {description: One page., content: {application/json: {schema: {$ref: "#/components/schemas/FlowPage"}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/flows/{name}/history:
    parameters: [{$ref: "#/components/parameters/Name"}]
    get:
      summary: Show an attached disk's rate over the last five minutes of this leader.
      responses:
        "200": {description: The samples from the oldest., content: {application/json: {schema: {$ref: "#/components/schemas/FlowHistory"}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/events:
    get:
      summary: List the latest 30,000 changes of disks and policies, 30,000 events of reservations and failed requests, and the latest 10,000 other events, in the order in which they were stored.
      parameters:
        - $ref: "#/components/parameters/Limit"
        - $ref: "#/components/parameters/After"
        - {name: order, in: query, schema: {type: string, enum: [oldest, newest], default: oldest}}
        - {name: disk, in: query, schema: {type: string}}
        - {name: disk_id, in: query, description: "Unlike a name, it excludes the events of earlier disks.", schema: {type: string}}
        - {name: search, in: query, description: "Part of the disk's name, in any case.", schema: {type: string}}
        - {name: type, in: query, schema: {type: string}}
      responses:
        "200": {description: One page., content: {application/json: {schema: {$ref: "#/components/schemas/EventPage"}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/servers:
    get:
      summary: List storage servers by name.
      parameters:
        - $ref: "#/components/parameters/Limit"
        - $ref: "#/components/parameters/After"
      responses:
        "200": {description: One page., content: {application/json: {schema: {$ref: "#/components/schemas/ServerPage"}}}}
        default: {$ref: "#/components/responses/Error"}
    post:
      summary: Add a storage server to the cluster map.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [name, addresses]
              properties:
                name: {type: string}
                addresses: {type: array, items: {type: string}, description: One `host:port` per network.}
                failure_domain: {type: string}
                allow_overcommit: {type: boolean}
      responses:
        "201": {$ref: "#/components/responses/Server"}
        default: {$ref: "#/components/responses/Error"}
  /v1/servers/{name}:
    parameters: [{$ref: "#/components/parameters/Name"}]
    get:
      summary: Show a storage server.
      responses:
        "200": {$ref: "#/components/responses/Server"}
        default: {$ref: "#/components/responses/Error"}
    put:
      summary: Replace a server's addresses and failure domain.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [addresses]
              properties:
                addresses: {type: array, items: {type: string}, description: One `host:port` per network.}
                failure_domain: {type: string}
                allow_overcommit: {type: boolean}
      responses:
        "200": {$ref: "#/components/responses/Server"}
        default: {$ref: "#/components/responses/Error"}
    delete:
      summary: Remove a server that holds no group.
      responses:
        "200": {$ref: "#/components/responses/Empty"}
        default: {$ref: "#/components/responses/Error"}
  /v1/servers/{name}/drain:
    parameters: [{$ref: "#/components/parameters/Name"}]
    post:
      summary: Start moving every group off a server.
      requestBody:
        content:
          application/json:
            schema: {type: object, additionalProperties: false, properties: {allow_overcommit: {type: boolean}}}
      responses:
        "200": {$ref: "#/components/responses/Server"}
        default: {$ref: "#/components/responses/Error"}
  /v1/servers/{name}/undrain:
    parameters: [{$ref: "#/components/parameters/Name"}]
    post:
      summary: Make a draining or drained server active again.
      requestBody:
        content:
          application/json:
            schema: {type: object, additionalProperties: false, properties: {allow_overcommit: {type: boolean}}}
      responses:
        "200": {$ref: "#/components/responses/Server"}
        default: {$ref: "#/components/responses/Error"}
  /v1/servers/{name}/abandon:
    parameters: [{$ref: "#/components/parameters/Name"}]
    post:
      summary: Remove a down server whose data is gone for good, so that its groups stop waiting for it.
      requestBody:
        content:
          application/json:
            schema: {type: object, additionalProperties: false, properties: {accept_data_loss: {type: boolean, description: Required if the other servers may lack acknowledged writes.}, allow_overcommit: {type: boolean}}}
      responses:
        "200": {$ref: "#/components/responses/Empty"}
        default: {$ref: "#/components/responses/Error"}
  /v1/capacity/reset:
    post:
      summary: Forget the stored measurements that admission counts on.
      responses:
        "200": {$ref: "#/components/responses/Empty"}
        default: {$ref: "#/components/responses/Error"}
  /v1/nodes:
    get:
      summary: List the nodes of every role by name, with their versions and the expiry of their certificates.
      parameters:
        - $ref: "#/components/parameters/Limit"
        - $ref: "#/components/parameters/After"
      responses:
        "200": {description: One page., content: {application/json: {schema: {$ref: "#/components/schemas/NodePage"}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/upgrade/finalize:
    post:
      summary: Enable this version's formats and features. Refused while a node runs another version. It cannot be undone.
      requestBody:
        content:
          application/json:
            schema: {type: object, additionalProperties: false, properties: {force: {type: boolean, description: Proceed although some nodes have not reported their version.}}}
      responses:
        "200": {$ref: "#/components/responses/Empty"}
        default: {$ref: "#/components/responses/Error"}
  /v1/hosts:
    get:
      summary: List hosts by name.
      parameters:
        - $ref: "#/components/parameters/Limit"
        - $ref: "#/components/parameters/After"
      responses:
        "200": {description: One page., content: {application/json: {schema: {$ref: "#/components/schemas/HostPage"}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/coordinators:
    get:
      summary: List coordinators by name.
      parameters:
        - $ref: "#/components/parameters/Limit"
        - $ref: "#/components/parameters/After"
      responses:
        "200": {description: One page., content: {application/json: {schema: {$ref: "#/components/schemas/CoordinatorPage"}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/key-owners:
    get:
      summary: List the nodes and clients that are known to have a key of the current authority, by role and name.
      parameters:
        - $ref: "#/components/parameters/Limit"
        - $ref: "#/components/parameters/After"
      responses:
        "200": {description: One page., content: {application/json: {schema: {$ref: "#/components/schemas/KeyOwnerPage"}}}}
        default: {$ref: "#/components/responses/Error"}
    post:
      summary: Record nodes and clients that have got a key.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [owners]
              properties:
                owners: {type: array, maxItems: 15000, items: {$ref: "#/components/schemas/KeyOwner"}}
      responses:
        "200": {$ref: "#/components/responses/Empty"}
        default: {$ref: "#/components/responses/Error"}
  /v1/revocations:
    get:
      summary: List the nodes and clients whose earlier keys are revoked, by role and name.
      parameters:
        - $ref: "#/components/parameters/Limit"
        - $ref: "#/components/parameters/After"
      responses:
        "200": {description: One page., content: {application/json: {schema: {$ref: "#/components/schemas/RevocationPage"}}}}
        default: {$ref: "#/components/responses/Error"}
    post:
      summary: Revoke keys for good. A minimum_generation below the current one changes nothing.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [revocations]
              properties:
                revocations: {type: array, maxItems: 15000, items: {$ref: "#/components/schemas/Revocation"}}
      responses:
        "200":
          description: The pool has the revocations.
          content:
            application/json:
              schema: {type: object, additionalProperties: false, required: [outdated_nodes], properties: {outdated_nodes: {type: array, items: {type: string}, deprecated: true, description: Always empty.}}}
        default: {$ref: "#/components/responses/Error"}
  /metrics:
    get:
      summary: Prometheus metrics. Followers answer too, with their own metrics only.
      responses:
        "200": {description: Text exposition format., content: {text/plain: {schema: {type: string}}}}
        default: {$ref: "#/components/responses/Error"}
components:
  parameters:
    SnapshotName: {name: name, in: path, required: true, description: DISK@NAME, schema: {type: string, pattern: "^[A-Za-z0-9][A-Za-z0-9._-]{0,62}@[A-Za-z0-9][A-Za-z0-9._-]{0,62}$"}}
    Name: {name: name, in: path, required: true, schema: {type: string, pattern: "^[A-Za-z0-9][A-Za-z0-9._-]{0,62}$"}}
    Limit: {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 5000, default: 1000}}
    After: {name: after, in: query, description: "`next` of the previous page.", schema: {type: string}}
  responses:
    Error: {description: A refusal or failure., content: {application/json: {schema: {$ref: "#/components/schemas/Error"}}}}
    Empty: {description: Done., content: {application/json: {schema: {type: object, additionalProperties: false}}}}
    Disk: {description: The disk., content: {application/json: {schema: {$ref: "#/components/schemas/Disk"}}}}
    Policy: {description: The policy., content: {application/json: {schema: {$ref: "#/components/schemas/Policy"}}}}
    Server: {description: The server., content: {application/json: {schema: {$ref: "#/components/schemas/Server"}}}}
  schemas:
    ExpectedId: {type: string, description: "The request fails with 409, and changes nothing, if the disk or snapshot of that name has another `id`."}
    Error:
      type: object
      additionalProperties: false
      required: [error]
      properties:
        error:
          type: object
          additionalProperties: false
          required: [code, message]
          properties:
            code: {type: string, enum: [invalid_argument, permission_denied, not_found, method_not_allowed, conflict, too_large, not_leader, overloaded, outcome_unknown, internal]}
            message: {type: string}
            leader_url: {type: string}
            loaded_record_count: {type: integer, description: From an elected manager that still reads the metadata.}
    Manager:
      type: object
      additionalProperties: false
      required: [name, version, certificate_expiry_seconds, is_leader, leader, leader_url]
      properties:
        version: {type: string}
        certificate_expiry_seconds: {type: integer, description: The Unix time at which the first of its certificates expires.}
        name: {type: string}
        is_leader: {type: boolean}
        leader: {type: string, nullable: true}
        leader_url: {type: string, nullable: true}
    Status:
      type: object
      additionalProperties: false
      required: [health, problems, ready, versions, upgrade_finalized, leader, dashboard_url, managers, leader_epoch, map_epoch, capacity_device_iops, capacity_iops, reserved_iops, reserved_device_iops, device_iops, background_device_iops, utilization, iops, latency, reservation_scale, survives_server_loss, used_bytes, reserved_bytes, capacity_bytes, free_bytes, has_rebuild_space, group_count, degraded_groups, unavailable_groups, moving_groups, colocated_groups, rebuild, server_count, servers_up, host_count, hosts_connected, hosts_redirected, coordinator_count, coordinators_connected, disk_count, orphan_count, longest_wait_seconds, stalled_flows, flows]
      properties:
        health: {type: string, enum: [ok, degraded, unavailable]}
        problems: {type: array, items: {type: string}, description: Why `health` is not `ok`.}
        ready: {type: boolean, description: "Every server is up and measured, no group is degraded or waits for its copy on a second machine, and every configured host and coordinator is connected."}
        versions: {type: object, additionalProperties: {type: integer}, description: The number of nodes that report each version.}
        upgrade_finalized: {type: boolean, description: False while the nodes can return to the previous release.}
        leader: {type: string}
        dashboard_url: {type: string}
        managers:
          type: array
          items:
            type: object
            additionalProperties: false
            required: [name, url]
            properties: {name: {type: string}, url: {type: string}}
        leader_epoch: {type: integer}
        map_epoch: {type: integer}
        capacity_device_iops: {type: number, description: Measured device units per second of the live servers.}
        capacity_iops: {type: number, description: The stored figure that admission counts on. It is in policy units at the reserved flows' mix and excludes draining servers.}
        reserved_iops: {type: integer}
        reserved_device_iops: {type: number}
        device_iops: {type: number, description: Device units per second of client requests.}
        background_device_iops: {type: number, description: "Device units per second of rebuilds, scrub and compaction."}
        utilization: {type: number, description: Both of these over `capacity_device_iops`.}
        latency: {$ref: "#/components/schemas/LatencySummary"}
        iops: {type: number}
        reservation_scale: {type: number, description: The fraction of their reservations that the flows get which the servers leave unmet; 1 without such a flow.}
        survives_server_loss: {type: boolean, description: "Every group has two complete copies, the reservations stay within 90% of the capacity without the machine that has the most capacity, and without any one machine every group keeps a complete copy that reaches a second server."}
        used_bytes: {type: integer}
        capacity_bytes: {type: integer}
        reserved_bytes: {type: integer, description: "Kept for the unwritten sectors of the disks with reserved space, both copies counted."}
        free_bytes: {type: integer, description: "The new data that the pool still accepts, both copies counted."}
        has_rebuild_space: {type: boolean, description: Two copies of all data would fit after the loss of any one more machine or failure domain.}
        group_count: {type: integer}
        degraded_groups: {type: integer}
        unavailable_groups: {type: integer}
        moving_groups: {type: integer}
        colocated_groups: {type: integer, description: "Groups whose copies share a machine, a failure domain or a running kernel."}
        rebuild: {$ref: "#/components/schemas/Rebuild"}
        server_count: {type: integer}
        servers_up: {type: integer}
        host_count: {type: integer}
        hosts_connected: {type: integer}
        hosts_redirected: {type: integer}
        coordinator_count: {type: integer}
        coordinators_connected: {type: integer}
        disk_count: {type: integer}
        orphan_count: {type: integer, description: The length of `GET /v1/orphans`.}
        longest_wait_seconds: {type: number, description: The highest `wait_seconds` of any flow.}
        stalled_flows: {type: integer, description: The flows whose `wait_seconds` is 10 or more.}
        flows:
          type: object
          additionalProperties: false
          required: [ok, idle, unmet, failing, unknown]
          properties: {ok: {type: integer}, idle: {type: integer}, unmet: {type: integer}, failing: {type: integer}, unknown: {type: integer}}
    PoolHistory:
      type: object
      additionalProperties: false
      required: [interval_seconds, capacity_device_iops, reserved_device_iops, device_iops, background_device_iops]
      properties:
        interval_seconds: {type: number}
        capacity_device_iops: {type: array, items: {type: number}}
        reserved_device_iops: {type: array, items: {type: number}}
        device_iops: {type: array, items: {type: number}}
        background_device_iops: {type: array, items: {type: number}}
    FlowHistory:
      type: object
      additionalProperties: false
      required: [flow, interval_seconds, iops, reservation, limit, unmet]
      properties:
        flow: {$ref: "#/components/schemas/Flow"}
        interval_seconds: {type: number}
        iops: {type: array, items: {type: number}}
        reservation: {type: array, items: {type: number}, description: In force at each sample; 0 means none.}
        limit: {type: array, items: {type: number}}
        unmet: {type: array, items: {type: boolean}}
    LatencySummary:
      type: object
      description: Of the requests that succeeded in about the last 10 s.
      additionalProperties: false
      required: [read, write]
      properties:
        read: {$ref: "#/components/schemas/OperationLatency"}
        write: {$ref: "#/components/schemas/OperationLatency"}
    OperationLatency:
      type: object
      nullable: true
      description: Null without a request. The last three fields are means that add up to `mean_seconds`.
      additionalProperties: false
      required: [count, mean_seconds, p50_seconds, p99_seconds, host_seconds, network_seconds, device_seconds]
      properties:
        count: {type: integer}
        mean_seconds: {type: number}
        p50_seconds: {type: number}
        p99_seconds: {type: number}
        host_seconds: {type: number}
        network_seconds: {type: number}
        device_seconds: {type: number}
    LatencyHistograms:
      type: object
      additionalProperties: false
      required: [read, write]
      properties:
        read: {$ref: "#/components/schemas/OperationHistograms"}
        write: {$ref: "#/components/schemas/OperationHistograms"}
    OperationHistograms:
      type: object
      additionalProperties: false
      required: [total, host, network, device]
      properties:
        total: {$ref: "#/components/schemas/Histogram"}
        host: {$ref: "#/components/schemas/Histogram"}
        network: {$ref: "#/components/schemas/Histogram"}
        device: {$ref: "#/components/schemas/Histogram"}
    Histogram:
      type: object
      additionalProperties: false
      required: [count, mean_seconds, p50_seconds, p99_seconds, buckets]
      properties:
        count: {type: integer}
        mean_seconds: {type: number}
        p50_seconds: {type: number}
        p99_seconds: {type: number}
        buckets:
          type: array
          description: Those that are not empty. Each power of 2 of microseconds has four of equal width.
          items:
            type: object
            additionalProperties: false
            required: [from_seconds, count]
            properties: {from_seconds: {type: number}, count: {type: integer}}
    Diagnosis:
      type: object
      additionalProperties: false
      required: [disk, disk_id, bottleneck, node, finding, remedy, mean_queue_depth, flow]
      properties:
        disk: {type: string}
        disk_id: {type: string}
        bottleneck: {type: string, description: "The `reason` of an unmet, failing or unknown flow. Otherwise one of detached, idle, unmeasured, unavailable, no_route, stalled, pool_full, limit, bandwidth, fair_share, slow_server, server_network, redirected, host_network, device, host and client."}
        node: {type: string, nullable: true, description: The responsible node.}
        finding: {type: string}
        remedy: {type: string}
        mean_queue_depth: {type: number}
        flow: {$ref: "#/components/schemas/Flow"}
    Rebuild:
      type: object
      nullable: true
      description: The copying for a rebuild, drain or rebalance. Null while there is none.
      additionalProperties: false
      required: [remaining_groups, remaining_bytes, bytes_per_second, progress, seconds_left]
      properties:
        remaining_groups: {type: integer}
        remaining_bytes: {type: integer}
        bytes_per_second: {type: number}
        progress: {type: number, description: From 0 to 1.}
        seconds_left: {type: number, nullable: true, description: "Null while unknown, or while some copy lacks a source, space or progress."}
    DiskCreation:
      type: object
      additionalProperties: false
      required: [name]
      properties:
        name: {type: string}
        from: {type: string, description: "DISK@NAME: the disk is a clone of this snapshot."}
        serial: {type: string, maxLength: 20, description: The serial number that a vhost-user guest reads. It has the characters of a name, and never changes.}
        size_bytes: {type: integer, description: "A multiple of 512 up to 256 TiB. Optional for a clone, and at least the snapshot's size."}
        reserve_space: {type: boolean, description: "Keep room for the whole disk, so that no write gets ENOSPC."}
        reservation: {type: integer}
        limit: {type: integer}
        bandwidth: {type: integer, description: Bytes per second.}
        weight: {type: integer, minimum: 1, maximum: 10000, default: 100}
        policy: {type: string, description: A named policy instead of the four rates.}
        allow_overcommit: {type: boolean}
    PolicyChange:
      type: object
      additionalProperties: false
      properties:
        reservation: {type: integer}
        limit: {type: integer}
        bandwidth: {type: integer}
        weight: {type: integer}
        policy: {type: string, description: A named policy instead of the four rates. Giving a rate leaves a dedicated policy.}
        leave_policy: {type: boolean, description: Give the disk the rates of its named policy as its own. A disk of an aggregated policy needs it for any rate.}
        allow_overcommit: {type: boolean}
    Disk:
      type: object
      additionalProperties: false
      required: [name, id, size_bytes, reserve_space, reservation, limit, bandwidth, weight, policy, policy_state, host, standby_host, attach_epoch, nbd_uri, vhost_user_socket, exports, fenced_hosts]
      properties:
        name: {type: string}
        id: {type: string}
        size_bytes: {type: integer}
        origin: {type: string, nullable: true, description: "The snapshot of which it is a clone, or to which it was rolled back: DISK@NAME, or its `id` once it is deleted."}
        reserve_space: {type: boolean}
        snapshot_count: {type: integer}
        serial: {type: string, nullable: true, description: Null if the guest reads the name.}
        reservation: {type: integer}
        limit: {type: integer}
        bandwidth: {type: integer}
        weight: {type: integer}
        policy: {type: string, nullable: true}
        policy_state: {type: string, enum: [enforced, pending]}
        warning: {type: string, description: Only in the reply to a change that raises the total reservation beyond what the loss of a machine leaves.}
        host: {type: string, nullable: true}
        standby_host: {type: string, nullable: true}
        attach_epoch: {type: integer}
        nbd_uri: {type: string, nullable: true, description: On `host`.}
        vhost_user_socket: {type: string, nullable: true, description: On `host`.}
        fenced_hosts: {type: array, items: {type: string}, description: The hosts that lost an export by force and may still run its VM. A detachment with that `host` removes one.}
        exports:
          type: array
          description: That of `host`, then that of `standby_host`. A value is null while the host has not reported it.
          items:
            type: object
            additionalProperties: false
            required: [host, client_count, nbd_uri, vhost_user_socket]
            properties:
              host: {type: string}
              client_count: {type: integer, nullable: true, description: Open connections on both sockets.}
              nbd_uri: {type: string, nullable: true}
              vhost_user_socket: {type: string, nullable: true}
    Snapshot:
      type: object
      additionalProperties: false
      required: [snapshot, disk, name, id, size_bytes, time, hosts, exports]
      properties:
        snapshot: {type: string, description: DISK@NAME}
        disk: {type: string}
        name: {type: string}
        id: {type: string}
        size_bytes: {type: integer}
        time: {type: string, format: date-time, nullable: true, description: Null if a metadata restore has recovered it.}
        hosts: {type: array, items: {type: string}}
        exports:
          type: array
          description: One for each of `hosts`. A value is null while the host has not reported it.
          items:
            type: object
            additionalProperties: false
            required: [host, since, client_count, nbd_uri]
            properties:
              host: {type: string}
              since: {type: string, nullable: true}
              client_count: {type: integer, nullable: true}
              nbd_uri: {type: string, nullable: true}
    SnapshotPage:
      type: object
      additionalProperties: false
      required: [items, next]
      properties:
        items: {type: array, items: {$ref: "#/components/schemas/Snapshot"}}
        next: {type: string, nullable: true}
    SnapshotAttachment:
      type: object
      additionalProperties: false
      required: [host]
      properties:
        host: {type: string}
        since: {type: string, description: "The NAME of another snapshot of the disk. The export gets the NBD metadata context `qemu:dirty-bitmap:NAME`."}
        reservation: {type: integer}
        limit: {type: integer}
        bandwidth: {type: integer}
        weight: {type: integer}
        policy: {type: string, description: A named policy instead of the four rates.}
        allow_overcommit: {type: boolean}
    BulkSnapshotAttachment:
      type: object
      additionalProperties: false
      required: [snapshot, host]
      properties:
        snapshot: {type: string, description: DISK@NAME}
        host: {type: string}
        since: {type: string}
        reservation: {type: integer}
        limit: {type: integer}
        bandwidth: {type: integer}
        weight: {type: integer}
        policy: {type: string}
        allow_overcommit: {type: boolean}
    Protocol: {type: string, enum: [nbd, vhost-user], default: nbd, description: Every export has both sockets. `vhost-user` makes it an error if the host's agent is too old for that.}
    Export:
      type: object
      additionalProperties: false
      required: [disk, host, nbd_uri, vhost_user_socket]
      properties: {disk: {type: string}, host: {type: string}, nbd_uri: {type: string}, vhost_user_socket: {type: string, nullable: true}, warning: {type: string}}
    Policy:
      type: object
      additionalProperties: false
      required: [name, type, reservation, limit, bandwidth, weight, disk_count, policy_state]
      properties:
        name: {type: string}
        type: {type: string, enum: [dedicated, aggregated]}
        reservation: {type: integer}
        limit: {type: integer}
        bandwidth: {type: integer}
        weight: {type: integer}
        disk_count: {type: integer}
        policy_state: {type: string, enum: [enforced, pending]}
        warning: {type: string, description: Only in the reply to a change that raises the total reservation beyond what the loss of a machine leaves.}
    Flow:
      type: object
      nullable: true
      description: Under an aggregated policy the reservation is the disk's even share, and the limits are shared. Null in the diagnosis of a detached disk.
      additionalProperties: false
      required: [disk, host, status, reason, cause_node, path, iops, device_iops, bytes_per_second, wait_seconds, failed_requests, latency, reservation, limit, bandwidth, weight, policy, policy_state]
      properties:
        name: {type: string, description: "Unique: the disk's name, or DISK@NAME@HOST for a snapshot. It selects the flow's history, latency and diagnosis."}
        disk: {type: string, description: The disk's name or DISK@NAME.}
        host: {type: string}
        status: {type: string, enum: [ok, idle, unmet, failing, unknown]}
        reason:
          type: string
          description: Why the flow is unmet, failing, throttled or unknown.
          enum: [none, overcommitted, slow_server, server_network, server_cpu, queue_depth, overlapping_requests, pool_full, failover, coordinator_capacity, host_stalled, host_network, manager_unavailable, limit, bandwidth, fair_share, host_silent, not_serving, write_access_lost, migrated, io_error, invalid_request]
        cause_node: {type: string, nullable: true, description: The node that is responsible for an unmet reservation.}
        path: {type: string, enum: [direct, redirected]}
        iops: {type: number}
        device_iops: {type: number}
        bytes_per_second: {type: number}
        latency: {$ref: "#/components/schemas/LatencySummary"}
        wait_seconds: {type: number, description: "The age of the oldest incomplete request, without its wait for the disk's own limits."}
        failed_requests: {type: integer, description: The requests whose client got an error since the host's agent started or the disk was attached.}
        reservation: {type: integer}
        limit: {type: integer}
        bandwidth: {type: integer}
        weight: {type: integer}
        policy: {type: string, nullable: true}
        policy_state: {type: string, enum: [enforced, pending]}
    Event:
      type: object
      additionalProperties: false
      required: [sequence, time, type, disk, node, message]
      properties:
        sequence: {type: integer}
        time: {type: string, format: date-time}
        type: {type: string, enum: [reservation_unmet, reservation_unknown, server_down, server_up, data_unreadable, leader_elected, disk_force_attached, certificate_expiring, upgrade_finalized, disk_created, disk_changed, disk_attached, disk_detached, disk_deleted, disk_recovered, disk_purged, policy_changed, snapshot_created, snapshot_deleted, snapshot_attached, snapshot_detached, disk_rolled_back, requests_failed]}
        disk: {type: string, nullable: true}
        node: {type: string}
        message: {type: string}
        client: {type: string, description: "For a change: the name in the client's certificate, or that of the manager."}
        disk_id: {type: string}
        cause: {type: string}
        cause_node: {type: string, nullable: true}
        delivered_iops: {type: number}
        reservation: {type: integer}
        duration_seconds: {type: number}
    Server:
      type: object
      additionalProperties: false
      required: [name, addresses, failure_domain, state, on_leave, mode, can_stop, problem, group_count, capacity_device_iops, planned_device_iops, bottleneck, device_iops, background_device_iops, latency, used_bytes, reserved_bytes, capacity_bytes, corrupt_extents, repaired_extents, rebuild]
      properties:
        name: {type: string}
        addresses: {type: array, items: {type: string}}
        failure_domain: {type: string}
        state: {type: string, enum: [up, down]}
        on_leave: {type: boolean, description: "It is out of some or all of its groups for a planned restart or for its slowness, and its data is not rebuilt yet."}
        mode: {type: string, enum: [active, draining, drained]}
        can_stop: {type: boolean, description: Every group keeps a complete copy and has room for a second one if this server stops now.}
        problem: {type: string, nullable: true}
        group_count: {type: integer}
        capacity_device_iops: {type: number}
        planned_device_iops: {type: number, description: The stored figure that admission counts on.}
        bottleneck: {type: string, enum: [device, network, cpu], description: What bounds planned_device_iops.}
        device_iops: {type: number}
        background_device_iops: {type: number}
        latency: {$ref: "#/components/schemas/LatencySummary"}
        used_bytes: {type: integer}
        capacity_bytes: {type: integer}
        reserved_bytes: {type: integer, description: Kept for the unwritten sectors of the disks with reserved space.}
        corrupt_extents: {type: integer}
        repaired_extents: {type: integer}
        rebuild: {$ref: "#/components/schemas/Rebuild"}
    Host:
      type: object
      additionalProperties: false
      required: [name, connected, has_routes, disk_count, path, forwarders, iops, capacity_device_iops]
      properties:
        name: {type: string}
        connected: {type: boolean}
        disk_count: {type: integer}
        path: {type: string, enum: [direct, redirected]}
        has_routes: {type: boolean, description: False while the host reports that it has had no route to some live server for 3 s.}
        forwarders: {type: array, items: {type: string}}
        iops: {type: number}
        capacity_device_iops: {type: number, description: Device units per second when its own network or CPU was last saturated; 0 while unknown.}
    Coordinator:
      type: object
      additionalProperties: false
      required: [name, connected, forwarded_units, device_iops, capacity_device_iops, connection_count]
      properties:
        name: {type: string}
        connected: {type: boolean}
        forwarded_units: {type: integer, description: Cumulative since the coordinator started.}
        device_iops: {type: number}
        capacity_device_iops: {type: number}
        connection_count: {type: integer}
    Orphan:
      type: object
      additionalProperties: false
      required: [id, stored_bytes, min_size_bytes]
      properties:
        id: {type: string, description: The `id` that the disk had.}
        stored_bytes: {type: integer, description: All copies are counted.}
        min_size_bytes: {type: integer, description: "The disk's size if the servers know it, or else the end of the last range that was written or trimmed."}
    DeletedDiskPage:
      type: object
      additionalProperties: false
      required: [items, next]
      properties:
        items:
          type: array
          items:
            type: object
            additionalProperties: false
            required: [id, name, size_bytes, deletion_time, purge_time]
            properties:
              id: {type: string}
              name: {type: string}
              size_bytes: {type: integer}
              deletion_time: {type: string, format: date-time}
              purge_time: {type: string, format: date-time, description: Earlier if the pool needs the space.}
        next: {type: string, nullable: true}
    OrphanPage:
      type: object
      additionalProperties: false
      required: [items, next]
      properties:
        items: {type: array, items: {$ref: "#/components/schemas/Orphan"}}
        next: {type: string, nullable: true}
    DiskPage:
      type: object
      additionalProperties: false
      required: [items, next]
      properties:
        items: {type: array, items: {$ref: "#/components/schemas/Disk"}}
        next: {type: string, nullable: true}
    PolicyPage:
      type: object
      additionalProperties: false
      required: [items, next]
      properties:
        items: {type: array, items: {$ref: "#/components/schemas/Policy"}}
        next: {type: string, nullable: true}
    FlowPage:
      type: object
      additionalProperties: false
      required: [items, next]
      properties:
        items: {type: array, items: {$ref: "#/components/schemas/Flow"}}
        next: {type: string, nullable: true}
    EventPage:
      type: object
      additionalProperties: false
      required: [items, next]
      properties:
        items: {type: array, items: {$ref: "#/components/schemas/Event"}}
        next: {type: string, nullable: true}
    ServerPage:
      type: object
      additionalProperties: false
      required: [items, next]
      properties:
        items: {type: array, items: {$ref: "#/components/schemas/Server"}}
        next: {type: string, nullable: true}
    KeyOwner:
      type: object
      additionalProperties: false
      required: [role, name]
      properties:
        role: {type: string, enum: [host, server, coordinator, manager, admin, viewer, hook, provisioner]}
        name: {type: string}
    KeyOwnerPage:
      type: object
      additionalProperties: false
      required: [items, next]
      properties:
        items: {type: array, items: {$ref: "#/components/schemas/KeyOwner"}}
        next: {type: string, nullable: true}
    Revocation:
      type: object
      additionalProperties: false
      required: [role, name, minimum_generation]
      properties:
        role: {type: string, enum: [host, server, coordinator, manager, admin, viewer, hook, provisioner]}
        name: {type: string}
        minimum_generation: {type: integer, minimum: 1, maximum: 1000000000, description: Keys of a lower generation are refused. Keys have the generations 0 and 2 and so on; an odd minimum marks a removed node or client.}
    RevocationPage:
      type: object
      additionalProperties: false
      required: [items, next]
      properties:
        items: {type: array, items: {$ref: "#/components/schemas/Revocation"}}
        next: {type: string, nullable: true}
    Node:
      type: object
      additionalProperties: false
      required: [name, role, connected, version, certificate_expiry]
      properties:
        name: {type: string}
        role: {type: string, enum: [etcd, manager, server, coordinator, host]}
        connected: {type: boolean}
        version: {type: string, nullable: true, description: "Null while unknown, and for an etcd member."}
        certificate_expiry: {type: string, format: date-time, nullable: true, description: Of the first of its certificates to expire.}
    NodePage:
      type: object
      additionalProperties: false
      required: [items, next]
      properties:
        items: {type: array, items: {$ref: "#/components/schemas/Node"}}
        next: {type: string, nullable: true}
    HostPage:
      type: object
      additionalProperties: false
      required: [items, next]
      properties:
        items: {type: array, items: {$ref: "#/components/schemas/Host"}}
        next: {type: string, nullable: true}
    CoordinatorPage:
      type: object
      additionalProperties: false
      required: [items, next]
      properties:
        items: {type: array, items: {$ref: "#/components/schemas/Coordinator"}}
        next: {type: string, nullable: true}
