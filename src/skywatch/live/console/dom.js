// Building the page and wording values. Text always goes in as text, never as markup.
// Preact changes only what differs, so a redraw keeps the focus and a click in progress.

import { h as html } from "./vendor/preact/preact.module.js";

export { render } from "./vendor/preact/preact.module.js";
export { html, html as svg };

export const byId = (id) => document.getElementById(id);

export const quiet = (...words) => html("p", { class: "quiet" }, words);

export const problem = (words) => words && html("p", { class: "problem" }, words);

/** A link to one of the console's views, such as {incident: id}. */
export const link = (view, words, properties) =>
  html("a", { href: `#${new URLSearchParams(view)}`, ...properties }, words);

/** A definition list of [term, value] pairs, without those that have no value. */
export function facts(pairs) {
  const known = pairs.filter(([, value]) => value);
  return html(
    "dl",
    {},
    known.map(([term, value]) =>
      html("div", { key: term }, html("dt", {}, term), html("dd", {}, value)),
    ),
  );
}

const iso = (seconds) => new Date(seconds * 1000).toISOString();

export const timeOfDay = (seconds) => `${iso(seconds).slice(11, 19)}Z`;

export const utc = (seconds) => `${iso(seconds).slice(0, 10)} ${timeOfDay(seconds)}`;

export function span(seconds) {
  const units = { days: 86_400, hours: 3600, minutes: 60 };
  const [unit, size] = Object.entries(units).find(([, each]) => seconds >= 2 * each) ?? ["s", 1];
  return `${Math.floor(seconds / size)} ${unit}`;
}

export const km = (value) => `${value < 10 ? value.toFixed(1) : Math.round(value)} km`;

export const KM_PER_NM = 1.852;

const miles = (value) => `${value < 10 ? value.toFixed(1) : Math.round(value)} NM`;

/** The API has kilometres and feet, and a controller nautical miles and flight levels. */
export const nm = (valueKm) => miles(Math.max(valueKm / KM_PER_NM, 0.1));

/** What is ruled out must not be rounded down. */
export function nmAtMost(valueKm) {
  const value = valueKm / KM_PER_NM;
  return miles(value < 10 ? Math.ceil(value * 10 - 1e-6) / 10 : Math.ceil(value));
}

export const level = (feet) =>
  feet != null && `FL${`${Math.round(Math.max(feet, 0) / 100)}`.padStart(3, "0")}`;

/** Controllers know a flight by its callsign. */
export const nameOf = ({ callsign, aircraft }) => callsign ?? aircraft.toUpperCase();

/** A link to its incident, or else to the aircraft. */
export function flightLink(flight) {
  const { incident, aircraft } = flight;
  return link(incident ? { incident } : { aircraft }, nameOf(flight), { class: "address" });
}

export function place(lat, lon, radiusKm) {
  if (lat == null) return null;
  const north = `${Math.abs(lat).toFixed(3)}°${lat < 0 ? "S" : "N"}`;
  const east = `${Math.abs(lon).toFixed(3)}°${lon < 0 ? "W" : "E"}`;
  return `${north} ${east}${radiusKm ? ` ± ${nmAtMost(radiusKm)}` : ""}`;
}

export const within = ({ lat, lon, radius_km }) => `within ${nm(radius_km)} of ${place(lat, lon)}`;

/** How far a claim is from where the crowd hears the aircraft, if both are known. */
export function offset({ lat, lon, true_lat, true_lon }) {
  if (lat == null || true_lat == null) return null;
  return nm(L.latLng(lat, lon).distanceTo([true_lat, true_lon]) / 1000);
}
