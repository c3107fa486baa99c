// Cards for incidents and area events. A card keeps its height, and its buttons their places.

import { gapLines } from "./coverage.js";
import { flightLink, html, link, nm, offset, place, utc } from "./dom.js";
import {
  began,
  goesOn,
  isOpen,
  isOver,
  lastSuspect,
  phaseOf,
  standing,
  subjectOf,
  titleOf,
  unseen,
  whyOf,
} from "./items.js";
import { lapse, markButtons } from "./marking.js";
import { withoutFix } from "./no-fix.js";

const NAMED = 3;

/** What is over also says whether anybody saw it. */
export function badge(item, now) {
  const mark = subjectOf(item).mark ?? (isOver(item) ? "unseen" : "new");
  const words = [phaseOf(item, now), mark].filter(Boolean);
  if (isUnconfirmed(item)) words.push("unconfirmed");
  return words.map((word) => html("span", { class: `badge ${word}` }, word));
}

const isUnconfirmed = ({ incidents }) =>
  incidents.length > 0 && incidents.every(({ confidence }) => confidence === "unconfirmed");

export function ending(incident, now) {
  if (incident.ending === "cleared") return "Cleared: its position was confirmed again.";
  if (incident.ending === "unheard") return "Never cleared: it was no longer heard.";
  if (!isOpen(incident)) return "Closed.";
  if (!goesOn(incident, now)) return `Last suspect ${lastSeen(incident)}. Not cleared.`;
  return null;
}

/** Without the verdicts, only the last alert tells, and those come once a minute. */
const lastSeen = (incident) => `${utc(lastSuspect(incident))}${incident.exact ? "" : ", or up to a minute later"}`;

/** A victim can stay wrong after its spoofer has stopped, and one that is unheard may not be right. */
export function outcome({ event, incidents }, now) {
  const wrong = aircraftIn(incidents.filter((each) => goesOn(each, now)));
  if (wrong && event.state === "ended") return `is over, but it has left ${wrong} aircraft spoofed`;
  if (wrong) return "is still going on";
  const lost = incidents.filter((each) => each.ending !== "cleared" && !each.confirmed);
  if (lost.length)
    return `may go on: ${aircraftIn(lost)} aircraft not cleared, and no longer checked`;
  return event.state === "ended" ? "is over" : "has stopped in this region";
}

export function kindsIn({ no_fix_count, spoofed_count, degraded_count }) {
  const counts = { "lost their fix": no_fix_count, spoofed: spoofed_count, degraded: degraded_count };
  const some = Object.entries(counts).filter(([, count]) => count);
  return some.map(([words, count]) => `${count} ${words}`).join(", ");
}

export const aircraftIn = (incidents) => new Set(incidents.map(({ aircraft }) => aircraft)).size;

export function target({ sent_to_lat, sent_to_lon, shift_km, shift_bearing }) {
  if (sent_to_lat !== null) return place(sent_to_lat, sent_to_lon);
  return shift_km !== null && `${nm(shift_km)} off, towards ${shift_bearing}°`;
}

/** Who has joined an event since a person marked it, or else its newest aircraft. */
export function newcomers(item, app) {
  const [{ event }, phase] = [item, phaseOf(item, app.now())];
  const last = `Last seen ${utc(event.spoofed_until)}.`;
  if (phase === "unheard" || phase === "unknown") return `It may go on. ${last}`;
  const fresh = !phase && (event.mark ? app.newcomers.of(event) : unseen([item]));
  if (!fresh || !(fresh.length || event.mark)) return last;
  if (!fresh.length) return "No more in this region since.";
  const words = event.mark ? `${fresh.length} more since: ` : "Newest: ";
  return [html("b", {}, words), fresh.slice(0, NAMED).flatMap((each) => [flightLink(each), " "])];
}

export function card(item, app, options) {
  const [title, ...lines] = linesOf(item, app);
  const phase = phaseOf(item, app.now());
  if (!phase && lapse(item)) lines.splice(-1, 1, lapse(item));
  return html(
    "article",
    { key: item.key, class: phase === "quiet" ? "" : standing(item) },
    html("h3", {}, title, badge(item, app.now()), html("time", {}, utc(began(item)))),
    lines.map((line) => html("p", { class: "line" }, line)),
    markButtons(item, app, options),
  );
}

function linesOf(item, app) {
  if (item.gap) return gapLines(item.gap);
  return item.event ? eventLines(item, app) : incidentLines(item.incidents[0], app);
}

function eventLines(item, app) {
  const { event, incidents } = item;
  const where = target(event)
    ? `sent ${event.shift_km ? "" : "to "}${target(event)}`
    : "in one area";
  return [
    link({ event: event.area_event }, titleOf(event)),
    event.near?.replace(/^o/, "O") ?? place(event.struck_lat, event.struck_lon),
    [
      html("b", {}, `${event.aircraft_count ?? aircraftIn(incidents)} aircraft`),
      event.kind === "jamming" ? `: ${kindsIn(event)}` : `, ${where}`,
    ],
    newcomers(item, app),
  ];
}

function incidentLines(incident, app) {
  const over = ending(incident, app.now());
  const worst = incident.largest_offset_km && `Out by ${nm(incident.largest_offset_km)} or more.`;
  const present = !over && offset(incident);
  return [
    flightLink(incident),
    html("b", {}, present ? `Out by ${present}.` : worst || "How far out is not known."),
    over ?? html("span", { title: whyOf(incident) }, whyOf(incident)),
  ];
}

/** The incidents that stand now. */
export class ListPage {
  #order = [];

  constructor(app) {
    this.app = app;
  }

  view() {
    const { app } = this;
    const items = [...app.items];
    if (app.pointerInPanel()) {
      // Cards wait to be sorted until the pointer has left. New ones go last meanwhile.
      const before = new Map(this.#order.map((key, index) => [key, index]));
      const rank = ({ key }) => before.get(key) ?? before.size;
      items.sort((a, b) => rank(a) - rank(b));
    }
    this.#order = items.map(({ key }) => key);
    return [
      items.map((item) => card(item, app)),
      !items.length && html("p", { class: "empty" }, this.#allClear()),
      app.warnings.view(),
      withoutFix(app),
      app.degraded.view(),
    ];
  }

  /** An empty list is good news only as far as aircraft are being checked. */
  #allClear() {
    const { clean, insufficient_coverage, no_fix } = this.app.counts;
    const unknown = insufficient_coverage + no_fix;
    if (!this.app.isLive() || !clean) return "No incident is known, but nothing is being checked.";
    const unchecked = unknown ? ` ${unknown} of ${clean + unknown} cannot be checked.` : "";
    const { length } = this.app.degraded.spells();
    const poor = length ? ` There ${length > 1 ? "are" : "is"} ${length} with a degraded fix.` : "";
    return `No aircraft in this region is under suspicion.${unchecked}${poor}`;
  }
}
