// The running console: follows the verdicts and incidents, and keeps the map and the panel current.

import { AircraftPage, bestMatch, matches } from "./aircraft.js";
import { drawAirspace } from "./airspace.js";
import { Coverage } from "./coverage.js";
import { byId, html, link, problem, render, utc } from "./dom.js";
import { EventPage } from "./event.js";
import { GapPage } from "./gap.js";
import { HandOverPage } from "./hand-over.js";
import { HistoryPage } from "./history.js";
import { IncidentPage } from "./incident.js";
import { InterferencePage } from "./interference.js";
import { IDS, itemsOf } from "./items.js";
import { ListPage } from "./list.js";
import { Marker } from "./marking.js";
import { MonthPage } from "./month.js";
import { pause } from "./pause.js";
import { PlaybackPage } from "./playback.js";
import { ReportPage } from "./report.js";
import { RoutePage } from "./route.js";
import { Scope } from "./scope.js";
import { Degraded, Newcomers } from "./spells.js";
import { alarmsOf, Strip } from "./strip.js";
import { Traffic } from "./traffic.js";
import { Waker } from "./waking.js";
import { Warnings } from "./warnings.js";

const FRAME_MS = 200;
const SETTLE_MS = 1500; // by when nearly every aircraft has had a verdict
const POLL_MS = 1000;
const POLLED = ["incidents", "area-events", "coverage/gaps"];
const DOUBT_MS = 2500; // without a good answer, after which the page stops claiming to be live
const SAVE_MS = 15_000;
const PAGES = {
  incident: IncidentPage,
  event: EventPage,
  aircraft: AircraftPage,
  gap: GapPage,
  report: ReportPage,
  playback: PlaybackPage,
};
const TABS = {
  history: ["History", HistoryPage],
  "hand-over": ["Hand-over", HandOverPage],
  interference: ["Daily map", InterferencePage],
  month: ["Month", MonthPage],
  route: ["Route", RoutePage],
};
const PARTIAL =
  "One of the network's machines is out of reach or behind. What only it heard may come late.";
const NOTHING_HEARD =
  "No aircraft is being heard in this region. Its sky may be empty, or its receivers or their feeds may be down.";

const SIGNED_OUT = "Signed out. The picture is out of date.";

export const failed = ({ message }) => `The console has failed, and is not live: ${message}`;

const silent = (since) => performance.now() - since > DOUBT_MS;

export class App {
  traffic = new Traffic();
  counts = this.traffic.sweep(0);
  incidents = new Map();
  events = new Map();
  gaps = [];
  items = [];
  marker = new Marker(this);
  #strip = new Strip();
  #status = null;
  #started = performance.now();
  #heard = { status: this.#started, incidents: this.#started };
  #polls = { sent: 0, shown: 0 };
  #wanted = ""; // the text in the search box
  #told = []; // the incidents, as their alerts left them
  #toldEvents = { area_events: [] };
  #failure = null;
  #stop = null; // why it no longer follows the cluster
  #page = null;
  #framed = false; // whether the map has been moved to the page's subject

  constructor(api, operator) {
    this.api = api;
    this.waker = new Waker(operator.id);
    this.coverage = new Coverage(api);
    this.newcomers = new Newcomers(api);
    this.degraded = new Degraded(this);
    this.warnings = new Warnings(this);
    const onPick = (view) => view && (location.hash = new URLSearchParams(view));
    const view = () => ({ ...this, selected: this.#page?.selected?.() ?? {}, now: this.now() });
    this.scope = new Scope(byId("map"), operator.region, view, onPick);
    drawAirspace(api, this.scope);
    const { name, roles } = operator.token;
    this.mayMark = roles.includes("mark");
    const words = [operator.id, name, !this.mayMark && "read only"];
    byId("operator").textContent = words.filter(Boolean).join(" · ");
  }

  /** Follows the cluster until the token is refused. The picture then ages, and the alarm sounds. */
  async run() {
    addEventListener("hashchange", () => this.#route());
    this.#route();
    setInterval(() => this.#frame(), FRAME_MS);
    setInterval(() => this.scope.showTraffic(), SETTLE_MS);
    this.#poll();
    try {
      await this.api.followVerdicts((kind, data) => this.#take(kind, data));
    } catch (error) {
      this.#stop = error.status === 401 ? SIGNED_OUT : failed(error);
      throw error;
    }
  }

  /** The cluster's time, which runs on through a silence. This computer's clock may be wrong. */
  now() {
    if (!this.#status) return Date.now() / 1000;
    return this.#status.time + (performance.now() - this.#heard.status) / 1000;
  }

  isLive() {
    return Boolean(this.#status) && this.#hearing() && !this.#trouble();
  }

  isPartial() {
    return Boolean(this.#status?.partial);
  }

  pointerInPanel() {
    return byId("panel").matches(":hover");
  }

  /** Does what a person asked for, and says so on the panel if it fails. */
  async attempt(work, words = "") {
    this.#failure = null;
    return work().catch((error) => void (this.#failure = words + error.message));
  }

  /** Gives an answer of the API to the person, as a file. */
  async save(path, download, timeoutMs = SAVE_MS) {
    const options = { timeoutMs, parse: (text) => new Blob([text]) };
    const file = await this.attempt(() => this.api.request(path, options));
    if (!file) return;
    const href = URL.createObjectURL(file);
    Object.assign(document.createElement("a"), { href, download }).click();
    URL.revokeObjectURL(href);
  }

  /** `late` verdicts are of the past, so they change nothing here. */
  #take(kind, data) {
    if (kind === "verdicts") for (const verdict of data) this.traffic.add(verdict);
    if (kind === "lost") for (const address of data) this.traffic.lose(address);
    if (kind === "no_fix") for (const listing of data) this.traffic.list(listing);
    if (kind === "tracks") for (const point of data) this.traffic.trails.add(point);
    if (kind === "ended") this.traffic.interrupt();
    if (kind === "status" && !this.#status) this.traffic.trails.recall(this.api, data.time);
    if (kind === "status") [this.#status, this.#heard.status] = [data, performance.now()];
  }

  /** A hidden tab's timers are slowed, but its title and its alarms must not be. */
  async #poll() {
    for (;;) {
      await Promise.all([this.load().catch(() => {}), pause(POLL_MS)]);
      queueMicrotask(() => this.#frame()); // so that a page's error ends no poll
    }
  }

  /** Reads the incidents, area events and gaps that stand now. */
  async load() {
    const [poll, asked] = [++this.#polls.sent, performance.now()];
    const [{ incidents, delayed, gateways }, events, { gaps, ended = [] }] = await Promise.all(
      POLLED.map((path) => this.api.request(path, { timeoutMs: DOUBT_MS })),
    );
    if (poll < this.#polls.shown) return; // it may be from before a mark
    this.#polls.shown = poll;
    if (!delayed) this.#heard.incidents = Math.min(performance.now(), asked + DOUBT_MS);
    if (gateways) this.api.learnGateways(gateways);
    [this.#told, this.#toldEvents, this.gaps] = [incidents, events, [...gaps, ...ended]];
    this.#frame();
  }

  #route() {
    const address = addressIn(location.hash);
    const kind = Object.keys(PAGES).find((name) => address.get(name));
    const id = kind && address.get(kind).toLowerCase();
    const isBroken = IDS[kind === "report" ? "event" : kind]?.test(id) === false;
    const [, Tab] = TABS[Object.keys(TABS).find((name) => address.has(name))] ?? [];
    if (Tab) this.#page = new Tab(this, address);
    else this.#page = kind && !isBroken ? new PAGES[kind](this, id) : new ListPage(this);
    const failure = isBroken && `This link names no ${kind}: "${id}". Was it cut short?`;
    [this.#wanted, this.#failure, this.#framed] = ["", failure, false];
    document.body.classList.toggle("document", Boolean(this.#page.isDocument));
    document.body.classList.toggle("past", Boolean(this.#page.isOfThePast));
    this.scope.showsTraffic = !this.#page.isOfThePast;
    this.scope.map.invalidateSize(); // now, since the page is about to frame its subject
    if (!kind) this.scope.showAsBefore();
    byId("panel").scrollTop = 0;
    this.#frame();
  }

  #hearing() {
    return Object.entries(this.counts).some(([symbol, count]) => count && symbol !== "stale");
  }

  #trouble() {
    const isDeaf = silent(this.#started) && !this.#hearing();
    const behind = this.#toldEvents.delayed ? "Area events are delayed. New ones may not be listed." : null;
    return this.#delay() ?? (isDeaf ? NOTHING_HEARD : behind);
  }

  #delay() {
    if (this.#stop) return this.#stop;
    if (silent(this.#heard.status)) {
      return "Connection lost. The picture is out of date. Trying every gateway…";
    }
    if (this.#status?.delayed) {
      const { lag_s } = this.#status;
      const by = lag_s >= 2 ? `are delayed by ${Math.round(lag_s)} s` : "may be delayed";
      return `Verdicts ${by}. No news is not good news.`;
    }
    if (silent(this.#heard.incidents)) {
      return "Alerts are delayed. The incident list may be out of date.";
    }
    return null;
  }

  #update() {
    this.counts = this.traffic.sweep(this.now());
    const incidents = this.#told.map((each) => this.traffic.updated(each));
    this.incidents = new Map(incidents.map((each) => [each.incident, each]));
    this.traffic.keepOnly(this.incidents);
    const delayed = this.#toldEvents.delayed || Boolean(this.#delay());
    this.events = new Map(this.#toldEvents.area_events.map((each) => [each.area_event, { ...each, delayed }]));
    this.items = itemsOf(incidents, this.events, this.gaps);
    const subject = (id) =>
      this.incidents.get(id) ?? this.events.get(id) ?? this.gaps.find(({ gap }) => gap === id);
    if (this.marker.settle(subject)) this.#failure = null;
  }

  #frame() {
    this.#update();
    const [trouble, live, news] = [this.#trouble(), this.isLive(), alarmsOf(this.items, this.now())];
    show("banner", trouble);
    show("notice", !trouble && this.isPartial() && PARTIAL);
    show("link", live ? `Live · ${this.#status.lag_s.toFixed(1)} s behind` : "Not live");
    byId("link").className = live ? "live" : "";
    show("clock", utc(this.now()));
    for (const [symbol, count] of Object.entries(this.counts)) show(`count-${symbol}`, `${count}`);
    document.title = news.length ? `(${news.length}) Skywatch` : "Skywatch";
    this.waker.take(news, this.items, !this.#delay());
    if (document.hidden) return;
    render(this.#strip.view(news), byId("news"));
    for (const part of [this.degraded, this.warnings, this.#page]) part.refresh?.();
    this.#drawPanel();
    const { places, gap } = this.#page.selected?.() ?? {};
    this.coverage.follow(gap, this.items);
    if (places && !this.#framed) {
      this.#framed = true;
      this.scope.show(places);
    }
    const cells = this.#page.cells ? this.#page.cells() : this.coverage.picture(this.now());
    this.scope.cells.show(cells);
    const isKnown = cells || this.#page.cells;
    show("pointed", isKnown ? this.scope.pointedCell() : "Coverage is not known just now.");
    this.scope.draw();
  }

  /** The focus stays on what has moved, and goes to the view if what had it is gone. */
  #drawPanel() {
    const focused = document.activeElement;
    render(this.#panel(), byId("panel"));
    if (document.activeElement === focused) return;
    (focused.isConnected ? focused : byId("view")).focus({ preventScroll: true });
  }

  #panel() {
    const tab = (view, words, kind) =>
      link(view, words, { "aria-current": `${this.#page instanceof kind}` });
    const box = html("input", {
      type: "search",
      placeholder: "Find an aircraft",
      "aria-label": "Find a callsign or address",
      value: this.#wanted,
      oninput: ({ target }) => (this.#wanted = target.value),
      onkeydown: ({ key }) => {
        if (key !== "Enter" || !this.#wanted.trim()) return;
        location.hash = new URLSearchParams(bestMatch(this.#wanted, this));
        this.#wanted = "";
      },
    });
    // A link to the page that is already open changes no address, but still ends the search.
    const onclick = ({ target }) => void (target.closest("a") && (this.#wanted = ""));
    return html(
      "div",
      { onclick },
      html(
        "nav",
        {},
        tab({}, "Now", ListPage),
        Object.entries(TABS).map(([name, [words, kind]]) => tab({ [name]: "" }, words, kind)),
        box,
      ),
      problem(this.#failure),
      html(
        "div",
        { id: "view", tabIndex: -1 },
        this.#wanted.trim() ? matches(this.#wanted, this) : this.#page.view(),
      ),
    );
  }
}

/** A link that is pasted from a message can bring the sentence's punctuation with it. */
function addressIn(hash) {
  const parts = [...new URLSearchParams(hash.slice(1))];
  return new URLSearchParams(parts.map((part) => part.map((it) => it.replace(/[^0-9a-z]+$/i, ""))));
}

/** Text is set only when it changes, or a screen reader would say it again. */
function show(id, words) {
  const element = byId(id);
  element.hidden = !words;
  if (words && element.textContent !== words) element.textContent = words;
}
