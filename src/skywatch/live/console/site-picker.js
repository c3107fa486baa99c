// A map and three fields that give one site. The map is the console's own, and asks no other host.

import { addLand, near } from "./map.js";
import { byId, html, quiet, render } from "./dom.js";

const FOOT_M = 0.3048;
const LIMITS = {
  lat: ["latitude", -90, 90],
  lon: ["longitude", -180, 180],
  alt_m: ["height", -500, 9000],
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

/** Takes a decimal comma, and the minus sign of a typeset page. NaN for anything else. */
function numberIn(typed) {
  const text = typed.trim().replace(",", ".").replace("−", "-");
  return /^[-+]?\d+(\.\d*)?$/.test(text) ? Number(text) : NaN;
}

/** A height may name its unit. */
function metresIn(typed) {
  const [, figure, feet] = typed.trim().match(/^(.*?)\s*(?:m|(ft|feet|'))?$/i);
  if (/^[1-9][.,]\d{3}$/.test(figure)) {
    const readings = `${figure.replace(/[.,]/, "")} or ${numberIn(figure).toFixed(1)}`;
    throw new Error(`The height ${figure} can be read in two ways. Write ${readings}.`);
  }
  return feet ? +(numberIn(figure) * FOOT_M).toFixed(1) : numberIn(figure);
}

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
    const options = { renderer: L.canvas(), zoomAnimation: false, minZoom: 1, maxZoom: 15 };
    this.#map = L.map(byId("map"), options).setView([35, 0], 1);
    this.#map.attributionControl.setPrefix("Leaflet").addAttribution("Natural Earth");
    L.control.scale({ imperial: false }).addTo(this.#map);
    addLand(this.#map, 0);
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
    const read = ([name, [words, least, most]]) => {
      const value = (name === "alt_m" ? metresIn : numberIn)(this.#form[name].value);
      if (value >= least && value <= most) return [name, value];
      throw new Error(`The ${words} must be a decimal number from ${least} to ${most}.`);
    };
    return Object.fromEntries(Object.entries(LIMITS).map(read));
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
    const at = [this.#form.lat, this.#form.lon].map(({ value }) => numberIn(value));
    if (!(Math.abs(at[0]) <= 90 && Math.abs(at[1]) <= 180)) return;
    this.#pin.setLatLng(at).addTo(this.#map);
    if (follow) this.#map.setView(at, Math.max(this.#map.getZoom(), 5));
  }
}
