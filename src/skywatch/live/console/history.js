// Past incidents, newest first, by date, aircraft and area event. The address holds the search.

import { html, link, problem, quiet } from "./dom.js";
import { began, isJamming, isOpen, itemsOf } from "./items.js";
import { card } from "./list.js";
import { Resource } from "./resource.js";

const DAY_S = 86_400;
const FIELDS = [
  ["since", "From (UTC)", "datetime-local"],
  ["until", "To (UTC)", "datetime-local"],
  ["aircraft", "Callsign or address", "text"],
  ["area_event", "Area event", "text"],
];

export class HistoryPage {
  #over = new Map(); // closed incidents, by path

  constructor(app, address) {
    this.app = app;
    const given = FIELDS.map(([name]) => [name, address.get(name)]).filter(([, value]) => value);
    this.search = Object.fromEntries(given);
    this.page = new Resource(() => this.#load(), 3000);
  }

  refresh() {
    this.page.refresh();
  }

  /** An empty search is for the last 24 hours. */
  get #lastDay() {
    return !Object.keys(this.search).length;
  }

  async #load() {
    const { aircraft, area_event, ...dates } = this.search;
    const since = this.#lastDay ? this.app.now() - DAY_S : (dates.since ?? 0);
    if (!Object.values(dates).every((time) => time >= 0)) throw new Error("That is not a date.");
    if (Number(since) >= Number(dates.until)) throw new Error("From must be before To.");
    const query = new URLSearchParams({ since, order: "newest", ...this.search });
    const found = await this.app.api.request(`incidents?${query}`);
    // A page gives each incident as it was in that window, and the rest of its story is asked for.
    const whole = (each) =>
      isOpen(each) && !this.app.incidents.has(each.incident)
        ? this.#one(`incidents/${each.incident}`).then((last) => ({ ...last, mark: each.mark }))
        : each;
    const incidents = await Promise.all(found.incidents.map(whole));
    // A search for an aircraft or an event lists incidents singly.
    const singly = aircraft || area_event;
    const dated = new URLSearchParams({ since, order: "newest", ...dates });
    const { area_events = [] } = singly ? {} : await this.app.api.request(`area-events?${dated}`);
    const listed = singly ? [] : [...incidents, ...area_events.filter(isJamming)];
    const ids = new Set(listed.map((each) => each.area_event));
    const known = new Map([
      ...area_events.map((each) => [each.area_event, each]),
      ...this.app.events,
    ]);
    const event = (id) => known.get(id) ?? this.app.api.request(`area-events/${id}`);
    const events = await Promise.all([...ids].filter(Boolean).map(event));
    return { ...found, incidents, since, events };
  }

  async #one(path) {
    const answer = this.#over.get(path) ?? (await this.app.api.request(path));
    if (!isOpen(answer)) this.#over.set(path, answer);
    return answer;
  }

  view() {
    const { value, error } = this.page;
    return [
      this.#form(),
      problem(error && `${value ? "This list is out of date. " : ""}${error}`),
      value ? this.#results(value) : !error && quiet("Searching…"),
    ];
  }

  #results({ incidents, events, since, next, delayed }) {
    const { app } = this;
    const present = (each) => app.incidents.get(each.incident) ?? each;
    const byId = events.map((each) => [each.area_event, app.events.get(each.area_event) ?? each]);
    const { aircraft, area_event, until = Infinity } = this.search;
    const isWithin = (gap) => gap.since < until && (!gap.ending || gap.issued >= since);
    const gaps = aircraft || area_event ? undefined : app.gaps.filter(isWithin);
    const items = itemsOf(incidents.map(present), new Map(byId), gaps);
    const newest = (item) => item.incidents[0]?.began ?? began(item);
    const span = this.#lastDay ? "in the last 24 hours" : "found";
    return [
      items.sort((a, b) => newest(b) - newest(a)).map((item) => card(item, app)),
      !items.length && html("p", { class: "empty" }, `No incidents ${span}.`),
      !items.length && this.search.aircraft && quiet("Only a whole callsign or address matches."),
      delayed && problem("Alerts are delayed, so the newest may be missing here."),
      next && link({ history: "", ...this.search, since, until: next }, "Earlier incidents"),
      gaps && quiet("A gap in coverage is listed only until 10 minutes after it ends."),
    ];
  }

  #form() {
    const onsubmit = (event) => {
      event.preventDefault();
      const address = new URLSearchParams({ history: "" });
      for (const [name, , type] of FIELDS) {
        const text = event.target.elements[name].value.trim();
        if (text) address.set(name, type === "text" ? text : Date.parse(`${text}Z`) / 1000);
      }
      location.hash = address;
    };
    const field = ([name, label, type]) => {
      const value = this.search[name] ?? "";
      const date = Number(value) ? new Date(value * 1000).toJSON()?.slice(0, 16) : "";
      const defaultValue = type === "text" ? value : date;
      return html("label", {}, label, html("input", { name, type, defaultValue }));
    };
    return html(
      "form",
      { class: "search", onsubmit, key: location.hash },
      FIELDS.map(field),
      html("button", {}, "Search"),
      this.#lastDay && quiet("Showing the last 24 h."),
    );
  }
}
