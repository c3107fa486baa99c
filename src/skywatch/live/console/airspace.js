// FIRs, sectors and routes on the map, and the names of those that an event or a gap touches.

import { html, level } from "./dom.js";
import { near } from "./map.js";
import { pause } from "./pause.js";

const EVERY_MS = 600_000;
const RETRY_MS = 5000;
const ANSWER_MS = 15_000;
const LEAST_NAMED_ZOOM = { fir: 4, sector: 7, route: 7.5 };
const STYLES = {
  fir: { color: "#8d9db1", weight: 1.1 },
  sector: { color: "#5d7188", weight: 0.8, dashArray: "5 4" },
  route: { color: "#4a6a96", weight: 0.8 },
};
const LINE_PX = 13;
const TITLES = { fir: "FIRs", sector: "Sectors", route: "Routes" };

/** Keeps it drawn as the administrator changes it. */
export async function drawAirspace(api, { map, centre }) {
  const group = L.layerGroup().addTo(map);
  const showNames = () => {
    for (const [kind, zoom] of Object.entries(LEAST_NAMED_ZOOM)) {
      map.getContainer().classList.toggle(`names-${kind}`, map.getZoom() >= zoom);
    }
  };
  map.on("zoomend", showNames);
  showNames();
  for (;;) {
    const found = await api.request("airspace.geojson", { timeoutMs: ANSWER_MS }).catch(() => null);
    if (found) group.clearLayers();
    const stacks = new Map();
    for (const feature of found?.features ?? []) group.addLayer(layerOf(feature, centre, stacks));
    await pause(found ? EVERY_MS : RETRY_MS);
  }
}

/** `stacks` counts the outlines so far, so that sectors above one another get a line each for their names. */
function layerOf(feature, centre, stacks) {
  const { kind, id } = feature.properties;
  const style = { ...STYLES[kind], fill: false };
  const coordsToLatLng = ([lon, lat]) => L.latLng(lat, near(lon, centre));
  const layer = L.GeoJSON.geometryToLayer(feature, { ...style, coordsToLatLng, interactive: false });
  const name = Object.assign(document.createElement("span"), { textContent: id });
  const outline = layer.getBounds().toBBoxString();
  const line = stacks.get(outline) ?? 0;
  stacks.set(outline, line + 1);
  const offset = [0, line * LINE_PX];
  return layer.bindTooltip(name, { permanent: true, direction: "center", offset, className: `name ${kind}` });
}

/** For `facts`. */
export function airspaceFacts({ near: place, airspace = [], aerodromes = [] } = {}) {
  const lines = (rows) => rows.length > 0 && rows.map((words) => html("p", {}, words));
  const named = Object.entries(TITLES).map(([kind, title]) => [
    title,
    lines(airspace.filter((each) => each.kind === kind).map(inWords)),
  ]);
  return [["Where", place], ...named, ["Aerodromes", aerodromes.map(({ icao }) => icao).join(" ")]];
}

function inWords({ id, name, lower_fl, upper_fl, flights, lowest_fl, highest_fl }) {
  const title = name && name !== id ? `${id} ${name}` : id;
  const band = upper_fl ? `${level(100 * lower_fl)} to ${level(100 * upper_fl)}` : `from ${level(100 * lower_fl)}`;
  const own = lower_fl || upper_fl ? `${title} (${band})` : title;
  if (flights === undefined) return own;
  const levels = new Set([lowest_fl, highest_fl].filter((fl) => fl !== null).map((fl) => level(100 * fl)));
  return `${own}: ${flights || "none"} struck${levels.size ? ` at ${[...levels].join(" to ")}` : ""}`;
}
