// The operator API, through whichever gateway is answering.

const SILENCE_MS = 2000;
const RETRY_MS = 300;

export class Refused extends Error {
  constructor(status, message) {
    super(message);
    this.status = status;
  }
}

export class Api {
  #token;
  #gateways = [new URL(".", location.href).href];

  constructor(token) {
    this.#token = token;
  }

  addGateways(urls) {
    this.#gateways = [...new Set([...this.#gateways, ...urls.map((url) => new URL(url).href)])];
  }

  async request(path, { method = "GET", body, timeoutMs = 15000 } = {}) {
    const signal = AbortSignal.timeout(timeoutMs);
    return (await this.#fetch(path, { method, signal, body: JSON.stringify(body) })).json();
  }

  /** Calls `onEvent(kind, data)` until the token is refused. A break is a "disconnected" event. */
  async followVerdicts(onEvent) {
    for (;;) {
      try {
        await this.#read(onEvent);
      } catch (error) {
        if (error.status === 401) throw error;
      }
      onEvent("disconnected");
      this.#gateways.push(this.#gateways.shift());
      await new Promise((resolve) => setTimeout(resolve, RETRY_MS));
    }
  }

  // Each connection starts from now: a map needs the present, not what it missed.
  async #read(onEvent) {
    const abort = new AbortController();
    let silence = setTimeout(() => abort.abort(), SILENCE_MS);
    let [rest, stalls] = ["", 0];
    try {
      const response = await this.#fetch("verdicts", { signal: abort.signal });
      const reader = response.body.pipeThrough(new TextDecoderStream()).getReader();
      for (let read; stalls < 8 && !(read = await reader.read()).done;) {
        clearTimeout(silence);
        silence = setTimeout(() => abort.abort(), SILENCE_MS);
        const blocks = (rest + read.value).split("\n\n");
        rest = blocks.pop();
        for (const block of blocks) {
          const [, kind, text] = block.match(/^event: (.*)\nid: .*\ndata: (.*)$/);
          const data = JSON.parse(text);
          if (kind === "status") stalls = data.stalled ? stalls + 1 : 0;
          onEvent(kind, data);
        }
      }
    } finally {
      abort.abort();
    }
  }

  async #fetch(path, options) {
    const headers = { Authorization: `Bearer ${this.#token}` };
    const response = await fetch(`${this.#gateways[0]}v1/${path}`, { ...options, headers });
    if (!response.ok) throw new Refused(response.status, await response.text());
    return response;
  }
}
