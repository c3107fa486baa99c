// Everything that moves, drawn on one canvas above the map: an element for each aircraft is too slow.

import { CellLayer } from "./cells.js";
import { level, nameOf, offset, timeOfDay } from "./dom.js";
import { circleOf, isJamming, phaseOf, stands, titleOf } from "./items.js";
import { makeMap, near, spanOf } from "./map.js";
import { colour, drawSymbol, freshPen, stroke } from "./symbols.js";
import { addTowns } from "./towns.js";
import { describe, look, placeOf } from "./traffic.js";

const LEAST_TO_FIT = 20;
const LEADER_PX = 14; // at least; otherwise it shows a minute of flight
const PICK_PX = 12;
const OUTLINE_MARGIN_PX = 14;

export class Scope {
  #canvas = Object.assign(document.createElement("canvas"), { className: "scope" });
  showsTraffic = true;
  #targets = [];
  #pointer = null;
  #moved = false;
  #before = null;

  /** `view()` gives what to draw: {traffic, items, degraded, warnings, selected, now}. */
  constructor(element, region, view, onPick) {
    Object.assign(this, makeMap(element, region), { view });
    this.cells = new CellLayer(this.map, this.centre);
    addTowns(this.map);
    element.append(this.#canvas);
    this.map.on("dragstart zoomstart", () => (this.#moved = true));
    this.map.on("move resize", () => this.draw());
    this.map.on("mousemove", ({ containerPoint }) => (this.#pointer = containerPoint));
    this.map.on("mouseout", () => (this.#pointer = null));
    this.map.on("click", ({ containerPoint }) => onPick(this.#target(containerPoint)?.view));
  }

  /** Bring [lat, lon] pairs into view. */
  show(places) {
    this.#before ??= this.map.getBounds();
    this.#fit(places, Math.min(90, this.map.getSize().y / 9));
  }

  /** Back to the view that `show` left, since new spoofs may be anywhere in that. */
  showAsBefore() {
    if (this.#before) this.map.fitBounds(this.#before, { animate: false });
    this.#before = null;
  }

  /** A region can be far larger than its coverage. Close in once, unless the view has moved. */
  showTraffic() {
    if (this.#moved) return;
    const places = [...this.view().traffic.aircraft.values()].map(placeOf);
    if (places.length >= LEAST_TO_FIT) this.#fit(places, 10);
  }

  /** What the cell under the pointer stands for. */
  pointedCell() {
    return this.#pointer && this.cells.wordsAt(this.map.containerPointToLatLng(this.#pointer));
  }

  #fit(places, padding) {
    const known = places.filter(([lat]) => lat != null);
    const bounds = known.map(([lat, lon]) => [lat, near(lon, this.centre)]);
    if (!bounds.length) return;
    this.#moved = true;
    this.map.fitBounds(bounds, { padding: [padding, padding], maxZoom: 9, animate: false });
  }

  draw() {
    const { traffic, items, degraded, warnings, selected, now } = this.view();
    const size = this.map.getSize();
    this.pen = freshPen(this.#canvas, size.x, size.y);
    this.#targets = [];
    if (selected.report) this.#drawReport(selected.report);
    if (selected.past) this.#drawPast(selected.past);
    if (!this.showsTraffic) return;
    for (const leg of selected.legs ?? []) this.#drawLeg(leg);
    for (const points of traffic.trails.all()) this.#drawTrack(points);
    for (const verdict of traffic.aircraft.values()) this.#drawAircraft(verdict, now);
    for (const { aircraft } of degraded.spells()) {
      drawSymbol(this.pen, "degraded", this.#point(...placeOf(traffic.aircraft.get(aircraft))));
    }
    for (const warning of warnings.standing()) this.#drawWarning(warning, now);
    const shown = items.map((item) => ({
      event: item.event,
      phase: phaseOf(item, now),
      open: item.event?.mark === "dismissed" ? [] : item.incidents.filter((each) => stands(each, now)),
    }));
    for (const { open } of shown) {
      for (const incident of open) this.#drawOffset(incident, open.length > 5 ? 0.16 : 0.8);
    }
    // Lone spoofs go last, so that no event's label covers theirs.
    for (const { event, phase, open } of shown.toSorted((a, b) => !a.event - !b.event)) {
      if (isJamming(event) && event.state === "opened") this.#drawJamming(event, phase);
      else if (event && open.length > 1) this.#drawArea(open);
      else if (open.length) this.#tag(open[0]);
    }
    for (const { gap } of items) if (gap) this.#drawGap(gap);
    if (selected.event) this.#drawEvent(selected.event);
    if (selected.incident) {
      this.#drawOffset(selected.incident, 1, 2.2);
      this.#tag(selected.incident);
    }
    if (selected.verdict) {
      const [lat, lon] = placeOf(selected.verdict);
      const words = `${nameOf(selected.verdict)}  ${describe(selected.verdict, now)}`;
      this.#label(this.#point(lat, lon), words, colour.text);
    }
    this.#labelPointed();
  }

  #labelPointed() {
    const pointed = this.#pointer && this.#target(this.#pointer);
    if (pointed) this.#label(pointed.point, pointed.words(), colour.text);
  }

  /** `claims` and `tracks` hold each aircraft's verdicts and points up to that time. */
  #drawPast({ area, claims, tracks, subject }) {
    const { pen } = this;
    if (area) this.#circle(area.lat, area.lon, area.radius_km);
    if (area) stroke(pen, colour.text, 1.4);
    const mark = (row, symbol, words, heading) => {
      const point = this.#point(row.lat, row.lon);
      drawSymbol(pen, symbol, point, heading);
      if (row.aircraft === subject) this.#label(point, `${nameOf(row)}  ${words}`, colour.text);
      const view = row.incident && { incident: row.incident };
      this.#targets.push({ point, view, words: () => `${nameOf(row)}  ${level(row.altitude_ft) || ""}  ${words}` });
    };
    for (const points of tracks) {
      this.#drawTrack(points);
      mark(points.at(-1), points.at(-1).reason === "no_fix" ? "no_fix" : "heard", "tracked here");
    }
    for (const own of claims.map((rows) => rows.filter(({ lat }) => lat !== null))) {
      const [before, last] = [own.at(-2), own.at(-1)];
      if (!last) continue;
      pen.fillStyle = colour.suspect;
      for (const { lat, lon } of own.filter(({ verdict }) => verdict === "suspect")) {
        const { x, y } = this.#point(lat, lon);
        pen.fillRect(x - 1, y - 1, 2, 2);
      }
      const to = this.#point(last.lat, last.lon);
      if (last.true_lat !== null) this.#line(to, this.#point(last.true_lat, last.true_lon));
      if (last.true_lat !== null) stroke(pen, `${colour.suspect}40`, 1);
      const east = before ? (last.lon - before.lon) * Math.cos((last.lat * Math.PI) / 180) : 0;
      mark(last, last.verdict, last.verdict.replace("_", " "), Math.atan2(east, last.lat - (before ?? last).lat));
    }
    this.#labelPointed();
  }

  /** In the colour of its worst stretch. Only a clear leg is solid. */
  #drawLeg({ from, to, state }) {
    const style = { clear: colour.clean, affected: colour.suspect, often_affected: colour.suspect }[state];
    this.#line(this.#point(from.lat, from.lon), this.#point(to.lat, to.lon));
    stroke(this.pen, style ?? colour.unknown, 2.5, state === "clear" ? [] : [8, 5]);
  }

  #point(lat, lon) {
    return this.map.latLngToContainerPoint([lat, near(lon, this.centre)]);
  }

  #target(pointer) {
    const distance = (target) => target.point.distanceTo(pointer);
    const close = this.#targets.filter((target) => distance(target) < PICK_PX);
    return close.sort((a, b) => distance(a) - distance(b))[0];
  }

  /** Dots where it has been, and a line to where it is going. */
  #drawTrack(points) {
    const [{ pen }, { lat, lon, reason, track_deg, ground_speed_kt }] = [this, points.at(-1)];
    const style = reason === "no_fix" ? colour.jammed : colour.heard;
    Object.assign(pen, { fillStyle: style, globalAlpha: 0.55 });
    for (const point of points) {
      const { x, y } = this.#point(point.lat, point.lon);
      pen.fillRect(x - 1, y - 1, 2, 2);
    }
    pen.globalAlpha = 1;
    if (track_deg === null) return;
    const from = this.#point(lat, lon);
    const minute = from.distanceTo(this.#point(lat + ground_speed_kt / 3600, lon));
    const [reach, turn] = [Math.max(minute, LEADER_PX), (track_deg * Math.PI) / 180];
    this.#line(from, from.add([reach * Math.sin(turn), -reach * Math.cos(turn)]));
    stroke(pen, style, 1.1);
  }

  #drawReport({ area, source, flights }) {
    for (const { first, last, spoofed } of flights.filter((each) => each.first)) {
      const [from, to] = [first, last].map(({ lat, lon }) => this.#point(lat, lon));
      this.#line(from, to);
      stroke(this.pen, spoofed ? colour.heard : colour.jammed, 1);
      drawSymbol(this.pen, spoofed ? "heard" : "no_fix", to);
    }
    this.#circle(area.lat, area.lon, area.radius_km);
    stroke(this.pen, colour.text, 1.8);
    const [top] = spanOf(area.lat, area.lon, area.radius_km);
    this.#label(this.#point(...top), "Affected area", colour.text);
    this.#drawSource(source);
  }

  #drawSource(source) {
    if (!source) return;
    const circle = [source.lat, source.lon, source.radius_km];
    const [top, bottom] = spanOf(...circle).map((at) => this.#point(...at));
    this.#circle(...circle);
    stroke(this.pen, colour.suspect, 1.8);
    this.#label(bottom, "Source, 95% likely", colour.suspect, top);
  }

  #line(from, to) {
    this.pen.beginPath();
    this.pen.moveTo(from.x, from.y);
    this.pen.lineTo(to.x, to.y);
  }

  #drawGap({ lat, lon, radius_km, below_ft, mark, ending }) {
    if (mark === "dismissed" || ending === "restored") return;
    const words = `Parts gone blind${below_ft ? ` below ${level(below_ft)}` : ""}`;
    this.#circle(lat, lon, radius_km);
    stroke(this.pen, colour.unknown, 1.6, [2, 5]);
    this.#label(this.#point(...spanOf(lat, lon, radius_km)[0]), words, colour.unknown);
  }

  #drawAircraft(verdict, now) {
    const [lat, lon] = placeOf(verdict);
    if (lat === null) return;
    const { symbol, opacity } = look(verdict, now);
    const point = this.#point(lat, lon);
    this.pen.globalAlpha = opacity;
    drawSymbol(this.pen, symbol, point, verdict.heading);
    this.pen.globalAlpha = 1;
    const words = () => `${nameOf(verdict)}  ${describe(verdict, now)}`;
    const { incident, aircraft } = verdict;
    this.#targets.push({ point, words, view: incident ? { incident } : { aircraft } });
  }

  #drawOffset(incident, opacity, width = 1.2) {
    const { pen } = this;
    const heard = this.#point(incident.heard_lat, incident.heard_lon);
    if (incident.lat !== null) {
      const claim = this.#point(incident.lat, incident.lon);
      pen.globalAlpha = opacity;
      this.#line(claim, heard);
      stroke(pen, colour.suspect, width, incident.true_lat === null ? [3, 4] : []);
      if (opacity === 1) drawSymbol(pen, "suspect", claim);
    }
    if (incident.true_radius_km && opacity > 0.5) {
      this.#circle(incident.heard_lat, incident.heard_lon, incident.true_radius_km);
      stroke(pen, colour.heard, 0.8, [2, 3]);
    }
    pen.globalAlpha = Math.max(opacity, 0.75);
    drawSymbol(pen, "heard", heard);
    pen.globalAlpha = 1;
    const words = () => `${nameOf(incident)}  heard here`;
    this.#targets.push({ point: heard, words, view: { incident: incident.incident } });
  }

  #drawArea(incidents) {
    const { pen } = this;
    const points = incidents.map((each) => this.#point(each.heard_lat, each.heard_lon));
    const corners = outline(points, OUTLINE_MARGIN_PX);
    pen.beginPath();
    for (const { x, y } of corners) pen.lineTo(x, y);
    pen.closePath();
    pen.fillStyle = `${colour.suspect}12`;
    pen.fill();
    stroke(pen, colour.suspect, 1.6, [7, 5]);
    const top = corners.reduce((best, corner) => (corner.y < best.y ? corner : best));
    this.#label(top, `Area event · ${incidents.length} aircraft`, colour.suspect);
  }

  #drawJamming(event, phase) {
    if (event.mark === "dismissed") return;
    const { struck_lat, struck_lon, struck_radius_km, aircraft_count } = event;
    this.#circle(struck_lat, struck_lon, struck_radius_km);
    this.pen.fillStyle = `${colour.jammed}14`;
    if (!phase) this.pen.fill();
    const style = phase ? colour.unknown : colour.jammed;
    stroke(this.pen, style, 1.6, [7, 5]);
    const top = this.#point(struck_lat + struck_radius_km / 111.2, struck_lon);
    const last = `${phase}, last seen ${timeOfDay(event.spoofed_until)}`;
    this.#label(top, `${titleOf(event)} · ${phase ? last : `${aircraft_count} aircraft`}`, style);
  }

  /** A line from the aircraft to where it is expected to be struck, until it is there. */
  #drawWarning({ lat, lon, expected, expected_lat, expected_lon }, now) {
    const [from, to] = [this.#point(lat, lon), this.#point(expected_lat, expected_lon)];
    drawSymbol(this.pen, "warned", from);
    if (expected < now) return;
    this.pen.beginPath();
    this.pen.moveTo(from.x, from.y);
    this.pen.lineTo(to.x, to.y);
    stroke(this.pen, colour.jammed, 1.2, [2, 3]);
  }

  #drawEvent(event) {
    const { struck_lat, struck_lon, struck_radius_km, sent_to_lat, sent_to_lon } = event;
    this.#drawSource(circleOf(event, "source"));
    this.#circle(struck_lat, struck_lon, struck_radius_km);
    stroke(this.pen, colour.text, 1.4);
    const top = this.#point(...spanOf(struck_lat, struck_lon, struck_radius_km)[0]);
    this.#label(top, "Struck inside this circle", colour.text, top.add([1, 1])); // others go right
    if (sent_to_lat === null) return;
    drawSymbol(this.pen, "suspect", this.#point(sent_to_lat, sent_to_lon));
    this.#label(this.#point(sent_to_lat, sent_to_lon), "Sent here", colour.suspect);
  }

  #circle(lat, lon, radiusKm) {
    const [north, south] = spanOf(lat, lon, radiusKm).map((at) => this.#point(...at));
    this.pen.beginPath();
    this.pen.arc(north.x, (north.y + south.y) / 2, north.distanceTo(south) / 2, 0, 2 * Math.PI);
  }

  #tag(incident) {
    const words = [nameOf(incident), offset(incident)].filter(Boolean).join(" · ");
    const claim = incident.lat === null ? undefined : this.#point(incident.lat, incident.lon);
    this.#label(this.#point(incident.heard_lat, incident.heard_lon), words, colour.suspect, claim);
  }

  /** Above and to the right of the point, but for the side on which `avoided` lies. */
  #label({ x, y }, words, style, avoided) {
    const { pen } = this;
    pen.font = `600 12px ${getComputedStyle(document.body).fontFamily}`;
    const width = pen.measureText(words).width + 14;
    const left = avoided?.x > x ? x - 8 - width : x + 8;
    const top = avoided?.y < y ? y + 6 : y - 27;
    pen.beginPath();
    pen.roundRect(left, top, width, 21, 4);
    pen.fillStyle = colour.ground;
    pen.fill();
    stroke(pen, style, 1);
    pen.fillStyle = colour.text;
    pen.fillText(words, left + 7, top + 15);
  }
}

/** The convex hull, grown by a margin: the outermost point in each of 48 directions. */
function outline(points, margin) {
  return Array.from({ length: 48 }, (_, step) => {
    const [cos, sin] = [Math.cos((step * Math.PI) / 24), Math.sin((step * Math.PI) / 24)];
    const reach = ({ x, y }) => x * cos + y * sin;
    const { x, y } = points.reduce((best, point) => (reach(point) > reach(best) ? point : best));
    return { x: x + margin * cos, y: y + margin * sin };
  });
}
