// What the list is made of: an area event is one item, however many aircraft it holds.

import { STANDS_S } from "./traffic.js";

const QUIET_S = 90; // a suspect aircraft has an alert each minute
const SEEN_S = 15; // jamming that goes on is confirmed every 5 s
const URGENCY = ["closed", "ended", "dismissed", "acknowledged", "new"];

export const IDS = { incident: /^[0-9a-f]{6}-\d{1,10}$/, event: /^area-[0-9a-f]{6}-\d{1,10}$/ };

/** The view of the incident or area event whose ID this is, if it is one. */
export function viewOfId(text) {
  const id = text.trim().toLowerCase();
  const kind = Object.keys(IDS).find((each) => IDS[each].test(id));
  return kind && { [kind]: id };
}

export const isOpen = ({ state }) => state !== "closed";

export const lastSuspect = ({ spoofed_until, time }) => spoofed_until ?? time;

export const goesOn = (incident, now) =>
  isOpen(incident) &&
  !incident.confirmed &&
  now - lastSuspect(incident) < (incident.exact ? STANDS_S : QUIET_S);

/** Whether an incident belongs on the map. */
export const stands = (incident, now) => goesOn(incident, now) && incident.mark !== "dismissed";

/** Such an event needs no incident to be listed. */
export const isJamming = (event) => event?.kind === "jamming" && !event.merged_into;

export function titleOf({ kind, spoofed_count }) {
  if (kind !== "jamming") return "Area event";
  return spoofed_count ? "Jamming and spoofing" : "Jamming";
}

/** Where an event has "struck", or its "source", as {lat, lon, radius_km}. Null if unknown. */
export function circleOf(event, name) {
  const [lat, lon, radius_km] = ["lat", "lon", "radius_km"].map((each) => event[`${name}_${each}`]);
  return lat == null ? null : { lat, lon, radius_km };
}

export const isStray = ({ incident }, event) => Boolean(event?.strays?.includes(incident));

/** Items as {key, event or gap, incidents}: those that need a person first, then the newest. */
export function itemsOf(incidents, events, gaps = []) {
  const items = new Map(gaps.map((gap) => [gap.gap, { key: gap.gap, gap, incidents: [] }]));
  for (const [key, event] of events) {
    if (isJamming(event)) items.set(key, { key, event, incidents: [] });
  }
  for (let incident of incidents) {
    let event = events.get(incident.area_event);
    // An event's mark does not cover what may be another attack, which has a card until it is marked.
    if (event?.mark && !incident.mark && isStray(incident, event)) event = undefined;
    // An aircraft that stays spoofed must not hide in an event that is over, whose mark it keeps.
    if (event?.state === "ended" && lastSuspect(incident) > event.issued) {
      if (event.mark && !incident.mark) incident = { ...incident, mark: event.mark, lapsed_mark: null };
      event = undefined;
    }
    const key = event?.area_event ?? incident.incident;
    if (!items.has(key)) items.set(key, { key, event, incidents: [] });
    items.get(key).incidents.push(incident);
  }
  const urgency = (item) => URGENCY.indexOf(standing(item));
  return [...items.values()].sort((a, b) => urgency(b) - urgency(a) || began(b) - began(a));
}

export const alone = (incident) => ({ key: incident.incident, incidents: [incident] });

/** An event has a mark of its own, so new members do not make it new again. */
export function standing({ event, gap, incidents: [first] }) {
  if (gap) return gap.state === "ended" ? "ended" : (gap.mark ?? "new");
  if (event) return event.state === "ended" ? "ended" : (event.mark ?? "new");
  return isOpen(first) ? (first.mark ?? "new") : "closed";
}

export const isOver = (item) => ["closed", "ended"].includes(standing(item));

/** What holds an item's own mark. */
export const subjectOf = ({ event, gap, incidents }) => event ?? gap ?? incidents[0];

export const isSeen = (event, now) => event.state === "opened" && now - event.spoofed_until < SEEN_S;

/** A word for an item that is not known to be going on, or else null. */
export function phaseOf({ event, gap, incidents }, now) {
  if (gap) return gap.ending === "lapsed" ? "still blind" : gap.ending;
  if (!event) return isOpen(incidents[0]) ? null : "closed";
  if (event.state === "ended") return event.ending === "unheard" ? "unheard" : "ended";
  if (isSeen(event, now) || incidents.some((each) => each.exact && goesOn(each, now))) return null;
  if (event.delayed) return "unknown";
  if (event.unheard) return "unheard";
  return incidents.some((each) => goesOn(each, now)) ? null : "quiet";
}

export const began = ({ event, gap, incidents }) =>
  gap?.since ?? (event ?? incidents[0]).spoofed_from;

/** The incidents that nobody has seen to, newest first. Closing is not seeing. */
export function unseen(items) {
  return items
    .flatMap(({ incidents }) => incidents.filter((each) => !each.mark))
    .sort((a, b) => b.began - a.began || a.incident.localeCompare(b.incident));
}

/** Whether it needs a person. An event's mark covers its later victims, until it lapses. */
export function isAlarming(item) {
  const { mark, lapsed_mark } = subjectOf(item);
  return !mark && Boolean(item.gap || lapsed_mark || isJamming(item.event) || unseen([item]).length);
}

/** Its evidence is of one moment, so the distance in that is left out for the present one. */
export const whyOf = ({ why }) => why.replace(/ (It is out by|The two are) about .*? (or more|apart)\./, "");

/** Both the claims and where the aircraft are heard. */
export const placesOf = (incidents) =>
  incidents.flatMap((each) => [
    [each.heard_lat, each.heard_lon],
    [each.lat, each.lon],
  ]);
