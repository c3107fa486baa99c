// Marking an item, and leaving a note on it.

import { html, nameOf, quiet, utc } from "./dom.js";
import { subjectOf, unseen } from "./items.js";

const RENEWALS = {
  grew: "doubled",
  moved: "moved",
  resumed: "resumed",
  spoofs: "began to spoof",
  jams: "began to jam",
};

const idOf = ({ event, gap, incidents }) => event?.area_event ?? gap?.gap ?? incidents[0].incident;

const wordsFor = ({ event, gap, incidents }) =>
  event ? "the area event" : gap ? "the gap" : nameOf(incidents[0]);

/** Saves marks and notes, and knows which are on their way and which has failed. */
export class Marker {
  drafts = new Map(); // notes that are typed and not saved, by the ID of what they are about
  #saving = [];
  #unsaved = null;

  constructor(app) {
    this.app = app;
  }

  /** Resolves to whether it was saved. */
  mark(item, mark, members) {
    const { event, gap, incidents } = item;
    const renewed = Math.max(...[event, gap, ...incidents].map((each) => each?.renewed ?? 0));
    const ids = [...new Set([idOf(item), ...members.map(({ incident }) => incident)])];
    const what = `The mark on ${wordsFor(item)} (${mark ?? "restored"})`;
    return this.#save(item, what, { mark }, () => this.#post({ incidents: ids, mark, renewed }));
  }

  /** A note is sent with no mark, so it can change none. */
  async note(item) {
    const [id, note] = [idOf(item), this.drafts.get(idOf(item))];
    if (!note?.trim()) return;
    await this.#save(item, `The note on ${wordsFor(item)}`, { note }, async () => {
      const path = `${item.event ? "area-events" : "incidents"}/${id}`;
      const old = item.gap ?? (await this.app.api.request(path));
      const question = `Replace the note by ${old.noted_by}?\n\n${old.note}`;
      if (old.note && old.note !== note && !confirm(question)) return;
      await this.#post({ incidents: [id], note, replaces: old.note ?? "" });
      if (this.drafts.get(id) === note) this.drafts.delete(id);
    });
  }

  /** What to show beside an item's buttons. */
  progress(item) {
    if (this.#saving.includes(idOf(item))) return html("span", { class: "quiet" }, "Saving…");
    return this.#unsaved?.id === idOf(item) && html("b", { class: "unsaved" }, "Not saved");
  }

  /** Returns true, once, when what seemed to fail turns out to have been saved. */
  settle(subjects) {
    const { id, fields } = this.#unsaved ?? {};
    const isThere = ([name, value]) => subjects(id)?.[name] === value;
    if (!id || !Object.entries(fields).every(isThere)) return false;
    this.#unsaved = null;
    return true;
  }

  #post(body) {
    return this.app.api.request("marks", { method: "POST", body });
  }

  async #save(item, what, fields, send) {
    const [id, { app }] = [idOf(item), this];
    const words = `${what} was not saved at ${utc(app.now())}. `;
    this.#unsaved = null;
    this.#saving.push(id);
    const isSaved = await app.attempt(() => send().then(() => true), words);
    if (isSaved) await app.load().catch(() => {});
    else this.#unsaved = { id, fields };
    this.#saving.splice(this.#saving.indexOf(id), 1);
    return isSaved;
  }
}

/** How an event changed, so that its mark has lapsed. An earlier release does not say. */
export const renewalOf = ({ renewal }) => RENEWALS[renewal ?? "spoofs"];

/** Why an item that was marked is new again. */
export function lapse(item) {
  const { lapsed_mark } = subjectOf(item);
  if (!lapsed_mark) return null;
  const other = item.gap ? "grew" : "grew, resumed or was confirmed";
  return `Was ${lapsed_mark}, then ${item.event ? renewalOf(item.event) : other}.`;
}

/** Who marked it, and what was noted. */
export function markNote(item, { marker, mayMark }) {
  const [{ mark, note, noted_by, marked, marked_by, lapsed_mark }, id] = [subjectOf(item), idOf(item)];
  const onsubmit = (event) => {
    event.preventDefault();
    marker.note(item);
  };
  const field = html("input", {
    "aria-label": "Note",
    placeholder: "A note for your colleagues",
    maxLength: 500,
    required: true,
    autocomplete: "off",
    value: marker.drafts.get(id) ?? "",
    oninput: ({ target }) => marker.drafts.set(id, target.value),
  });
  const made = mark ?? lapsed_mark ?? "as new";
  return html(
    "div",
    { class: "note" },
    lapsed_mark && html("p", { class: "caution" }, lapse(item)),
    marked && quiet(`Marked ${made} by ${marked_by} at ${utc(marked)}.`),
    note && quiet(`Noted by ${noted_by}: `, html("q", {}, note)),
    mayMark
      ? html("form", { onsubmit, key: id }, field, html("button", {}, "Save note"))
      : quiet("To acknowledge, dismiss or leave a note, ask for a token with the role mark."),
  );
}

/** A note that has been typed is saved with the mark only if it is `besideNote`, and so in view. */
export function markButtons(item, app, { besideNote = false } = {}) {
  if (!app.mayMark) return null;
  const [{ marker }, { mark }, fresh] = [app, subjectOf(item), unseen([item])];
  const button = (words, next, members, idle) => {
    const onclick = async ({ detail }) => {
      // The second click of a double click is not meant for whatever is under it by then.
      if (idle || detail > 1) return;
      if ((await marker.mark(item, next, members)) && besideNote) await marker.note(item);
    };
    return html("button", { onclick, "aria-disabled": String(Boolean(idle)) }, words);
  };
  const isSeenTo = mark === "acknowledged" && !fresh.length && !(item.event && app.newcomers.of(item.event)?.length);
  const all = item.incidents;
  return html(
    "div",
    { class: "actions" },
    button("Acknowledge", "acknowledged", fresh, isSeenTo),
    mark === "dismissed" ? button("Restore", null, all) : button("Dismiss", "dismissed", all),
    marker.progress(item),
  );
}
