// One area event's page: where it strikes, where it sends aircraft, and which they are.

import { airspaceFacts } from "./airspace.js";
import { facts, flightLink, html, link, nm, problem, quiet, utc, within } from "./dom.js";
import { alone, circleOf, isSeen, isStray, phaseOf, titleOf } from "./items.js";
import { aircraftIn, badge, kindsIn, newcomers, outcome, target } from "./list.js";
import { spanOf } from "./map.js";
import { markButtons, markNote } from "./marking.js";
import { withoutFix } from "./no-fix.js";
import { Resource } from "./resource.js";

const UNSEEN = {
  quiet: "is not seen just now, and is not yet known to be over",
  unheard: "may go on: its area is no longer heard",
  unknown: "may go on: its news is delayed",
  ended: "is over",
};

export class EventPage {
  constructor(app, id) {
    Object.assign(this, { app, id, path: `area-events/${encodeURIComponent(id)}` });
    this.page = new Resource(() => app.api.request(this.path), 3000);
  }

  refresh() {
    this.page.refresh();
  }

  get event() {
    return this.app.events.get(this.id) ?? this.page.value;
  }

  selected() {
    const { event } = this;
    if (!event) return {};
    const circles = ["struck", "source"].map((name) => circleOf(event, name)).filter(Boolean);
    const edges = circles.flatMap(({ lat, lon, radius_km }) => spanOf(lat, lon, radius_km));
    return { event, places: [...edges, [event.sent_to_lat, event.sent_to_lon]] };
  }

  view() {
    const { event, app, id } = this;
    if (!event) return problem(this.page.error) || quiet("Reading the area event…");
    const current = [...app.incidents.values()].filter(({ area_event }) => area_event === id);
    const all = [...(this.page.value?.incidents ?? []), ...current];
    const incidents = [...new Map(all.map((each) => [each.incident, each])).values()];
    // Oldest first, so that a new aircraft moves no row.
    incidents.sort((a, b) => a.began - b.began || a.incident.localeCompare(b.incident));
    const item = { event, incidents };
    const everywhere = event.aircraft_count && `, of ${event.aircraft_count} in all regions`;
    const listed = [`${aircraftIn(incidents)} listed here`, everywhere];
    const jams = event.kind === "jamming";
    const now = app.now();
    const jamming = isSeen(event, now) ? "is going on" : UNSEEN[phaseOf(item, now) ?? "quiet"];
    const jammed = new Set(this.page.value?.no_fix_aircraft);
    const save = () => app.save(`${this.path}.geojson`, `${id}.geojson`);
    const source = circleOf(event, "source");
    const covered = (each) =>
      isStray(each, event) ? { ...each, stray: true } : { ...each, mark: each.mark ?? event.mark };
    return html(
      "section",
      { class: "page", id: "event" },
      html("h2", {}, titleOf(event), badge(item, now)),
      markButtons(item, app, { besideNote: true }),
      markNote(item, app),
      this.page.value?.merged?.filter(({ note }) => note).map(earlierNote),
      html("p", { class: "line" }, newcomers(item, app)),
      facts([
        ["Jamming", jams && !event.merged_into && jamming],
        ["Spoofing", incidents.length > 0 && outcome(item, now)],
        ["Began", utc(event.spoofed_from)],
        ["Last seen", utc(event.spoofed_until)],
        ["Aircraft", jams ? `${kindsIn(event)}, in all regions` : listed],
        ["Sent to", event.incident_count > 0 && (target(event) || "no one place")],
        ["Struck", within(circleOf(event, "struck"))],
        ...airspaceFacts(this.page.value ?? event),
        ["Source", source && `95% likely ${within(source)}`],
        ["Merged into", event.merged_into && link({ event: event.merged_into }, event.merged_into)],
        ["Event", link({ event: id }, id)],
      ]),
      html(
        "div",
        { class: "actions" },
        html("button", { onclick: () => (location.hash = `report=${id}`) }, "Report"),
        html("button", { onclick: () => (location.hash = `playback=${id}`) }, "Play back"),
        html("button", { onclick: save }, "Save GeoJSON"),
      ),
      app.warnings.view(id),
      incidents.length > 0 && html("h4", {}, "Spoofed aircraft"),
      html("ul", { class: "rows" }, incidents.map(covered).map(row)),
      this.page.value?.next && link({ history: "", since: 0, area_event: id }, "Earlier aircraft"),
      jams && event.state === "opened" && withoutFix(app, ({ aircraft }) => jammed.has(aircraft)),
      app.degraded.view(({ area_event }) => area_event === id),
    );
  }
}

function earlierNote({ area_event, note, noted_by }) {
  const part = link({ event: area_event }, "a part of this event");
  return quiet(`Noted by ${noted_by} on `, part, ": ", html("q", {}, note));
}

function row(incident) {
  const { largest_offset_km: worst } = incident;
  return html(
    "li",
    { key: incident.incident },
    flightLink(incident),
    html("span", {}, worst && `${nm(worst)} out or more`, incident.stray && " (may be another attack)"),
    badge(alone(incident)),
  );
}
