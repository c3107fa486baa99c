// The red strip: what needs a person, shown in every view.

import { extent } from "./coverage.js";
import { html, link, nameOf } from "./dom.js";
import { began, isAlarming, isOver, phaseOf, subjectOf, titleOf } from "./items.js";
import { aircraftIn } from "./list.js";
import { renewalOf } from "./marking.js";

const NAMED = 6;
const FLASH_MS = 4000;

/**
 * Alarms as {key, news, view, words}, where `news` changes when there is more to tell. What goes on
 * comes before what is over, and then come events, gaps and lone incidents, each newest first.
 */
export function alarmsOf(items, now) {
  const all = items.filter(isAlarming).sort((a, b) => began(b) - began(a));
  return [false, true].flatMap((over) => {
    const own = all.filter((item) => isOver(item) === over);
    const gaps = own.filter(({ gap }) => gap);
    return [
      ...own.filter(({ event }) => event).map((item) => eventAlarm(item, now)),
      ...(gaps.length ? [gapsAlarm(gaps, over, now)] : []),
      ...own.filter(({ event, gap }) => !event && !gap).map(incidentAlarm),
    ];
  });
}

const newsOf = (item) => `${item.key} ${subjectOf(item).renewed}`;

const suffix = (phase) => (phase ? ` (${phase})` : "");

function eventAlarm(item, now) {
  const { key, event, incidents } = item;
  const kind = event.kind === "jamming" ? titleOf(event) : "Spoofing";
  const change = event.lapsed_mark && renewalOf(event).replace("began", "begun");
  const before = event.renewal === "jams" ? "Spoofing" : kind.replace(" and spoofing", "");
  const title = change ? `${before} has ${change}` : kind;
  const count = event.aircraft_count ?? aircraftIn(incidents);
  const words = `${title}: ${count} aircraft${suffix(phaseOf(item, now))}`;
  return { key, news: newsOf(item), view: { event: key }, words, near: event.near };
}

/** One outage can blind several places, and they must not push spoofs off the strip. */
function gapsAlarm(items, over, now) {
  const [newest] = items;
  const area = extent(items.reduce((sum, { gap }) => sum + gap.area_km2, 0));
  const phases = [...new Set(items.map((item) => phaseOf(item, now)))].join(" or ");
  const isOne = items.length === 1;
  const words = `Gone blind: ${area}${isOne ? "" : ` in ${items.length} places`}${suffix(phases)}`;
  return { key: `gaps ${over}`, news: newsOf(newest), view: { gap: newest.key }, words };
}

function incidentAlarm(item) {
  const { key, incidents } = item;
  const words = nameOf(incidents[0]) + suffix(isOver(item) && (incidents[0].ending ?? "closed"));
  return { key, news: newsOf(item), view: { incident: key }, words };
}

export class Strip {
  #came = new Map(); // when each alarm's news was first shown

  /** Only an alarm that has just come flashes, however the others move. */
  view(alarms) {
    const now = performance.now();
    this.#came = new Map(alarms.map(({ news }) => [news, this.#came.get(news) ?? now]));
    if (!alarms.length) return null;
    const entry = ({ key, news, view, words, near }) => [
      link(view, words, { key, title: words, class: now - this.#came.get(news) < FLASH_MS ? "fresh" : "" }),
      near && html("small", { key: `near ${key}` }, near),
    ];
    const rest = alarms.length - NAMED;
    return [
      html("span", { class: "badge new" }, "new"),
      alarms.slice(0, NAMED).flatMap(entry),
      rest > 0 && html("span", {}, `and ${rest} more`),
    ];
  }
}
