// Expected against heard, over time, above a strip of the verdicts.

import { html, svg, timeOfDay, utc } from "./dom.js";

const [WIDTH, HEIGHT] = [352, 170];
const [LEFT, RIGHT, TOP, BOTTOM] = [24, 346, 14, 132];
const GAP_S = 4; // a longer gap breaks the lines

const SERIES = [
  ["expected", "Should hear the claim", (each) => each.heard - each.unexpected + each.missing],
  ["agreeing", "Of those, heard it", (each) => each.heard - each.unexpected],
  ["unexpected", "Heard it, though out of reach", (each) => each.unexpected],
];

export function chart(samples, began) {
  const [first, last] = [samples[0].time, Math.max(samples.at(-1).time, samples[0].time + 10)];
  const counted = samples.filter(({ heard }) => heard); // counting starts afresh after a jump
  const most = Math.max(...samples.flatMap((each) => SERIES.map(([, , value]) => value(each))));
  const top = 4 * Math.ceil(Math.max(most, 1) / 4);
  const x = (time) => LEFT + ((time - first) / (last - first)) * (RIGHT - LEFT);
  const y = (count) => BOTTOM - (count / top) * (BOTTOM - TOP);
  const text = (words, at) => svg("text", at, words);
  const grid = [0, top / 2, top].flatMap((count) => [
    svg("path", { class: "grid", d: `M${LEFT} ${y(count)}H${RIGHT}` }),
    text(count, { x: LEFT - 5, y: y(count) + 3, "text-anchor": "end" }),
  ]);
  const onset = Math.min(Math.max(x(began), LEFT), RIGHT);
  const picture = svg(
    "svg",
    {
      viewBox: `0 0 ${WIDTH} ${HEIGHT}`,
      role: "img",
      "aria-label": "Receivers, expected and heard",
    },
    grid,
    svg("path", { class: "onset", d: `M${onset} ${TOP - 4}V${BOTTOM + 18}` }),
    text("alert", { x: onset, y: TOP - 6, "text-anchor": "middle" }),
    SERIES.map(([name, , value]) =>
      svg("path", { class: name, d: line(counted, x, (each) => y(value(each))) }),
    ),
    samples.map((each) => stripe(each, x)),
    text(utc(first), { x: LEFT, y: HEIGHT - 4 }),
    text(timeOfDay(last), { x: RIGHT, y: HEIGHT - 4, "text-anchor": "end" }),
  );
  const keys = SERIES.map(([name, words]) =>
    html(
      "li",
      {},
      svg("svg", { width: 20, height: 8 }, svg("path", { class: name, d: "M0 4H20" })),
      words,
    ),
  );
  return html("figure", { class: "chart" }, picture, html("ul", {}, keys));
}

function line(samples, x, y) {
  const joined = (index) => index > 0 && samples[index].time - samples[index - 1].time < GAP_S;
  return samples
    .map((each, index) => `${joined(index) ? "L" : "M"}${x(each.time)} ${y(each)}`)
    .join("");
}

function stripe({ time, verdict }, x) {
  const height = { suspect: 10, clean: 5, insufficient_coverage: 2 }[verdict];
  const at = { x: x(time), y: BOTTOM + 18 - height, width: x(time + 1) - x(time), height };
  return svg("rect", { ...at, class: verdict }, svg("title", {}, `${utc(time)} ${verdict}`));
}
