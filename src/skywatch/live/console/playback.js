// Plays an area event or an incident back: the traffic of that time, with claimed and true tracks.

import { html, link, problem, quiet, utc } from "./dom.js";
import { circleOf, IDS, lastSuspect, placesOf } from "./items.js";
import { spanOf } from "./map.js";
import { Resource } from "./resource.js";
import { STANDS_S } from "./traffic.js";
import { unheardNote } from "./unheard.js";

const PIECE_S = 30;
const TRAIL_S = 120;
const MARGIN_S = 60;
const KEPT_PIECES = 12;
const ANSWER_MS = 20_000;
const AGAIN_MS = 2000;
const EXPORT_MS = 310_000;
const SPEED = 10;

export class PlaybackPage {
  isOfThePast = true;
  time = null;
  #pieces = new Map(); // by their start, the last used last
  #loading = false;
  #error = null;
  #playedAt = null;

  constructor(app, id) {
    Object.assign(this, { app, id, isEvent: IDS.event.test(id) });
    const path = `${this.isEvent ? "area-events" : "incidents"}/${encodeURIComponent(id)}`;
    this.subject = new Resource(() => app.api.request(path), 10_000);
  }

  /** The first and last times that the slider has. */
  get #span() {
    const { value } = this.subject;
    return [value.spoofed_from - MARGIN_S, Math.min(lastSuspect(value) + MARGIN_S, this.app.now())].map(Math.floor);
  }

  refresh() {
    this.subject.refresh();
    if (!this.subject.value) return;
    const [first, last] = this.#span;
    this.time ??= Math.min(first + MARGIN_S + STANDS_S, last);
    if (this.#playedAt) {
      const step = this.#isReady ? (SPEED * (performance.now() - this.#playedAt)) / 1000 : 0;
      this.time = Math.min(this.time + Math.min(step, PIECE_S), last);
      this.#playedAt = this.time < last ? performance.now() : null;
    }
    this.#loadNext();
  }

  #starts(...offsets) {
    return offsets.map((offset) => Math.floor((this.time + offset) / PIECE_S) * PIECE_S);
  }

  get #isReady() {
    return this.#starts(0, -STANDS_S).every((start) => this.#pieces.has(start));
  }

  /** One at a time, and the most needed first, so that a dragged slider leaves no queue. */
  async #loadNext() {
    const isDue = (start) => start < this.app.now() && !(performance.now() < this.#pieces.get(start)?.goodUntil);
    const since = this.#starts(0, -STANDS_S, PIECE_S, -30, -60, -90, -TRAIL_S).find(isDue);
    if (this.#loading || since === undefined) return;
    this.#loading = true;
    const query = new URLSearchParams({ since, until: since + PIECE_S });
    const ask = (kind) => this.app.api.request(`playback/${kind}?${query}`, { timeoutMs: ANSWER_MS });
    try {
      const [verdicts, tracks] = await Promise.all(["verdicts", "tracks"].map(ask));
      const goodUntil = verdicts.complete && tracks.complete ? Infinity : performance.now() + AGAIN_MS;
      this.#pieces.set(since, { verdicts: verdicts.rows, tracks: tracks.rows, unheard: verdicts.unheard, goodUntil });
      const farthest = [...this.#pieces.keys()].sort((a, b) => Math.abs(a - this.time) - Math.abs(b - this.time));
      for (const start of farthest.slice(KEPT_PIECES)) this.#pieces.delete(start);
      [this.#error, this.#loading] = [null, false];
    } catch ({ message }) {
      this.#error = message;
      setTimeout(() => (this.#loading = false), AGAIN_MS);
    }
  }

  /** Each aircraft's rows of the last two minutes, if its newest still stood. */
  #trails(kind) {
    const rows = [...this.#pieces.values()].flatMap((piece) => piece[kind]);
    const recent = rows.filter(({ time }) => time <= this.time && time > this.time - TRAIL_S);
    const trails = Map.groupBy(recent.sort((a, b) => a.time - b.time), ({ aircraft }) => aircraft);
    return [...trails.values()].filter((own) => own.at(-1).time > this.time - STANDS_S);
  }

  cells() {
    return null;
  }

  #picture() {
    const key = `${this.time} ${[...this.#pieces.values()].map(({ goodUntil }) => goodUntil)} ${[...this.#pieces.keys()]}`;
    if (this.shown?.key !== key) {
      this.shown = { key, time: this.time, claims: this.#trails("verdicts"), tracks: this.#trails("tracks") };
    }
    return this.shown;
  }

  selected() {
    const { value } = this.subject;
    if (!value || this.time === null) return {};
    const area = this.isEvent ? circleOf(value, "struck") : null;
    const places = area
      ? [...spanOf(area.lat, area.lon, area.radius_km), [value.sent_to_lat, value.sent_to_lon]]
      : placesOf([{ ...value, ...value.worst }]);
    return { places, past: { area, subject: value.aircraft, ...this.#picture() } };
  }

  view() {
    const { id, subject, time } = this;
    if (time === null) return problem(subject.error) || quiet("Reading…");
    const [min, max] = this.#span;
    const oninput = ({ target }) => (this.time = Number(target.value));
    const play = () => {
      if (this.time >= max - 1 && !this.#playedAt) this.time = min;
      this.#playedAt = this.#playedAt ? null : performance.now();
    };
    const filter = new URLSearchParams({ [this.isEvent ? "area_event" : "incident"]: id });
    const save = (kind) => {
      const onclick = () => this.app.save(`export/${kind}.csv?${filter}`, `${id}-${kind}.csv`, EXPORT_MS);
      return html("button", { onclick }, `Save ${kind}`);
    };
    return html(
      "section",
      { class: "page", id: "playback" },
      html("h2", {}, "Playback", html("span", { class: "badge" }, "the past")),
      html("p", {}, link({ [this.isEvent ? "event" : "incident"]: id }, id)),
      html("div", { class: "actions" }, html("button", { onclick: play }, this.#playedAt ? "Pause" : "Play"), html("b", {}, utc(time))),
      html("input", { type: "range", min, max, value: time, oninput, "aria-label": "Time" }),
      problem(this.#error),
      html("p", { id: "then" }, this.#isReady ? inWords(this.#picture()) : "Reading that time…"),
      unheardNote(this.#pieces.get(this.#starts(0)[0])?.unheard.filter(({ since, until }) => since <= time && time < until)),
      quiet(
        "Red dots are a suspect's claims, and white or violet ones where the crowd tracked it. ",
        "An aircraft with no fix shows only where it was tracked. Past the retention, only incidents are kept.",
      ),
      html("div", { class: "actions" }, ["tracks", "spells", ...(this.isEvent ? ["coverage"] : [])].map(save)),
    );
  }
}

function inWords({ claims, tracks }) {
  if (!claims.length && !tracks.length) return "No aircraft is on record for that time, so nothing is known of it.";
  const suspects = claims.filter((own) => own.at(-1).verdict === "suspect").length;
  return `${claims.length} aircraft with a position, ${suspects} suspect; ${tracks.length} tracked.`;
}
