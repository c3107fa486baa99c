// For the next watch: what is open, what is new since the last hand-over, and the notes.

import { html, link, nameOf, problem, quiet, utc } from "./dom.js";
import { HistoryPage } from "./history.js";
import { began, isOver, itemsOf, titleOf } from "./items.js";
import { card } from "./list.js";
import { Resource } from "./resource.js";
import { unheardNote } from "./unheard.js";

const HOURS = [2, 4, 8, 12, 24];
const USUAL_HOURS = 8;
const EVENTS_MS = 10_000;

export class HandOverPage {
  constructor(app, address) {
    this.app = app;
    this.hours = HOURS.find((each) => each === Number(address.get("hand-over"))) ?? USUAL_HOURS;
    this.since = Math.floor(app.now()) - 3600 * this.hours;
    this.past = new HistoryPage(app, new URLSearchParams({ since: this.since })).page;
    // An open event's incidents, and the events that merged into it, may be older than the period.
    const read = (id) => app.api.request(`area-events/${id}`);
    this.whole = new Resource(() => Promise.all([...app.events.keys()].map(read)), EVENTS_MS);
  }

  refresh() {
    this.past.refresh();
    if (this.past.value && this.app.events.size) this.whole.refresh();
  }

  view() {
    const { app, since, past } = this;
    const { incidents = [], events = [], noticed = [], gaps = [], next, delayed, unheard } = past.value ?? {};
    const open = app.items.filter((item) => !isOver(item));
    const found = itemsOf(incidents, new Map(events.map((each) => [each.area_event, each])), gaps);
    const over = found.filter((item) => isOver(item) && !open.some(({ key }) => key === item.key));
    const [fresh, older] = [true, false].map((isNew) => open.filter((item) => began(item) >= since === isNew));
    const parts = (this.whole.value ?? []).flatMap((event) => [...event.merged, ...event.incidents]);
    const notes = notesOf([...parts, ...noticed, ...events, ...incidents, ...gaps, ...app.events.values(), ...app.incidents.values(), ...app.gaps]);
    const onchange = ({ target }) => (location.hash = `hand-over=${target.value}`);
    const options = HOURS.map((value) => html("option", { value, selected: value === this.hours }, `${value} hours`));
    const part = (id, title, rows) =>
      html("div", { id }, html("h4", {}, `${title}: ${rows.length || "none"}`), rows);
    const cards = (items) => items.map((item) => card(item, app));
    return html(
      "section",
      { class: "page", id: "hand-over" },
      html("h2", {}, "Hand-over"),
      html("label", {}, "The last ", html("select", { onchange }, options), `, since ${utc(since)}`),
      problem((!app.isLive() || delayed) && "The console is not live, so this may be incomplete."),
      problem(past.error ?? this.whole.error),
      unheardNote(unheard),
      part("new", "Open, and new", cards(fresh)),
      part("older", "Open from before", cards(older)),
      past.value ? [part("over", "Over", cards(over)), part("notes", "Notes", notes)] : quiet("Reading the past…"),
      next > 0 && link({ history: "", since, until: next }, "There is more, in History"),
    );
  }
}

/** Of incidents, events and gaps. Where one comes twice, the later is the newer. */
function notesOf(subjects) {
  const row = (each) => {
    const { incident, gap, area_event: event, note, noted_by } = each;
    const title = incident ? link({ incident }, nameOf(each)) : gap ? link({ gap }, "Gone blind") : link({ event }, titleOf(each));
    return html("p", { class: "note" }, title, ": ", html("q", {}, note), ` (${noted_by})`);
  };
  const newest = new Map(subjects.map((each) => [each.incident ?? each.gap ?? each.area_event, each]));
  return [...newest.values()].filter(({ note }) => note).map(row);
}
