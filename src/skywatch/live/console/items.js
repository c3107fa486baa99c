// What the list is made of: an area event is one item, however many aircraft it holds.

import { STANDS_S } from "./traffic.js";

const QUIET_S = 90; // a suspect aircraft has an alert each minute
const [SPOT_KM, DEGREE_KM, RADIAN] = [20, 111.2, Math.PI / 180];
const URGENCY = ["closed", "ended", "dismissed", "acknowledged", "new"];

export const isOpen = ({ state }) => state !== "closed";

export const lastSuspect = ({ spoofed_until, time }) => spoofed_until ?? time;

export const goesOn = (incident, now) =>
  isOpen(incident) &&
  !incident.confirmed &&
  now - lastSuspect(incident) < (incident.exact ? STANDS_S : QUIET_S);

/** Whether an incident belongs on the map. */
export const stands = (incident, now) => goesOn(incident, now) && incident.mark !== "dismissed";

/** Items as {key, event, incidents}: those that need a person first, then the newest. */
export function itemsOf(incidents, events) {
  const items = new Map();
  for (const incident of incidents) {
    let event = events.get(incident.area_event);
    // An aircraft that is spoofed again must not hide in an event that is over.
    if (event?.state === "ended" && lastSuspect(incident) > event.issued) event = undefined;
    const key = event?.area_event ?? incident.incident;
    if (!items.has(key)) items.set(key, { key, event, incidents: [] });
    items.get(key).incidents.push(incident);
  }
  const urgency = (item) => URGENCY.indexOf(standing(item));
  return [...items.values()].sort((a, b) => urgency(b) - urgency(a) || began(b) - began(a));
}

export const alone = (incident) => ({ key: incident.incident, incidents: [incident] });

/** An event has a mark of its own, so new members do not make it new again. */
export function standing({ event, incidents: [first] }) {
  if (event) return event.state === "ended" ? "ended" : (event.mark ?? "new");
  return isOpen(first) ? (first.mark ?? "new") : "closed";
}

export const began = ({ event, incidents }) => (event ?? incidents[0]).spoofed_from;

/** The incidents that nobody has seen to, newest first. Closing is not seeing. */
export function unseen(items) {
  return items
    .flatMap(({ incidents }) => incidents.filter((each) => !each.mark))
    .sort((a, b) => b.began - a.began || a.incident.localeCompare(b.incident));
}

/** Those of them that the mark on their event does not speak for. */
export const alarming = (items) =>
  unseen(
    items.map(({ event, incidents }) => ({
      incidents: incidents.filter((each) => !(event?.mark && isMoreOf(event, each))),
    })),
  );

/** Being near is not enough: it must be sent to the event's one place, or by its one offset. */
function isMoreOf({ sent_to_lat, sent_to_lon, shift_km, shift_bearing }, { worst, renewed }) {
  const { lat, lon, true_lat, true_lon } = worst;
  if (renewed || lat === null) return false;
  if (sent_to_lat !== null)
    return L.latLng(lat, lon).distanceTo([sent_to_lat, sent_to_lon]) <= SPOT_KM * 1000;
  if (shift_km === null || true_lat === null) return false;
  const [east, north] = [(lon - true_lon) * Math.cos(true_lat * RADIAN), lat - true_lat];
  const miss = Math.hypot(
    east * DEGREE_KM - shift_km * Math.sin(shift_bearing * RADIAN),
    north * DEGREE_KM - shift_km * Math.cos(shift_bearing * RADIAN),
  );
  return miss <= shift_km / 16;
}

/** Both the claims and where the aircraft are heard. */
export const placesOf = (incidents) =>
  incidents.flatMap((each) => [
    [each.heard_lat, each.heard_lon],
    [each.lat, each.lon],
  ]);
