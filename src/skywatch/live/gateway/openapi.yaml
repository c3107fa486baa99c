openapi: 3.1.0
info:
  title: Skywatch operator API
  version: "1"
  description: >
    Verdicts on aircraft positions, and alerts for spoofed aircraft. Advisory only; not certified
    surveillance. Any gateway answers any request. Times are Unix seconds. Errors are plain text.
  license: { name: Apache 2.0, identifier: Apache-2.0 }
security: [{ bearer: [] }]

paths:
  /v1/verdicts:
    get:
      summary: Follow the verdicts
      description: >
        Event `verdicts` holds an array of Verdict, `status` a Status, and `lost` an array of the
        addresses unheard for 10 s. Without Last-Event-ID the stream starts from now.
      parameters: [{ $ref: "#/components/parameters/LastEventId" }]
      responses:
        "200": { $ref: "#/components/responses/Stream" }
        default: { $ref: "#/components/responses/Error" }
  /v1/alerts:
    get:
      summary: Follow the alerts
      description: >
        Event `alert` holds an Alert with its `seq`, which is also the event id. Without
        Last-Event-ID the stream starts after the last acknowledged alert; 0 starts from the first.
      parameters: [{ $ref: "#/components/parameters/LastEventId" }]
      responses:
        "200": { $ref: "#/components/responses/Stream" }
        default: { $ref: "#/components/responses/Error" }
  /v1/alerts/ack:
    post:
      summary: Move the delivery cursor forward
      requestBody:
        required: true
        content: { application/json: { schema: { $ref: "#/components/schemas/Ack" } } }
      responses:
        "200":
          description: Saved on a majority.
          content: { application/json: { schema: { $ref: "#/components/schemas/Ack" } } }
        default: { $ref: "#/components/responses/Error" }
  /v1/operator:
    get:
      summary: The token's operator
      responses:
        "200":
          description: The operator.
          content: { application/json: { schema: { $ref: "#/components/schemas/Operator" } } }
        default: { $ref: "#/components/responses/Error" }
  /v1/traffic:
    get:
      summary: Each aircraft's newest verdict, if it is under 10 s old
      responses:
        "200":
          description: The current picture.
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/Dated"
                required: [verdicts]
                properties:
                  verdicts: { type: array, items: { $ref: "#/components/schemas/Verdict" } }
        default: { $ref: "#/components/responses/Error" }
  /v1/traffic.geojson:
    get:
      summary: The current picture as GeoJSON
      responses:
        "200": { $ref: "#/components/responses/GeoJson" }
        default: { $ref: "#/components/responses/Error" }
  /v1/incidents:
    get:
      summary: Incidents, current or past
      description: >
        With no window, those that are open or lately closed. With one, those that had an alert in
        it, each as its last such alert left it.
      parameters:
        - $ref: "#/components/parameters/Since"
        - $ref: "#/components/parameters/Until"
      responses:
        "200":
          description: The incidents.
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/Dated"
                required: [incidents]
                properties:
                  incidents: { type: array, items: { $ref: "#/components/schemas/Incident" } }
                  next:
                    type: [number, "null"]
                    description: If the window holds more, the `since` to ask with next.
        default: { $ref: "#/components/responses/Error" }
  /v1/incidents.geojson:
    get:
      summary: Incidents as GeoJSON
      parameters:
        - $ref: "#/components/parameters/Since"
        - $ref: "#/components/parameters/Until"
      responses:
        "200": { $ref: "#/components/responses/GeoJson" }
        default: { $ref: "#/components/responses/Error" }
  /v1/incidents/{incident}:
    parameters: [{ $ref: "#/components/parameters/Incident" }]
    get:
      summary: One incident, with its alerts
      responses:
        "200":
          description: The incident.
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/Incident"
                required: [alerts]
                properties:
                  alerts: { type: array, items: { $ref: "#/components/schemas/Alert" } }
        default: { $ref: "#/components/responses/Error" }
  /v1/incidents/{incident}/evidence:
    parameters: [{ $ref: "#/components/parameters/Incident" }]
    get:
      summary: Receivers expected and heard, from 30 s before the incident to 90 s into it
      responses:
        "200":
          description: One sample a second, while the logs still hold that time.
          content:
            application/json:
              schema:
                type: object
                required: [samples, complete]
                properties:
                  samples: { type: array, items: { $ref: "#/components/schemas/Sample" } }
                  complete: { type: boolean, description: No more samples will come. }
        default: { $ref: "#/components/responses/Error" }
  /v1/incidents/{incident}/replay:
    parameters: [{ $ref: "#/components/parameters/Incident" }]
    post:
      summary: Compute again the verdict behind one of the incident's alerts
      requestBody:
        required: true
        content:
          application/json:
            schema: { type: object, required: [verdict_id], properties: { verdict_id: { type: string } } }
      responses:
        "200":
          description: The verdict as computed now.
          content:
            application/json:
              schema:
                type: object
                required: [identical, verdict]
                properties:
                  identical: { type: boolean }
                  verdict: { $ref: "#/components/schemas/Verdict" }
        default: { $ref: "#/components/responses/Error" }
  /v1/marks:
    post:
      summary: Acknowledge or dismiss current incidents, as a person
      description: Only this operator sees the mark. It moves no cursor and stops no alert.
      requestBody:
        required: true
        content: { application/json: { schema: { $ref: "#/components/schemas/Marking" } } }
      responses:
        "200":
          description: Saved on a majority.
          content: { application/json: { schema: { $ref: "#/components/schemas/Marking" } } }
        default: { $ref: "#/components/responses/Error" }
  /v1/receiver:
    get:
      summary: A receiver's own status
      description: For volunteers. The bearer token is the receiver's UUID.
      responses:
        "200":
          description: The status.
          content: { application/json: { schema: { $ref: "#/components/schemas/Receiver" } } }
        default: { $ref: "#/components/responses/Error" }

components:
  securitySchemes:
    bearer: { type: http, scheme: bearer }
  parameters:
    LastEventId: { name: Last-Event-ID, in: header, schema: { type: string } }
    Since: { name: since, in: query, schema: { type: number, minimum: 0 } }
    Until: { name: until, in: query, schema: { type: number, minimum: 0 } }
    Incident:
      name: incident
      in: path
      required: true
      schema: { type: string, pattern: "^[0-9a-f]{6}-[0-9]{1,10}$" }
  responses:
    Stream:
      description: Server-sent events, without end.
      content: { text/event-stream: { schema: { type: string } } }
    GeoJson:
      description: >
        A point for each claim and one for each known true position. The property `position` is
        `claimed` or `true`, and the other properties are the JSON answer's.
      content:
        application/geo+json:
          schema:
            $ref: "#/components/schemas/Dated"
            required: [type, features]
            properties:
              type: { const: FeatureCollection }
              features: { type: array, items: { type: object } }
    Error:
      description: >
        400 a bad request, 401 a bad token, 404 not this operator's, 410 an event id that is too
        old, 429 too many streams, 503 try another gateway.
      content: { text/plain: { schema: { type: string } } }
  schemas:
    Maybe: { type: [number, "null"] }
    Word: { enum: [clean, suspect, insufficient_coverage] }
    Dated:
      type: object
      required: [time, delayed]
      properties:
        time: { type: number }
        delayed: { type: boolean, description: The answer may be out of date. }
    Status:
      $ref: "#/components/schemas/Dated"
      required: [lag_s, stalled]
      properties:
        lag_s: { type: number, description: How far the stream is behind the receivers. }
        stalled: { type: boolean, description: Another gateway may do better. }
    Ack: { type: object, required: [seq], properties: { seq: { type: integer, minimum: 0 } } }
    Verdict:
      type: object
      required:
        [id, aircraft, seq, revision, verdict, resolution_km, frame, time, issued, lat, lon, model,
         receptions, incident]
      properties:
        id: { type: string }
        aircraft: { type: string, pattern: "^[0-9a-f]{6}$" }
        seq: { type: integer }
        revision: { type: integer }
        verdict: { $ref: "#/components/schemas/Word" }
        resolution_km: { $ref: "#/components/schemas/Maybe" }
        frame: { type: string, pattern: "^[0-9a-f]{28}$" }
        time: { type: number }
        issued: { type: number }
        lat: { $ref: "#/components/schemas/Maybe" }
        lon: { $ref: "#/components/schemas/Maybe" }
        model: { type: string }
        receptions: { type: array, items: { type: integer } }
        incident: { type: [string, "null"] }
        true_lat: { $ref: "#/components/schemas/Maybe" }
        true_lon: { $ref: "#/components/schemas/Maybe" }
        true_radius_km: { $ref: "#/components/schemas/Maybe" }
    Alert:
      type: object
      required:
        [incident, state, aircraft, verdict_id, issued, time, evidence, lat, lon, true_lat,
         true_lon, true_radius_km, heard_lat, heard_lon, area_event]
      properties:
        seq: { type: integer, description: Only on the stream and in webhooks. }
        incident: { type: string }
        state: { enum: [opened, updated, closed] }
        aircraft: { type: string }
        verdict_id: { type: string }
        issued: { type: number }
        time: { type: number }
        evidence: { type: string }
        lat: { $ref: "#/components/schemas/Maybe" }
        lon: { $ref: "#/components/schemas/Maybe" }
        true_lat: { $ref: "#/components/schemas/Maybe" }
        true_lon: { $ref: "#/components/schemas/Maybe" }
        true_radius_km: { $ref: "#/components/schemas/Maybe" }
        heard_lat: { type: number }
        heard_lon: { type: number }
        area_event: { type: [string, "null"] }
    Mark: { enum: [acknowledged, dismissed, null] }
    Marking:
      type: object
      required: [incidents, mark]
      properties:
        incidents: { type: array, items: { type: string } }
        mark: { $ref: "#/components/schemas/Mark" }
    Incident:
      description: Its latest alert, with what a person made of it.
      $ref: "#/components/schemas/Alert"
      required: [began, mark]
      properties:
        began: { type: integer }
        mark: { $ref: "#/components/schemas/Mark" }
    Sample:
      type: object
      required: [time, verdict, heard, unexpected, missing]
      properties:
        time: { type: integer }
        verdict: { $ref: "#/components/schemas/Word" }
        heard: { type: integer, description: Receivers that heard it in the last few seconds. }
        unexpected: { type: integer, description: Those of them that are out of reach of the claim. }
        missing: { type: integer, description: Listening receivers that should have heard it. }
    Operator:
      type: object
      required: [id, region, resolution_km, gateways]
      properties:
        id: { type: string }
        region: { type: object, description: A GeoJSON geometry. }
        resolution_km: { type: number }
        gateways: { type: array, items: { type: string } }
    Receiver:
      type: object
      required: [id, state, why, radio, clock]
      properties:
        id: { type: string }
        state: { enum: [disconnected, connected, calibrated, quarantined] }
        why: { type: string }
        radio: { $ref: "#/components/schemas/Part" }
        clock: { $ref: "#/components/schemas/Part" }
    Part:
      type: object
      required: [state, why]
      properties: { state: { type: string }, why: { type: string } }
