// The page of one gap in coverage.

import { showLevelOf } from "./coverage.js";
import { html, quiet, utc } from "./dom.js";
import { card } from "./list.js";
import { spanOf } from "./map.js";

const ENDINGS = { restored: "It was heard again", lapsed: "It was still blind when it was given up" };

export class GapPage {
  constructor(app, id) {
    Object.assign(this, { app, id });
  }

  get item() {
    return this.app.items.find(({ key }) => key === this.id);
  }

  refresh() {
    if (this.hasChosen || !this.item) return;
    showLevelOf(this.item.gap);
    this.hasChosen = true;
  }

  selected() {
    const { gap } = this.item ?? {};
    return gap ? { gap, places: spanOf(gap.lat, gap.lon, gap.radius_km) } : {};
  }

  view() {
    if (!this.item) return quiet("This gap is not open now. The map shows coverage as it is.");
    const advice = quiet(
      "Receivers there have stopped listening. The map nets it in red, at the level chosen below. ",
      "Tell the network's administrator, and rely on other surveillance meanwhile.",
    );
    const { ending, issued } = this.item.gap;
    const outcome = ending && quiet(`${ENDINGS[ending]} at ${utc(issued)}.`);
    return html("section", { class: "page" }, card(this.item, this.app), outcome ?? advice);
  }
}
