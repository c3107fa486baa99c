// An answer of the API that a page keeps up to date.

export class Resource {
  value = null;
  error = null;
  #due = 0;

  /** `load()` is called again `everyMs` after it has ended. */
  constructor(load, everyMs) {
    Object.assign(this, { load, everyMs });
  }

  async refresh() {
    if (performance.now() < this.#due) return;
    this.#due = Infinity;
    try {
      [this.value, this.error] = [await this.load(), null];
    } catch (error) {
      this.error = error.message;
    }
    this.#due = performance.now() + this.everyMs;
  }
}
