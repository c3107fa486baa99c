// A volunteer's own map: how far the receiver hears, beside how far it did on an earlier day.

import { byId, html, km, problem, quiet, render, utc } from "./dom.js";
import { addLand, newMap } from "./map.js";
import { addTowns } from "./towns.js";

const LEVELS = { 35000: "#4fc3b0", 20000: "#8fbcf5", 10000: "#e3b341" };
const STANDS_MS = 60_000;
const KM_PER_DEGREE = 111.2;

export class ReachMap {
  #map = newMap(byId("reach-map"), { minZoom: 2, maxZoom: 10 });
  #rings = L.featureGroup().addTo(this.#map);
  #shows = 0;
  #askedAt = 0;

  /** `ask(path)` asks with the owner's key. */
  constructor(ask) {
    this.ask = ask;
    this.#map.setView([35, 0], 2);
    addLand(this.#map, 0);
    addTowns(this.#map);
    byId("earlier").onchange = () => this.show(true);
  }

  get isOld() {
    return Date.now() - this.#askedAt > STANDS_MS;
  }

  /** What is there stays while it is only being renewed, and so does the view. */
  async show(afresh) {
    const [own, day] = [++this.#shows, byId("earlier").value];
    if (day > utc(Date.now() / 1000)) return render(problem("That day has not come yet."), byId("reach-words"));
    this.#askedAt = Date.now();
    const queries = ["", ...(day >= "2000" ? [`?time=${Date.parse(`${day}T23:59:59Z`) / 1000}`] : [])];
    if (afresh) this.#rings.clearLayers();
    if (afresh) render(quiet("Reading…"), byId("reach-words"));
    const maps = await Promise.all(queries.map((query) => this.ask(`receiver/coverage${query}`))).then(
      (answers) => answers.map(({ coverage }) => coverage),
      (error) => error,
    );
    if (own !== this.#shows) return;
    const isFramed = this.#rings.getLayers().length > 0;
    this.#rings.clearLayers();
    if (maps.message) return render(problem(maps.message), byId("reach-words"));
    for (const [index, map] of maps.entries()) if (map) this.#draw(map, index ? "4 5" : null);
    if (maps.some(Boolean) && !isFramed) this.#map.invalidateSize().fitBounds(this.#rings.getBounds(), { maxZoom: 7 });
    render(maps.map(inWords), byId("reach-words"));
  }

  #draw({ lat, lon, bearings_deg, reach_km }, dashArray) {
    for (const [level, color] of Object.entries(LEVELS)) {
      const corners = bearings_deg.map((degrees, index) => {
        const [turn, reach] = [(degrees * Math.PI) / 180, (reach_km[level][index] ?? 0) / KM_PER_DEGREE];
        return [lat + reach * Math.cos(turn), lon + (reach * Math.sin(turn)) / Math.cos((lat * Math.PI) / 180)];
      });
      L.polygon(corners, { color, dashArray, weight: 1.5, fill: false, interactive: false }).addTo(this.#rings);
    }
  }
}

function inWords(map, index) {
  const title = index ? "Then, dashed" : "Now";
  const known = map?.reach_km[35000].filter((each) => each !== null) ?? [];
  if (!known.length) return quiet(`${title}: nothing ${index ? "had" : "has"} been learned of it yet.`);
  const levels = Object.entries(LEVELS).map(([level, color]) =>
    html("span", { style: { color } }, ` ${km(Math.max(...map.reach_km[level]))} at ${Number(level).toLocaleString("en")} ft;`),
  );
  return html("p", {}, `${title} (${utc(map.time)}), up to`, levels, ` aircraft heard on ${known.length} of ${map.bearings_deg.length} bearings.`);
}
