// Checks a planned route: which legs are affected, and on which the network is blind.

import { html, level, link, place, problem, quiet } from "./dom.js";
import { Resource } from "./resource.js";

const EVERY_MS = 10_000;
const ANSWER_MS = 15_000;
const EXAMPLE = "EFHK\n59.0 24.0 350\nRIGA 56.9 24.0 FL350\nEPWA";
const WORDS = {
  affected: "Interference now",
  often_affected: "Interference in the last 24 h",
  blind: "Blind: we could not tell",
  unknown: "Unknown: outside this region, or delayed",
  thin: "Thinly covered",
  clear: "Covered, and none seen",
};
// Interference outranks coverage, so that a stretch with both needs the second in words.
const ALSO = {
  thin: "; thinly covered",
  blind: "; also blind",
  lost: "; also blind",
  unknown: "; coverage unknown",
  outside: "; coverage unknown",
};

export class RoutePage {
  constructor(app, address) {
    Object.assign(this, { app, text: address.get("route") });
    const load = async () => {
      const body = { waypoints: this.text.split("\n").filter((line) => line.trim()).map(waypointOf) };
      return app.api.request("route", { method: "POST", body, timeoutMs: ANSWER_MS });
    };
    this.check = new Resource(load, EVERY_MS);
  }

  refresh() {
    if (this.text) this.check.refresh();
  }

  /** An answer that could not be renewed must not go on saying that a leg is clear. */
  get #legs() {
    return this.check.error ? undefined : this.check.value?.legs;
  }

  selected() {
    const legs = this.#legs;
    return { legs, places: legs?.flatMap(({ from, to }) => [from, to].map(({ lat, lon }) => [lat, lon])) };
  }

  view() {
    const onsubmit = (event) => {
      event.preventDefault();
      location.hash = new URLSearchParams({ route: event.target.elements.route.value.trim() });
    };
    const box = { name: "route", rows: 6, placeholder: EXAMPLE, defaultValue: this.text, "aria-label": "Route" };
    return html(
      "section",
      { class: "page", id: "route" },
      quiet("One waypoint a line: an aerodrome's code, or any name and then latitude, longitude and flight level."),
      html("form", { onsubmit, key: location.hash }, html("textarea", box), html("button", {}, "Check")),
      problem(this.check.error),
      this.#legs?.map(legCard) ?? (this.text && !this.check.error && quiet("Checking…")),
    );
  }
}

function waypointOf(line, index) {
  const words = line.trim().split(/[\s,]+/);
  if (words.length === 1) return { aerodrome: words[0] };
  const [lat, lon, fl] = words.slice(-3).map((word, at) => Number(at === 2 ? word.replace(/^FL(?=\d)/i, "") : word));
  if (![lat, lon, fl].every(Number.isFinite)) {
    throw new Error(`Waypoint ${index + 1} needs a latitude, a longitude and a level, such as 59.0 24.0 350.`);
  }
  return { name: words.slice(0, -3).join(" ") || null, lat, lon, fl };
}

function legCard({ from, to, state, stretches }) {
  const name = (end) => `${end.name ?? place(end.lat, end.lon)} ${level(100 * end.fl)}`;
  const line = (each) =>
    html(
      "p",
      { class: each.state },
      `${Math.round(each.from_nm)} to ${Math.round(each.to_nm)} NM: ${WORDS[each.state]}`,
      each.state.endsWith("affected") && ALSO[each.coverage],
      each.area_events.map((event) => [" ", link({ event }, "(event)")]),
    );
  return html(
    "article",
    {},
    html("b", {}, `${name(from)} to ${name(to)} `, html("span", { class: `badge ${state}` }, state.replace("_", " "))),
    stretches.map(line),
  );
}
