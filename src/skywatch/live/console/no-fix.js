// Aircraft that are heard, and give no position.

import { flightLink, html, level, place, quiet, span, utc } from "./dom.js";

const MOST_LISTED = 500;

/** One that is not tracked may have left the region, so it is listed apart. */
export function withoutFix(app, isWanted = () => true) {
  const listings = app.traffic.withoutFix(app.now()).filter(isWanted);
  if (!listings.length) return null;
  const part = (title, own, when) =>
    own.length > 0 && [
      html("h4", {}, `No fix, ${title}: ${own.length} aircraft`),
      html("ul", { class: "rows" }, ...own.slice(0, MOST_LISTED).map((it) => row(it, when(it)))),
      own.length > MOST_LISTED && quiet(`And ${own.length - MOST_LISTED} more.`),
    ];
  const tracked = listings.filter((each) => each.tracked);
  const others = listings.filter((each) => !each.tracked);
  return html(
    "section",
    { class: "page", id: "no-fix" },
    part("tracked in this region now", tracked, ({ since }) => `since ${utc(since)}`),
    part("place unknown", others, (listing) => lastFix(listing, app.now())),
  );
}

const row = (listing, when) =>
  html(
    "li",
    { key: listing.aircraft },
    flightLink(listing),
    html("span", {}, level(listing.altitude_ft)),
    html("time", {}, when),
  );

export const lastFix = ({ last_time }, now) =>
  last_time ? `last fix ${span(Math.max(now - last_time, 0))} ago` : "never placed";

export const listingFacts = (listing) => [
  ["No fix since", utc(listing.since)],
  ["Last placed", listing.last_time ? utc(listing.last_time) : "never"],
  ["Last place", place(listing.last_lat, listing.last_lon)],
  ["Heard from around", place(listing.heard_lat, listing.heard_lon)],
];
