// One incident's page: what is claimed, why it is doubted, and a replay to check that.

import { chart } from "./chart.js";
import { facts, html, km, offset, place, utc } from "./dom.js";
import { badge, markButtons } from "./list.js";

const REPLAY_MS = 130_000;
const CHART_MS = 5000;

export class IncidentPage {
  #head = html("div", {});
  #chart = html("div", {}, html("p", { className: "quiet" }, "Reading the verdicts…"));
  #alerts = html("ol", { className: "alerts" });
  #content = null;
  #charted = { at: -Infinity, complete: false };
  incident = null;

  constructor(element, api, id, onMark) {
    Object.assign(this, { api, id, onMark, path: `incidents/${encodeURIComponent(id)}` });
    element.replaceChildren(
      html("a", { href: "#", className: "back" }, "← All incidents"),
      this.#head,
      html("h4", {}, "Receivers: expected against heard"),
      this.#chart,
      html("h4", {}, "Alerts"),
      this.#alerts,
    );
  }

  /** Reading the alerts is costly, so it waits until the incident's `summary` has changed. */
  async refresh(summary) {
    const content = JSON.stringify(summary);
    if (this.incident) this.#refreshChart();
    if (content === this.#content) return;
    this.#content = content;
    try {
      this.incident = await this.api.request(this.path);
    } catch (error) {
      if (error.status !== 404) this.#content = null;
      if (!this.incident)
        this.#head.replaceChildren(html("p", { className: "problem" }, error.message));
      return;
    }
    this.#refreshChart();
    this.#showHead(this.incident);
    const fresh = this.incident.alerts.slice(this.#alerts.children.length);
    this.#alerts.append(...fresh.map((alert) => this.#alertRow(alert)));
  }

  #showHead(incident) {
    const radius = incident.true_radius_km !== null && ` ± ${km(incident.true_radius_km)}`;
    this.#head.replaceChildren(
      html(
        "h2",
        {},
        html("span", { className: "address" }, incident.aircraft.toUpperCase()),
        badge([incident]),
      ),
      html("p", { className: "evidence" }, incident.evidence),
      facts([
        ["Began", utc(incident.began)],
        ["Claims", place(incident.lat, incident.lon)],
        ["Heard at", radius && place(incident.true_lat, incident.true_lon) + radius],
        ["Out by", offset(incident)],
        ["As of", utc(incident.time)],
        ["Incident", html("a", { href: `#incident=${incident.incident}` }, incident.incident)],
        ["Area event", incident.area_event],
      ]),
      html("div", { className: "actions" }, markButtons([incident], this.onMark)),
    );
  }

  async #refreshChart() {
    if (this.#charted.complete || performance.now() < this.#charted.at + CHART_MS) return;
    this.#charted.at = Infinity;
    try {
      const { samples, complete } = await this.api.request(`${this.path}/evidence`);
      const none = html(
        "p",
        { className: "quiet" },
        "The verdicts of that time are no longer at hand.",
      );
      this.#chart.replaceChildren(samples.length ? chart(samples, this.incident.began) : none);
      this.#charted.complete = complete;
    } catch (error) {
      this.#chart.replaceChildren(html("p", { className: "problem" }, error.message));
    }
    this.#charted.at = performance.now();
  }

  #alertRow({ issued, state, verdict_id }) {
    const result = html("output", {});
    const replay = async ({ target }) => {
      target.disabled = true;
      Object.assign(result, {
        className: "quiet",
        value: "Computing it again from the stored receptions…",
      });
      Object.assign(result, await this.#replay(verdict_id));
      target.disabled = false;
    };
    const button = html("button", { onclick: replay, title: verdict_id }, "Replay verdict");
    return html("li", {}, html("time", {}, utc(issued)), html("span", {}, state), button, result);
  }

  async #replay(verdict_id) {
    try {
      const options = { method: "POST", body: { verdict_id }, timeoutMs: REPLAY_MS };
      const { identical, verdict } = await this.api.request(`${this.path}/replay`, options);
      const words = `${verdict.verdict}, from ${verdict.receptions.length} receptions and model ${verdict.model}`;
      if (identical) return { className: "good", value: `✓ Identical: ${words}` };
      return { className: "problem", value: `✗ Different: ${words}` };
    } catch (error) {
      return { className: "problem", value: error.message };
    }
  }
}
