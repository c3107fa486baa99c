// The map of the share of flights that were jammed or spoofed, for an hour or any days.

import { hatching } from "./cells.js";
import { facts, html, link, problem, quiet, utc } from "./dom.js";
import { Resource } from "./resource.js";
import { colour } from "./symbols.js";
import { unheardNote } from "./unheard.js";

const EVERY_MS = 20_000;
const ANSWER_MS = 15_000;
const HOUR_S = 3600;
const LATEST_S = Date.parse("2100") / 1000;
const HOURS = Array.from({ length: 24 }, (_, hour) => `${hour}`.padStart(2, "0"));
const BANDS = {
  "": "All",
  "0-100": "Below FL100",
  "100-200": "FL100 to FL199",
  "200-300": "FL200 to FL299",
  "300": "FL300 and above",
};
const MOST_DAYS = 366;
export const LEVELS = {
  unknown: { fill: "#74839a", words: "Cannot tell" },
  low: { fill: "#1f5f55", words: "Under 2%" },
  medium: { fill: hatching(colour.unknown, true), words: "2 to 10%" },
  high: { fill: colour.suspect, words: "Over 10%" },
};

export class InterferencePage {
  isOfThePast = true;

  constructor(app, address) {
    const asked = Date.parse(`${address.get("interference")}T00:00Z`) / 1000;
    this.app = app;
    this.day = utc(asked >= 0 && asked < LATEST_S ? asked : app.now()).slice(0, 10);
    this.hour = HOURS.includes(address.get("hour")) ? address.get("hour") : "";
    this.since = Date.parse(`${this.day}T${this.hour || "00"}:00Z`) / 1000;
    this.days = this.hour ? 1 : Math.min(Math.max(Math.round(address.get("days")) || 1, 1), MOST_DAYS);
    this.length = HOUR_S * (this.hour ? 1 : 24 * this.days);
    this.band = Object.keys(BANDS).find((each) => each === address.get("levels")) ?? "";
    this.query = new URLSearchParams({ since: this.since, until: this.since + this.length });
    const [lowest, highest] = this.band.split("-");
    if (lowest) this.query.set("min_fl", lowest);
    if (highest) this.query.set("max_fl", highest);
    const load = () => app.api.request(`interference?${this.query}`, { timeoutMs: ANSWER_MS });
    this.map = new Resource(async () => pictureOf(await load()), EVERY_MS);
  }

  refresh() {
    this.map.refresh();
  }

  cells() {
    return this.map.value;
  }

  view() {
    const { day, hour, days, band, map } = this;
    const rest = { ...(days > 1 && { days }), ...(band && { levels: band }) };
    const go = (view) => (location.hash = new URLSearchParams({ interference: day, hour, ...rest, ...view }));
    const step = (way, words) => {
      const time = utc(this.since + way * this.length);
      return link({ interference: time.slice(0, 10), hour: hour && time.slice(11, 13), ...rest }, words);
    };
    const onchange = ({ target }) => target.value >= "2000" && go({ interference: target.value });
    const date = { type: "date", ref: showing(day), onchange };
    const options = ["", ...HOURS].map((value) =>
      html("option", { value, selected: value === hour }, value ? `${value}:00Z` : "All day"),
    );
    const hours = html("select", { onchange: (e) => go({ hour: e.target.value }) }, options);
    const count = { type: "number", min: 1, max: MOST_DAYS, ref: showing(days) };
    count.onchange = ({ target }) => go({ days: target.value, hour: "" });
    const bands = Object.entries(BANDS).sort().map(([value, words]) => html("option", { value, selected: value === band }, words));
    const name = `interference-${day}${hour && `T${hour}`}.geojson`;
    const onclick = () => this.app.save(`interference.geojson?${this.query}`, name);
    return html(
      "section",
      { class: "page", id: "interference" },
      html(
        "form",
        { class: "search", onsubmit: (event) => event.preventDefault() },
        html("label", {}, "Day, UTC", html("input", date)),
        html("label", {}, "Hour", hours),
        html("label", {}, "Number of days", html("input", count)),
        html("label", {}, "Levels", html("select", { onchange: (e) => go({ levels: e.target.value }) }, bands)),
      ),
      html("div", { class: "actions" }, step(-1, "‹ Earlier"), step(1, "Later ›")),
      html("h4", {}, "Flights that were jammed or spoofed"),
      problem(map.error),
      unheardNote(map.value?.unheard),
      map.value ? key(map.value) : !map.error && quiet("Reading the map…"),
      quiet(
        "One affected flight in each cell is discounted, since it may be a broken one. ",
        "A cell is green only if most of its flights were checked and spared. ",
        "Where there is no cell, no flight was placed. The newest minute is not yet counted.",
      ),
      html("div", { class: "actions" }, html("button", { onclick }, "Save GeoJSON")),
    );
  }
}

/** A field that is being typed in is left alone. */
const showing = (value) => (field) => void (field && field !== document.activeElement && (field.value = value));

function pictureOf(answer) {
  const areas = answer.areas.map((area) => ({
    ...area,
    fill: LEVELS[area.level].fill,
    words: `${area.affected} of ${area.flights} flights affected${area.unchecked ? `; ${area.unchecked} could not be checked` : ""}`,
  }));
  return { opacity: 0.6, areas, elsewhere: "No flight was placed here", unheard: answer.unheard };
}

function key({ areas }) {
  if (!areas.length) return html("p", { class: "empty" }, "No flight was counted in that time.");
  return facts(
    Object.entries(LEVELS).map(([name, { words }]) => {
      const count = areas.reduce((sum, a) => sum + (a.level === name) * a.cells.length, 0);
      return [words, [html("i", { class: `swatch ${name}` }), ` ${count} ${count === 1 ? "cell" : "cells"}`]];
    }),
  );
}
