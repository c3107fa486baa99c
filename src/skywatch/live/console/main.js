// The operator's console: signs in, follows the verdicts, and keeps the map and the list current.

import { Api } from "./api.js";
import { byId, utc } from "./dom.js";
import { IncidentPage } from "./incident.js";
import { group, List } from "./list.js";
import { Scope } from "./scope.js";
import { drawLegend } from "./symbols.js";
import { FRESH_S, Traffic } from "./traffic.js";

const FRAME_MS = 200;
const SETTLE_MS = 1500; // by when nearly every aircraft has had a verdict
const POLL_MS = 1000;
const DOUBT_MS = 2500; // without a good answer, after which the page stops claiming to be live
const DAY_S = 86_400;

const fragment = () => new URLSearchParams(location.hash.slice(1));
const pause = (ms) => new Promise((resolve) => setTimeout(resolve, ms));

class Console {
  traffic = new Traffic();
  groups = [];
  status = null;
  heard = { status: performance.now(), incidents: performance.now() };
  past = false;
  page = null;

  constructor(api, operator) {
    this.api = api;
    const onPick = (incident) => incident && (location.hash = `incident=${incident}`);
    this.scope = new Scope(byId("map"), operator.region, () => this.view(), onPick);
    this.onMark = (incidents, mark) => this.mark(incidents, mark);
    this.list = new List(byId("items"), {
      onMark: this.onMark,
      onShow: (all) => this.scope.show(all),
    });
    byId("operator").textContent = operator.id;
    byId("show-now").onclick = () => this.showPast(false);
    byId("show-past").onclick = () => this.showPast(true);
    addEventListener("hashchange", () => this.route());
  }

  /** Runs until the token is refused. */
  run() {
    setInterval(() => this.frame(), FRAME_MS);
    setInterval(() => this.scope.showTraffic(), SETTLE_MS);
    this.route();
    this.poll();
    return this.api.followVerdicts((kind, data) => this.take(kind, data));
  }

  take(kind, data) {
    if (kind === "verdicts") for (const verdict of data) this.traffic.add(verdict);
    if (kind === "lost") for (const address of data) this.traffic.lose(address);
    if (kind === "status") [this.status, this.heard.status] = [data, performance.now()];
  }

  /** The cluster's time, which runs on through a silence. This computer's clock may be wrong. */
  now() {
    if (!this.status) return Date.now() / 1000;
    return this.status.time + (performance.now() - this.heard.status) / 1000;
  }

  view() {
    const { traffic, groups } = this;
    return { traffic, groups, selected: this.page?.incident, now: this.now() };
  }

  trouble() {
    const silent = (name) => performance.now() - this.heard[name] > DOUBT_MS;
    if (silent("status"))
      return "Connection lost. The picture is out of date. Trying every gateway…";
    if (this.status?.delayed) {
      const lag = `${Math.round(this.status.lag_s)} s`;
      if (this.status.stalled || this.now() - this.traffic.newest > FRESH_S) {
        return `Verdicts are delayed by ${lag}. No news is not good news.`;
      }
      return `Some receivers have been out of reach for ${lag}. Aircraft that only they hear are delayed.`;
    }
    return silent("incidents") ? "Alerts are delayed. The incident list may be out of date." : null;
  }

  frame() {
    const trouble = this.trouble();
    Object.assign(byId("banner"), { hidden: !trouble });
    if (trouble && byId("banner").textContent !== trouble) byId("banner").textContent = trouble;
    const live = this.status && !trouble;
    byId("link").textContent = live
      ? `Live · ${this.status.lag_s.toFixed(1)} s behind`
      : "Not live";
    byId("link").className = live ? "live" : "";
    byId("clock").textContent = utc(this.now());
    for (const [symbol, count] of Object.entries(this.traffic.sweep(this.now()))) {
      byId(`count-${symbol}`).textContent = count;
    }
    if (!document.hidden) this.scope.draw();
  }

  async poll() {
    for (;;) {
      await Promise.all([this.loadIncidents().catch(() => {}), pause(POLL_MS)]);
    }
  }

  async loadIncidents() {
    const { incidents, delayed } = await this.api.request("incidents", { timeoutMs: DOUBT_MS });
    if (!delayed) this.heard.incidents = performance.now();
    this.groups = group(incidents);
    this.page?.refresh(incidents.find(({ incident }) => incident === this.page.id));
    if (!this.past) this.list.show(this.groups, "No aircraft in this region is under suspicion.");
    const waiting = this.groups.filter((each) => each.incidents.some(needsPerson)).length;
    document.title = waiting ? `(${waiting}) Skywatch` : "Skywatch";
  }

  async showPast(past) {
    this.past = past;
    byId("show-now").ariaPressed = !past;
    byId("show-past").ariaPressed = past;
    if (!past) return this.loadIncidents();
    const found = new Map();
    try {
      for (let since = this.now() - DAY_S; since !== null;) {
        const { incidents, next } = await this.api.request(`incidents?since=${since}`);
        for (const incident of incidents) found.set(incident.incident, incident);
        since = next;
      }
      if (this.past) this.list.show(group(found.values()), "No incidents in the last 24 hours.");
    } catch (error) {
      this.list.show([], `The history could not be read: ${error.message}`);
    }
  }

  async mark(incidents, mark) {
    try {
      const body = { incidents: incidents.map(({ incident }) => incident), mark };
      await this.api.request("marks", { method: "POST", body });
    } catch (error) {
      alert(`That was not saved: ${error.message}`);
    }
    await this.showPast(this.past);
  }

  async route() {
    const id = fragment().get("incident");
    const page = id && new IncidentPage(byId("incident"), this.api, id, this.onMark);
    this.page = page || null;
    byId("incident").hidden = !page;
    byId("list").hidden = Boolean(page);
    await this.page?.refresh();
    if (page?.incident) this.scope.show([page.incident]);
  }
}

const needsPerson = ({ state, mark }) => state !== "closed" && !mark;

/** A token in the address is taken out of it, so that links can be shared. */
function storedToken() {
  const parts = fragment();
  if (parts.has("token")) {
    sessionStorage.token = parts.get("token");
    parts.delete("token");
    history.replaceState(null, "", `#${parts}`);
  }
  return sessionStorage.token;
}

function signIn(refusal) {
  byId("refusal").textContent = refusal;
  byId("sign-in").showModal();
  byId("sign-in").onsubmit = () => {
    sessionStorage.token = byId("token").value.trim();
    location.reload();
  };
}

async function main() {
  drawLegend();
  const token = storedToken();
  if (!token) return signIn("");
  try {
    const api = new Api(token);
    const operator = await api.request("operator");
    api.addGateways(operator.gateways);
    await new Console(api, operator).run();
  } catch (error) {
    signIn(`Could not connect: ${error.message}.`);
  }
}

main();
