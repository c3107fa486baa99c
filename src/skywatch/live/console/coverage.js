// What the receivers could rule out at the chosen level, and the gaps that have opened in that.

import { hatching } from "./cells.js";
import { byId, html, KM_PER_NM, level, link, nm, nmAtMost, place, timeOfDay } from "./dom.js";
import { Resource } from "./resource.js";
import { colour } from "./symbols.js";

const EVERY_MS = 5000;
const STANDS_S = 30;
const BLIND = "Blind: no spoof would be alerted";
const GREENS = { 1: "#2b7469", 3: "#25635c", 10: "#205350", 50: "#28425e" };
const UNCOVERED = {
  thin: { fill: hatching(colour.unknown), words: "Thin: heard, but it may not be checked" },
  lost: { fill: hatching(colour.suspect, true), words: "Gone blind within the last hour" },
};

export class Coverage {
  #made = {};

  constructor(api) {
    this.map = new Resource(() => api.request("coverage"), EVERY_MS);
    if (sessionStorage.level) byId("level").value = sessionStorage.level;
    byId("level").onchange = ({ target }) => (sessionStorage.level = target.value);
  }

  /** Until a person chooses a level, it is one at which the selected gap shows, or an open one. */
  follow(selected, items) {
    const isOpen = ({ gap }) => gap && !gap.ending && gap.mark !== "dismissed";
    const gap = selected ?? items.find(isOpen)?.gap;
    if (gap && !sessionStorage.level) showLevelOf(gap);
  }

  /** For a `CellLayer`. Null while coverage is unknown. */
  picture(now) {
    this.map.refresh();
    const [{ value }, floor] = [this.map, byId("level").value];
    if (!value?.known || now - value.time > STANDS_S) return null;
    if (this.#made.value !== value || this.#made.floor !== floor) {
      const areas = gathered(value.areas, floor);
      const picture = { opacity: 0.36, backdrop: "black", areas, elsewhere: BLIND };
      this.#made = { value, floor, picture };
    }
    return this.#made.picture;
  }
}

/** Those that look alike at this level are drawn as one, which leaves no seams. */
function gathered(areas, floor) {
  const alike = new Map();
  for (const area of areas) {
    const [state, fine] = [area[`state_${floor}`], area[`resolution_km_${floor}`]];
    if (state === "blind") continue;
    const look = UNCOVERED[state] ?? { fill: GREENS[fine], words: `Rules out ${nmAtMost(fine)}` };
    alike.set(look.words, { ...look, cells: area.cells.concat(alike.get(look.words)?.cells ?? []) });
  }
  return [...alike.values()];
}

/** The highest at which the map shows it. */
export function showLevelOf({ below_ft }) {
  const floors = [...byId("level").options].map(({ value }) => value);
  const floor = floors.find((each) => each < (below_ft ?? Infinity));
  if (byId("level").value !== floor) byId("level").value = floor;
}

export const extent = (area_km2) => `${Math.round(area_km2 / KM_PER_NM ** 2).toLocaleString("en")} NM²`;

export const levelsOf = ({ below_ft }) => (below_ft ? `at some levels below ${level(below_ft)}` : "in parts at every level");

/** One that has been restored, or that a search found, is given as it was at its worst. */
export function gapLines(each) {
  const { gap, area_km2, ending, stages, lat, lon, radius_km, near } = each;
  const worst = stages?.length > 1 && stages.find((stage) => stage.area_km2 === area_km2);
  const when = worst && ` from ${timeOfDay(worst.since)}${worst.until ? ` to ${timeOfDay(worst.until)}` : ""}`;
  const isPast = ending === "restored" || worst?.until;
  return [
    link({ gap }, "Gone blind"),
    html("b", {}, isPast && !worst && "At worst ", `${extent(area_km2)}${isPast ? " were" : ""} lost`, when, " "),
    html("b", {}, `${levelsOf(each)}.`),
    `In parts within ${nm(radius_km)} of ${place(lat, lon)}${near ? `, ${near}` : ""}.`,
  ];
}
