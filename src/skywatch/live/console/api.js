// The operator API, through whichever gateway is answering.

import { pause } from "./pause.js";
import { Tabs } from "./tabs.js";

const SILENCE_MS = 2000;
const REQUEST_MS = 5000;
const RETRY_MS = 300;
const FINAL_STATUSES = [400, 401, 409]; // any other may be a proxy's, which has lost its gateway
const LATE_S = 2;
const DRIFT = 0.002; // of the cluster's clock from this computer's, at most

export class Refused extends Error {
  constructor(status, message) {
    super(message);
    this.status = status;
  }
}

/** People paste a secret with its header, its link, its line of settings or a sentence's marks. */
export function secretIn(text) {
  const [, named] = text.match(/(?:Bearer\s+|(?:uuid|invitation|token)=)([^\s&,;]+)/i) ?? [];
  return (named ?? text).replace(/^[\s"'`“‘(<]+|[\s"'`”’)>.,;:!?]+$/g, "");
}

export class Api {
  #token;
  #refusal = null; // of the token, after which nothing more is sent
  #gateways = [new URL(".", location.href).href];

  constructor(token, gateways = []) {
    this.#token = token;
    this.#add(gateways);
  }

  /** The tab keeps them through a reload. */
  learnGateways(urls) {
    sessionStorage.gateways = JSON.stringify(urls);
    this.#add(urls);
  }

  /** The one that answered last. */
  get gateway() {
    return this.#gateways[0];
  }

  #add(urls) {
    this.#gateways = [...new Set([...this.#gateways, ...urls.map((url) => new URL(url).href)])];
  }

  /**
   * Tries each gateway in turn, until it is silent for `timeoutMs`. A long answer on a slow line
   * may take longer. Every request of the console is safe to make twice.
   */
  async request(path, { method = "GET", body, timeoutMs = REQUEST_MS, ...rest } = {}) {
    const { parse = JSON.parse, final = [] } = rest;
    let failure = new Refused(0, "No gateway is answering. Check this computer's connection.");
    for (const gateway of [...this.#gateways]) {
      const options = { method, body: JSON.stringify(body) };
      try {
        let text = "";
        for await (const piece of this.#pieces(gateway, path, timeoutMs, options)) text += piece;
        return parse(text);
      } catch (error) {
        if ([...FINAL_STATUSES, ...final].includes(error.status)) {
          throw Object.assign(error, { isFinal: true });
        }
        if (error.status) failure = error;
        if (error.status !== 404) this.#demote(gateway); // a sound gateway can say that too
      }
    }
    throw failure;
  }

  /** Calls `onEvent(kind, data)` until the token is refused. */
  async followVerdicts(onEvent) {
    let dated; // again, since this tab may have been frozen while another passed statuses on
    const tabs = new Tabs(this.#token, (kind, data) => {
      if (kind === "ended") dated = dating();
      onEvent(kind, kind === "status" ? dated(data) : data);
    });
    const share = (kind, data) => {
      if (tabs.following) return false;
      tabs.tell(kind, data);
      onEvent(kind, data);
      return true;
    };
    for (; ; await pause(RETRY_MS)) {
      tabs.begin();
      if (tabs.following) continue;
      onEvent("ended"); // any stream that it followed
      const [gateway] = this.#gateways;
      try {
        await this.#read(gateway, share);
      } catch (error) {
        if (error.status === 401) throw (this.#refusal = error);
      }
      if (tabs.following) continue;
      onEvent("ended");
      this.#demote(gateway);
    }
  }

  #demote(gateway) {
    this.#gateways = [...this.#gateways.filter((each) => each !== gateway), gateway];
  }

  // Each connection starts from now: a map needs the present, not what it missed.
  // It ends once `onEvent` wants no more.
  async #read(gateway, onEvent) {
    let [rest, stalls] = ["", 0];
    const dated = dating();
    for await (const piece of this.#pieces(gateway, "verdicts", SILENCE_MS)) {
      const blocks = (rest + piece).split("\n\n");
      rest = blocks.pop();
      for (const block of blocks) {
        const [, kind, text] = block.match(/^event: (.*)\nid: .*\ndata: (.*)$/) ?? [];
        if (!kind) continue;
        const data = JSON.parse(text);
        if (kind === "status") stalls = data.stalled ? stalls + 1 : 0;
        if (!onEvent(kind, kind === "status" ? dated(data) : data)) return;
      }
      if (stalls >= 8) return;
    }
  }

  /** An answer's text as it comes. Throws if none does for that long. */
  async *#pieces(gateway, path, silenceMs, options = {}) {
    const abort = new AbortController();
    let silence = setTimeout(() => abort.abort(), silenceMs);
    try {
      const response = await this.#fetch(gateway, path, { ...options, signal: abort.signal });
      const reader = response.body.pipeThrough(new TextDecoderStream()).getReader();
      for (let read; !(read = await reader.read()).done;) {
        clearTimeout(silence);
        silence = setTimeout(() => abort.abort(), silenceMs);
        yield read.value;
      }
    } finally {
      clearTimeout(silence);
      abort.abort();
    }
  }

  async #fetch(gateway, path, options) {
    if (this.#refusal) throw this.#refusal;
    if (/[^!-~]/.test(this.#token)) {
      throw new Refused(
        401,
        "That has a space or a character that no token or UUID has. Was it cut short?",
      );
    }
    const headers = this.#token ? { Authorization: `Bearer ${this.#token}` } : {};
    const response = await fetch(`${gateway}v1/${path}`, { ...options, headers });
    if (response.ok) return response;
    const reason = await response.text();
    throw new Refused(response.status, `${reason.charAt(0).toUpperCase()}${reason.slice(1)}.`);
  }
}

/** For one connection. A proxy or a slow line can hold a status long after it was true. */
function dating() {
  let [ahead, last] = [-Infinity, 0]; // the cluster's clock minus ours, by the quickest status
  return (status) => {
    const now = performance.now() / 1000;
    [ahead, last] = [Math.max(ahead - DRIFT * (now - last), status.time - now), now];
    const age = now + ahead - status.time;
    if (age <= LATE_S) return status;
    return {
      ...status,
      delayed: true,
      lag_s: Math.max(status.lag_s, age),
      time: status.time + age,
    };
  };
}
