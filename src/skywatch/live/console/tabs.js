// A browser keeps six connections to a gateway at most, so a token's tabs share one verdict stream.

const QUIET_MS = 1000; // a stream has several statuses a second

/** The tab with the oldest stream passes it on. If that falls quiet, each tab opens its own. */
export class Tabs {
  #born = Infinity; // when this tab's stream began
  #channel;
  #leader = null;
  #heardAt = -Infinity;

  /** `onEvent(kind, data)` gets an older stream's events, and `ended` wherever some may be missing. */
  constructor(token, onEvent) {
    this.#channel = new BroadcastChannel(`verdicts ${token}`);
    this.#channel.onmessage = ({ data: { born, kind, data } }) => {
      const leader = this.following ? this.#leader : this.#born;
      if (born > leader) return;
      if (born < leader) onEvent("ended");
      [this.#leader, this.#heardAt] = [born, performance.now()];
      onEvent(kind, data);
    };
  }

  get following() {
    return performance.now() - this.#heardAt < QUIET_MS;
  }

  begin() {
    this.#born = Date.now() + Math.random();
  }

  tell(kind, data) {
    this.#channel.postMessage({ born: this.#born, kind, data });
  }
}
