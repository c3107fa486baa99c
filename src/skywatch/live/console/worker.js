// A service worker. It serves the console's own files from `main.js`'s copy when their gateway fails.

const PATIENCE_MS = 2000;
const SHUN_MS = 10_000; // so that a silent gateway costs one wait, and not one for each file

let shunnedUntil = 0;

addEventListener("install", () => skipWaiting());

addEventListener("fetch", (event) => {
  const { origin, pathname } = new URL(event.request.url);
  if (origin === location.origin && !pathname.includes("/v1/"))
    event.respondWith(load(event.request));
});

async function load(request) {
  const copy = await caches.match(request);
  if (!copy) return fetch(request);
  if (Date.now() < shunnedUntil) return copy;
  const timeout = new Promise((resolve) => setTimeout(resolve, PATIENCE_MS));
  const response = await Promise.race([fetch(request).catch(() => null), timeout]);
  if (response?.ok) return response;
  shunnedUntil = Date.now() + SHUN_MS;
  return copy;
}
