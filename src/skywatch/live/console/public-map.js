// The delayed map of interference that anybody may see. The address holds the day.

import { Api } from "./api.js";
import { CellLayer } from "./cells.js";
import { byId, span, utc } from "./dom.js";
import { LEVELS } from "./interference.js";
import { makeMap } from "./map.js";
import { deafS, wasDeaf } from "./unheard.js";

const ANSWER_MS = 15_000;
const WORLD = { type: "Polygon", coordinates: [[[-180, -60], [180, -60], [180, 75], [-180, 75]]] };

const { map, centre } = makeMap(byId("map"), WORLD);
const layer = new CellLayer(map, centre);
// Asked for at once, while the gateway that served the page is there to say.
const gateways = await fetch("gateways").then((answer) => answer.json()).catch(() => []);
const api = new Api("", gateways);

async function show() {
  const asked = location.hash;
  const query = new URLSearchParams(asked.length > 1 ? { day: asked.slice(1) } : {});
  const options = { timeoutMs: ANSWER_MS, final: [404] };
  const { day, since, until, unheard = [], areas = [], message } = await api
    .request(`public/interference?${query}`, options)
    .catch((error) => error);
  if (asked !== location.hash) return;
  const places = areas.flatMap(({ cells }) => cells.map((cell) => h3.cellToLatLng(cell)));
  const counted = `${places.length} ${places.length === 1 ? "cell was" : "cells were"} often affected`;
  const deaf = deafS(unheard, since, until);
  const found = () => `${counted}, up to ${utc(until)}.${deaf ? ` Nothing was heard for ${span(deaf)} of that day.` : ""}`;
  const isBlank = !places.length && wasDeaf({ unheard, since, until });
  byId("said").textContent = message ?? (isBlank ? "Nothing was heard on that day." : found());
  if (day) byId("day").value = day;
  layer.show({ opacity: 0.7, areas: areas.map((area) => ({ ...area, ...LEVELS[area.level] })) });
  if (places.length) map.invalidateSize().fitBounds(places, { maxZoom: 6, padding: [60, 60] });
}

byId("day").onchange = ({ target }) => target.value >= "2000" && (location.hash = target.value);
addEventListener("hashchange", show);
show();
