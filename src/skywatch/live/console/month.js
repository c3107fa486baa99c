// A month's totals and trends, laid out for paper.

import { facts, html, link, problem, quiet, svg, utc } from "./dom.js";
import { Resource } from "./resource.js";
import { deafS, unheardNote, wasDeaf } from "./unheard.js";

const ANSWER_MS = 15_000;
const EVERY_MS = 60_000;
const TITLES = { fir: "FIR", level: "Level", effect: "Effect", airline: "Airline" };
const EFFECTS = { spoofed: "spoofed", no_fix: "no fix", degraded: "degraded fix" };
const DAY_S = 86_400;
const MOST_ROWS = 20;

export class MonthPage {
  isDocument = true;
  isOfThePast = true;

  constructor(app, address) {
    const asked = address.get("month");
    this.app = app;
    this.month = /^2\d{3}-(0[1-9]|1[0-2])$/.test(asked) ? asked : utc(app.now()).slice(0, 7);
    this.query = this.#queryOf(0);
    const ask = (path) => app.api.request(path, { timeoutMs: ANSWER_MS });
    this.totals = new Resource(
      () => Promise.all([0, -1].map((by) => ask(`statistics?${this.#queryOf(by)}`))),
      EVERY_MS,
    );
  }

  /** In Unix seconds, of the month so many after this one. */
  #start(by) {
    const [year, month] = this.month.split("-").map(Number);
    return Date.UTC(year, month - 1 + by) / 1000;
  }

  #queryOf(by) {
    return new URLSearchParams({ since: this.#start(by), until: this.#start(by + 1) });
  }

  refresh() {
    this.totals.refresh();
  }

  cells() {
    return null;
  }

  view() {
    const { app, month, totals } = this;
    const step = (by, words) => link({ month: utc(this.#start(by)).slice(0, 7) }, words);
    const save = async () => {
      await app.save(`statistics.csv?${this.query}`, `interference-${month}.csv`);
      totals.refresh({ atOnce: true }); // so that the page has the file's figures
    };
    const days = (this.#start(1) - this.#start(0)) / DAY_S;
    return html(
      "section",
      { class: "page", id: "month" },
      html("h2", {}, `Interference in ${month}`),
      html(
        "div",
        { class: "actions" },
        step(-1, "‹ Earlier"),
        step(1, "Later ›"),
        html("button", { onclick: () => print() }, "Print"),
        html("button", { onclick: save }, "Save CSV"),
        link({ interference: `${month}-01`, days }, "On the map"),
      ),
      problem(totals.error),
      totals.value ? figures(...totals.value) : !totals.error && quiet("Adding up…"),
    );
  }
}

function figures(own, before) {
  const { all, area_events: events } = own;
  if (wasDeaf(own) && !all.spells) return html("p", { class: "empty" }, "Nothing was heard in that month.");
  const isBlank = wasDeaf(before) && !before.all.spells;
  const inPart = deafS(before.unheard, before.since, before.until) > DAY_S ? ", which was only partly heard" : "";
  const earlier = isBlank ? "nothing was heard in the month before" : `${count(before.all.flights)} in the month before${inPart}`;
  return [
    unheardNote(own.unheard),
    problem(own.delayed && "Alerts are delayed, so the newest may be missing."),
    facts([
      ["Flights", `${count(all.flights)} affected; ${earlier}`],
      ["Spells", `${count(all.spells)}, of ${count(all.minutes)} minutes in all`],
      ["Events", `${events.jamming} with jamming, and ${events.spoofing} of spoofing alone`],
      ["As of", utc(own.time)],
    ]),
    html("h4", {}, "Flights affected each day"),
    bars(own, all.daily.flights, 680, 130, true),
    Object.entries(TITLES).map(([by, title]) => own.by[by].length > 0 && table(by, title, own, !isBlank && before)),
    quiet(
      "These are the flights that this operator was sent. Where or when the network was blind, nothing is counted. ",
      "Amber shows the share of a day in which nothing was heard at all. ",
      "A spell counts where and when it began, and a flight can be in several rows.",
    ),
  ];
}

const count = (value) => Math.round(value).toLocaleString("en");

function table(by, title, own, before) {
  const head = [title, "Flights", "Month before", "Spells", "Minutes", "Flights each day"];
  const row = ({ name, flights, spells, minutes, daily }) => {
    const earlier = before ? count(before.by[by].find((each) => each.name === name)?.flights ?? 0) : "not heard";
    const counts = [count(flights), earlier, count(spells), count(minutes)];
    const cells = [by === "effect" ? EFFECTS[name] : name, ...counts, bars(own, daily.flights, 200, 22)];
    return html("tr", {}, cells.map((cell) => html("td", {}, cell)));
  };
  const rest = own.by[by].length - MOST_ROWS;
  return [
    html(
      "table",
      { id: `by-${by}` },
      html("thead", {}, html("tr", {}, head.map((name) => html("th", {}, name)))),
      html("tbody", {}, own.by[by].slice(0, MOST_ROWS).map(row)),
    ),
    rest > 0 && quiet(`The CSV has ${rest} more.`),
  ];
}

function bars({ days, unheard, since }, values, width, height, isLabelled = false) {
  const [most, step, margin] = [Math.max(...values, 1), width / days.length, isLabelled ? 14 : 0];
  const bar = (value, day) => {
    const tall = Math.max(((height - 2 * margin) * value) / most, 0.5);
    const [x, y] = [day * step, height - margin - tall];
    const label = (words, at) => svg("text", { x: x + step / 2, y: at, "text-anchor": "middle" }, words);
    const deaf = ((height - 2 * margin) * deafS(unheard, since + day * DAY_S, since + (day + 1) * DAY_S)) / DAY_S;
    return [
      deaf > 0 && svg("path", { class: "unheard", d: `M${x},${height - margin}v${-deaf}h${step}v${deaf}` }),
      svg("rect", { x: x + 0.1 * step, y, width: 0.8 * step, height: tall }, svg("title", {}, `${days[day]}: ${value}`)),
      isLabelled && [label(day + 1, height - 2), value === most && label(count(value), y - 3)],
    ];
  };
  const size = isLabelled ? {} : { width, height };
  const frame = { viewBox: `0 0 ${width} ${height}`, role: "img", "aria-label": `Up to ${most} a day`, ...size };
  return svg("svg", { class: "chart bars", ...frame }, values.map(bar));
}
