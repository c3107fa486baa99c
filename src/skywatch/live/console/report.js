// An area event's report, laid out for paper. It is kept current until the event has ended.

import { airspaceFacts } from "./airspace.js";
import { facts, html, level, link, nm, place, problem, quiet, timeOfDay, utc, within } from "./dom.js";
import { circleOf, titleOf } from "./items.js";
import { kindsIn, target } from "./list.js";
import { spanOf } from "./map.js";
import { Resource } from "./resource.js";
import { unheardNote } from "./unheard.js";

const ANSWER_MS = 15_000;
const EVERY_MS = 5000;
const COLUMNS = ["Flight", "Effect", "Affected", "Levels flown", "First position", "Last position"];

const goesOn = ({ ending }) => ending === null;

export class ReportPage {
  isDocument = true;
  isOfThePast = true;

  constructor(app, id) {
    Object.assign(this, { app, id, path: `area-events/${encodeURIComponent(id)}/report` });
    this.report = new Resource(() => app.api.request(this.path, { timeoutMs: ANSWER_MS }), EVERY_MS);
  }

  refresh() {
    const { event, flights, delayed } = this.report.value ?? {};
    const isFinal = event?.state === "ended" && !delayed && !flights.some(goesOn);
    if (!isFinal) this.report.refresh();
  }

  cells() {
    return null;
  }

  selected() {
    const report = this.report.value;
    if (!report) return {};
    const circles = [report.area, report.source].filter(Boolean);
    return { report, places: circles.flatMap((c) => spanOf(c.lat, c.lon, c.radius_km)) };
  }

  view() {
    const report = this.report.value;
    if (!report) return problem(this.report.error) || quiet("Making the report…");
    const { event, flights } = report;
    const save = (words, ending) => {
      const onclick = async () => {
        await this.app.save(this.path + ending, `${this.id}-report${ending}`);
        this.report.refresh({ atOnce: true }); // so that the page has the file's rows
      };
      return html("button", { onclick }, words);
    };
    return html(
      "section",
      { class: "page", id: "report" },
      html("h2", {}, `Report: ${event.kind === "jamming" ? titleOf(event) : "Spoofing"}`),
      html(
        "div",
        { class: "actions" },
        html("button", { onclick: () => print() }, "Print"),
        save("Save CSV", ".csv"),
        save("Save GeoJSON", ".geojson"),
        link({ event: event.area_event }, "Back to the event"),
      ),
      problem(report.delayed && "Alerts were delayed when this was made. It may be incomplete."),
      problem(this.report.error && `This report is out of date. ${this.report.error}`),
      unheardNote(report.unheard),
      facts(summary(report)),
      html("h4", {}, "Draft NOTAM"),
      html("pre", {}, report.notam),
      html("h4", {}, `Flights that this region was told of: ${flights.length}`),
      quiet(
        "A position with ± is where the receivers heard the aircraft, with its 95% radius. ",
        "One without is where it was last placed before it lost its fix.",
      ),
      html(
        "table",
        {},
        html("thead", {}, html("tr", {}, ...COLUMNS.map((name) => html("th", {}, name)))),
        html("tbody", {}, ...flights.map((flight) => row(flight, report))),
      ),
    );
  }
}

const likely = (source) =>
  `95% likely ${within(source)}, or within ${nm(source.all_round_radius_km)} if it is not beamed`;

/** Rounded outwards, as in the NOTAM. */
function levels({ lowest_ft, highest_ft }) {
  if (lowest_ft === null) return [];
  return [...new Set([Math.floor(lowest_ft / 100), Math.ceil(highest_ft / 100)].map((fl) => level(100 * fl)))];
}

function outcome({ state, unheard }) {
  if (unheard) return "It may go on: its area is no longer heard.";
  return state === "ended" ? "It is over." : "It has not ended.";
}

function summary(report) {
  const { event, source } = report;
  const counted = event.kind === "jamming" ? `: ${kindsIn(event)}` : "";
  return [
    ["Began", utc(report.since)],
    ["Last seen", `${utc(report.until)}. ${outcome(event)}`],
    ["Struck", within(circleOf(event, "struck"))],
    ["Struck at", levels(report).join(" to ")],
    ...airspaceFacts(report),
    ["Aircraft", `${event.aircraft_count ?? event.incident_count} in all regions${counted}`],
    ["Sent to", target(event)],
    ["Source", source ? likely(source) : "too few aircraft were placed to tell"],
    ["Event", event.area_event],
    ["Made", utc(report.time)],
  ];
}

function row(flight, { since, until }) {
  const time = utc(since).slice(0, 10) === utc(until).slice(0, 10) ? timeOfDay : utc;
  const end = (at) => (at ? [place(at.lat, at.lon, at.radius_km), time(at.time)] : ["not placed"]);
  const cells = [
    [flight.callsign, flight.aircraft.toUpperCase()],
    [flight.no_fix && "no fix", flight.spoofed && "spoofed", flight.degraded && "degraded"],
    [time(flight.since), goesOn(flight) ? "going on" : time(flight.until)],
    levels(flight),
    end(flight.first),
    end(flight.last),
  ];
  const cell = (lines) => html("td", {}, ...lines.map((line) => line && html("div", {}, line)));
  return html("tr", {}, cells.map(cell));
}
