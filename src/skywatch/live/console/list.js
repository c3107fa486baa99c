// The alert list. An area event is one item, however many aircraft it holds.

import { html, offset, utc } from "./dom.js";

/** Incidents as {key, area, incidents}, those that need a person first, then the newest. */
export function group(incidents) {
  const groups = new Map();
  for (const incident of incidents) {
    const key = incident.area_event ?? incident.incident;
    if (!groups.has(key)) groups.set(key, { key, area: incident.area_event, incidents: [] });
    groups.get(key).incidents.push(incident);
  }
  const order = (a, b) =>
    urgency(b.incidents) - urgency(a.incidents) || began(b.incidents) - began(a.incidents);
  return [...groups.values()].sort(order);
}

const FEW = 5; // an event of no more aircraft than this starts unfolded
const STANDINGS = ["closed", "dismissed", "acknowledged", "new"];
const standing = ({ state, mark }) => (state === "closed" ? "closed" : (mark ?? "new"));
const urgency = (incidents) =>
  Math.max(...incidents.map((each) => STANDINGS.indexOf(standing(each))));
const began = (incidents) => Math.min(...incidents.map((each) => each.began));

export function badge(incidents) {
  const name = STANDINGS[urgency(incidents)];
  return html("span", { className: `badge ${name}` }, name);
}

/** `onMark(incidents, mark)` saves a person's word on them. */
export function markButtons(incidents, onMark) {
  const open = incidents.filter(({ state }) => state !== "closed");
  const button = (words, mark, chosen) =>
    chosen.length > 0 && html("button", { onclick: () => onMark(chosen, mark) }, words);
  return [
    button(
      "Acknowledge",
      "acknowledged",
      open.filter(({ mark }) => !mark),
    ),
    button(
      "Dismiss",
      "dismissed",
      open.filter(({ mark }) => mark !== "dismissed"),
    ),
    button(
      "Restore",
      null,
      open.filter(({ mark }) => mark === "dismissed"),
    ),
  ];
}

export class List {
  #items = new Map();

  constructor(element, actions) {
    Object.assign(this, { element, actions });
  }

  /** An item that has not changed keeps its element, and with it the focus. */
  show(groups, wordsIfEmpty) {
    const items = new Map();
    for (const each of groups) {
      const [before, content] = [this.#items.get(each.key), JSON.stringify(each)];
      const unfolded =
        before?.element.querySelector("details")?.open ?? each.incidents.length <= FEW;
      const element = before?.content === content ? before.element : this.#item(each, unfolded);
      items.set(each.key, { content, element });
    }
    this.#items = items;
    const elements = [...items.values()].map(({ element }) => element);
    if (!elements.length) elements.push(html("p", { className: "empty" }, wordsIfEmpty));
    for (const old of [...this.element.children]) if (!elements.includes(old)) old.remove();
    elements.forEach((element, index) => {
      const there = this.element.children[index] ?? null;
      if (there !== element) this.element.insertBefore(element, there);
    });
  }

  #item({ area, incidents }, unfolded) {
    const many = area && incidents.length > 1;
    const title = many ? html("span", {}, "Area event") : link(incidents[0]);
    return html(
      "article",
      { className: STANDINGS[urgency(incidents)] },
      html("h3", {}, title, badge(incidents), html("time", {}, utc(began(incidents)))),
      many ? members(incidents, unfolded) : summary(incidents[0]),
      html(
        "div",
        { className: "actions" },
        markButtons(incidents, this.actions.onMark),
        html("button", { onclick: () => this.actions.onShow(incidents) }, "Show"),
      ),
    );
  }
}

function link({ incident, aircraft }) {
  return html("a", { href: `#incident=${incident}`, className: "address" }, aircraft.toUpperCase());
}

function summary(incident) {
  return html("p", {}, incident.evidence);
}

function members(incidents, open) {
  const standing = incidents.filter(({ state }) => state !== "closed").length;
  const rows = incidents.map((each) =>
    html(
      "li",
      {},
      link(each),
      html("span", {}, offset(each) && `${offset(each)} out`),
      badge([each]),
    ),
  );
  return [
    html(
      "p",
      {},
      html("b", {}, `${incidents.length} aircraft`),
      ` suspected in one area; ${standing} still open.`,
    ),
    html("details", { open }, html("summary", {}, "Aircraft"), html("ul", {}, rows)),
  ];
}
