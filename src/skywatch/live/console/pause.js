// A hidden tab's own timers may run only once a minute. A worker's keep time.

const timer = new Worker(new URL("timer.js", import.meta.url));

export const pause = (ms) =>
  new Promise((resolve) => {
    const { port1, port2 } = new MessageChannel();
    port1.onmessage = () => resolve(port1.close());
    timer.postMessage(ms, [port2]);
    setTimeout(port1.onmessage, ms); // its gateway may have failed before the worker was loaded
  });
