// Finding an aircraft, and reading its verdict.

import { facts, html, level, link, nameOf, nmAtMost, offset, place, quiet, utc } from "./dom.js";
import { goesOn, placesOf, viewOfId } from "./items.js";
import { listingFacts } from "./no-fix.js";
import { describe, look, placeOf } from "./traffic.js";
import { trackFacts } from "./trails.js";

const MOST_FOUND = 20;
const PAST_OF = 3;
const TONES = { clean: "good", suspect: "problem" };

const unheard = (app, words) =>
  quiet(app.isLive() ? words : "The console is not live, so it cannot tell what is being heard.");

const pastOf = (aircraft) =>
  html(
    "p",
    { key: aircraft },
    link(historyOf(aircraft), `Past incidents of ${aircraft.toUpperCase()}`),
  );

const historyOf = (aircraft) => ({ history: "", since: 0, aircraft });

/** The incident of a spoof that is going on, which says where the aircraft really is. */
function spoofOf({ incident }, app) {
  const found = app.incidents.get(incident);
  return found && goesOn(found, app.now()) ? found : undefined;
}

/** The view that Enter opens. */
export function bestMatch(text, app) {
  const [first] = app.traffic.find(text);
  return viewOfId(text) ?? (first ? { aircraft: first.aircraft } : historyOf(text.trim()));
}

export function matches(text, app) {
  const named = viewOfId(text);
  if (named) return html("p", { id: "found" }, link(named, `Open ${text.trim()}`));
  const found = app.traffic.find(text);
  const row = (verdict) =>
    html(
      "li",
      { key: verdict.aircraft },
      link({ aircraft: verdict.aircraft }, nameOf(verdict), { class: "address" }),
      html("span", { class: "quiet" }, verdict.aircraft.toUpperCase()),
      describe(verdict, app.now()),
    );
  return html(
    "section",
    { class: "page", id: "found" },
    html("ul", { class: "rows" }, found.slice(0, MOST_FOUND).map(row)),
    !found.length && unheard(app, "No such aircraft is being heard in this region."),
    found.length > MOST_FOUND && quiet(`And ${found.length - MOST_FOUND} more.`),
    found.length
      ? found.slice(0, PAST_OF).map((each) => pastOf(nameOf(each)))
      : pastOf(text.trim()),
  );
}

export class AircraftPage {
  constructor(app, address) {
    Object.assign(this, { app, address: address.toLowerCase() });
  }

  /** The page's name may also be a callsign. */
  get verdict() {
    const named = ({ aircraft, callsign }) =>
      [aircraft, callsign?.toLowerCase()].includes(this.address);
    return this.app.traffic.find(this.address).find(named);
  }

  selected() {
    const { verdict } = this;
    const incident = verdict && spoofOf(verdict, this.app);
    if (incident) return { incident, places: placesOf([incident]) };
    const at = verdict && placeOf(verdict);
    return at?.[0] == null ? {} : { verdict, places: [at] };
  }

  view() {
    const { verdict } = this;
    return html(
      "section",
      { class: "page", id: "aircraft" },
      html("h2", { class: "address" }, nameOf(verdict ?? { aircraft: this.address })),
      verdict
        ? this.#standing(verdict)
        : unheard(this.app, "It is not being heard in this region."),
      pastOf(this.address),
    );
  }

  #standing(verdict) {
    const { symbol } = look(verdict, this.app.now());
    const { incident } = verdict;
    const spoof = spoofOf(verdict, this.app);
    const degraded = this.app.degraded.spells().find(({ aircraft }) => aircraft === verdict.aircraft);
    const point = this.app.traffic.trails.newest(verdict.aircraft);
    return [
      html("h3", { class: TONES[symbol] ?? "quiet" }, describe(verdict, this.app.now())),
      html("p", {}, meaning(symbol, verdict, point)),
      facts([
        ["Address", verdict.aircraft.toUpperCase()],
        ["Altitude", altitudeOf(verdict, symbol)],
        ...(verdict.verdict === "no_fix" ? listingFacts(verdict) : claimFacts(verdict, spoof)),
        ["Own fix", degraded && `degraded since ${utc(degraded.since)}`],
        ...trackFacts(point),
        ["As of", `${utc(verdict.time)}${verdict.time_basis === "arrived" ? " or earlier" : ""}`],
        ["Incident", incident && link({ incident }, incident)],
      ]),
    ];
  }
}

const BASES = {
  timing: "The signal's arrival times fit its position.",
  fingerprint: "Only who hears it, and how strongly, vouches for its position. That can mislead.",
};

function claimFacts(verdict, spoof) {
  const heard = spoof ?? verdict;
  const rough = spoof && `roughly ${place(spoof.heard_lat, spoof.heard_lon)}`;
  return [
    ["Claims", place(verdict.lat, verdict.lon)],
    ["Heard at", place(heard.true_lat, heard.true_lon, heard.true_radius_km) ?? rough],
    ["Out by", offset(heard)],
    ["Copies", `${verdict.receptions.length} of its last message`],
  ];
}

/** A clean verdict need not vouch for the altitude. */
function altitudeOf({ altitude_ft, vertical_resolution_km: checked }, symbol) {
  if (altitude_ft == null || symbol !== "clean") return level(altitude_ft);
  return `${level(altitude_ft)}, ${checked ? `checked to ${nmAtMost(checked)}` : "not checked"}`;
}

function meaning(symbol, { resolution_km, basis }, point) {
  if (symbol === "clean") {
    return `${BASES[basis]} This rules out an error of ${nmAtMost(resolution_km)} or more: at most 1 in 20 aircraft that far out would be called clean. A smaller error is not ruled out.`;
  }
  const shown = point ? "where the receivers track it" : "where it was last known to be, not where it is";
  return {
    suspect: "What the receivers heard does not fit the position that it broadcasts.",
    insufficient_coverage: "Its position cannot be checked. This rules nothing out.",
    no_fix: `It is heard, but broadcasts no position: it is jammed, or its GPS is broken. The map shows ${shown}.`,
    stale: "Its last verdict no longer stands. This rules nothing out.",
  }[symbol];
}
