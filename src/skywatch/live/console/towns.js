// The names of towns, for a map that is zoomed in too far to show a coast or a border.

import { near } from "./map.js";
import { colour, freshPen } from "./symbols.js";

export const TOWNS = "console/vendor/geonames/towns.json";

const LEAST_ZOOM = 7;
const ROOM_PX = [130, 55]; // that each keeps clear of smaller ones, across and down

export async function addTowns(map) {
  const canvas = Object.assign(document.createElement("canvas"), { className: "scope towns" });
  map.attributionControl.addAttribution("GeoNames");
  map.getContainer().append(canvas);
  const towns = await (await fetch(TOWNS)).json();
  const draw = () => {
    const pen = freshPen(canvas, map.getSize().x, map.getSize().y);
    Object.assign(pen, { fillStyle: colour.quiet, font: `11px ${getComputedStyle(canvas).fontFamily}` });
    for (const { name, x, y } of map.getZoom() < LEAST_ZOOM ? [] : largestInView(towns, map)) {
      pen.fillRect(x - 1.5, y - 1.5, 3, 3);
      pen.fillText(name, x + 5, y + 4);
    }
  };
  map.on("move resize", draw);
  draw();
}

function largestInView(towns, map) {
  const [bounds, centre, shown] = [map.getBounds(), map.getCenter().lng, []];
  for (const [name, lat, lon] of towns) {
    const at = [lat, near(lon, centre)];
    if (!bounds.contains(at)) continue;
    const { x, y } = map.latLngToContainerPoint(at);
    const crowds = (other) => Math.abs(other.x - x) < ROOM_PX[0] && Math.abs(other.y - y) < ROOM_PX[1];
    if (!shown.some(crowds)) shown.push({ name, x, y });
  }
  return shown;
}
