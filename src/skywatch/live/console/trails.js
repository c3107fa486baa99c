// Where the crowd has lately tracked each aircraft that is suspect or has no fix.

import { place } from "./dom.js";

const STANDS_S = 10;
const TRAIL_S = 120;
const STEP_S = 5; // between the points that a trail keeps

export class Trails {
  #points = new Map(); // by aircraft, oldest first

  add(point) {
    const points = this.#points.get(point.aircraft) ?? [];
    if (point.time <= points.at(-1)?.time) return;
    if (point.time - points.at(-1)?.time > STANDS_S) points.length = 0;
    if (points.at(-1)?.time - points.at(-2)?.time < STEP_S) points.pop();
    const recent = points.filter(({ time }) => time > point.time - TRAIL_S);
    this.#points.set(point.aircraft, [...recent, point]);
  }

  /** A trail ends with its track, so that no line is drawn across what was not heard. */
  sweep(now) {
    for (const [aircraft, points] of this.#points) {
      if (now - points.at(-1).time > STANDS_S) this.#points.delete(aircraft);
    }
  }

  /** The stream has only the present, so a new console asks for what came before `now`. */
  async recall(api, now) {
    const query = new URLSearchParams({ since: now - TRAIL_S, until: now + STANDS_S });
    const { rows } = await api.request(`playback/tracks?${query}`).catch(() => ({ rows: [] }));
    const every = [...rows, ...[...this.all()].flat()].sort((a, b) => a.time - b.time);
    this.#points.clear();
    for (const point of every) this.add(point);
  }

  newest(aircraft) {
    return this.#points.get(aircraft)?.at(-1);
  }

  all() {
    return this.#points.values();
  }
}

export function course({ track_deg, ground_speed_kt }) {
  if (track_deg === null || ground_speed_kt === null) return null;
  const degrees = `${Math.round(track_deg) % 360 || 360}`.padStart(3, "0");
  return `${degrees}° at ${Math.round(ground_speed_kt)} kt`;
}

export const trackFacts = (point) => [
  ["Tracked at", point?.reason === "no_fix" && place(point.lat, point.lon, point.radius_km)],
  ["Moving", point && course(point)],
];
