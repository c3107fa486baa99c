// The base map and the operator's region.

export const ATLAS = "console/vendor/world-atlas/countries-50m.json";

/** The same meridian, within half a turn of `centre`. It keeps the Pacific in one piece. */
export const near = (lon, centre) => lon + 360 * Math.round((centre - lon) / 360);

/** The top and bottom of a circle, as [lat, lon]. */
export const spanOf = (lat, lon, radiusKm) =>
  [1, -1].map((way) => [lat + (way * radiusKm) / 111.2, lon]);

const NauticalScale = L.Control.Scale.extend({
  _updateMetric(mostMetres) {
    const miles = this._getRoundNum(mostMetres / 185.2) / 10;
    this._updateScale(this._mScale, `${miles} NM`, (1852 * miles) / mostMetres);
  },
});

/** Leaflet measures only when the window changes, but text that wraps resizes a map too. */
export function newMap(element, options) {
  const map = L.map(element, { renderer: L.canvas({ padding: 0.5 }), zoomAnimation: false, ...options });
  map.attributionControl.setPrefix("Leaflet").addAttribution("Natural Earth");
  new ResizeObserver(() => map.invalidateSize()).observe(element);
  return map;
}

export function makeMap(element, region) {
  const polygons = polygonsOf(region);
  const middles = polygons.map(([outer]) => middle(outer));
  const centre = middles.reduce((sum, lon) => sum + near(lon, middles[0]), 0) / middles.length;
  const map = newMap(element, { zoomSnap: 0.25, minZoom: 2, maxZoom: 13 });
  new NauticalScale({ imperial: false, position: "bottomright" }).addTo(map);
  const style = { color: "#6f9fd8", weight: 1.2, fillOpacity: 0.05, interactive: false };
  const outline = L.polygon(placed(polygons, centre), style);
  map.fitBounds(outline.getBounds(), { padding: [30, 30] });
  outline.addTo(map);
  addLand(map, centre);
  return { map, centre };
}

export async function addLand(map, centre) {
  const world = await (await fetch(ATLAS)).json();
  const countries = topojson.feature(world, world.objects.countries).features;
  const style = { color: "#2c3b4e", weight: 0.8, fillColor: "#17212e", fillOpacity: 1 };
  for (const polygon of countries.flatMap(({ geometry }) => polygonsOf(geometry))) {
    const rings = placed([polygon.map(unbroken)], centre);
    L.polygon(rings, { ...style, interactive: false })
      .addTo(map)
      .bringToBack();
  }
}

const polygonsOf = ({ type, coordinates }) => (type === "Polygon" ? [coordinates] : coordinates);

function middle(ring) {
  const extreme = (pick) => ring.reduce((most, [lon]) => pick(most, lon), ring[0][0]);
  return (extreme(Math.min) + extreme(Math.max)) / 2;
}

/** The atlas lets rings jump across the antimeridian. */
function unbroken(ring) {
  let previous = ring[0][0];
  return ring.map(([lon, lat]) => [(previous = near(lon, previous)), lat]);
}

function placed(polygons, centre) {
  return polygons.map((rings) => {
    const shift = near(middle(rings[0]), centre) - middle(rings[0]);
    return rings.map((ring) => ring.map(([lon, lat]) => [lat, lon + shift]));
  });
}
