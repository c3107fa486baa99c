// A sound and a desktop notification for what needs a person: once, however many tabs are open.

import { byId } from "./dom.js";
import { isOver, subjectOf } from "./items.js";

const HOLD_MS = 15_000; // after one, so that an event's first victims and the event itself are one
const DEAF_MS = 30_000; // of not being live, which is an alarm too
const MOST_REMEMBERED = 2000;
const TONES_HZ = [880, 660, 880];
const TONE_S = 0.22;

export class Waker {
  #audio = null;
  #liveAt = Date.now();

  constructor(operator) {
    this.name = `woken ${operator}`;
    byId("wake").hidden = false;
    byId("wake").onclick = () => {
      localStorage.waking = this.#state() === "on" ? "off" : "on";
      if (localStorage.waking === "off") return;
      globalThis.Notification?.requestPermission();
      this.#unlock();
      this.#chime();
    };
    // A browser plays nothing until the page has been touched.
    for (const touch of ["pointerup", "keydown"]) {
      addEventListener(touch, ({ target }) => target !== byId("wake") && this.#unlock());
    }
  }

  /** Call this with every frame. `alarms` are the red strip's. */
  take(alarms, items, isLive) {
    const words = { on: "Sound on", off: "Sound off", locked: "Click for sound" }[this.#state()];
    if (byId("wake").textContent !== words) byId("wake").textContent = words;
    byId("wake").classList.toggle("caution", this.#state() !== "on");
    if (isLive) this.#liveAt = Date.now();
    if (localStorage.waking === "off") return;
    const isDeaf = Date.now() - this.#liveAt > DEAF_MS;
    const deaf = isDeaf ? [{ id: `deaf ${Math.floor(this.#liveAt / DEAF_MS)}`, words: "Not live" }] : [];
    const news = [...deaf, ...alarms.flatMap((alarm) => newsOf(alarm, items))];
    if (this.#state() === "on") this.#once("sound", news, () => this.#chime());
    if (globalThis.Notification?.permission === "granted") this.#once("desktop", news, notify);
  }

  #state() {
    if (localStorage.waking === "off") return "off";
    return this.#audio ? "on" : "locked";
  }

  /** What has been told is kept where every tab sees it. */
  #once(how, news, tell) {
    if (!news.length) return;
    const name = `${this.name} ${how}`;
    const { at = 0, ids = [] } = JSON.parse(localStorage[name] ?? "{}");
    const told = new Set(ids);
    const fresh = news.filter(({ id }) => !told.has(id));
    const isHeld = Math.abs(Date.now() - at) < HOLD_MS;
    const isOld = ({ members = [] }) => isHeld && members.some((id) => told.has(id));
    const due = isHeld ? fresh.filter(isOld) : fresh;
    if (!due.length) return;
    const kept = [...ids, ...due.map(({ id }) => id)].slice(-MOST_REMEMBERED);
    localStorage[name] = JSON.stringify({ at: isHeld ? at : Date.now(), ids: kept });
    if (!isHeld) tell(due);
  }

  #unlock() {
    this.#audio ??= new AudioContext();
  }

  #chime() {
    const audio = this.#audio;
    const [tone, gain] = [new OscillatorNode(audio), new GainNode(audio, { gain: 0.25 })];
    for (const [step, hz] of TONES_HZ.entries()) tone.frequency.setValueAtTime(hz, audio.currentTime + step * TONE_S);
    tone.connect(gain).connect(audio.destination);
    tone.start();
    tone.stop(audio.currentTime + TONES_HZ.length * TONE_S);
  }
}

/** It is news again only when a person's mark on it has lapsed. */
function newsOf({ news, view, words }, items) {
  const item = items.find(({ key }) => key === Object.values(view)[0]);
  if (!item || isOver(item)) return [];
  const members = item.event ? item.incidents.map(({ incident }) => incident) : [];
  const id = subjectOf(item).lapsed_mark ? news : item.key;
  return [{ id, view, members, words: view.incident ? `${words} is probably spoofed` : words }];
}

function notify([{ id, view, words }, ...others]) {
  const body = others.length ? `${words}, and ${others.length} more` : words;
  new Notification("Skywatch", { body, tag: id, requireInteraction: true }).onclick = () => {
    focus();
    location.hash = new URLSearchParams(view);
  };
}
