// The page of one gap in coverage.

import { airspaceFacts } from "./airspace.js";
import { showLevelOf } from "./coverage.js";
import { facts, html, problem, quiet, utc } from "./dom.js";
import { isAlarming } from "./items.js";
import { card } from "./list.js";
import { spanOf } from "./map.js";
import { markNote } from "./marking.js";
import { Resource } from "./resource.js";

const ENDINGS = { restored: "It was heard again", lapsed: "It was still blind when it was given up" };

export class GapPage {
  constructor(app, id) {
    Object.assign(this, { app, id });
    const since = Number(id.split("-").at(-1)) || 0; // the second in which it was found
    const load = () => app.api.request(`coverage/gaps?since=${since}&until=${since + 1}`);
    this.past = new Resource(load, 3000);
  }

  get item() {
    const { gaps = [], ended = [] } = this.past.value ?? {};
    const gap = [...this.app.gaps, ...gaps, ...ended].find((each) => each.gap === this.id);
    return gap && { key: this.id, gap, incidents: [] };
  }

  refresh() {
    if (!this.app.gaps.some(({ gap }) => gap === this.id)) this.past.refresh();
    if (this.hasChosen || !this.item) return;
    showLevelOf(this.item.gap);
    this.hasChosen = true;
  }

  selected() {
    const { gap } = this.item ?? {};
    return gap ? { gap, places: spanOf(gap.lat, gap.lon, gap.radius_km) } : {};
  }

  view() {
    const { item, app, past } = this;
    if (!item) {
      return problem(past.error) || quiet(past.value ? "This region had no such gap." : "Reading the gap…");
    }
    const advice = quiet(
      "Receivers there have stopped listening. The map nets it in red, at the level chosen below. ",
      "Tell the network's administrator, and rely on other surveillance meanwhile.",
    );
    const { ending, issued } = item.gap;
    const others = app.items.filter(({ key, gap }) => gap && key !== this.id && isAlarming({ gap }));
    return html(
      "section",
      { class: "page" },
      card(item, app, { besideNote: true }),
      ending ? quiet(`${ENDINGS[ending]} at ${utc(issued)}.`) : advice,
      facts(airspaceFacts(item.gap)),
      markNote(item, app),
      others.length > 0 && html("h4", {}, "Other gaps that nobody has seen to"),
      others.map((other) => card(other, app)),
    );
  }
}
