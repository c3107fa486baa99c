// The page of one gap in coverage.

import { airspaceFacts } from "./airspace.js";
import { extent, levelsOf, showLevelOf } from "./coverage.js";
import { facts, html, problem, quiet, utc } from "./dom.js";
import { isAlarming } from "./items.js";
import { card } from "./list.js";
import { spanOf } from "./map.js";
import { markNote } from "./marking.js";
import { Resource } from "./resource.js";

const AT_ONCE = 100; // of the gaps that were open when it was found, and the first after
const ENDINGS = { restored: "It was heard again", lapsed: "It was still blind when it was given up" };

const stageLine = (stage) => html("p", {}, `From ${utc(stage.since)}: ${extent(stage.area_km2)}, ${levelsOf(stage)}`);

export class GapPage {
  constructor(app, id) {
    Object.assign(this, { app, id });
    const since = Number(id.split("-").at(-1)) || 0; // the second in which it was found
    const load = () => app.api.request(`coverage/gaps?since=${since}&limit=${AT_ONCE}`);
    this.past = new Resource(load, 3000);
  }

  get #found() {
    const { gaps = [], ended = [] } = this.past.value ?? {};
    return [...gaps, ...ended].find(({ gap }) => gap === this.id);
  }

  get item() {
    const gap = this.app.gaps.find((each) => each.gap === this.id) ?? this.#found;
    return gap && { key: this.id, gap, incidents: [] };
  }

  refresh() {
    this.past.refresh();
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
      facts([["Stages", this.#found?.stages.length > 1 && this.#found.stages.map(stageLine)], ...airspaceFacts(item.gap)]),
      markNote(item, app),
      others.length > 0 && html("h4", {}, "Other gaps that nobody has seen to"),
      others.map((other) => card(other, app)),
    );
  }
}
