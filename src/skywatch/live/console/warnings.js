// Who is next: the aircraft that are expected to fly into an event's interference.

import { flightLink, html, level, link, quiet } from "./dom.js";
import { Resource } from "./resource.js";

const EVERY_MS = 2000;
const MOST_LISTED = 500;

export class Warnings {
  #answer;

  constructor(app) {
    this.app = app;
    this.#answer = new Resource(() => app.api.request("warnings"), EVERY_MS);
  }

  refresh() {
    this.#answer.refresh();
  }

  /** Soonest first, each where it is now. A dismissed event's are given only if it is named. */
  standing(id) {
    const { traffic, events } = this.app;
    const flying = (warning) => {
      const now = traffic.aircraft.get(warning.aircraft);
      const { lat, lon } = now?.lat == null ? warning : now;
      return { ...warning, lat, lon, callsign: now?.callsign };
    };
    return (this.#answer.value?.warnings ?? [])
      .filter(({ area_event }) => (id ? area_event === id : events.get(area_event)?.mark !== "dismissed"))
      .map(flying)
      .sort((a, b) => a.expected - b.expected || a.aircraft.localeCompare(b.aircraft));
  }

  /** Of one area event, or else of all. */
  view(id) {
    const warnings = this.standing(id);
    if (!warnings.length) return null;
    const row = (warning) => {
      const { aircraft, area_event, altitude_ft, chance, expected } = warning;
      const minutes = Math.round((expected - this.app.now()) / 60);
      const when = minutes > 0 ? `in about ${minutes} min` : "at any time";
      const words = `${Math.round(100 * chance)}% likely, ${when}`;
      return html(
        "li",
        { key: aircraft },
        flightLink(warning),
        html("span", {}, level(altitude_ft)),
        this.app.events.has(area_event) && !id ? link({ event: area_event }, words) : html("span", {}, words),
      );
    };
    return html(
      "section",
      { class: "page", id: "warnings" },
      html("h4", {}, `Flying towards interference: ${warnings.length} aircraft`),
      html("ul", { class: "rows" }, warnings.slice(0, MOST_LISTED).map(row)),
      warnings.length > MOST_LISTED && quiet(`And ${warnings.length - MOST_LISTED} more.`),
    );
  }
}
