// Each aircraft's newest verdict, or its listing as having no fix.

import { nmAtMost } from "./dom.js";
import { lastFix } from "./no-fix.js";
import { Trails } from "./trails.js";

const FRESH_S = 5;
export const STANDS_S = 10;
const RELISTED_S = 3; // an aircraft that still has no fix is listed again within this
const FORGET_S = 30;
const HEADING_DEGREES = 0.004; // of movement, below which the direction is noise

export class Traffic {
  aircraft = new Map();
  trails = new Trails();
  #followed = new Map(); // by incident: its latest verdicts that were suspect, clean and placed

  /** What one or two feeders say against the crowd is no aircraft's standing. */
  add(verdict) {
    if (verdict.outvoted) return;
    const known = this.aircraft.get(verdict.aircraft);
    if (known && (verdict.seq - known.seq || verdict.revision - known.revision) < 0) return;
    if (known?.state === "no_fix" && !supersedes(verdict, known)) return;
    verdict.lost = known?.lost && known.seq === verdict.seq;
    Object.assign(verdict, course(known, verdict));
    this.aircraft.set(verdict.aircraft, verdict);
    if (!verdict.incident) return;
    const seen = { ...this.#followed.get(verdict.incident), [verdict.verdict]: verdict };
    if (verdict.true_lat != null) seen.placed = verdict;
    if (verdict.verdict === "suspect") seen.unbroken = true;
    this.#followed.set(verdict.incident, seen);
  }

  /** It takes the place of the aircraft's verdict, and is drawn where it was last known to be. */
  list(listing) {
    const { last_lat, last_lon, heard_lat, heard_lon } = listing;
    const at = last_lat === null ? [heard_lat, heard_lon] : [last_lat, last_lon];
    const lost = listing.state === "regained"; // until its next verdict
    const tracked = this.trails.newest(listing.aircraft);
    const own = { verdict: "no_fix", lat: null, at, lost, tracked };
    this.aircraft.set(listing.aircraft, { ...listing, ...own });
  }

  /** The listings that stand, oldest loss first. */
  withoutFix(now) {
    return [...this.aircraft.values()]
      .filter((each) => look(each, now).symbol === "no_fix")
      .sort((a, b) => a.since - b.since || a.aircraft.localeCompare(b.aircraft));
  }

  /** The stream has ended, and the next will leave out what comes between. */
  interrupt() {
    for (const seen of this.#followed.values()) seen.unbroken = false;
  }

  lose(address) {
    const known = this.aircraft.get(address);
    if (known && known.state !== "no_fix") known.lost = true;
  }

  /** The aircraft whose callsign or address holds this text, exact matches first. */
  find(text) {
    const wanted = text.trim().toUpperCase();
    const names = ({ callsign, aircraft }) => [callsign ?? "", aircraft.toUpperCase()];
    const exact = (verdict) => names(verdict).includes(wanted);
    return [...this.aircraft.values()]
      .filter((verdict) => names(verdict).some((name) => name.includes(wanted)))
      .sort((a, b) => exact(b) - exact(a) || a.aircraft.localeCompare(b.aircraft));
  }

  /** An alert is up to a minute old. Later verdicts move its places and its times on. */
  updated(incident) {
    const { suspect, clean, placed, unbroken } = this.#followed.get(incident.incident) ?? {};
    const told = incident.spoofed_until ?? incident.time;
    const spoofed_until = Math.max(told, suspect?.time ?? 0);
    const exact = incident.state === "closed" || Boolean(unbroken);
    const later = { spoofed_until, exact, confirmed: clean?.time > spoofed_until };
    if (!placed || placed.time < incident.time) return { ...incident, ...later };
    const { time, lat, lon, true_lat, true_lon, true_radius_km } = placed;
    const heard = { true_lat, true_lon, true_radius_km, heard_lat: true_lat, heard_lon: true_lon };
    return { ...incident, ...later, time, lat, lon, ...heard };
  }

  /** Forget the verdicts of all other incidents, once their aircraft have moved on. */
  keepOnly(incidents) {
    const named = new Set([...this.aircraft.values()].map(({ incident }) => incident));
    for (const id of this.#followed.keys()) {
      if (!incidents.has(id) && !named.has(id)) this.#followed.delete(id);
    }
  }

  /** Forget what is old, and count the rest by how it is shown. */
  sweep(now) {
    const counts = { clean: 0, suspect: 0, insufficient_coverage: 0, no_fix: 0, stale: 0 };
    this.trails.sweep(now);
    for (const [address, verdict] of this.aircraft) {
      if (verdict.at) verdict.tracked = this.trails.newest(address);
      if (now - verdict.time > FORGET_S) this.aircraft.delete(address);
      else counts[look(verdict, now).symbol] += 1;
    }
    return counts;
  }
}

/** A verdict fades as its place ages, and loses its symbol, so that none stays clean unrenewed. */
export function look(verdict, now) {
  const age = now - verdict.time;
  if (verdict.lost || age > STANDS_S) return { symbol: "stale", opacity: 0.7 };
  const placed = verdict.at ? (verdict.tracked?.time ?? verdict.last_time ?? 0) : verdict.time;
  const faded = Math.min(Math.max(now - placed - FRESH_S, 0) / (STANDS_S - FRESH_S), 1);
  return { symbol: verdict.verdict, opacity: 1 - 0.7 * faded };
}

export function describe(verdict, now) {
  const { symbol } = look(verdict, now);
  if (symbol === "clean") return `clean to ${nmAtMost(verdict.resolution_km)}`;
  if (symbol === "no_fix" && !verdict.tracked) return `place unknown, ${lastFix(verdict, now)}`;
  return {
    suspect: "suspect",
    insufficient_coverage: "cannot tell",
    no_fix: "no fix",
    stale: "out of date",
  }[symbol];
}

/** As [lat, lon], which may be null. */
export const placeOf = ({ tracked, at, lat, lon }) =>
  tracked ? [tracked.lat, tracked.lon] : (at ?? [lat, lon]);

/** Blank fields still get verdicts. Only a later position says more than "no fix". */
const supersedes = ({ lat, time }, listing) => lat !== null && time > listing.time + RELISTED_S;

function course(known, { lat, lon }) {
  if (!known?.from || lat === null) return { from: lat === null ? null : [lat, lon] };
  const north = lat - known.from[0];
  const east = (lon - known.from[1]) * Math.cos((lat * Math.PI) / 180);
  if (Math.hypot(north, east) < HEADING_DEGREES)
    return { from: known.from, heading: known.heading };
  return { from: [lat, lon], heading: Math.atan2(east, north) };
}
