// The buttons that mark an item, and its note.

import { html, nameOf, quiet, timeOfDay } from "./dom.js";
import { subjectOf, unseen } from "./items.js";

const idOf = ({ event, gap, incidents }) => event?.area_event ?? gap?.gap ?? incidents[0].incident;

/** A note that has been typed goes with the item's own mark, and never with its members'. */
async function save(item, app, mark, members = []) {
  const [{ event, gap, incidents }, id] = [item, idOf(item)];
  const name = event ? "the area event" : gap ? "the gap" : nameOf(incidents[0]);
  const seen = Math.max(...[event, gap, ...incidents].map((each) => each?.renewed ?? 0));
  const ids = [...new Set([id, ...members.map(({ incident }) => incident)])];
  const note = app.drafts.get(id);
  await app.mark(ids, mark, name, async (post) => {
    if (note?.trim()) {
      const old = await app.api.request(`${event ? "area-events" : "incidents"}/${id}`);
      const question = `Replace the note by ${old.noted_by ?? old.marked_by}?\n\n${old.note}`;
      if (old.note && old.note !== note && !confirm(question)) return;
      await post({ incidents: [id], renewed: seen, note, replaces: old.note ?? "" });
      if (app.drafts.get(id) === note) app.drafts.delete(id);
      if (ids.length === 1) return;
    }
    await post({ incidents: ids, renewed: seen });
  });
}

/** Why an item that was marked is new again. */
export function lapse(item) {
  const { lapsed_mark } = subjectOf(item);
  if (!lapsed_mark) return null;
  const grew = item.event?.kind === "jamming" ? "began to spoof" : "grew";
  const change = item.event || item.gap ? grew : "grew, resumed or was confirmed";
  return `Was ${lapsed_mark}, then ${change}.`;
}

/** Who marked it and what was noted. Saving a note acknowledges what had no mark. */
export function markNote(item, app) {
  const [{ mark, note, noted_by, marked, marked_by, lapsed_mark }, id] = [subjectOf(item), idOf(item)];
  const onsubmit = (event) => {
    event.preventDefault();
    save(item, app, mark ?? "acknowledged");
  };
  const field = html("input", {
    "aria-label": "Note",
    placeholder: "A note for your colleagues",
    maxLength: 500,
    required: true,
    autocomplete: "off",
    value: app.drafts.get(id) ?? "",
    oninput: ({ target }) => app.drafts.set(id, target.value),
  });
  const made = mark ?? lapsed_mark ?? "as new";
  return html(
    "div",
    { class: "note" },
    lapsed_mark && html("p", { class: "caution" }, lapse(item)),
    marked && quiet(`Marked ${made} by ${marked_by} at ${timeOfDay(marked)}.`),
    note && quiet(`Noted by ${noted_by ?? marked_by}: `, html("q", {}, note)),
    app.mayMark && html("form", { onsubmit, key: id }, field, html("button", {}, "Save note")),
  );
}

export function markButtons(item, app) {
  if (!app.mayMark) return null;
  const [{ mark }, all, fresh] = [subjectOf(item), item.incidents, unseen([item])];
  const button = (words, next, members, idle) => {
    // The second click of a double click is not meant for whatever is under it by then.
    const onclick = ({ detail }) => idle || detail > 1 || save(item, app, next, members);
    return html("button", { onclick, "aria-disabled": String(Boolean(idle)) }, words);
  };
  return html(
    "div",
    { class: "actions" },
    button("Acknowledge", "acknowledged", fresh, mark && !fresh.length),
    mark === "dismissed" ? button("Restore", null, all) : button("Dismiss", "dismissed", all),
    app.isUnsaved(idOf(item)) && html("b", { class: "unsaved" }, "Not saved"),
  );
}
