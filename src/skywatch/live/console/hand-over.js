// For the next watch: what is open, what is new since the last hand-over, and the notes.

import { html, link, nameOf, problem, quiet, utc } from "./dom.js";
import { HistoryPage } from "./history.js";
import { began, isOver, itemsOf, titleOf } from "./items.js";
import { card } from "./list.js";

const HOURS = [2, 4, 8, 12, 24];
const USUAL_HOURS = 8;

export class HandOverPage {
  constructor(app, address) {
    this.app = app;
    this.hours = HOURS.find((each) => each === Number(address.get("hand-over"))) ?? USUAL_HOURS;
    this.since = Math.floor(app.now()) - 3600 * this.hours;
    this.past = new HistoryPage(app, new URLSearchParams({ since: this.since })).page;
  }

  refresh() {
    this.past.refresh();
  }

  view() {
    const { app, since, past } = this;
    const { incidents = [], events = [], gaps = [], next, delayed } = past.value ?? {};
    const open = app.items.filter((item) => !isOver(item));
    const found = itemsOf(incidents, new Map(events.map((each) => [each.area_event, each])), gaps);
    const over = found.filter((item) => isOver(item) && !open.some(({ key }) => key === item.key));
    const [fresh, older] = [true, false].map((isNew) => open.filter((item) => began(item) >= since === isNew));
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
      problem(past.error),
      part("new", "Open, and new", cards(fresh)),
      part("older", "Open from before", cards(older)),
      past.value ? [part("over", "Over", cards(over)), part("notes", "Notes", [...open, ...over].flatMap(notesOf))] : quiet("Reading the past…"),
      next > 0 && link({ history: "", since, until: next }, "There is more, in History"),
    );
  }
}

function notesOf({ event, gap, incidents }) {
  const subjects = [
    event && [event, { event: event.area_event }, titleOf(event)],
    gap && [gap, { gap: gap.gap }, "Gone blind"],
    ...incidents.map((each) => [each, { incident: each.incident }, nameOf(each)]),
  ];
  return subjects
    .filter((each) => each?.[0].note)
    .map(([{ note, noted_by }, view, words]) =>
      html("p", { class: "note" }, link(view, words), ": ", html("q", {}, note), ` (${noted_by})`),
    );
}
