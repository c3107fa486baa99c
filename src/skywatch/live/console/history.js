// The past, newest first, by date, aircraft and area event. The address holds the search.

import { html, link, problem, quiet } from "./dom.js";
import { began, isJamming, isOpen, itemsOf, viewOfId } from "./items.js";
import { card } from "./list.js";
import { Resource } from "./resource.js";
import { keyOf, spellCard } from "./spells.js";
import { unheardNote } from "./unheard.js";

const PAGE = 500;
const ADDRESS = /^\s*[0-9a-f]{6}\s*$/i;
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
    const ask = (path, filters) => {
      const query = new URLSearchParams({ since, order: "newest", limit: PAGE, ...dates, ...filters });
      return this.app.api.request(`${path}?${query}`);
    };
    const others = this.#isNarrow
      ? spellFilters(this.search).map((filters) => ask("spells", filters))
      : [ask("area-events"), ask("coverage/gaps")];
    const answers = await Promise.all([ask("incidents", this.search), ...others]);
    const all = (name) => answers.flatMap((answer) => answer[name] ?? []);
    const incidents = await Promise.all(all("incidents").map((each) => this.#whole(each)));
    const spells = new Map(all("spells").map((spell) => [keyOf(spell), spell]));
    const noticed = all("area_events");
    const grouped = [...incidents, ...noticed.filter(isJamming)].map((each) => each.area_event);
    return {
      since,
      incidents,
      noticed,
      spells: [...spells.values()].filter(({ effect }) => effect !== "spoofed"),
      events: await this.#events(this.#isNarrow ? [area_event?.toLowerCase()] : grouped, noticed),
      gaps: [...all("gaps"), ...all("ended")],
      next: Math.max(0, ...all("next")),
      delayed: answers.some((each) => each.delayed && !each.gaps),
      unheard: answers[0].unheard,
    };
  }

  /** A search for an aircraft or an event lists incidents and spells singly. */
  get #isNarrow() {
    return Boolean(this.search.aircraft || this.search.area_event);
  }

  #events(ids, noticed) {
    const known = new Map([...noticed.map((each) => [each.area_event, each]), ...this.app.events]);
    const event = (id) => known.get(id) ?? this.app.api.request(`area-events/${id}`);
    return Promise.all([...new Set(ids)].filter(Boolean).map(event));
  }

  /** A page gives each incident as it was in that window, so the rest of its story is asked for. */
  async #whole(incident) {
    if (!isOpen(incident) || this.app.incidents.has(incident.incident)) return incident;
    return { ...(await this.#one(`incidents/${incident.incident}`)), mark: incident.mark };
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

  #results({ since, next, delayed, unheard, spells, ...found }) {
    const { app } = this;
    const incidents = found.incidents.map((each) => app.incidents.get(each.incident) ?? each);
    const events = found.events.map((each) => app.events.get(each.area_event) ?? each);
    const gaps = found.gaps.map((each) => ({ ...each, ...marksOf(app.gaps.find(({ gap }) => gap === each.gap)) }));
    const byId = new Map(this.#isNarrow ? [] : events.map((each) => [each.area_event, each]));
    const cards = [
      ...itemsOf(incidents, byId, gaps).map((item) => [began(item), card(item, app)]),
      ...spells.map((spell) => [spell.since, spellCard(spell)]),
    ];
    const [event] = this.#isNarrow ? events : [];
    return [
      unheardNote(unheard),
      event && card({ key: event.area_event, event, incidents }, app),
      cards.sort(([a], [b]) => b - a).map(([, view]) => view),
      !cards.length && this.#nothing(unheard),
      delayed && problem("Alerts are delayed, so the newest may be missing here."),
      next > 0 && link({ history: "", ...this.search, since, until: next }, "Earlier incidents"),
    ];
  }

  #nothing(unheard) {
    const others = this.#isNarrow ? "lost or degraded fixes" : "jamming or gaps in coverage";
    const words = `No incidents ${this.#lastDay ? "in the last 24 hours" : "found"}, and no ${others}`;
    return [
      html("p", { class: "empty" }, words, unheard.length ? ", but nothing is known of the times above." : "."),
      this.search.aircraft &&
        quiet(
          "Only a whole callsign or address matches. ",
          "This does not show that the aircraft was heard in this region, or could be checked.",
        ),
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
      const named = viewOfId(address.get("aircraft") ?? "") ?? viewOfId(address.get("area_event") ?? "");
      const isMisplaced = named && (named.incident || !address.has("area_event"));
      location.hash = isMisplaced ? new URLSearchParams(named) : address;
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

/** A search gives a gap's size in its own period, but the poll has the newer marks. */
const marksOf = (gap = {}) => Object.fromEntries(Object.entries(gap).filter(([name]) => /mark|note/.test(name)));

/** What is typed as an aircraft may be a callsign, or an address if it looks like one. */
function spellFilters({ aircraft, area_event }) {
  const within = area_event ? { area_event } : {};
  if (!aircraft) return [within];
  const addresses = aircraft.split(",").filter((name) => ADDRESS.test(name));
  const named = [{ callsign: aircraft }, addresses.length && { aircraft: addresses.join() }];
  return named.filter(Boolean).map((filters) => ({ ...within, ...filters }));
}
