// What every page about the past says of the times in which the region was not all heard.

import { html, link, span, timeOfDay, utc } from "./dom.js";

const NAMED = 5;

const overlapS = (each, since, until) => Math.max(Math.min(each.until, until) - Math.max(each.since, since), 0);

/** For how much of a period nothing was judged anywhere. */
export const deafS = (unheard, since, until) =>
  unheard.reduce((sum, each) => sum + (each.gap || each.other_region ? 0 : overlapS(each, since, until)), 0);

/** Whether that is so for all of it that has passed. */
export const wasDeaf = ({ unheard, since, until, time = until }) =>
  since >= time || deafS(unheard, since, until) >= Math.min(until, time) - since - 1;

export function unheardNote(unheard = []) {
  if (!unheard.length) return null;
  const line = ({ since, until, gap, other_region }) =>
    html(
      "p",
      {},
      gap ? link({ gap }, "Partly blind") : other_region ? "Your region was different" : "Nothing was heard",
      since ? ` from ${utc(since)}` : "",
      until < 1e10 ? ` until ${(until - since < 43_200 ? timeOfDay : utc)(until)}.` : " on.",
    );
  const rest = unheard.toSorted((a, b) => b.until - b.since - (a.until - a.since)).slice(NAMED);
  return html(
    "div",
    { class: "caution unheard" },
    unheard.filter((each) => !rest.includes(each)).reverse().map(line),
    rest.length > 0 && html("p", {}, `And ${rest.length} shorter, of ${span(rest.reduce((sum, it) => sum + it.until - it.since, 0))} in all.`),
  );
}
