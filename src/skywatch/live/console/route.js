// Checks a planned route: which legs are affected, and on which the network is blind.

import { html, level, link, place, problem, quiet, utc } from "./dom.js";
import { degreesIn } from "./figures.js";
import { Resource } from "./resource.js";

const EVERY_MS = 3000;
const STANDS_S = 10;
const ANSWER_MS = 15_000;
const EXAMPLE = "EFHK\n59.0 24.0 350\nRIGA 56.9 24.0 FL350\nEPWA";
const WORDS = {
  affected: "Interference now",
  often_affected: "Interference in the last 24 h",
  blind: "Blind: we could not tell",
  unknown: "Unknown: outside this region, or not being heard on time",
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
      const waypoints = this.text.split("\n").filter((line) => line.trim()).map(waypointOf);
      if (waypoints.length < 2) throw new Error("A route needs two waypoints or more, each on its own line.");
      return app.api.request("route", { method: "POST", body: { waypoints }, timeoutMs: ANSWER_MS });
    };
    this.check = new Resource(load, EVERY_MS);
  }

  refresh() {
    if (this.text) this.check.refresh();
  }

  /** An answer that may have been overtaken must not go on saying that a leg is clear. */
  get #legs() {
    const { app, check } = this;
    const legs = check.error ? undefined : check.value?.legs;
    if (!legs || (app.isLive() && !app.isPartial() && app.now() - check.value.time < STANDS_S)) return legs;
    const doubted = (part) => (["clear", "thin"].includes(part.state) ? { ...part, state: "unknown" } : part);
    return legs.map((leg) => ({ ...doubted(leg), stretches: leg.stretches.map(doubted) }));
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
      this.#legs && quiet(`As of ${utc(this.check.value.time)}.`),
      this.#legs?.map(legCard) ?? (this.text && !this.check.error && quiet("Checking…")),
    );
  }
}

/** A comma may part two figures, or be a decimal one. Only one reading leaves no figure in the name. */
function waypointOf(line, index) {
  if (/^\w{3,4}$/.test(line.trim())) return { aerodrome: line.trim() };
  for (const between of [/[\s,;]+/, /,?[\s;]+/]) {
    const words = line.split(between).filter(Boolean);
    const [name, [north = "", east = "", height = ""]] = [words.slice(0, -3), words.slice(-3)];
    const [lat, lon] = [degreesIn(north, "NS"), degreesIn(east, "EW")];
    const fl = Number(height.match(/^(?:FL?)?(\d{1,3})$/i)?.[1]);
    const isPlace = Math.abs(lat) <= 90 && Math.abs(lon) <= 180 && fl <= 700;
    if (isPlace && name.every((word) => /\p{L}/u.test(word))) return { name: name.join(" ") || null, lat, lon, fl };
  }
  throw new Error(`Waypoint ${index + 1} needs a latitude and a longitude in decimal degrees, and a flight level, such as 59.0 24.0 350. A name cannot be a number.`);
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
