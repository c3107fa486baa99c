// One incident's page: its story, why it is doubted, and a replay to check that.

import { chart } from "./chart.js";
import { facts, html, level, link, nameOf, nm, offset, place, problem, quiet, utc } from "./dom.js";
import { alone, goesOn, isOpen, lastSuspect, placesOf, whyOf } from "./items.js";
import { badge, ending } from "./list.js";
import { markButtons, markNote } from "./marking.js";
import { Resource } from "./resource.js";
import { describe } from "./traffic.js";
import { trackFacts } from "./trails.js";

const REPLAY_MS = 130_000;
const EVIDENCE_MS = 15_000;

export class IncidentPage {
  #replays = new Map(); // by verdict

  constructor(app, id) {
    Object.assign(this, { app, id, path: `incidents/${encodeURIComponent(id)}` });
    this.page = new Resource(() => app.api.request(this.path), 2000);
    const evidence = () => app.api.request(`${this.path}/evidence`, { timeoutMs: EVIDENCE_MS });
    this.evidence = new Resource(evidence, 5000);
  }

  refresh() {
    this.page.refresh();
    if (!this.evidence.value?.complete) this.evidence.refresh();
  }

  get incident() {
    return this.app.incidents.get(this.id) ?? this.page.value;
  }

  /** The map shows where it is while the spoofing goes on, and afterwards its worst. */
  selected() {
    const { incident, app } = this;
    if (!incident) return {};
    const live = goesOn(incident, app.now());
    const shown = live ? incident : { ...incident, ...incident.worst };
    return { incident: shown, places: placesOf([shown]) };
  }

  view() {
    const { incident, app } = this;
    if (!incident) return problem(this.page.error) || quiet("Reading the incident…");
    const over = ending(incident, app.now());
    const { area_event: event, aircraft } = incident;
    return html(
      "section",
      { class: "page", id: "incident" },
      html("h2", {}, html("span", { class: "address" }, nameOf(incident)), badge(alone(incident))),
      markButtons(alone(incident), app, { besideNote: true }),
      markNote(alone(incident), app),
      html("p", {}, whyOf(incident)),
      facts([
        ["Address", link({ aircraft }, aircraft.toUpperCase())],
        ["Confidence", incident.confidence],
        ["Began", utc(incident.spoofed_from)],
        ["Ended", incident.ending === "cleared" && utc(lastSuspect(incident))],
        ["Last suspect", incident.ending === "unheard" && utc(lastSuspect(incident))],
        ["Outcome", over],
        ["Incident", link({ incident: this.id }, this.id)],
        ["Playback", link({ playback: this.id }, "Play it back")],
        ["Area event", event && link({ event }, event)],
      ]),
      isOpen(incident) && html("div", { class: "page", id: "present" }, this.#present(incident)),
      html("h4", {}, "At its worst alert"),
      facts([
        ["Out by", incident.largest_offset_km && `${nm(incident.largest_offset_km)} or more`],
        ["Altitude", level(incident.worst.altitude_ft)],
        ...positions(incident.worst, "Claimed"),
      ]),
      html("h4", {}, "Receivers: expected against heard"),
      this.#chart(incident),
      html("h4", {}, "Alerts"),
      html(
        "ol",
        { class: "alerts" },
        this.page.value?.alerts.map((each) => this.#alertRow(each)),
      ),
    );
  }

  #present(incident) {
    const { traffic } = this.app;
    const verdict = traffic.aircraft.get(incident.aircraft);
    const spoofed = goesOn(incident, this.app.now());
    return [
      html("h4", {}, "Now"),
      facts([
        ["Verdict", verdict ? describe(verdict, this.app.now()) : "not heard here"],
        ["Altitude", level(verdict?.altitude_ft)],
        ...(spoofed ? [["Out by", offset(incident)], ...positions(incident, "Claims")] : []),
        ...trackFacts(traffic.trails.newest(incident.aircraft)),
      ]),
    ];
  }

  #chart({ began }) {
    const { value, error } = this.evidence;
    if (!value) return problem(error) || quiet("Reading the verdicts…");
    if (!value.samples.length) return quiet("The verdicts of that time are no longer at hand.");
    return chart(value.samples, began);
  }

  #alertRow({ issued, state, confidence, verdict_id }) {
    const { tone, words } = this.#replays.get(verdict_id) ?? {};
    const busy = tone === "quiet";
    const onclick = () => busy || this.#replay(verdict_id);
    return html(
      "li",
      {},
      html("time", {}, utc(issued)),
      html("span", {}, confidence === "unconfirmed" ? `${state}, unconfirmed` : state),
      html("button", { onclick, title: verdict_id, "aria-disabled": `${busy}` }, "Recompute verdict"),
      html("output", { class: tone }, words),
    );
  }

  async #replay(verdict_id) {
    const show = (tone, words) => this.#replays.set(verdict_id, { tone, words });
    show("quiet", "Computing it again from the stored receptions…");
    try {
      const options = { method: "POST", body: { verdict_id }, timeoutMs: REPLAY_MS };
      const { identical, verdict } = await this.app.api.request(`${this.path}/replay`, options);
      const words = `${verdict.verdict}, from ${verdict.receptions.length} receptions and model ${verdict.model}`;
      if (identical) show("good", `✓ Identical: ${words}`);
      else show("problem", `✗ Different: ${words}`);
    } catch (error) {
      show("problem", error.message);
    }
  }
}

function positions({ time, lat, lon, true_lat, true_lon, true_radius_km, ...rough }, claims) {
  const roughly = `roughly ${place(rough.heard_lat, rough.heard_lon)}`;
  return [
    [claims, place(lat, lon)],
    ["Heard at", place(true_lat, true_lon, true_radius_km) ?? roughly],
    ["As of", utc(time)],
  ];
}
