// Signing in and out. The tab keeps its token and the gateways' addresses through a reload.

import { Api, secretIn } from "./api.js";
import { App, failed } from "./app.js";
import { byId } from "./dom.js";
import { ATLAS } from "./map.js";
import { drawLegend } from "./symbols.js";
import { pause } from "./pause.js";
import { askForToken, offerToken, signOutEverywhere } from "./sharing.js";
import { TOWNS } from "./towns.js";

const CONNECT_MS = 2500;
const RETRY_MS = 1000;

/** A token in the address is taken out of it, so that links can be shared. Says if it is new. */
function takeToken() {
  const parts = new URLSearchParams(location.hash.slice(1));
  if (!parts.has("token")) return false;
  const before = sessionStorage.token;
  sessionStorage.token = secretIn(parts.get("token"));
  parts.delete("token");
  history.replaceState(null, "", `#${parts}`);
  return sessionStorage.token !== before;
}

function signIn(refusal = "") {
  if (sessionStorage.token) sessionStorage.refused = sessionStorage.token;
  delete sessionStorage.token;
  askForToken();
  const dialog = byId("sign-in");
  byId("refusal").textContent = refusal;
  dialog.onclose = () => sessionStorage.token || dialog.showModal();
  dialog.onsubmit = () => {
    sessionStorage.token = secretIn(byId("token").value);
    location.reload();
  };
  dialog.showModal();
}

const warn = (textContent) => Object.assign(byId("banner"), { hidden: false, textContent });

async function connect(api) {
  for (;;) {
    try {
      return await api.request("operator", { timeoutMs: CONNECT_MS });
    } catch (error) {
      if (error.status === 401) throw error;
      warn(`${error.message} Still trying…`);
      await pause(RETRY_MS);
    }
  }
}

/** Keeps a copy of the page's files, from which `worker.js` reloads it if this gateway is down. */
async function keepCopy() {
  const loaded = performance.getEntriesByType("resource").map(({ name }) => name);
  const files = [".", ATLAS, TOWNS, ...loaded.filter((name) => name.includes("/console/"))];
  const urls = new Set(files.map((name) => new URL(name, location.href).href));
  await (await caches.open("console")).addAll(urls);
  await navigator.serviceWorker.register("worker.js");
}

async function main() {
  drawLegend();
  takeToken();
  addEventListener("hashchange", () => takeToken() && location.reload());
  if (!sessionStorage.token) return signIn();
  byId("sign-out").hidden = false;
  byId("sign-out").onclick = signOutEverywhere;
  const api = new Api(sessionStorage.token, JSON.parse(sessionStorage.gateways ?? "[]"));
  try {
    const operator = await connect(api);
    api.learnGateways(operator.gateways);
    offerToken();
    keepCopy().catch(() => {}); // browsers allow it only over HTTPS and on loopback
    await new App(api, operator).run();
  } catch (error) {
    if (error.status === 401) return signIn(error.message);
    warn(failed(error));
    throw error;
  }
}

main();
