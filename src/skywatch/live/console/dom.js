// Building elements and wording values. Text always goes in as text, never as markup.

export const byId = (id) => document.getElementById(id);

export function html(tag, properties, ...children) {
  const element = Object.assign(document.createElement(tag), properties);
  element.append(...children.flat().filter(Boolean));
  return element;
}

export function svg(tag, attributes, ...children) {
  const element = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...children.flat());
  return element;
}

/** A definition list of [term, value] pairs, without those that have no value. */
export function facts(pairs) {
  const known = pairs.filter(([, value]) => value);
  return html(
    "dl",
    {},
    known.flatMap(([term, value]) => [html("dt", {}, term), html("dd", {}, value)]),
  );
}

export const utc = (seconds) => `${new Date(seconds * 1000).toISOString().slice(11, 19)}Z`;

export const km = (value) => `${value < 10 ? value.toFixed(1) : Math.round(value)} km`;

export function place(lat, lon) {
  if (lat === null) return null;
  const north = `${Math.abs(lat).toFixed(3)}°${lat < 0 ? "S" : "N"}`;
  return `${north} ${Math.abs(lon).toFixed(3)}°${lon < 0 ? "W" : "E"}`;
}

/** How far an alert's claim is from where the crowd hears the aircraft, if both are known. */
export function offset({ lat, lon, true_lat, true_lon }) {
  if (lat === null || true_lat === null) return null;
  return km(L.latLng(lat, lon).distanceTo([true_lat, true_lon]) / 1000);
}
