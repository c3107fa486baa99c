openapi: 3.1.0
info:
  title: Skywatch operator API
  version: "1"
  description: >
    Verdicts on aircraft positions, and alerts for spoofed aircraft. Advisory only; not certified
    surveillance. Any gateway answers any request. Times are Unix seconds. Errors are plain text.
    A query parameter that is not described here, or is empty or given twice, is refused with 400.
  license: { name: Apache 2.0, identifier: Apache-2.0 }
security: [{ bearer: [] }]

paths:
  /v1/verdicts:
    get:
      summary: Follow the verdicts
      description: >
        Event `verdicts` holds an array of Verdict, `late` an array of LateVerdict, `status` a
        Status, `no_fix` an array of NoFix, `tracks` an array of TrackPoint, and `lost` an array of
        the addresses that have sent no position message for 10 s.
        Without Last-Event-ID the stream starts from now.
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
      parameters:
        - $ref: "#/components/parameters/LastEventId"
        - name: Skywatch-Stream
          in: header
          description: >
            That header of the stream which gave the id. Only a cluster that an earlier release
            restored needs it, to refuse an id whose number it has used again.
          schema: { type: string }
      responses:
        "200": { $ref: "#/components/responses/Stream" }
        default: { $ref: "#/components/responses/Error" }
  /v1/alerts/ack:
    post:
      summary: Move the delivery cursor forward
      description: Needs the role `deliver`. Each name of a token has a cursor, and nameless tokens share one.
      requestBody:
        required: true
        content: { application/json: { schema: { $ref: "#/components/schemas/Ack" } } }
      responses:
        "200":
          description: Saved on a majority.
          content: { application/json: { schema: { $ref: "#/components/schemas/Ack" } } }
        default: { $ref: "#/components/responses/Error" }
  /v1/notices:
    get:
      summary: Follow the openings and endings of area events
      description: >
        Event `area_event` holds an AreaEvent with its `seq`, which is also the event id. These are
        numbered apart from alerts. Without Last-Event-ID the stream starts from now.
      parameters: [{ $ref: "#/components/parameters/LastEventId" }]
      responses:
        "200": { $ref: "#/components/responses/Stream" }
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
      summary: Each aircraft's newest verdict and track point, if under 10 s old, and those with no fix
      responses:
        "200":
          description: The current picture.
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/Dated"
                required: [verdicts, no_fix, tracks, partial]
                properties:
                  no_fix: { type: array, items: { $ref: "#/components/schemas/NoFix" } }
                  tracks: { type: array, items: { $ref: "#/components/schemas/TrackPoint" } }
                  partial: { $ref: "#/components/schemas/Partial" }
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
        With no query, those that are open or lately closed. With one, those that match it and went
        on in its window, each as its last alert in the page left it.
      parameters: &search
        - $ref: "#/components/parameters/Since"
        - $ref: "#/components/parameters/Until"
        - $ref: "#/components/parameters/Order"
        - $ref: "#/components/parameters/Limit"
        - { name: aircraft, in: query, description: "Addresses or callsigns, with commas.", schema: { type: string } }
        - $ref: "#/components/parameters/Callsign"
        - { name: area_event, in: query, schema: { type: string } }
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
                  gateways: { type: array, items: { type: string }, description: As in /v1/operator. }
                  next: { $ref: "#/components/schemas/Next" }
        default: { $ref: "#/components/responses/Error" }
  /v1/incidents.geojson:
    get:
      summary: Incidents as GeoJSON
      parameters: *search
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
                required: [alerts, delayed]
                properties:
                  delayed: { type: boolean, description: The answer may be out of date. }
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
                required: [samples, complete, partial]
                properties:
                  samples: { type: array, items: { $ref: "#/components/schemas/Sample" } }
                  complete: { type: boolean, description: No more samples will come. }
                  partial:
                    type: boolean
                    description: What only one ingest node heard is left out, as it came too late.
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
                  verdict: { $ref: "#/components/schemas/AnyVerdict" }
        default: { $ref: "#/components/responses/Error" }
  /v1/spells:
    get:
      summary: When aircraft were spoofed, without a fix, or degraded
      description: >
        The spells of aircraft that this operator was sent meanwhile, which overlap the window.
        They are ordered and paged by `since`. Oldest first, one that goes on comes in later pages too.
      parameters:
        - $ref: "#/components/parameters/Since"
        - $ref: "#/components/parameters/Until"
        - $ref: "#/components/parameters/Order"
        - $ref: "#/components/parameters/Limit"
        - { name: aircraft, in: query, description: "Addresses, with commas.", schema: { type: string } }
        - $ref: "#/components/parameters/Callsign"
        - { name: area_event, in: query, schema: { type: string } }
      responses:
        "200":
          description: The spells, each as last known.
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/Dated"
                required: [spells, next]
                properties:
                  spells: { type: array, items: { $ref: "#/components/schemas/Spell" } }
                  next: { $ref: "#/components/schemas/Next" }
        default: { $ref: "#/components/responses/Error" }
  /v1/area-events:
    get:
      summary: Area events, current or past
      description: >
        With no query, those of the current incidents, and jamming that goes on or ended lately.
        With one, those that went on in its window.
      parameters: &window
        - $ref: "#/components/parameters/Since"
        - $ref: "#/components/parameters/Until"
        - $ref: "#/components/parameters/Order"
        - $ref: "#/components/parameters/Limit"
      responses:
        "200":
          description: The area events.
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/Dated"
                required: [area_events, seq]
                properties:
                  seq: { type: integer, description: The operator's last notice. }
                  area_events: { type: array, items: { $ref: "#/components/schemas/AreaEvent" } }
                  next: { $ref: "#/components/schemas/Next" }
        default: { $ref: "#/components/responses/Error" }
  /v1/area-events.geojson:
    get:
      summary: Area events as GeoJSON
      parameters: *window
      responses:
        "200": { $ref: "#/components/responses/GeoJson" }
        default: { $ref: "#/components/responses/Error" }
  /v1/area-events/{area_event}:
    parameters: [{ $ref: "#/components/parameters/AreaEvent" }]
    get:
      summary: One area event, with this operator's incidents in it
      description: >
        The incidents are the first page of `/v1/incidents?area_event=ID&order=newest`.
      responses:
        "200":
          description: The area event.
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/AreaEvent"
                required: [incidents]
                properties:
                  incidents: { type: array, items: { $ref: "#/components/schemas/Incident" } }
                  degraded_aircraft: { type: array, items: { type: string } }
                  no_fix_aircraft: { type: array, items: { type: string } }
                  next: { $ref: "#/components/schemas/Next" }
        default: { $ref: "#/components/responses/Error" }
  /v1/area-events/{area_event}.geojson:
    parameters: [{ $ref: "#/components/parameters/AreaEvent" }]
    get:
      summary: One area event and its incidents as GeoJSON
      responses:
        "200": { $ref: "#/components/responses/GeoJson" }
        default: { $ref: "#/components/responses/Error" }
  /v1/area-events/{area_event}/aircraft:
    parameters: [{ $ref: "#/components/parameters/AreaEvent" }]
    get:
      summary: This operator's aircraft in an area event, each once, the newest first
      parameters: [{ $ref: "#/components/parameters/Since" }]
      responses:
        "200":
          description: The first spell of each that joined from `since` on.
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/Dated"
                required: [aircraft]
                properties:
                  aircraft:
                    type: array
                    items:
                      $ref: "#/components/schemas/Spell"
                      required: [joined]
                      properties: { joined: { type: number, description: When it was saved as the event's. } }
        default: { $ref: "#/components/responses/Error" }
  /v1/area-events/{area_event}/report:
    parameters: [{ $ref: "#/components/parameters/AreaEvent" }]
    get:
      summary: An area event's report, or that of the event into which it merged
      responses:
        "200":
          description: All regions' flights give its area, levels and source. Only this operator's are listed.
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/Dated"
                required: [event, since, until, area, lowest_ft, highest_ft, source, flights, notam]
                properties:
                  event: { $ref: "#/components/schemas/AreaEvent" }
                  since: { type: number }
                  until: { type: number }
                  area: { $ref: "#/components/schemas/Circle" }
                  lowest_ft: { type: [integer, "null"] }
                  highest_ft: { type: [integer, "null"] }
                  source: { oneOf: [{ $ref: "#/components/schemas/Circle" }, { type: "null" }] }
                  flights: { type: array, items: { $ref: "#/components/schemas/Flight" } }
                  near: { type: [string, "null"], description: "Such as: 25 NM north of Tallinn. Not in streams, nor are the next two." }
                  airspace: { type: array, items: { $ref: "#/components/schemas/Airspace" } }
                  aerodromes: { type: array, items: { type: object, required: [icao, iata, name, lat, lon] } }
                  notam: { type: string, description: A draft. }
        default: { $ref: "#/components/responses/Error" }
  /v1/area-events/{area_event}/report.csv:
    parameters: [{ $ref: "#/components/parameters/AreaEvent" }]
    get:
      summary: A report's flights, one a row
      responses:
        "200":
          description: Its times are ISO 8601, in UTC.
          content: { text/csv: { schema: { type: string } } }
        default: { $ref: "#/components/responses/Error" }
  /v1/area-events/{area_event}/report.geojson:
    parameters: [{ $ref: "#/components/parameters/AreaEvent" }]
    get:
      summary: A report as GeoJSON
      description: Each feature's `position` is `area`, `source`, `sent_to`, `first` or `last`.
      responses:
        "200": { $ref: "#/components/responses/GeoJson" }
        default: { $ref: "#/components/responses/Error" }
  /v1/interference:
    get:
      summary: The flights through each H3 cell, and those that were jammed or spoofed there
      description: >
        Of the whole hours that the window touches, for 367 days at most. An open end makes it a day.
        Over 31 days ago it may take in whole days.
      parameters: &hours
        - $ref: "#/components/parameters/Since"
        - $ref: "#/components/parameters/Until"
        - { name: min_fl, in: query, schema: { enum: [0, 100, 200, 300] } }
        - { name: max_fl, in: query, description: Not included., schema: { enum: [100, 200, 300] } }
      responses:
        "200":
          description: Cells with equal counts are one area.
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/Dated"
                required: [since, until, areas]
                properties:
                  since: { type: number }
                  until: { type: number }
                  areas:
                    type: array
                    items:
                      $ref: "#/components/schemas/Cells"
                      required: [flights, affected, unchecked, level]
                      properties:
                        flights: { type: integer, description: In each of its cells. }
                        affected: { type: integer }
                        unchecked: { type: integer, description: Those that came while it was blind at their level. }
                        level: { enum: [unknown, low, medium, high] }
        default: { $ref: "#/components/responses/Error" }
  /v1/interference.geojson:
    get:
      summary: The map of interference as GeoJSON
      parameters: *hours
      responses:
        "200": { $ref: "#/components/responses/GeoJson" }
        default: { $ref: "#/components/responses/Error" }
  /v1/statistics:
    get:
      summary: This operator's spells, added up by FIR, level, effect and airline
      description: Of those that began in the window, which is 93 days at most. An open end makes it 31.
      parameters: &period
        - $ref: "#/components/parameters/Since"
        - $ref: "#/components/parameters/Until"
      responses:
        "200":
          description: The totals.
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/Dated"
                required: [since, until, days, all, by, area_events]
                properties:
                  days: { type: array, items: { type: string, format: date } }
                  area_events: { type: object, additionalProperties: { type: integer } }
                  all: { $ref: "#/components/schemas/Total" }
                  by:
                    type: object
                    required: [fir, level, effect, airline]
                    additionalProperties: { type: array, items: { $ref: "#/components/schemas/Total" } }
        default: { $ref: "#/components/responses/Error" }
  /v1/statistics.csv:
    get:
      summary: The same totals, with a row for each group and day
      parameters: *period
      responses:
        "200":
          description: Its columns are by, name, day, flights, spells and minutes.
          content: { text/csv: { schema: { type: string } } }
        default: { $ref: "#/components/responses/Error" }
  /v1/airspace.geojson:
    get:
      summary: The FIRs, sectors and routes that touch this operator's region
      responses:
        "200":
          description: Each feature's properties are an Airspace.
          content: { application/geo+json: { schema: { type: object, required: [type, features] } } }
        default: { $ref: "#/components/responses/Error" }
  /v1/route:
    post:
      summary: Which legs of a planned flight are affected now, and on which the network is blind
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [waypoints]
              properties:
                waypoints:
                  type: array
                  minItems: 2
                  maxItems: 500
                  items: { $ref: "#/components/schemas/Waypoint" }
      responses:
        "200":
          description: Each state is the worst of its parts.
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/Dated"
                required: [state, legs, area_events, partial]
                properties:
                  partial: { $ref: "#/components/schemas/Partial" }
                  state: { $ref: "#/components/schemas/RouteState" }
                  area_events: { type: array, items: { type: object } }
                  legs:
                    type: array
                    items:
                      type: object
                      required: [from, to, length_nm, state, stretches]
                      properties:
                        state: { $ref: "#/components/schemas/RouteState" }
                        stretches:
                          type: array
                          items:
                            type: object
                            required: [from_nm, to_nm, state, coverage, area_events]
                            properties:
                              state: { $ref: "#/components/schemas/RouteState" }
                              coverage: { enum: [covered, thin, blind, lost, unknown, outside] }
                              area_events: { type: array, items: { type: string } }
        default: { $ref: "#/components/responses/Error" }
  /v1/coverage:
    get:
      summary: What the receivers that are listening could rule out, by H3 cell and band of levels
      responses:
        "200":
          description: Cells that are alike are one area. A cell that is in none is blind.
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/Dated"
                required: [known, floors_ft, areas]
                properties:
                  known: { type: boolean, description: "False, with no areas, if there is no fresh map." }
                  floors_ft: { type: array, items: { type: integer } }
                  areas:
                    type: array
                    items:
                      $ref: "#/components/schemas/Cells"
                      patternProperties:
                        "^state_[0-9]+$": { enum: [covered, thin, blind, lost] }
                        "^resolution_km_[0-9]+$": { enum: [1, 3, 10, 50, null] }
        default: { $ref: "#/components/responses/Error" }
  /v1/coverage.geojson:
    get:
      summary: Coverage as GeoJSON
      responses:
        "200": { $ref: "#/components/responses/GeoJson" }
        default: { $ref: "#/components/responses/Error" }
  /v1/coverage/gaps:
    get:
      summary: The parts of the region that have gone blind
      description: >
        With no query, those that are open or ended in the last 10 minutes. With one, those that
        went on in its window.
      parameters: *window
      responses:
        "200":
          description: The gaps.
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/Dated"
                required: [gaps, seq]
                properties:
                  seq: { type: integer, description: The operator's last notice of a gap. }
                  gaps: { type: array, items: { $ref: "#/components/schemas/Gap" } }
                  ended: { type: array, items: { $ref: "#/components/schemas/Gap" } }
                  next: { $ref: "#/components/schemas/Next" }
        default: { $ref: "#/components/responses/Error" }
  /v1/coverage/notices:
    get:
      summary: Follow the gaps
      description: >
        Event `gap` holds a Gap with its `seq`, which is also the event id. These are numbered apart
        from alerts and area events. Without Last-Event-ID the stream starts from now.
      parameters: [{ $ref: "#/components/parameters/LastEventId" }]
      responses:
        "200": { $ref: "#/components/responses/Stream" }
        default: { $ref: "#/components/responses/Error" }
  /v1/warnings:
    get:
      summary: The aircraft that are expected to fly into interference within five minutes
      responses:
        "200":
          description: The warnings that stand, oldest first, and the `seq` of the operator's last.
          content:
            application/json:
              schema:
                type: object
                required: [warnings, seq]
                properties:
                  warnings: { type: array, items: { $ref: "#/components/schemas/Warning" } }
                  seq: { type: integer }
        default: { $ref: "#/components/responses/Error" }
  /v1/warnings/notices:
    get:
      summary: Follow the warnings
      description: >
        Event `warning` holds a Warning with its `seq`, which is also the event id. These are numbered
        apart from alerts and other notices. Without Last-Event-ID the stream starts from now.
      parameters: [{ $ref: "#/components/parameters/LastEventId" }]
      responses:
        "200": { $ref: "#/components/responses/Stream" }
        default: { $ref: "#/components/responses/Error" }
  /v1/marks:
    post:
      summary: Acknowledge, dismiss or leave a note on incidents, area events and gaps, as a person
      description: Needs the role `mark`. Only this operator sees the mark. It moves no cursor and stops no alert.
      requestBody:
        required: true
        content: { application/json: { schema: { $ref: "#/components/schemas/Marking" } } }
      responses:
        "200":
          description: Saved on a majority.
          content: { application/json: { schema: { $ref: "#/components/schemas/Marking" } } }
        default: { $ref: "#/components/responses/Error" }
  /v1/export/{kind}.{form}:
    get:
      summary: This operator's past verdicts, alerts or track points, as a file
      description: Give an `incident`, or a `since` and an `until`. A row must meet all that is given.
      parameters:
        - { name: kind, in: path, required: true, schema: { enum: [verdicts, alerts, tracks, spells, coverage] } }
        - { name: form, in: path, required: true, schema: { enum: [csv, parquet] } }
        - { name: since, in: query, schema: { type: number, minimum: 0, exclusiveMaximum: 10000000000 } }
        - { name: until, in: query, schema: { type: number, minimum: 0, exclusiveMaximum: 10000000000 } }
        - { name: aircraft, in: query, description: Addresses with commas, schema: { type: string } }
        - { name: bbox, in: query, description: "WEST,SOUTH,EAST,NORTH", schema: { type: string } }
        - { name: incident, in: query, schema: { type: string } }
        - { name: area_event, in: query, schema: { type: string } }
      responses:
        "200":
          description: The file.
          content: { text/csv: {}, application/vnd.apache.parquet: {} }
        default: { $ref: "#/components/responses/Error" }
  /v1/playback/verdicts:
    get:
      summary: This operator's verdicts that were issued in up to 30 s, thinned for drawing
      description: Each aircraft has one every 5 s, or one a second during an incident.
      parameters: *period
      responses: &playback
        "200":
          description: Each aircraft's rows are in order.
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/Dated"
                required: [complete, rows]
                properties:
                  complete: { type: boolean, description: False if more may still be issued in that time. }
                  rows: { type: array, items: { type: object } }
        default: { $ref: "#/components/responses/Error" }
  /v1/playback/tracks:
    get:
      summary: This operator's track points that were issued in up to 150 s
      parameters: *period
      responses: *playback
  /v1/audit:
    get:
      summary: The marks and acks of this operator's tokens, oldest first
      parameters: [{ name: after, in: query, schema: { type: integer, minimum: 0, default: 0 } }]
      responses:
        "200":
          description: A page, which may be empty. While there is `more`, ask again with its `after`.
          content:
            application/json:
              schema:
                type: object
                required: [records, after, more]
                properties:
                  after: { type: integer }
                  more: { type: boolean }
                  records:
                    type: array
                    items:
                      type: object
                      required: [time, actor, action, operator, subjects, detail]
                      properties:
                        time: { type: number }
                        actor: { type: string }
                        action: { type: string }
                        operator: { type: string }
                        subjects: { type: array, items: { type: string } }
                        detail: { type: string }
        default: { $ref: "#/components/responses/Error" }
  /v1/receiver:
    get:
      summary: A receiver's own status
      description: For volunteers. The bearer token is the receiver's UUID, or its owner's key.
      responses:
        "200":
          description: The status.
          content: { application/json: { schema: { $ref: "#/components/schemas/Receiver" } } }
        default: { $ref: "#/components/responses/Error" }
  /v1/receiver/coverage:
    get:
      summary: How far a receiver hears on each bearing, at three altitudes
      description: The bearer token is its owner's key.
      parameters:
        - { name: time, in: query, description: As it was known then., schema: { type: number } }
      responses:
        "200":
          description: A reach is null on a bearing where it has heard no aircraft.
          content:
            application/json:
              schema:
                type: object
                required: [id, coverage]
                properties:
                  coverage:
                    type: [object, "null"]
                    required: [time, lat, lon, bearings_deg, reach_km]
        default: { $ref: "#/components/responses/Error" }
  /v1/receiver/site:
    post:
      summary: Correct a receiver's site
      description: The bearer token is its owner's key. Moves that add up to over 10 km begin a probation.
      requestBody:
        required: true
        content: { application/json: { schema: { $ref: "#/components/schemas/Site" } } }
      responses:
        "200":
          description: Saved on a majority.
          content: { application/json: { schema: { $ref: "#/components/schemas/Site" } } }
        default: { $ref: "#/components/responses/Error" }
  /v1/receiver/uuid:
    post:
      summary: Replace a receiver's UUID
      description: The bearer token is its owner's key.
      responses:
        "200":
          description: Saved on a majority.
          content: { application/json: { schema: { $ref: "#/components/schemas/Enrolment" } } }
        default: { $ref: "#/components/responses/Error" }
  /v1/public/interference:
    get:
      summary: The cells in which flights were often affected on one day, if that map is published
      description: It needs no token. The answer is 404 while the map is off, and for a day that is too recent.
      security: []
      parameters:
        - { name: day, in: query, description: By default the newest., schema: { type: string, format: date } }
      responses:
        "200":
          description: A cell that is in no area was seldom affected, or not watched.
          content:
            application/json:
              schema:
                type: object
                required: [day, since, until, areas, unheard]
                properties:
                  unheard: { $ref: "#/components/schemas/Unheard" }
                  areas:
                    type: array
                    items:
                      $ref: "#/components/schemas/Cells"
                      properties: { level: { enum: [medium, high] } }
        default: { $ref: "#/components/responses/Error" }
  /v1/join:
    get:
      summary: Whether anybody may join
      description: It needs no token.
      security: []
      responses:
        "200":
          description: The terms.
          content: { application/json: { schema: { $ref: "#/components/schemas/Terms" } } }
        default: { $ref: "#/components/responses/Error" }
    post:
      summary: Enrol a receiver, on probation
      description: The bearer token, if any, is an invitation. The answer has the owner's `key`.
      security: [{}, { bearer: [] }]
      requestBody:
        required: true
        content: { application/json: { schema: { $ref: "#/components/schemas/Application" } } }
      responses:
        "200":
          description: Saved on a majority.
          content: { application/json: { schema: { $ref: "#/components/schemas/Enrolment" } } }
        default: { $ref: "#/components/responses/Error" }

components:
  securitySchemes:
    bearer: { type: http, scheme: bearer }
  parameters:
    LastEventId: { name: Last-Event-ID, in: header, schema: { type: string } }
    Since: { name: since, in: query, schema: { type: number, minimum: 0, exclusiveMaximum: 10000000000 } }
    Until: { name: until, in: query, schema: { type: number, minimum: 0, exclusiveMaximum: 10000000000 } }
    Callsign: { name: callsign, in: query, description: "Whole callsigns, with commas.", schema: { type: string } }
    Order: { name: order, in: query, schema: { enum: [oldest, newest], default: oldest } }
    Limit:
      name: limit
      in: query
      description: The alerts, notices, spells or gaps that a page covers. It never parts those of one time.
      schema: { type: integer, minimum: 1, maximum: 5000, default: 5000 }
    AreaEvent:
      name: area_event
      in: path
      required: true
      schema: { type: string, pattern: "^area-[0-9a-f]{6}-[0-9]{1,10}$" }
    Incident:
      name: incident
      in: path
      required: true
      schema: { type: string, pattern: "^[0-9a-f]{6}-[0-9]{1,10}$" }
  responses:
    Stream:
      description: Server-sent events. If they end, resume at another gateway.
      content: { text/event-stream: { schema: { type: string } } }
    GeoJson:
      description: >
        A point for each claim and one for each known true position. The property `position` is
        `claimed` or `true`, and the other properties are the JSON answer's. An area event gives
        the area `struck` and, if there is one, the point `sent_to`. A map gives a polygon for each
        cell, with its H3 index as `cell`.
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
        400 a bad request, 401 a bad token, 404 not this operator's, 408 a slow body, 409 a replay
        that needs an earlier release, 410 an event id that is too old,
        429 too many streams or replays, 503 try another gateway.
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
        unheard: { $ref: "#/components/schemas/Unheard" }
    Unheard:
      type: array
      description: In every answer about a period, the parts of it in which the region was not all heard.
      items:
        type: object
        required: [since, until, gap]
        properties:
          since: { type: number }
          until: { type: number }
          gap: { type: [string, "null"], description: Null if nothing was judged for this operator. }
          other_region: { type: boolean, description: The operator had another region or fleet then. }
    Partial:
      type: boolean
      description: An ingest node is out of reach or behind. What only it heard may come late.
    Status:
      $ref: "#/components/schemas/Dated"
      required: [partial, lag_s, stalled]
      properties:
        partial: { $ref: "#/components/schemas/Partial" }
        lag_s: { type: number, description: How far the stream is behind the receivers. }
        stalled: { type: boolean, description: Another gateway may do better. }
    Ack: { type: object, required: [seq], properties: { seq: { type: integer, minimum: 0 } } }
    Verdict:
      $ref: "#/components/schemas/AnyVerdict"
      properties: { seq: { type: integer }, after_seq: { type: "null" } }
    LateVerdict:
      description: Of a message whose place in the order had been passed. It is never current.
      $ref: "#/components/schemas/AnyVerdict"
      properties: { seq: { type: "null" }, revision: { const: 0 } }
    AnyVerdict:
      type: object
      required:
        [id, aircraft, seq, revision, verdict, resolution_km, basis, frame, time, issued, lat, lon,
         model, receptions, incident, confidence, after_seq, callsign, altitude_ft, outvoted,
         vertical_resolution_km, time_basis]
      properties:
        id: { type: string }
        aircraft: { type: string, pattern: "^[0-9a-f]{6}$" }
        seq: { type: [integer, "null"] }
        after_seq:
          type: [integer, "null"]
          description: The seq of the last message before a late one; 0 if none, null if unknown.
        revision: { type: integer }
        verdict: { $ref: "#/components/schemas/Word" }
        resolution_km: { $ref: "#/components/schemas/Maybe" }
        vertical_resolution_km:
          type: [number, "null"]
          description: The error of altitude that a clean verdict rules out; null if unchecked.
        basis:
          enum: [timing, fingerprint, null]
          description: What a clean verdict rests on. The fingerprint gives only odds.
        frame: { type: string, pattern: "^[0-9a-f]{28}$" }
        time: { type: number }
        time_basis:
          enum: [sent, arrived, null]
          description: >-
            With sent, the time is within 1 s of the sending. With arrived, the message was sent no
            later than that. It is null for verdicts of earlier releases.
        issued: { type: number }
        lat: { $ref: "#/components/schemas/Maybe" }
        lon: { $ref: "#/components/schemas/Maybe" }
        model: { type: string }
        receptions: { type: array, items: { type: integer } }
        incident: { type: [string, "null"] }
        confidence: { enum: [confirmed, unconfirmed, null], description: Of that incident. }
        true_lat: { $ref: "#/components/schemas/Maybe" }
        true_lon: { $ref: "#/components/schemas/Maybe" }
        true_radius_km: { $ref: "#/components/schemas/Maybe" }
        callsign: { type: [string, "null"] }
        altitude_ft: { type: [integer, "null"] }
        outvoted: { type: boolean, description: One or two receivers against the crowd. }
    TrackPoint:
      description: Where arrival times put an aircraft that has an incident or no fix.
      type: object
      required:
        [aircraft, callsign, time, issued, incident, reason, lat, lon, radius_km, ground_speed_kt,
         track_deg, altitude_ft]
      properties:
        aircraft: { type: string, pattern: "^[0-9a-f]{6}$" }
        callsign: { type: [string, "null"] }
        time: { type: number, description: When the aircraft was there. }
        issued: { type: number, description: At most 5 s after `time`. }
        incident: { type: [string, "null"] }
        reason: { enum: [suspect, no_fix] }
        lat: { type: number }
        lon: { type: number }
        radius_km: { type: number, description: It holds the aircraft 95 times in 100. }
        ground_speed_kt: { $ref: "#/components/schemas/Maybe" }
        track_deg: { $ref: "#/components/schemas/Maybe" }
        altitude_ft: { type: [integer, "null"] }
    NoFix:
      description: An airborne aircraft that gives no position. It stands for 10 s from `time`.
      type: object
      required:
        [aircraft, callsign, state, time, issued, since, altitude_ft, last_time, last_lat, last_lon,
         heard_lat, heard_lon, witnesses]
      properties:
        aircraft: { type: string, pattern: "^[0-9a-f]{6}$" }
        callsign: { type: [string, "null"] }
        state: { enum: [no_fix, regained] }
        time: { type: number, description: When it was last heard. }
        issued: { type: number }
        since: { type: number }
        altitude_ft: { type: [integer, "null"] }
        last_time: { $ref: "#/components/schemas/Maybe" }
        last_lat: { $ref: "#/components/schemas/Maybe" }
        last_lon: { $ref: "#/components/schemas/Maybe" }
        heard_lat: { type: number, description: "The middle of its hearers, to half a degree." }
        heard_lon: { type: number }
        witnesses: { type: integer, maximum: 8 }
    Alert:
      type: object
      required:
        [incident, state, aircraft, verdict_id, issued, time, evidence, lat, lon, true_lat,
         true_lon, true_radius_km, heard_lat, heard_lon, area_event, confidence]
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
        callsign: { type: [string, "null"] }
        altitude_ft: { type: [integer, "null"] }
        offset_km: { $ref: "#/components/schemas/Maybe" }
        largest_offset_km: { $ref: "#/components/schemas/Maybe" }
        spoofed_from: { $ref: "#/components/schemas/Maybe" }
        spoofed_until: { $ref: "#/components/schemas/Maybe" }
        renewed: { $ref: "#/components/schemas/Maybe" }
        confidence:
          enum: [confirmed, unconfirmed]
          description: Unconfirmed while an innocent cause would give the same evidence. It never falls.
        ending: { enum: [cleared, unheard, null] }
    Spell:
      description: One aircraft's unbroken time under one effect.
      type: object
      required:
        [aircraft, callsign, incident, area_event, effect, since, until, last_seen, ending, lat, lon,
         radius_km, altitude_ft, recovered_lat, recovered_lon, recovered_radius_km]
      properties:
        aircraft: { type: string, pattern: "^[0-9a-f]{6}$" }
        callsign: { type: [string, "null"] }
        incident: { type: [string, "null"] }
        area_event: { type: [string, "null"] }
        effect: { enum: [spoofed, no_fix, degraded] }
        since: { type: number }
        until: { type: [number, "null"], description: Null while it goes on. }
        last_seen: { type: number, description: When it was last heard under this effect. }
        ending: { enum: [recovered, unheard, null] }
        lat: { type: [number, "null"], description: Where it really was when it was struck. }
        lon: { $ref: "#/components/schemas/Maybe" }
        radius_km: { $ref: "#/components/schemas/Maybe" }
        altitude_ft: { type: [integer, "null"] }
        recovered_lat: { $ref: "#/components/schemas/Maybe" }
        recovered_lon: { $ref: "#/components/schemas/Maybe" }
        recovered_radius_km: { $ref: "#/components/schemas/Maybe" }
    Next:
      type: [number, "null"]
      description: If the window holds more, the `since` to ask with next; with `order=newest`, the `until`.
    Warning:
      type: object
      required:
        [seq, aircraft, area_event, issued, lat, lon, altitude_ft, chance, expected, expected_lat,
         expected_lon]
      properties:
        seq: { type: integer }
        aircraft: { type: string }
        area_event: { type: string }
        issued: { type: number }
        lat: { type: number, description: Where it was then. }
        lon: { type: number }
        altitude_ft: { type: [integer, "null"] }
        chance: { type: number, description: That it is struck within five minutes if it flies straight on. }
        expected: { type: number, description: When and where that is most likely. }
        expected_lat: { type: number }
        expected_lon: { type: number }
    AreaEvent:
      type: object
      required:
        [area_event, state, issued, spoofed_from, spoofed_until, incident_count, struck_lat,
         struck_lon, struck_radius_km, sent_to_lat, sent_to_lon, shift_km, shift_bearing, merged_into]
      properties:
        near: { type: [string, "null"], description: "Such as: 25 NM north of Tallinn. Not in streams, nor are the next two." }
        airspace: { type: array, items: { $ref: "#/components/schemas/Airspace" } }
        aerodromes: { type: array, items: { type: object, required: [icao, iata, name, lat, lon] } }
        seq: { type: integer, description: Only in notices. }
        area_event: { type: string }
        kind: { enum: [spoofing, jamming], description: Jamming may hold spoofed aircraft too. }
        no_fix_count: { type: integer }
        degraded_count: { type: [integer, "null"] }
        opened: { type: [number, "null"], description: When its first notice was made. }
        source_lat: { type: [number, "null"], description: Of a 95% circle round the transmitter. }
        source_lon: { $ref: "#/components/schemas/Maybe" }
        source_radius_km: { $ref: "#/components/schemas/Maybe" }
        source_all_round_radius_km: { $ref: "#/components/schemas/Maybe" }
        renewal: { enum: [grew, moved, resumed, spoofs, jams, null], description: Why it was last renewed. }
        spoofed_count: { type: [integer, "null"] }
        renewed: { type: [number, "null"], description: A mark from before this has lapsed. }
        strays: { type: array, items: { type: string }, description: "Its current incidents that may be of another attack, which its mark does not cover. Not in notices." }
        announced: { type: boolean, description: Its notice of opening has been sent. Not in notices. }
        state: { enum: [opened, ended] }
        issued: { type: number }
        spoofed_from: { type: number }
        spoofed_until: { type: number }
        incident_count: { type: integer, description: Of all operators. }
        aircraft_count: { type: [integer, "null"], description: Of all operators. }
        struck_lat: { type: number }
        struck_lon: { type: number }
        struck_radius_km: { type: number }
        sent_to_lat: { $ref: "#/components/schemas/Maybe" }
        sent_to_lon: { $ref: "#/components/schemas/Maybe" }
        shift_km: { $ref: "#/components/schemas/Maybe" }
        shift_bearing: { $ref: "#/components/schemas/Maybe" }
        merged_into: { type: [string, "null"] }
        unheard: { type: boolean, description: Neither the attack nor its end is heard. }
        ending: { enum: [recovered, unheard, null] }
        mark: { $ref: "#/components/schemas/Mark" }
        note: { type: [string, "null"] }
        marked_by: { type: [string, "null"], description: "The token's name, or else its id." }
        marked: { type: [number, "null"] }
        lapsed_mark: { $ref: "#/components/schemas/Mark" }
        noted_by: { type: [string, "null"] }
    Airspace:
      type: object
      required: [kind, id, name, lower_fl, upper_fl]
      properties:
        kind: { enum: [fir, sector, route] }
        id: { type: string }
        name: { type: [string, "null"] }
        lower_fl: { type: integer }
        upper_fl: { type: [integer, "null"], description: Null if it has no ceiling. }
        flights: { type: integer, description: "Struck in it. Only for one event, and in its report." }
        lowest_fl: { type: [integer, "null"] }
        highest_fl: { type: [integer, "null"] }
    Waypoint:
      type: object
      description: It has `lat`, `lon` and `fl`, or else `aerodrome`.
      additionalProperties: false
      properties:
        lat: { type: number }
        lon: { type: number }
        fl: { type: number, minimum: 0, maximum: 700 }
        name: { type: string, maxLength: 60 }
        aerodrome: { type: string, description: An ICAO or IATA code. }
    RouteState: { enum: [affected, often_affected, blind, unknown, thin, clear] }
    Total:
      type: object
      required: [name, flights, spells, minutes, daily]
      properties:
        name: { type: string }
        flights: { type: integer, description: An aircraft counts once for each callsign and day. }
        spells: { type: integer }
        minutes: { type: number }
        daily:
          type: object
          description: Those three, for each of `days`.
          additionalProperties: { type: array, items: { type: number } }
    Circle:
      type: object
      required: [lat, lon, radius_km]
      additionalProperties: { type: number }
    Place:
      type: [object, "null"]
      required: [time, lat, lon, radius_km, altitude_ft]
      properties:
        time: { type: number }
        lat: { type: number }
        lon: { type: number }
        radius_km: { type: [number, "null"], description: Null where it was last placed before it lost its fix. }
        altitude_ft: { type: [integer, "null"] }
    Flight:
      type: object
      required: [aircraft, callsign, no_fix, spoofed, since, until, lowest_ft, highest_ft, first, last]
      properties:
        aircraft: { type: string }
        callsign: { type: [string, "null"] }
        no_fix: { type: boolean }
        spoofed: { type: boolean }
        since: { type: number }
        until: { type: number }
        lowest_ft: { type: [integer, "null"] }
        highest_ft: { type: [integer, "null"] }
        first: { $ref: "#/components/schemas/Place" }
        last: { $ref: "#/components/schemas/Place" }
    Cells:
      type: object
      required: [cells]
      properties:
        cells: { type: array, items: { type: string }, description: H3 indexes of resolution 4. }
    Gap:
      type: object
      required: [gap, state, issued, since, renewed, ending, lat, lon, radius_km, area_km2, below_ft]
      properties:
        near: { type: [string, "null"], description: "Such as: 25 NM north of Tallinn. Not in streams, nor are the next two." }
        airspace: { type: array, items: { $ref: "#/components/schemas/Airspace" } }
        aerodromes: { type: array, items: { type: object, required: [icao, iata, name, lat, lon] } }
        seq: { type: integer, description: Only in notices. }
        gap: { type: string }
        state: { enum: [opened, updated, ended] }
        issued: { type: number }
        since: { type: number }
        renewed: { type: [number, "null"], description: When it last grew. An earlier mark has lapsed. }
        ending: { enum: [restored, lapsed, null] }
        lat: { type: number }
        lon: { type: number }
        radius_km: { type: number }
        area_km2: { type: number }
        below_ft: { type: [integer, "null"], description: Null if some of it is lost at every level. }
        stages:
          type: array
          description: Only in a search. Each size that it has had, with the five fields above.
          items: { type: object, required: [since, until, lat, lon, radius_km, area_km2, below_ft] }
        mark: { $ref: "#/components/schemas/Mark" }
        note: { type: [string, "null"] }
        marked_by: { type: [string, "null"], description: "The token's name, or else its id." }
        marked: { type: [number, "null"] }
        lapsed_mark: { $ref: "#/components/schemas/Mark" }
        noted_by: { type: [string, "null"] }
    Mark: { enum: [acknowledged, dismissed, null] }
    Marking:
      type: object
      description: With no `mark`, it is a `note` on one ID, whose mark stays as it is.
      required: [incidents]
      properties:
        incidents: { type: array, items: { type: string } }
        mark: { $ref: "#/components/schemas/Mark" }
        note: { type: [string, "null"], maxLength: 500, description: "Null keeps the saved one, and an empty one erases it." }
        replaces: { type: [string, "null"], description: "The note that the person was shown, or an empty one. If another is saved, the answer is 409." }
        renewed:
          type: [number, "null"]
          description: The newest `renewed` that the person was shown, or 0. The mark covers no later one.
    Incident:
      description: Its latest alert, with its story and what a person made of it.
      $ref: "#/components/schemas/Alert"
      required: [began, mark, why, worst]
      properties:
        why: { type: string, description: The evidence that confirmed it or else opened it. }
        worst:
          type: object
          description: The time and positions of its alert with the largest offset.
          required: [time, lat, lon, true_lat, true_lon, true_radius_km, heard_lat, heard_lon]
        began: { type: integer }
        mark: { $ref: "#/components/schemas/Mark" }
        note: { type: [string, "null"] }
        marked_by: { type: [string, "null"], description: "The token's name, or else its id." }
        marked: { type: [number, "null"] }
        lapsed_mark: { $ref: "#/components/schemas/Mark" }
        noted_by: { type: [string, "null"] }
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
      required: [id, region, resolution_km, gateways, token]
      properties:
        token:
          type: object
          required: [id, name, roles, expires]
          properties:
            id: { type: string }
            name: { type: string }
            roles: { type: array, items: { enum: [read, mark, deliver] } }
            expires: { type: [number, "null"] }
        id: { type: string }
        region: { type: object, description: A GeoJSON geometry. }
        resolution_km: { type: number }
        gateways: { type: array, items: { type: string } }
    Receiver:
      type: object
      required: [id, used, fix, state, why, radio, clock, figures, probation]
      properties:
        id: { type: string }
        used: { enum: ["yes", partly, "no"] }
        fix: { type: [string, "null"], description: What its volunteer should do. }
        state: { enum: [disconnected, connected, probation, calibrated, quarantined] }
        why: { type: string }
        radio: { $ref: "#/components/schemas/Part" }
        clock: { $ref: "#/components/schemas/Part" }
        figures:
          type: object
          description: Each is null if it is not known.
          required: [positions_per_s, uptime_s, aircraft, range_km, clock_partners, incidents_helped, counted_since]
          properties:
            lately_helped:
              type: array
              description: The last few suspects that it witnessed, leaving out the newest.
              items:
                type: object
                required: [time, aircraft]
                properties: { time: { type: number }, aircraft: { type: string } }
          additionalProperties: { type: [number, "null"] }
        probation:
          type: [object, "null"]
          properties:
            earliest_end: { type: [number, "null"], description: Null if only the administrator ends it. }
            finding: { enum: [too_few, agrees, misplaced, unsteady, null] }
            why: { type: [string, "null"] }
        site: { $ref: "#/components/schemas/Site" }
        surveyed:
          type: [object, "null"]
          description: Where arrival times put it, if elsewhere. This, `site` and `setup` need the owner's key.
          required: [lat, lon, radius_m]
        setup: { $ref: "#/components/schemas/Setup" }
    Site:
      type: object
      required: [lat, lon, alt_m]
      properties:
        lat: { type: number, minimum: -90, maximum: 90 }
        lon: { type: number, minimum: -180, maximum: 180 }
        alt_m: { type: number, minimum: -500, maximum: 9000 }
    Application:
      $ref: "#/components/schemas/Site"
      properties:
        request:
          type: string
          minLength: 32
          maxLength: 128
          description: A random secret. The same one gives the same answer, so that asking twice is safe.
    Terms:
      type: object
      required: [open, probation_hours]
      properties: { open: { type: boolean }, probation_hours: { type: [number, "null"] } }
    Enrolment:
      type: object
      required: [id, uuid, setup]
      properties:
        id: { type: string }
        uuid: { type: string }
        key: { type: string }
        site: { $ref: "#/components/schemas/Site" }
        setup: { $ref: "#/components/schemas/Setup" }
    Setup:
      type: object
      description: The lines to give each feeder program.
      required: [skywatch_feed, readsb, ultrafeeder]
      additionalProperties: { type: string }
    Part:
      type: object
      required: [state, why]
      properties: { state: { type: string }, why: { type: string } }
