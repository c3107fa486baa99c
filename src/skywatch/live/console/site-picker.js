// A map and three fields that give one site. The map is the console's own, and asks no other host.

import { addLand, near, newMap } from "./map.js";
import { byId, html, quiet, render } from "./dom.js";
import { degreesIn, metresIn } from "./figures.js";
import { addTowns } from "./towns.js";

const FIGURES = {
  lat: ["latitude", -90, 90, (typed) => degreesIn(typed, "NS")],
  lon: ["longitude", -180, 180, (typed) => degreesIn(typed, "EW")],
  alt_m: ["height", -500, 9000, metresIn],
};

const LABELS = { lat: "Latitude", lon: "Longitude", alt_m: "Metres above sea level" };

const field = ([name, label]) =>
  html("label", {}, `${label} `, html("input", { name, required: true, autocomplete: "off" }));

const controls = () => [
  html("div", { id: "map", class: "picker", "aria-label": "Map. Click where the antenna is." }),
  html("div", { class: "fields" }, Object.entries(LABELS).map(field)),
  quiet(
    "Click the map, then type the exact figures, to five decimals if you can. ",
    "South and west are negative. Operators never see your site.",
  ),
  html("button", { type: "button", id: "locate" }, "Use this device's position"),
];

export function showOutcome(tone, words) {
  Object.assign(byId("outcome"), { className: tone, textContent: words });
  if (words) byId("outcome").scrollIntoView({ block: "nearest" });
}

export class SitePicker {
  #form;
  #map;
  #pin = L.circleMarker([0, 0], { color: "#8fbcf5", radius: 6, interactive: false });
  #survey = L.circleMarker([0, 0], { color: "#4fc3b0", radius: 9, interactive: false });

  constructor(form) {
    this.#form = form;
    render(controls(), byId("picker"));
    this.#map = newMap(byId("map"), { minZoom: 1, maxZoom: 15 }).setView([35, 0], 1);
    L.control.scale({ imperial: false }).addTo(this.#map);
    addLand(this.#map, 0);
    addTowns(this.#map);
    this.#map.on("click", ({ latlng }) => this.#fill(latlng.lat, near(latlng.lng, 0)));
    form.lat.oninput = form.lon.oninput = () => this.#place(true);
    byId("locate").onclick = () =>
      navigator.geolocation.getCurrentPosition(
        ({ coords }) => this.show({ lat: coords.latitude, lon: coords.longitude }),
        ({ message }) => showOutcome("problem", `This device gave no position: ${message}`),
      );
  }

  /** Throws, in words for the volunteer, unless all three fields make sense. */
  get site() {
    const read = ([name, [words, least, most, figureIn]]) => {
      const value = figureIn(this.#form[name].value);
      if (value >= least && value <= most) return [name, value];
      throw new Error(`The ${words} must be a decimal number from ${least} to ${most}.`);
    };
    const site = Object.fromEntries(Object.entries(FIGURES).map(read));
    if (!site.lat && !site.lon) throw new Error("0, 0 is in the Atlantic. Click the map where the antenna is.");
    return site;
  }

  kmFrom({ lat, lon }) {
    return this.#pin.getLatLng().distanceTo([lat, lon]) / 1000;
  }

  /** The fields as they stand, right or wrong. */
  get typed() {
    return Object.fromEntries(Object.keys(FIGURES).map((name) => [name, this.#form[name].value]));
  }

  set typed(fields) {
    for (const [name, text] of Object.entries(fields)) this.#form[name].value = text;
    this.#place(true);
  }

  show({ lat, lon, alt_m }) {
    if (alt_m != null) this.#form.alt_m.value = alt_m;
    this.#map.setView([lat, lon], 7);
    this.#fill(lat, lon);
  }

  showSurvey(site) {
    if (site) this.#survey.setLatLng([site.lat, site.lon]).addTo(this.#map);
    else this.#survey.remove();
  }

  #fill(lat, lon) {
    [this.#form.lat.value, this.#form.lon.value] = [lat, lon].map((each) => +each.toFixed(6));
    this.#place(false);
  }

  #place(follow) {
    const at = [degreesIn(this.#form.lat.value, "NS"), degreesIn(this.#form.lon.value, "EW")];
    if (!(Math.abs(at[0]) <= 90 && Math.abs(at[1]) <= 180)) return;
    this.#pin.setLatLng(at).addTo(this.#map);
    if (follow) this.#map.setView(at, Math.max(this.#map.getZoom(), 5));
  }
}
