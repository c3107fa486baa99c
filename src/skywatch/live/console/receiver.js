// The volunteer's page. The UUID or key travels in a header, never in an address.

import { Api, secretIn } from "./api.js";
import { byId, facts, html, km, place, problem, quiet, render, span, utc } from "./dom.js";
import { DEAD, isDead, issuedFor, keepIssued } from "./issued.js";
import { ReachMap } from "./reach.js";
import { copyable, setupLines } from "./setup.js";
import { showOutcome, SitePicker } from "./site-picker.js";

const PATIENCE_MS = 15_000;
const REFRESH_MS = 10_000;
const NEAR_KM = 10; // as in cluster/joining.py
const USES = {
  yes: ["good", "is being used"],
  partly: ["caution", "is partly used"],
  no: ["problem", "is not being used"],
};

let gateways = [];
fetch("gateways").then(async (answer) => (gateways = await answer.json()));

let secret, picker, reach, shown, deadUuid, refresh;
const ask = (path, options) =>
  new Api(secret, gateways).request(path, { timeoutMs: PATIENCE_MS, final: [403, 429], ...options });

const helpedLine = ({ aircraft, time }) => html("p", {}, `${aircraft.toUpperCase()}, ${utc(time)}`);

function figuresOf(figures) {
  const told = (name, words) => figures[name] != null && words(figures[name]);
  const since = figures.counted_since ? `, since ${utc(figures.counted_since)}` : "";
  return [
    ["Rate", told("positions_per_s", (rate) => `${rate} positions a second`)],
    ["Aircraft", told("aircraft", String)],
    ["Range", told("range_km", km)],
    ["Clock partners", told("clock_partners", String)],
    ["Uptime", told("uptime_s", span)],
    ["Lately helped", figures.lately_helped?.length > 0 && figures.lately_helped.map(helpedLine)],
    ["Incidents helped", told("incidents_helped", (count) => `${count}${since}`)],
  ];
}

/** No fault found is no proof of none. */
function nothingFound({ site, probation }) {
  if (probation && probation.finding !== "agrees") return "It has not been checked yet.";
  const height = site ? `its height, ${site.alt_m} m above sea level,` : "its height";
  return `No fault has been found. Check ${height} yourself: a wrong one shows only once aircraft pass nearly overhead.`;
}

function statusOf(status) {
  const { id, used, state, fix, radio, clock, figures, probation } = status;
  const [tone, words] = state === "probation" ? ["caution", "is on probation"] : USES[used];
  const parts = used === "no" ? [] : Object.entries({ Radio: radio.why, Clock: clock.why });
  if (probation) {
    const { earliest_end: end, why } = probation;
    const ends = end ? `It ends no sooner than ${utc(end)}.` : "The administrator ends it.";
    parts.push(["Probation", `${radio.why} ${ends}`], ["Check", why]);
  }
  return [
    html("h2", { class: tone }, `${id} ${words}`),
    html("p", {}, fix ? [html("b", {}, "To fix: "), fix] : nothingFound(status)),
    facts([...figuresOf(figures), ...parts.filter(([, part]) => !fix?.includes(part))]),
  ];
}

/** Only the owner's key is shown the site. */
function showOwners(status) {
  const { site, surveyed } = status;
  byId("site").hidden = byId("reach").hidden = byId("setup").hidden = !site;
  if (!site) return;
  picker ??= new SitePicker(byId("site"));
  reach ??= new ReachMap(ask);
  const hasMoved = JSON.stringify(shown?.site) !== JSON.stringify(site);
  if (hasMoved) picker.show(site); // or it would undo their typing
  if (hasMoved || reach.isOld) reach.show(hasMoved);
  shown = status;
  picker.showSurvey(surveyed);
  render(surveyed && offer(site, surveyed), byId("surveyed"));
  if (issuedFor(secret).site) keepIssued(secret, { site });
  showSetup();
}

function showSetup() {
  const issued = issuedFor(secret);
  const uuid = issued.uuid !== deadUuid && issued.uuid;
  render(
    [
      html("h2", {}, "Feeding"),
      uuid ? copyable("The UUID that this tab was given. Save it", "new-uuid", uuid) : problem(issued.uuid && DEAD),
      setupLines(uuid ? issued.setup : shown.setup),
      quiet("If the UUID is lost or known to others, replace it. The old one stops at once."),
      html("button", { onclick: replaceUuid }, "Replace the UUID"),
    ],
    byId("setup"),
  );
}

function offer(site, { lat, lon, radius_m }) {
  const away = km(L.latLng(lat, lon).distanceTo([site.lat, site.lon]) / 1000);
  const words = `Arrival times put it ${away} from there, at ${place(lat, lon)} ± ${km(Math.max(radius_m / 1000, 0.1))}. `;
  const onclick = () => {
    picker.show({ lat, lon });
    save();
  };
  const button = html("button", { type: "button", onclick }, "Accept the surveyed site");
  return html("p", { class: "caution" }, words, button);
}

async function change(work, done) {
  const key = secret;
  showOutcome("quiet", "Saving…");
  const outcome = await work(key).then(
    () => ["good", done],
    (error) => ["problem", error.message],
  );
  if (key !== secret) return;
  showOutcome(...outcome);
  showSetup();
  await show();
}

const sendSite = async () => ask("receiver/site", { method: "POST", body: picker.site });

function save() {
  const awayKm = picker.kmFrom(shown.site);
  const question = () => `That is ${km(awayKm)} from its present site, so it goes on probation again. Save it?`;
  if (shown.probation || !(awayKm > NEAR_KM) || confirm(question())) change(sendSite, "The site is saved.");
}

async function issueUuid(key) {
  try {
    keepIssued(key, await ask("receiver/uuid", { method: "POST" }));
  } catch (error) {
    if (error.isFinal) throw error;
    keepIssued(key, { uuid: null });
    throw new Error(`${error.message} The old UUID may have stopped. Replace it again.`);
  }
}

const replaceUuid = () =>
  confirm("The receiver stops feeding until you give it the new UUID. Replace it?") &&
  change(issueUuid, "The UUID is replaced.");

async function show() {
  const asked = secret;
  const { uuid } = issuedFor(asked);
  const status = ask("receiver").catch((error) => ({ error }));
  const [answer, dead] = await Promise.all([status, uuid && isDead(uuid, gateways)]);
  if (asked !== secret) return;
  deadUuid = dead && uuid;
  render(answer.error ? problem(answer.error.message) : statusOf(answer), byId("status"));
  byId("status").hidden = false;
  const isRefused = answer.error?.status === 401;
  if (isRefused || !answer.error) showOwners(answer);
  clearTimeout(refresh);
  if (!isRefused) refresh = setTimeout(show, REFRESH_MS);
}

function check() {
  [secret, shown] = [secretIn(byId("uuid").value)];
  byId("status").hidden = false;
  if (!secret) return render(problem("Paste the key or the UUID."), byId("status"));
  sessionStorage.receiverKey = secret;
  render(quiet("Checking…"), byId("status"));
  showOutcome("quiet", "");
  showOwners({});
  show();
}

document.forms[0].onsubmit = (event) => {
  event.preventDefault();
  check();
};
byId("site").onsubmit = (event) => {
  event.preventDefault();
  save();
};
if (sessionStorage.receiverKey) {
  byId("uuid").value = sessionStorage.receiverKey;
  check();
}
