// Spells: when an aircraft was spoofed, had no fix, or reported a poor one.

import { flightLink, html, level, link, place, quiet, span, utc } from "./dom.js";
import { Resource } from "./resource.js";

const EVERY_MS = 2000;
const MOST_LISTED = 500;
const EFFECTS = { spoofed: "Spoofed", no_fix: "No fix", degraded: "Degraded fix" };
const ENDINGS = { recovered: "Recovered", unheard: "Last heard" };

/** The aircraft that have joined each area event since it was marked. */
export class Newcomers {
  #known = new Map(); // by event: {marked, answer}

  constructor(api) {
    this.api = api;
  }

  /** Their spells, newest first. Undefined unless that is known. */
  of({ area_event, state, mark, marked }) {
    if (!mark || !marked || state === "ended") return void this.#known.delete(area_event);
    if (this.#known.get(area_event)?.marked !== marked) {
      const load = () => this.api.request(`area-events/${area_event}/aircraft?since=${marked}`);
      this.#known.set(area_event, { marked, answer: new Resource(load, EVERY_MS) });
    }
    const { answer } = this.#known.get(area_event);
    answer.refresh();
    return answer.error ? undefined : answer.value?.aircraft;
  }
}

/** The aircraft whose own figures say that their fix is poor just now. */
export class Degraded {
  #answer;

  constructor(app) {
    this.app = app;
    const load = async () => {
      const { spells } = await app.api.request(`spells?since=${app.now()}`);
      return spells.filter(({ effect, until }) => effect === "degraded" && until === null);
    };
    this.#answer = new Resource(load, EVERY_MS);
  }

  refresh() {
    this.#answer.refresh();
  }

  /** Those that are still sending positions in this region, oldest first. */
  spells() {
    const isHere = ({ aircraft }) => this.app.traffic.aircraft.get(aircraft)?.lat != null;
    return this.#answer.value?.filter(isHere) ?? [];
  }

  view(isWanted = () => true) {
    const spells = this.spells().filter(isWanted);
    if (!spells.length) return null;
    const row = (spell) =>
      html(
        "li",
        { key: spell.aircraft },
        flightLink(spell),
        html("span", {}, level(this.app.traffic.aircraft.get(spell.aircraft).altitude_ft)),
        html("time", {}, `since ${utc(spell.since)}`),
      );
    return html(
      "section",
      { class: "page", id: "degraded" },
      html("h4", {}, `Degraded fix: ${spells.length} aircraft`),
      html("ul", { class: "rows" }, spells.slice(0, MOST_LISTED).map(row)),
      spells.length > MOST_LISTED && quiet(`And ${spells.length - MOST_LISTED} more.`),
    );
  }
}

export const keyOf = ({ aircraft, effect, since }) => `${aircraft} ${effect} ${since}`;

export function spellCard(spell) {
  const { effect, since, until, ending, area_event, lat, lon, radius_km, altitude_ft } = spell;
  const lasted = until === null ? ", and it goes on" : ` for ${span(until - since)}${ending === "unheard" ? " or more" : ""}`;
  const struck = [place(lat, lon, radius_km), level(altitude_ft)].filter(Boolean).join(", ");
  const line = (...parts) => html("p", { class: "line" }, parts);
  return html(
    "article",
    { key: keyOf(spell), class: "spell" },
    html("h3", {}, flightLink(spell), html("time", {}, utc(since))),
    line(html("b", {}, `${EFFECTS[effect]}${lasted}. `), area_event && link({ event: area_event }, "Its area event")),
    struck && line(`Struck at ${struck}.`),
    ending && line(`${ENDINGS[ending]} ${utc(until)}.`),
  );
}
