// An answer of the API that a page keeps up to date.

export class Resource {
  value = null;
  error = null;
  #due = 0;
  #loads = 0;

  /** `load()` is called again `everyMs` after it has ended. */
  constructor(load, everyMs) {
    Object.assign(this, { load, everyMs });
  }

  async refresh({ atOnce = false } = {}) {
    if (performance.now() < this.#due && !atOnce) return;
    const own = ++this.#loads;
    this.#due = Infinity;
    const outcome = await this.load().then(
      (value) => ({ value, error: null }),
      ({ message }) => ({ error: message }),
    );
    if (own !== this.#loads) return;
    Object.assign(this, outcome);
    this.#due = performance.now() + this.everyMs;
  }
}
