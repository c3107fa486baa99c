// Members of an area event that are spoofed otherwise than the rest, and so are another attack.

const SPOT_KM = 20;
const DRAG_KM = 50; // beyond this, one bearing may only mean one distant place
const ONE_WAY_RADIANS = 0.3;
const FEWEST = 8;
const MOST = 0.8; // of its members, for an event to have one bearing
const KM_PER_DEGREE = 111.2;

/** A test of whether an incident strays from this item's event. */
export function straysFrom({ event, incidents }) {
  if (event.sent_to_lat !== null) return (incident) => hasLeft(event, incident);
  const shifts = incidents.map(shiftOf).filter(Boolean);
  const usualKm = shifts.map(({ km }) => km).sort((a, b) => a - b)[shifts.length >> 1];
  const isOffBearing = offBearing(shifts.filter(({ doubt }) => doubt < Math.PI / 2));
  return (incident) => {
    const shift = shiftOf(incident);
    return shift && (shift.km > 3 * usualKm + SPOT_KM || isOffBearing(shift));
  };
}

/** A test that nothing passes, unless these are dragged one way. */
function offBearing(shifts) {
  const sum = (part) => shifts.reduce((total, { bearing }) => total + part(bearing), 0);
  const usual = Math.atan2(sum(Math.sin), sum(Math.cos));
  const isOff = ({ bearing, doubt }) =>
    Math.cos(bearing - usual) < Math.cos(ONE_WAY_RADIANS + doubt);
  const alike = shifts.filter((each) => each.km < DRAG_KM && !isOff(each)).length;
  return alike >= Math.max(FEWEST, MOST * shifts.length) ? isOff : () => false;
}

/** An event sends its aircraft to one place, and this one has since been sent elsewhere. */
const hasLeft = ({ sent_to_lat, sent_to_lon }, { lat, lon, renewed, state }) =>
  renewed &&
  state !== "closed" &&
  lat !== null &&
  L.latLng(lat, lon).distanceTo([sent_to_lat, sent_to_lon]) > SPOT_KM * 1000;

/** At its worst alert, which every console knows. Its `doubt` is NaN if it has no bearing. */
function shiftOf({ worst: { lat, lon, true_lat, true_lon, true_radius_km } }) {
  if ([lat, true_lat, true_radius_km].includes(null)) return null;
  const north = lat - true_lat;
  const east = (((lon - true_lon + 540) % 360) - 180) * Math.cos((lat * Math.PI) / 180);
  const km = KM_PER_DEGREE * Math.hypot(north, east);
  return { km, bearing: Math.atan2(east, north), doubt: Math.asin(true_radius_km / km) };
}
